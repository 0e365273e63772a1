// Package relay decides how parts get from the origins to a link: what is fetched, from whom, and how long it is kept.
// It does no I/O, and times are readings of the link's monotonic clock.
//
// A link subscribes to a segment when one of its own phones, or another link, first wants it, and never on a guess. So what
// it fetches and holds follows what is watched there, whatever the size of the catalogue. The source sends each part as soon
// as it has it. The first source is the link's parent in a tree (tree.go), which keeps the origins' load flat as the venue grows.
// A source that is late or wrong is benched, and the next is asked (sources.go). A parent that is only late stays subscribed, since the
// origins may be the cause. They put the tree before such detours (turns.go), so it catches up, and the link then goes back to it.
//
// What exists is learned from the origins directly (feeds.go), so a relay can tell a late source from a part that is not yet filmed.
package relay

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// keepFor is how long a segment outlasts its last use. The viewers of one camera are at most this far apart.
const keepFor = proto.MostBuffer

// retryEvery is how often an origin that was gone is asked again for a segment that is late.
const retryEvery = 200 * time.Millisecond

// shedPatience is by how much a rung may reach one origin later than another in the ordinary way, since it goes to each by a call of its own.
const shedPatience = 50 * time.Millisecond

// With few feeds, most viewers want a segment at the same time, and more room would hold only what nobody asks for again.
const fewFeeds = 12

// Config is what stays the same for one life of a relay.
type Config struct {
	// Place is the link's among the venue's Links, in the order of their IDs.
	Place, Links, Origins int
	Ladder                plan.Ladder
	Checker               media.Checker
	// Names has the origins' by place, as their news has them. Without, all are taken to have the same rungs.
	Names []string
	// MaxBytes bounds the video that is held. With up to fewFeeds in use, three fifths of it do.
	MaxBytes int
	// DelayOf, unless it is nil, gives a camera's own delay by its short name, or 0 if it has the venue's.
	DelayOf func(camera string) time.Duration
}

// Request subscribes to a segment's parts from one on. The answer is each of them in order, or a refusal.
type Request struct {
	To   Source
	Ref  media.Ref
	From int
	// Orphan tells an origin that the link's parent for the segment is gone or refuses, or has long been late.
	Orphan bool
}

// Reply answers the Request of the link at a place.
type Reply struct {
	To  int
	Ref media.Ref
	// Part is nil for a refusal.
	Part *media.Part
}

// Work is what a relay asks of its caller.
type Work struct {
	// Cancels end earlier Requests, and are sent before these.
	Cancels, Requests []Request
	Replies           []Reply
	// Probes lists the links that are to be asked whether they are Working. For each that says so, call Answered.
	Probes []Source
	// Challenges go to every origin that is connected. For each answer, call Attested.
	Challenges []*proto.Inquiry
	// Grown lists the segments that have gained a part, for the link's core.
	Grown []media.Ref
}

// Relay is one link's. It is not safe for concurrent use.
type Relay struct {
	feeds
	config  Config
	sources sources
	health  health
	// allowances bound what each link below, by its place, can have fetched.
	allowances map[int]*rate.Limiter
	challenges challenges

	segments map[media.Ref]*segment
	held     []*segment // the same, in the order in which they were first wanted
	bytes    int        // of all their parts
	many     bool       // they are of over fewFeeds, as of the last tidying
	work     Work
}

// segment is one that is held, whole or as far as it has come.
type segment struct {
	ref     media.Ref
	cadence media.Cadence
	parts   []*media.Part
	used    time.Duration
	waiting time.Duration // since when the source has owed its next part, or when it brought the last

	// These matter until it is whole.
	owed, owedAt time.Duration // how far it had fallen behind its playing time when its next part came to be owed, by whatever source
	source       Source        // the one that is waited for
	lag          time.Duration // by how much it has sent the segment slower than it plays
	asked        []Source      // those that are subscribed to: the source, a parent that it stands in for, and origins that may be back
	retryAt      time.Duration // for those origins
	refused      []Source
	children     []child
}

func (s *segment) whole() bool { return len(s.parts) == s.cadence.Parts() }

// behind is by how much the segment has come slower than it plays.
func (s *segment) behind(now time.Duration) time.Duration {
	return max(0, s.owed+now-s.owedAt-s.cadence.PartTime())
}

// byUse puts first the segment that can best be spared. One that is being filmed is in use, though its viewers have nothing
// to read between two parts.
func byUse(a, b *segment) int {
	return cmp.Or(cmp.Compare(max(a.used, a.waiting), max(b.used, b.waiting)), len(b.parts)-len(a.parts))
}

