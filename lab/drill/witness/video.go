package witness

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/drill/studio"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The rules on video.
const (
	pieceSound = "2. A piece is signed and is the camera's bytes, unless its link is corrupt"
	pieceAsked = "2. A link sends only what was wished for, and nothing twice unless it is asked again"
	partSound  = "2. A part that plays is the camera's bytes"
	partCame   = "2. Each of its bytes came sound, at its rung, from the link that the phone names"
	partInTurn = "2. Parts are of the feed tapped, once each and in order, with one rung to a segment and no gap in a replay"
	takeHolds  = "2. A feed has one take, on every phone and from every link, and that is the take that a seek named"
	seekLands  = "2. A seek into a replay or the origins' window shows nothing before its point, and skips nothing after it"
)

// checkBytes makes each segment again, and compares it with every piece and part of it.
func (v *Evidence) checkBytes(f *Findings) {
	bySegment := map[partID][]*entry{}
	for e := range v.all {
		var id partID
		switch {
		case e.Piece != nil:
			id = e.Piece.Part
		case e.Handed != nil:
			id = e.Handed.Part
		default:
			continue
		}
		id.Index = 0
		bySegment[id] = append(bySegment[id], e)
	}
	var altered int
	for id, entries := range bySegment {
		altered += v.checkSegment(f, studio.Segment(v.scenario, id.Feed, id.Seq, id.Rung), entries)
	}
	f.notef("%d pieces came altered.", altered)
}

// checkSegment takes entries that are in order of time for each phone, and counts the pieces that came altered.
func (v *Evidence) checkSegment(f *Findings, parts [media.Parts][]byte, entries []*entry) (altered int) {
	type source struct {
		viewer, index int
		link          plan.LinkID
	}
	brought := map[source]media.Slices{}
	for _, e := range entries {
		if p := e.Piece; p != nil {
			filmed := parts[p.Part.Index]
			from, to := p.Slices.Span(len(filmed))
			sound := p.Part.Feed != "" && p.Video == video{}.add(filmed[from:to])
			// A corrupt link's video is altered as it arrives, just before it is taped.
			f.require(pieceSound, sound || v.struck(e.Link, scenario.Corrupt, e.T-slotS, e.T), e.T, e, *p)
			if sound {
				brought[source{e.Viewer, p.Part.Index, e.Link}] |= p.Slices
			} else {
				altered++
			}
			continue
		}
		h, filmed := e.Handed, parts[e.Handed.Part.Index]
		f.require(partSound, h.Video == video{}.add(filmed), e.T, e, *h)
		at, came := 0, true
		for _, run := range h.Kept {
			came = came && slicesOf(len(filmed), at, at+run.Bytes)&^brought[source{e.Viewer, h.Part.Index, run.Link}] == 0
			at += run.Bytes
		}
		f.require(partCame, came, e.T, e, *h)
	}
	return altered
}

// slicesOf is the slices of a part that have any of the bytes between two offsets.
func slicesOf(partBytes, from, to int) (touched media.Slices) {
	for i := range media.SlicesPerPart {
		if max(from, partBytes*i/media.SlicesPerPart) < min(to, partBytes*(i+1)/media.SlicesPerPart) {
			touched |= 1 << i
		}
	}
	return touched
}

// checkTakes relies on a drill's cameras never restarting. So any second take is a wrong one, though its bytes may be right.
func (v *Evidence) checkTakes(f *Findings) {
	takes := map[string]media.Take{}
	for e := range v.all {
		var feed string
		var take media.Take
		switch {
		case e.Tap != nil && e.Tap.Cue.Take != 0:
			feed, take = e.Tap.Feed, e.Tap.Cue.Take
		case e.Piece != nil:
			feed, take = e.Piece.Part.Feed, e.Piece.Take
		case e.Handed != nil:
			feed, take = e.Handed.Part.Feed, e.Handed.Take
		}
		if feed != "" {
			takes[feed] = cmp.Or(takes[feed], take)
			f.require(takeHolds, take != 0 && take == takes[feed], e.T, e, feed, "is take", take, "and", takes[feed])
		}
	}
}

