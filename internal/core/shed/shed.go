// Package shed decides which of a camera's higher rungs an encoder sends to one origin, and when. It does no I/O.
//
// The invariant is that nothing is begun which keeps the base late. The base (package media) goes by itself, as soon as it is filmed, and
// the time that the origin takes to answer it is the one signal. That delay rises whether the encoder's uplink, the origin's port or the
// origin's processor is short, and all encoders of an origin see the same rise. So it works as a price, and they need not know of each other.
//
// The rungs up to a top are live, and follow the base part by part. The rest wait in a backlog, which is filled in at a rate that the
// delay sets. Each kind of work gives way at a delay of its own (pace.go): the backlog first; then an unwatched camera's rungs, and those
// that another origin is getting; then the top rungs; and rung 1 last.
//
// The backlog is also the probe. A rung is live again only after a seq in which as many bytes were filled in as it would take. So fans
// are not offered a rung in order to find out whether it fits.
package shed

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// liveSeqs is how many of the newest seqs fans may be playing.
	liveSeqs = 2
	// commonRung is the highest that most of a full hall plays. With the standard ladder, those up to it are a sixth of the bytes.
	commonRung = 2
)

// Footage is the higher rungs of one seq, as far as each has been filmed.
type Footage struct {
	ID  media.ID
	Seq int
	// Rungs has the parts of each, and none for rung 0.
	Rungs [plan.MaxRungs][][]byte
}

// Call is some parts of some rungs of one seq, from the first on.
type Call struct {
	ID         media.ID
	Seq, First int
	Rungs      media.Tracks
	// Parts has, for each part, an item for each rung.
	Parts [][][]byte

	seq     *seq
	began   time.Time
	bytes   int
	backlog bool
}

// seq is Footage that has been posted. It outlasts its bytes, so that none is sent twice.
type seq struct {
	Footage
	top    plan.Rung // the highest that is live in it
	filmed [plan.MaxRungs]int
	sent   [plan.MaxRungs]int
	// offered is how many parts of each rung have been in a call since the camera stopped.
	offered [plan.MaxRungs]int
	bytes   [plan.MaxRungs]int
	posted  []time.Time // by part
	resent  bool
}

func (s *seq) owes(rung plan.Rung) bool { return s.sent[rung] < len(s.Rungs[rung]) }

// Queue is one camera's, for one origin. It has one call under way at a time, and is not safe for concurrent use.
type Queue struct {
	pace
	seqs []*seq   // in the order of filming
	all  []*Queue // see Beside
}

// New returns a queue in which every rung is live.
func New(ladder plan.Ladder) *Queue { return &Queue{pace: newPace(ladder)} }

// Post takes in a seq whose base the origin has, with some rungs. It keeps so many seqs, and tells whether one has gone with rungs unsent.
func (q *Queue) Post(now time.Time, f Footage, with media.Tracks, window int) (lost bool) {
	s := q.seqOf(f)
	for rung, parts := range f.Rungs {
		for _, part := range parts[min(s.filmed[rung], len(parts)):] {
			s.Rungs[rung], s.filmed[rung], s.bytes[rung] = parts, len(parts), s.bytes[rung]+len(part)
		}
		if with.Has(media.Track(rung)) {
			s.sent[rung] = max(s.sent[rung], len(parts))
		}
		for len(s.posted) < len(parts) {
			s.posted = append(s.posted, now)
		}
	}
	for len(q.seqs) > window+1 { // the newest is not whole yet
		lost = lost || q.owes(0, 1)
		q.seqs = slices.Delete(q.seqs, 0, 1)
	}
	for i, s := range q.seqs[:max(0, len(q.seqs)-liveSeqs)] {
		if !q.owes(i, i+1) {
			s.Rungs = [plan.MaxRungs][][]byte{}
		}
	}
	return lost
}

// seqOf finds or adds the seq of some footage. The top rises only as a new one begins, since a segment plays only from its start.
func (q *Queue) seqOf(f Footage) *seq {
	i := slices.IndexFunc(q.seqs, func(s *seq) bool { return s.ID == f.ID && s.Seq >= f.Seq })
	if i < 0 {
		if i = len(q.seqs); i > 0 {
			q.raise(q.seqs[i-1].bytes, q.owes(0, i-1))
		}
	}
	if i == len(q.seqs) || q.seqs[i].Seq != f.Seq {
		q.seqs = slices.Insert(q.seqs, i, &seq{Footage: Footage{ID: f.ID, Seq: f.Seq}, top: q.top})
	}
	return q.seqs[i]
}

// owes tells whether anything is unsent of the seqs between two places.
func (q *Queue) owes(from, to int) bool {
	return slices.ContainsFunc(q.seqs[from:to], func(s *seq) bool {
		for rung := range plan.Rung(plan.MaxRungs) {
			if s.owes(rung) {
				return true
			}
		}
		return false
	})
}

// Empty tells whether all has been sent.
func (q *Queue) Empty() bool { return !q.owes(0, len(q.seqs)) }

func (q *Queue) review(now time.Time) {
	s, rung := q.nextLive(q.top)
	var trail time.Duration
	if s != nil {
		trail = now.Sub(s.posted[s.sent[rung]])
	}
	if !q.step(now, trail) {
		return
	}
	for _, s := range q.live() { // a fan cannot leave a segment that has begun to play, so one that is watched is finished
		for s.top > q.top && !q.watched.Has(media.Track(s.top)) {
			s.top--
		}
	}
}

