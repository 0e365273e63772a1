package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Choice is a segment's rung, and how the phone came by it.
type Choice struct {
	Rung      plan.Rung
	Requested time.Duration
	// Plan and GrantedRung are of the grant held at Requested, and zero if there was none.
	Plan        plan.ID
	GrantedRung plan.Rung
}

// segment is one whose rung is settled.
type segment struct {
	Choice
	parts   [media.Parts]part
	pattern [media.Parts][plan.MaxPaths]media.Slices
}

// held is the bytes that have come of the parts from one on.
func (s *segment) held(from int) (bytes int) {
	for i := from; i < media.Parts; i++ {
		for _, piece := range s.parts[i].pieces {
			bytes += len(piece.Video)
		}
	}
	return bytes
}

// lacking is about how many bytes are yet to come.
func (s *segment) lacking(sizes *sizes) (bytes int) {
	for i := range s.parts {
		bytes += sizes.of(s.Rung, i, ^s.parts[i].have)
	}
	return bytes
}

var rechoose = knob.On("rechoose")

// needs is how long before its first part plays the rest of the segment must begin to come, at some rate.
func (s *segment) needs(sizes *sizes, kbps plan.Kbps) (lead time.Duration) {
	bytes := 0
	for i := range s.parts {
		bytes += sizes.of(s.Rung, i, ^s.parts[i].have)
		lead = max(lead, kbps.Time(bytes)-time.Duration(i)*media.PartTime)
	}
	return lead
}

// Piece is a run of a part's bytes, and the link that brought it.
type Piece struct {
	Link   plan.LinkID
	Video  []byte
	slices media.Slices
}

// part is one that is being joined.
//
// Invariants: every slice is in hand, or owed by one path, or yet to be dealt. pieces holds each slice in hand once, in
// order. whole is set only once those bytes have matched a header that an origin signed, and nothing changes after that.
type part struct {
	header *media.Header // nil until a piece has come
	pieces []Piece
	have   media.Slices
	whole  bool
	done   time.Duration

	owed [plan.MaxPaths]media.Slices // by slot
	// dealt is when it was last dealt, and deals is how often it has been.
	dealt time.Duration
	deals int
	// spoiled says that it has failed its check with bytes of several links. It is then asked of one, to find out which lied.
	spoiled bool
}

// fits tells whether a piece has the length that its header gives its slices.
func fits(m *proto.Piece, h *media.Header) bool {
	from, to := m.Slices.Span(h.Bytes)
	return m.Slices != 0 && m.Slices == m.Slices.Run() && len(m.Video) == to-from
}

func (p *part) undealt() media.Slices {
	left := ^p.have
	for _, owed := range p.owed {
		left &^= owed
	}
	return left
}

// put keeps the slices of a piece that are new, whoever owed them, and returns their length.
func (p *part) put(from *path, h *media.Header, m *proto.Piece) (kept int) {
	if p.header == nil {
		p.header = h
	}
	if *h != *p.header || p.spoiled && m.Slices&^p.owed[from.slot] != 0 {
		return 0
	}
	start, _ := m.Slices.Span(h.Bytes)
	for fresh := m.Slices &^ p.have; fresh != 0; fresh &^= fresh.Run() {
		first, end := fresh.Run().Span(h.Bytes)
		p.pieces, kept = append(p.pieces, Piece{from.Link, m.Video[first-start : end-start], fresh.Run()}), kept+end-first
	}
	p.have, p.owed[from.slot] = p.have|m.Slices, p.owed[from.slot]&^m.Slices
	return kept
}

// forgive lets a path off the slices that another has brought, and tells whether there were any.
func (p *part) forgive(a *path) bool {
	brought := p.owed[a.slot] & p.have
	p.owed[a.slot] &^= brought
	return brought != 0
}

// check holds a part that has all its slices against its header.
func (p *part) check(now time.Duration, checker media.Checker) bool {
	slices.SortFunc(p.pieces, func(a, b Piece) int { return int(a.slices) - int(b.slices) })
	runs := make([][]byte, len(p.pieces))
	for i, piece := range p.pieces {
		runs[i] = piece.Video
	}
	p.whole, p.done = checker.Matches(p.header, runs), now
	return p.whole
}

// reject drops a part that has failed its check. It names the link that is to blame, if only one had a hand in it.
func (p *part) reject() (culprit plan.LinkID, alone bool) {
	culprit = p.pieces[0].Link
	alone = !slices.ContainsFunc(p.pieces, func(piece Piece) bool { return piece.Link != culprit })
	p.pieces, p.have, p.spoiled = nil, 0, true
	return culprit, alone
}