// New returns a relay that knows of no feed.
func New(config Config) *Relay {
	return &Relay{
		config: config, segments: map[media.Ref]*segment{}, allowances: map[int]*rate.Limiter{},
		challenges: challenges{answers: map[plan.LinkID][]*proto.Attestation{}},
		feeds:      feeds{Directory: directory.New(), ladder: config.Ladder, delayOf: config.DelayOf, edges: map[media.ID]*edge{}},
		sources:    sources{config: config, benched: map[Source]time.Duration{}, answers: map[Source]answers{}},
	}
}

// Work returns what has come up since its last call.
func (r *Relay) Work() Work {
	work := r.work
	r.work = Work{}
	return work
}

// Parts returns those of a segment that have come, and false if the relay is not subscribed to it.
func (r *Relay) Parts(now time.Duration, ref media.Ref) ([]*media.Part, bool) {
	s := r.segments[ref]
	if s == nil {
		return nil, false
	}
	s.used = now
	return s.parts, true
}

// Fetch subscribes to a segment, unless that is done. It is false if, by all that the origins have said, there is no such
// segment and none is about to be filmed.
func (r *Relay) Fetch(now time.Duration, ref media.Ref) bool {
	if _, subscribed := r.Parts(now, ref); subscribed {
		return true
	}
	if !r.Expects(ref) {
		return false
	}
	s := &segment{ref: ref, cadence: r.edges[ref.ID()].Cadence, used: now, owedAt: now}
	r.segments[ref], r.held = s, append(r.held, s)
	r.subscribe(now, s)
	return true
}

// subscribe turns to the best source for a segment, and drops the segment if every source has refused.
func (r *Relay) subscribe(now time.Duration, s *segment) {
	source, ok := r.sources.best(now, s.ref, slices.Concat(s.refused, r.without(s.ref)))
	if !ok {
		source, ok = r.sources.best(now, s.ref, s.refused)
	}
	if !ok {
		r.dropWhere(func(other *segment) bool { return other == s })
		return
	}
	r.turnTo(now, s, source)
}

// turnTo asks a source for a segment. If that is a detour, the parent is asked too, unless it has failed lately and the origin has not.
func (r *Relay) turnTo(now time.Duration, s *segment, source Source) {
	parent, has := r.config.parent(s.ref)
	if has && source.Origin && !slices.Contains(s.refused, parent) && (r.sources.isBenched(now, source) || !r.sources.isBenched(now, parent)) {
		r.ask(now, s, parent)
	}
	r.ask(now, s, source)
	r.waitFor(now, s, source)
}

func (r *Relay) ask(now time.Duration, s *segment, source Source) {
	if !slices.Contains(s.asked, source) {
		s.asked = append(s.asked, source)
	}
	request := Request{To: source, Ref: s.ref, From: len(s.parts)}
	if parent, has := r.config.parent(s.ref); has && source.Origin {
		request.Orphan = r.sources.orphaned(now, parent)
	}
	r.work.Requests = append(r.work.Requests, request)
}

// waitFor makes one of those that were asked the segment's source. No other origin need then send it.
func (r *Relay) waitFor(now time.Duration, s *segment, source Source) {
	s.source, s.waiting, s.lag = source, now, 0
	r.cancel(s, func(other Source) bool { return other.Origin && other != source })
}

func (r *Relay) cancel(s *segment, unwanted func(Source) bool) {
	s.asked = slices.DeleteFunc(s.asked, func(source Source) bool {
		if !unwanted(source) {
			return false
		}
		r.work.Requests = slices.DeleteFunc(r.work.Requests, func(q Request) bool { return q.To == source && q.Ref == s.ref })
		r.work.Cancels = append(r.work.Cancels, Request{To: source, Ref: s.ref})
		return true
	})
}

func anySource(Source) bool { return true }

// Receive takes in a part. Nothing is kept or passed on that an origin did not sign.
func (r *Relay) Receive(now time.Duration, from Source, signed, video []byte) {
	h, err := r.config.Checker.Open(signed)
	if err != nil {
		r.wrong(now, from)
		return
	}
	if !r.config.Checker.Matches(h, [][]byte{video}) {
		r.wrong(now, from)
		return
	}
	r.Keep(now, from, &media.Part{Header: *h, Signed: signed, Video: video})
}

// Offer takes in a statement from a phone, if it is the latest and an origin has signed it.
func (r *Relay) Offer(signed []byte) {
	if !r.IsLater(signed) {
		return
	}
	if _, err := r.config.Checker.Open(signed); err == nil {
		r.Note(signed)
	}
}