func (v *Evidence) checkOrder(f *Findings) {
	for _, w := range v.viewings() {
		last := partID{Seq: -1, Index: media.Parts - 1}
		if w.feed.Kind == scenario.Replay {
			last.Seq = w.firstSeq() - 1
		}
		for _, e := range w.parts {
			p := e.Handed.Part
			follows := p.position() == last.position()+1 && (p.Index == 0 || p.Rung == last.Rung)
			skips := w.feed.Kind == scenario.Live && p.Index == 0 && p.Seq > last.Seq
			f.require(partInTurn, p.Feed == w.feed.ID && (follows || skips), e.T, e, p, "after", last, "of", w.feed.ID)
			last = p
		}
	}
}

// checkSeeks allows a viewing that stays live to go to the camera instead, and so one whose point is not surely in the window.
func (v *Evidence) checkSeeks(f *Findings) {
	for _, w := range v.viewings() {
		point := max(w.cue.At, 0)
		ageS := w.from - v.start.Filming[w.feed.ID] - point.Seconds()
		bound := w.cue.Take != 0 && (w.feed.Kind == scenario.Replay || !w.cue.Live && 0 <= ageS && ageS <= heldS)
		for i, e := range w.parts {
			h := e.Handed
			lead := min(max(point-media.Position(0).Until(h.Part.position()), 0), media.PartTime)
			lands := w.cue.Live && w.feed.Kind == scenario.Live && h.Skip == media.PartTime && (i == 0 || w.parts[i-1].Handed.Skip == h.Skip) // before a tap's first picture
			skipped := (h.Skip == 0 || lands) && !bound || w.cue.Take != 0 && (h.Skip-lead).Abs() < time.Millisecond
			f.require(seekLands, skipped && (i > 0 || !bound || h.Part.Seq == w.firstSeq()), e.T, e, *h, "for", w.cue)
		}
	}
}

func (v *Evidence) checkPieces(f *Findings) {
	for _, tape := range v.tapes {
		connections := map[plan.LinkID]*connection{}
		for _, e := range tape {
			c := connections[e.Link]
			switch {
			case e.Hello:
				connections[e.Link] = &connection{owed: map[wished]media.Slices{}, starts: map[int]int{}}
			case e.Subscription != nil:
				c.subscribe(e)
			case e.Status != nil && e.Status.Feed.Take != 0:
				if _, known := c.starts[e.Status.Viewing]; !known {
					c.starts[e.Status.Viewing] = e.Status.Feed.Start
				}
			case e.Piece != nil:
				f.require(pieceAsked, e.Piece.Slices&^c.settle(e.Piece) == 0, e.T, e, *e.Piece)
				c.unseen = append(c.unseen, e.Piece)
			}
		}
	}
}

// connection is what a link may still send on one WebSocket. A wish that is withdrawn stays here, since its pieces may
// already be on their way.
type connection struct {
	owed   map[wished]media.Slices
	starts map[int]int // by viewing: the seq from which this link counts the tap's wishes
	unseen []*piece    // have come, but no subscription has yet said so
}

// wished is a part as a subscription names it.
type wished struct {
	viewing, seq, index int
	rung                plan.Rung
	fromStart           bool
}

func (c *connection) subscribe(e *entry) {
	s := e.Subscription
	for _, w := range s.Wishes {
		for index, some := range w.Slices {
			c.owed[wished{s.Viewing, w.Seq, index, w.Rung, s.Take == 0}] |= some
		}
	}
	for len(c.unseen) > 0 && c.unseen[0].Number <= s.Seen {
		c.unseen = c.unseen[1:]
	}
	for _, p := range c.unseen {
		c.settle(p)
	}
}

// settle takes a piece off what is owed, and returns what was owed of its part.
func (c *connection) settle(p *piece) (owed media.Slices) {
	for _, name := range []wished{
		{p.Viewing, p.Part.Seq, p.Part.Index, p.Part.Rung, false},
		{p.Viewing, p.Part.Seq - c.starts[p.Viewing], p.Part.Index, p.Part.Rung, true},
	} {
		owed |= c.owed[name]
		c.owed[name] &^= p.Slices
	}
	return owed
}
