// Package stock stands in for stock HLS players, which know nothing of Kestrel, as a client of a link's scheduler. It is pure.
//
// Each of a player's connections is a path, each of its requests for video is a subscription, and it is reported for, so that it
// has a grant. It may leave the rung to the link, and each segment then begins at the granted one, as a phone's would.
// If it picks its own, it gets beyond its grant only what nobody else wants.
package stock

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// MaxPaths allows for ffmpeg, which opens two segments of every rung before it chooses one.
	MaxPaths = 12
	// reportFor is how long after a request for video the link reports for a player: until its next segment is a second
	// overdue. The player may then have moved, and its new link is heard only once this one is silent. One that is
	// merely slow keeps its place, since the controller keeps a report for 3 s more.
	reportFor = plan.SegmentTime + time.Second
	// While its camera is off, that goes on for reloadsWithin after any request. A playlist is held for three segments, and a new one takes two to be listed.
	reloadsWithin = 5 * plan.SegmentTime
	// margin is how long before its buffer is empty a player is served. On a full link a phone is served just in time, but a phone
	// can turn to another link or a lower rung in mid-segment, and its deadline is no guess.
	margin = plan.SegmentTime / 2
	// longestLiveWait is the latest that a request for a camera is due, whatever the player has in hand. It leaves the time to
	// reload the playlist, so the player is fed as fast as it plays. A full link would otherwise use up the buffer with which it must outlast a failure.
	longestLiveWait = plan.SegmentTime - 200*time.Millisecond
)

// These are why a download is refused.
var (
	ErrWaiting   = errors.New("waiting for capacity")
	ErrNoPlan    = errors.New("this link has no plan or is overloaded, and serves only the lowest rung")
	ErrNoSegment = errors.New("no such segment")
	ErrElsewhere = errors.New("this segment is to come from a neighbour")
	// ErrNotBegun is the ErrNoSegment for the rest of a segment that the player is not known to have begun here.
	ErrNotBegun = fmt.Errorf("%w, since its start did not come from here", ErrNoSegment)
	// ErrEarly is no refusal: the caller is to ask again shortly, and say for how long it has Waited.
	ErrEarly = errors.New("the segment can wait for a better grant")
)

// Download is a stock player's request for a run of a segment's parts, which need not have been filmed yet.
type Download struct {
	Ref          media.Ref
	Cadence      media.Cadence
	First, Count int
	Said         Hints
	// Led leaves Ref.Rung to the link.
	Led    bool
	Player Player
	// TakesLower says that a whole segment may come at the next lower rung, if it lacks Ref.Rung.
	TakesLower bool
	// Silent leaves the sound out, since the player fetches that by itself.
	Silent bool
	// Movable says that the player can be sent to a neighbour for it.
	Movable bool
	// GoesOn says that the player has been watching for a while, here or elsewhere.
	GoesOn bool
	// HandedOver says that the link has just got another sender. Until the plan has heard of the player there, it has it wait for want of a path.
	HandedOver bool
	Waited     time.Duration
}

// Whole tells whether it is for all of a segment.
func (d Download) Whole() bool { return d.Count == d.Cadence.Parts() }

// Hints are what a player says of itself with a request.
type Hints struct {
	// Buffer is valid if HasBuffer.
	Buffer    time.Duration
	HasBuffer bool
	// TopKbps is the highest bitrate that the player will use, and 0 if it does not say.
	TopKbps plan.Kbps
	// Starved means that the buffer ran empty since the last request.
	Starved bool
}

// Players are those of one link. They outlast it, since an edge drops a link that is idle, so each method is given the current one.
// They are not safe for concurrent use, nor during that link's tick.
type Players struct {
	startedAt time.Duration
	tickets   map[plan.ViewerID]*player
}

// New is for a link that has served no player since some time.
func New(since time.Duration) *Players {
	return &Players{startedAt: since, tickets: map[plan.ViewerID]*player{}}
}

func (ps *Players) of(id plan.ViewerID) *player {
	if ps.tickets[id] == nil {
		ps.tickets[id] = &player{}
	}
	return ps.tickets[id]
}

// Standing is how things stand for one viewer's players.
type Standing struct {
	link.Standing
	// Downloading says that one of them gets its video from this link, and so may be in mid-segment.
	Downloading bool
}

// Standing tells how things stand for a viewer, one of whose players has just made a request.
func (ps *Players) Standing(now time.Duration, l *link.Link, id plan.ViewerID) Standing {
	p := ps.tickets[id]
	if p != nil {
		p.seenAt = now
	}
	return Standing{l.Standing(now, id), p != nil && now < p.goneAt}
}