func (q *Queue) live() []*seq { return q.seqs[max(0, len(q.seqs)-liveSeqs):] }

// plays tells whether many fans may be playing a segment, of which no other origin has more. They cannot leave it, so the rest of it goes
// with the base, however late that is.
func (q *Queue) plays(s *seq, rung plan.Rung) bool {
	further := func(o *seq) bool { return o.ID == s.ID && o.Seq == s.Seq && o.sent[rung] > s.sent[rung] }
	return rung <= min(commonRung, s.top) && s.sent[rung] > 0 && q.watched.Has(media.Track(rung)) &&
		!slices.ContainsFunc(q.all, func(other *Queue) bool { return slices.ContainsFunc(other.live(), further) })
}

// nextLive is the lowest live rung, up to one, that owes a part, and its oldest seq that does.
func (q *Queue) nextLive(top plan.Rung) (*seq, plan.Rung) {
	for rung := plan.Rung(1); rung <= top; rung++ {
		for _, s := range q.live() {
			if rung <= s.top && s.owes(rung) {
				return s, rung
			}
		}
	}
	return nil, 0
}

// nextBacklog is the oldest seq's lowest rung, so that the filling stays ahead of the window's end. While rungs are shed not all can be
// filled in, so it is then the lowest rung's oldest seq.
func (q *Queue) nextBacklog(seqs []*seq) (best *seq, lowest plan.Rung) {
	for _, s := range seqs {
		for rung := range plan.Rung(plan.MaxRungs) {
			if s.owes(rung) && (best == nil || rung < lowest && q.top < q.ladder.Top()) {
				best, lowest = s, rung
			}
		}
	}
	return best, lowest
}

// Next is the call to make now. If there is none, ask again after a Post, or after Step unless the queue is Empty.
// With flush, the camera has stopped for good, and nothing is held back.
func (q *Queue) Next(now time.Time, flush bool) (_ Call, ok bool) {
	q.review(now)
	open := q.open(now)
	if flush {
		if s, rung := q.nextUnsent(); s != nil {
			c := s.call(now, rung, rung, q.mostBytes())
			s.offered[rung] = c.First + len(c.Parts)
			return c, true
		}
		open = q.ladder.Top()
	} else if q.gathers && q.usual > mostTolerance/2 { // it has no time for calls other than the base's
		open = 0
	}
	if s, rung := q.nextLive(q.ladder.Top()); s != nil {
		top, most := min(s.top, open), q.mostBytes()
		if now.Sub(s.posted[s.sent[rung]]) < Step/2 && rung <= q.top && q.room() { // it is keeping up
			top, most = min(top, q.top), media.MaxBytes
		}
		return s.call(now, rung, top, most), rung <= open
	}
	// Edges would take a rung of the seq that is being filmed for live.
	seqs := q.seqs
	if n := len(seqs); n > 0 && !flush && len(seqs[n-1].posted) > 0 && now.Sub(seqs[n-1].posted[0]) < plan.SegmentTime {
		seqs = seqs[:n-1]
	}
	s, rung := q.nextBacklog(seqs)
	if s == nil || rung > open || q.credit <= 0 && !flush {
		return Call{}, false
	}
	c := s.call(now, rung, rung, min(q.mostBytes(), max(worthBytes, q.fillBytes)))
	c.backlog = true
	return c, true
}

// call has what a rung owes, and the same parts of the rungs above it up to a top, within some bytes. It has at least one part.
func (s *seq) call(now time.Time, rung, top plan.Rung, mostBytes int) Call {
	c := Call{ID: s.ID, Seq: s.Seq, First: s.sent[rung], Rungs: 1 << rung, seq: s, began: now}
	for _, part := range s.Rungs[rung][c.First:] {
		if len(c.Parts) > 0 && c.bytes+len(part) > mostBytes {
			return c
		}
		c.Parts, c.bytes = append(c.Parts, [][]byte{part}), c.bytes+len(part)
	}
	for rung++; rung <= top; rung++ {
		if s.sent[rung] != c.First || len(s.Rungs[rung]) < c.First+len(c.Parts) {
			continue
		}
		parts, bytes := s.Rungs[rung][c.First:][:len(c.Parts)], c.bytes
		for _, part := range parts {
			bytes += len(part)
		}
		if bytes > mostBytes {
			break
		}
		for i, part := range parts {
			c.Parts[i] = append(c.Parts[i], part)
		}
		c.Rungs, c.bytes = c.Rungs|1<<rung, bytes
	}
	return c
}

// Taken says that the origin has a call's parts.
func (q *Queue) Taken(now time.Time, c Call) {
	for rung := range c.Rungs.All() {
		c.seq.sent[rung] = max(c.seq.sent[rung], c.First+len(c.Parts))
	}
	q.taken(now.Sub(c.began), c.bytes, c.backlog)
}

// Restart says that the origin lacks the parts before a call's. The seq is sent again, once.
func (q *Queue) Restart(c Call) {
	if c.seq.resent {
		q.GiveUp(c)
	} else {
		c.seq.sent, c.seq.resent = [plan.MaxRungs]int{}, true
	}
}

// GiveUp says that the origin will never take a call's rungs of its seq.
func (q *Queue) GiveUp(c Call) {
	for rung := range c.Rungs.All() {
		c.seq.sent[rung] = media.MaxParts
	}
}

// Forget drops all that is of one take.
func (q *Queue) Forget(id media.ID) {
	q.seqs = slices.DeleteFunc(q.seqs, func(s *seq) bool { return s.ID == id })
}
