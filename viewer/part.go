package viewer

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
)

// Part is 200 ms of a feed or less, byte for byte as its origin published it. Cadence.Parts() of them make a segment, which has one rung and
// starts with a key frame. A live viewing may leave a segment unfinished, and then goes on at the start of a later one.
type Part struct {
	Viewing int // as returned by Watch
	// Header is what the origin signed: the segment (Ref), the part's place in it (Index), and the SHA-256 of the segment up
	// to the part's end (Digest). A live feed has a new Ref.Take whenever its encoder restarts. Ref.Seq may then start again
	// from anywhere, and the init segments may differ.
	Header
	// Pieces make up its bytes, in order, for a decoder that has the rung's init segment. If the take's sound is a track of its own, the
	// first is that, and has no Slices. Header is then of the others.
	Pieces []Piece
	// Sides has the same part of the sound track and of any captions that were selected, each with its own header.
	Sides []Side
	// The segment's rung was chosen at Requested. The part was whole at Done, should play at Plays, and should take
	// PlayTime. That is within a tenth of the part's length while a live viewing gets in step with the other screens, and more in slow motion.
	Requested, Done, Plays time.Time
	PlayTime               time.Duration
	// Skip is how much of its start is only to be decoded, since a seek or a live tap begins at the key frame before its point. That takes no
	// time: the first picture after it is the one to show at Plays.
	Skip time.Duration
	// Plan and GrantedRung are of the grant held at Requested, and zero if there was none.
	Plan        PlanID
	GrantedRung Rung
	// Wasted is the bytes received and dropped since the last part, but for those that a tap made useless.
	Wasted int
}

type (
	// Header describes a part.
	Header = media.Header
	// Side is one part of a side track.
	Side = media.Part
	// Piece is a run of a part's bytes (Video), and the Link that brought it.
	Piece = media.Piece
)

// AppendTo appends the part's bytes to b.
func (p *Part) AppendTo(b []byte) []byte {
	for _, piece := range p.Pieces {
		b = append(b, piece.Video...)
	}
	return b
}

func (v *Viewer) handOver(p phone.Part) {
	v.part = Part{
		Viewing: p.Viewing, Header: *p.Header, Pieces: p.Pieces, Sides: p.Sides,
		Requested: v.clock.zero.Add(p.Requested), Done: v.clock.zero.Add(p.Done), Plays: v.clock.zero.Add(p.Plays), PlayTime: p.PartTime, Skip: p.Skip,
		Plan: p.Plan, GrantedRung: p.GrantedRung, Wasted: p.Wasted,
	}
	if len(p.Sides) > 0 && media.AllSounds.Has(p.Sides[0].Ref.Side) {
		v.part.Pieces = append([]Piece{{Link: p.Pieces[0].Link, Video: p.Sides[0].Video}}, p.Pieces...)
	}
	v.config.OnPart(&v.part)
	for _, piece := range p.Pieces {
		v.lent.takeBack(piece.Video)
	}
}