// player is what the link has gathered of a viewer's stock players, which it reports for as one. It is zero for a phone.
type player struct {
	goneAt    time.Duration // when the link stops reporting for it
	keptUntil time.Duration // until when the link must remember begun and away
	runsDry   time.Duration // when its buffer will be empty
	maxRung   plan.Rung
	feed      string        // of the last download that was accepted
	seenAt    time.Duration // its last request of any kind
	begun     begunSegments
	away      handovers
	tally     tally
	admitted  bool
	starved   bool // since the last report
}

// asked notes a request, and returns when the player needs the first of its parts.
func (p *player) asked(now time.Duration, d Download, ladder plan.Ladder) time.Duration {
	p.admitted = p.admitted && now < p.goneAt+reportFor
	p.goneAt, p.starved = now+reportFor, p.starved || d.Said.Starved && d.Waited == 0
	// A grant that the player would not use is taken from others. One rung of room lets it climb.
	p.maxRung = min(d.Ref.Rung+1, ladder.Top())
	if d.Led {
		p.maxRung = ladder.Top()
	}
	for d.Said.TopKbps > 0 && p.maxRung > 0 && ladder[p.maxRung] > d.Said.TopKbps {
		p.maxRung--
	}
	if d.Said.HasBuffer && d.Waited == 0 {
		p.runsDry = now + d.Said.Buffer
	}
	return max(p.runsDry, now)
}

// awaitsCamera tells whether the player has nothing to ask for, since its camera has stopped. It keeps its place meanwhile, as a phone does.
func (p *player) awaitsCamera(now time.Duration, l *link.Link, standing link.Standing) bool {
	if deaf, _ := l.Store.Trouble(); deaf || standing.Draining || p.feed == "" {
		return false
	}
	feed := l.Store.Feed(p.feed)
	return feed.Kind == media.Live && feed.End > 0 && now > feed.EndAt+proto.SilentAfter
}

// waitsForGrant tells whether a replay's segment should wait, if it is to play in some time. A player fetches a replay as fast as
// it can, and would have all of it at the lowest rung before the plan had heard of it. So one that is below its top rung is served no
// faster than it plays, once it has a segment in hand. For its first grant it waits as long as it can.
func (p *player) waitsForGrant(d Download, standing link.Standing, playsIn time.Duration) bool {
	inHand := margin
	if standing.Granted {
		inHand += plan.SegmentTime
	}
	return d.Led && standing.Planned && d.Ref.Rung < p.maxRung && playsIn > inHand && d.Waited < plan.SegmentTime
}

// Conn is one connection of a player. It implements link.Client.
type Conn struct {
	*link.Path

	players *Players
	link    *link.Link
	viewer  plan.ViewerID
	// The rest is of the last request. sent has the parts that the player will join to its own.
	requests int
	counted  int // the parts before this one are in the tally
	due      time.Duration
	download *begunSegment
	sent     *sentParts
}

// Open starts a path for a connection on which a ticket has been checked.
func (ps *Players) Open(now time.Duration, l *link.Link, id plan.ViewerID, conn any) *Conn {
	c := &Conn{players: ps, link: l, viewer: id}
	c.Path = l.Attach(now, id, conn, c, MaxPaths)
	return c
}

// MayLower is true if the rung is the link's to pick, and nothing depends on it yet. A player cannot take a request back.
func (c *Conn) MayLower() bool { return c.download.led && !c.download.shared }

// Lowered implements link.Client.
func (c *Conn) Lowered() { c.download.ref.Rung = 0 }

// Takes is false for a part of another content than the player has had.
func (c *Conn) Takes(now time.Duration, before []*media.Part, part *media.Part) bool {
	takes := c.sent.add(before, part)
	if takes && part.Index >= c.counted && part.Bytes > 0 {
		c.counted = part.Index + 1
		c.players.of(c.viewer).tally.add(now, part)
	}
	return takes
}