// Keep is Receive for a part that the caller has checked.
func (r *Relay) Keep(now time.Duration, from Source, part *media.Part) {
	s := r.segments[part.Ref]
	if s == nil || part.Index != len(s.parts) || part.Cadence != s.cadence { // a source that was left may still answer
		return
	}
	if part.Index > 0 && !part.Follows(&s.parts[part.Index-1].Header) { // it has another content under this name
		r.Refused(now, from, s.ref)
		return
	}
	if r.contradicts(part) { // and so may all the parts before it
		r.dropWhere(func(other *segment) bool { return other == s })
		r.sources.bench(now, from)
		return
	}
	r.sources.answered(now, from, now-s.waiting)
	s.owed, s.owedAt, r.health.keptAt = s.behind(now), now, now
	s.lag = max(0, s.lag+now-s.waiting-s.cadence.PartTime())
	if from != s.source && s.source.Origin && slices.Contains(s.asked, from) { // the parent was quicker after all, or another origin is back
		r.sources.restore(from)
		r.waitFor(now, s, from)
		if !from.Origin {
			s.lag = s.owed // to beat an origin by a moment earns it no more time
		}
	}
	s.parts, s.waiting, r.bytes = append(s.parts, part), now, r.bytes+len(part.Video)
	for _, c := range s.children {
		if part.Index >= c.from {
			r.work.Replies = append(r.work.Replies, Reply{c.place, s.ref, part})
		}
	}
	if s.whole() {
		if !from.Origin && from == s.source {
			r.sources.restore(from)
		}
		r.cancel(s, func(other Source) bool { return other != from })
		s.children, s.asked = nil, nil
	}
	r.work.Grown = append(r.work.Grown, s.ref)
	most := r.config.MaxBytes
	if !r.many {
		most = most / 5 * 3
	}
	for r.bytes > most && len(r.held) > 1 {
		oldest := slices.MinFunc(r.held, byUse)
		r.dropWhere(func(other *segment) bool { return other == oldest })
	}
}

// contradicts tells whether a part ends other bytes than the origins have announced. Only their newest announcement of a seq is kept.
// One with no cuts is of a replay that was saved before there were parts, and has the digest of its bytes before they were split.
func (r *Relay) contradicts(part *media.Part) bool {
	take := r.Take(part.Ref.ID())
	if take == nil {
		return false
	}
	a, listed := take.Entry(part.Ref.Seq)
	return listed && len(a.Cuts) > 0 && a.Count(part.Ref.Track()) == part.Index+1 && a.Digests[part.Ref.Track()] != part.Digest
}

// wrong leaves a source that has sent what no origin signed. If it was the last resort already, it is instead found late in
// due course, or sources that are all wrong would be asked in a tight loop.
func (r *Relay) wrong(now time.Duration, source Source) {
	if !r.sources.isBenched(now, source) {
		r.Lost(now, source)
	}
}

// Refused takes in a source's word that it cannot get a segment.
func (r *Relay) Refused(now time.Duration, from Source, ref media.Ref) {
	s := r.segments[ref]
	if s == nil || !slices.Contains(s.asked, from) {
		return
	}
	r.cancel(s, func(source Source) bool { return source == from })
	s.refused = append(s.refused, from)
	r.sources.isGone(from)
	if s.source == from {
		r.subscribe(now, s)
	}
}

// Unsent takes back a Request for which there is no connection.
func (r *Relay) Unsent(now time.Duration, request Request) {
	r.sources.isGone(request.To)
	r.Refused(now, request.To, request.Ref)
}

// Lost benches a source whose connection has ended, and moves its subscriptions to others.
func (r *Relay) Lost(now time.Duration, source Source) {
	r.sources.bench(now, source)
	r.sources.isGone(source)
	for _, s := range slices.Clone(r.held) {
		r.cancel(s, func(other Source) bool { return other == source })
		if !s.whole() && s.source == source {
			s.refused = nil // they may have it by now
			r.subscribe(now, s)
		}
	}
}

// leave benches the source of a segment that is late, and asks the next for it and for others like it. An origin that keeps a detour
// waiting may well be prompt with the tree's parts. A detour always keeps its place at some origin, beside any at its parent.
func (r *Relay) leave(now time.Duration, late *segment) {
	source := late.source
	_, detour := r.config.parent(late.ref)
	r.sources.left(now, source)
	for _, s := range slices.Clone(r.held) {
		parent, has := r.config.parent(s.ref)
		if s.whole() || s.source != source || has != detour {
			continue
		}
		s.refused = nil // they may have it by now
		if next, ok := r.sources.best(now, s.ref, []Source{parent}); has && ok {
			r.turnTo(now, s, next)
		} else {
			r.subscribe(now, s)
		}
	}
}