// Download replaces the connection's last request. The pieces that follow are the parts' bytes, in order, at the rung that it returns,
// unless the plan expires before a led segment's first byte is sent (see Rung). It fails with ErrFlood, or one of the reasons for a refusal.
func (c *Conn) Download(now time.Duration, d Download) (plan.Rung, error) {
	l, player := c.link, c.players.of(c.viewer)
	defer func() { l.Expect(now, c.viewer, player.goneAt) }()
	standing := l.Standing(now, c.viewer)
	begun := player.begun.find(d)
	whole := d.Whole() // it is joined to nothing, so any link may send it, whatever the player has had
	if !whole && d.Player.Visits(HomeOf(l.Edge, l.ID)) {
		return 0, ErrNoSegment
	}
	elsewhere := !whole && begun != nil && begun.elsewhere
	if d.Movable && (elsewhere || standing.Draining && (whole || begun == nil)) {
		if !whole {
			player.begun.note(d, false).elsewhere = true
		}
		player.goneAt, player.keptUntil = min(player.goneAt, now), max(player.keptUntil, now+partsListedFor)
		return 0, ErrElsewhere
	}
	due := player.asked(now, d, l.Ladder)
	finishes, kind := begun != nil && d.First > 0, l.Store.Feed(d.Ref.ID().String()).Kind
	switch {
	case !d.Led && d.TakesLower && whole:
		d.Ref.Rung = l.Store.Missing(d.Ref.ID(), d.Ref.Seq).Below(d.Ref.Rung)
	case !d.Led:
	case finishes || begun != nil && standing.Planned:
		d.Ref.Rung = begun.ref.Rung
	case standing.Planned:
		d.Ref.Rung = l.Store.Missing(d.Ref.ID(), d.Ref.Seq).Below(min(standing.Grant.Rung, player.maxRung))
	default:
		d.Ref.Rung = 0
	}
	switch {
	case standing.Grant.Waiting && (!finishes || !standing.Draining) && !d.HandedOver:
		return 0, ErrWaiting
	case d.Ref.Rung > 0 && !standing.Planned && !finishes:
		return 0, ErrNoPlan
	case d.First > 0 && begun == nil:
		return 0, ErrNotBegun
	case d.First > 0 && begun.ambiguous: // the link cannot know what the player has of the segment
		return 0, ErrNoSegment
	case !l.Store.Expects(d.Ref) || elsewhere:
		return 0, ErrNoSegment
	case whole && begun == nil && player.waitsForGrant(d, standing, due-now) && kind == media.Replay:
		return 0, ErrEarly
	}
	player.tally.ask(now, l, d)
	player.feed, player.seenAt = d.Ref.Feed, now
	c.counted = d.First
	c.download = player.begun.note(d, c.players.mayHaveForgotten(now, l.Store, d))
	if d.First == 0 {
		player.away.take(d.Player)
	}
	if d.unnamed() {
		player.keptUntil = now + unnamedKeptFor
	}
	c.sent = &c.download.sent
	if whole {
		c.sent = &sentParts{}
	}
	mostBuffer := proto.MostBuffer
	if !whole { // a player that takes parts keeps to the venue's delay, whatever it has fetched before
		mostBuffer = l.Store.Feed(d.Ref.ID().String()).DelayOr(l.LiveDelay())
	}
	player.runsDry = min(due+d.Cadence.Time(media.PartNumber(d.Count)), now+mostBuffer)
	// Most players can use a response only once it is whole, so all its parts are due at once.
	c.requests, c.due = c.requests+1, max(due-margin, now)
	if kind == media.Live {
		c.due = min(c.due, now+longestLiveWait)
	}
	wish := proto.Wish{Seq: d.Ref.Seq, Rung: d.Ref.Rung, Plays: c.due}
	for i := range d.Count {
		wish.Slices[d.First+i] = media.AllSlices
	}
	// Each request is a viewing of its own, so that the link takes nothing off it that it has sent before.
	return d.Ref.Rung, l.Receive(now, c.Path, &proto.Subscription{
		Stamp: now, Feed: d.Ref.ID().String(), Take: d.Ref.Take, Viewing: c.requests, Cadence: d.Cadence, Wishes: []proto.Wish{wish},
	})
}

// Report is for just before each of the link's batches. It just stops for a player that has gone, and does not report it idle, since
// the player may have been steered to a link that now reports for it.
func (ps *Players) Report(now time.Duration, l *link.Link) {
	for id, p := range ps.tickets {
		if now >= p.goneAt {
			p.tally.tell(now, l, id, 0, true)
			if now >= p.keptUntil && !l.Knows(id) {
				delete(ps.tickets, id)
			}
			continue
		}
		standing := l.Standing(now, id)
		if p.awaitsCamera(now, l, standing) {
			p.goneAt = p.seenAt + reloadsWithin
			l.Expect(now, id, p.goneAt)
		}
		grant := standing.Grant
		r := plan.Report{
			Viewer: id, Phase: plan.Starting, MaxRung: p.maxRung, Held: grant.Rung,
			BufferMs: int(max(0, p.runsDry-now).Milliseconds()), Paths: []plan.Path{{Link: l.ID}},
		}
		p.admitted = p.admitted || standing.Granted && !grant.Waiting
		if p.admitted {
			r.Phase = plan.Playing
		}
		if p.starved { // the player says that it stalled, but not for how long
			r.WaitedMs, p.starved = int(plan.Slot.Milliseconds()), false
		}
		l.Report(now, r)
		p.tally.tell(now, l, id, r.WaitedMs, false)
	}
}