// Answered takes in a link's answer to a probe.
func (r *Relay) Answered(from Source) { r.sources.isWorking(from) }

// Advance leaves the sources that are late, and drops what is no longer wanted. Call it several times in leastPatience.
func (r *Relay) Advance(now time.Duration) {
	if r.tidy(now) {
		r.dropWhere(func(s *segment) bool { return r.abandoned(now, s) || r.Removed(s.ref.ID()) })
		feeds := map[string]bool{}
		for _, s := range r.held {
			feeds[s.ref.Feed] = true
		}
		r.many = len(feeds) > fewFeeds
	}
	r.reviewHealth(now)
	r.askOrigins(now)
	for _, s := range r.held {
		switch {
		case s.whole():
		case !r.owed(s.ref, len(s.parts)):
			s.waiting, s.lag, s.owed, s.owedAt = now, 0, 0, now
		case r.sources.probes(now, s.source, s.waiting):
			r.work.Probes = append(r.work.Probes, s.source)
		case r.isUnsent(now, s):
			r.turnToHolder(now, s)
		case !r.sources.late(now, s.ref, s.source, s.waiting):
		case !r.sources.excused(now, s.ref, s.source, s.waiting-s.lag):
			r.leave(now, s)
			return
		case s.source.Origin && now >= s.retryAt:
			r.retryAbsent(now, s)
		}
	}
}

// without lists the origins from which a segment's rung is missing.
func (r *Relay) without(ref media.Ref) (origins []Source) {
	for place, name := range r.config.Names {
		if r.missingAt(name, ref) {
			origins = append(origins, Source{Origin: true, Place: place})
		}
	}
	return origins
}

// isUnsent tells whether a segment's source is an origin that has yet to be sent the next part: it has only the base of that, or no origin
// is prompt and this one has not announced it. Nothing is then on its way that another would send twice.
func (r *Relay) isUnsent(now time.Duration, s *segment) bool {
	if !s.source.Origin || s.source.Place >= len(r.config.Names) {
		return false
	}
	name := r.config.Names[s.source.Place]
	return r.lacks(name, s.ref, len(s.parts)) || r.sources.allFailing(now) && !r.holds(name, s.ref, len(s.parts))
}

// turnToHolder takes one segment to an origin that has its next part. The one that is left is not at fault, and keeps all else.
func (r *Relay) turnToHolder(now time.Duration, s *segment) {
	for place, name := range r.config.Names {
		if other := (Source{Origin: true, Place: place}); now > s.waiting+shedPatience && r.holds(name, s.ref, len(s.parts)) {
			s.refused = slices.DeleteFunc(s.refused, func(source Source) bool { return source == other })
			r.turnTo(now, s, other)
			return
		}
	}
}

// retryAbsent is for a segment that stays with a late origin, since the others have failed too. Those that failed by being gone, or by
// refusing, are not behind, and may be back. They are asked as well, which costs the segment no turn at its source.
func (r *Relay) retryAbsent(now time.Duration, s *segment) {
	s.retryAt = now + retryEvery
	for place := range r.config.Origins {
		if other := (Source{Origin: true, Place: place}); r.sources.answers[other].gone && !slices.Contains(s.asked, other) {
			s.refused = slices.DeleteFunc(s.refused, func(source Source) bool { return source == other })
			r.ask(now, s, other)
		}
	}
}

// abandoned tells whether nobody wants a segment any more. Live viewers skip what is far behind, and the rest of it would only hold up
// the segments that they have gone on to.
func (r *Relay) abandoned(now time.Duration, s *segment) bool {
	if len(s.children) > 0 && r.Expects(s.ref) {
		return false
	}
	take, e := r.Take(s.ref.ID()), r.edges[s.ref.ID()]
	skipped := !s.whole() && e != nil && take != nil && take.Kind == media.Live && s.ref.Seq < e.Seq(e.end)-1
	return now > s.used+keepFor || skipped && now > s.used+2*plan.Slot
}

// Bytes is the length of all the video that is held.
func (r *Relay) Bytes() int { return r.bytes }

func (r *Relay) dropWhere(unwanted func(*segment) bool) {
	r.held = slices.DeleteFunc(r.held, func(s *segment) bool {
		if !unwanted(s) {
			return false
		}
		delete(r.segments, s.ref)
		r.cancel(s, anySource)
		for _, part := range s.parts {
			r.bytes -= len(part.Video)
		}
		for _, c := range s.children {
			r.work.Replies = append(r.work.Replies, Reply{To: c.place, Ref: s.ref})
		}
		return true
	})
}
