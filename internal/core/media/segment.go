// Package media names segments, cuts them into pieces, signs their manifests and rejoins them.
package media

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// MaxBytes is the largest segment.
const MaxBytes = 32 << 20

// Ref names one segment at one rung.
type Ref struct {
	Feed string
	Take Take
	Seq  int
	Rung plan.Rung
}

// ID names the segment's take.
func (r Ref) ID() ID { return ID{r.Feed, r.Take} }

func (r Ref) String() string { return fmt.Sprintf("%v/%d/%d", r.ID(), r.Seq, r.Rung) }

// Kind is the kind of a feed. Zero means that there is no such feed.
type Kind uint8

const (
	// Live feeds gain a segment every 2 s.
	Live Kind = iota + 1
	// Replay feeds have a fixed number of segments, from seq 0.
	Replay
)

// Entry says that a feed's seq is published, at every rung.
type Entry struct {
	Seq   int
	Age   time.Duration // since it was published
	Sizes []int         // in bytes, by rung
}

// Listing is what is published of one feed.
type Listing struct {
	// Feed is the name that was asked for, short or full, and Take the take that it stands for now.
	Feed string
	Take Take
	Kind Kind
	// Length is the number of segments that a replay has when all are published, and 0 for a live feed.
	Length int
	// Entries is sorted by seq. A live feed's may have gaps.
	Entries []Entry
}

// Start is the seq at which a viewing starts, if it is published: a replay's first, or a live feed's second newest.
func (l Listing) Start() (seq int, ok bool) {
	switch {
	case len(l.Entries) == 0:
		return 0, false
	case l.Kind == Live:
		return l.Entries[max(0, len(l.Entries)-2)].Seq, true
	}
	return 0, l.Entries[0].Seq == 0
}

// Whole is a segment's bytes with the manifest that they were checked against. Neither is ever changed.
type Whole struct {
	Manifest Manifest
	Signed   []byte // the manifest as the origin encoded and signed it
	Bytes    []byte
}

const (
	// MaxPieces is the most that a segment is cut into.
	MaxPieces     = 32
	minPieceBytes = 2048
)

// Pieces is a set of a segment's pieces: bit i stands for piece i.
type Pieces uint32

// Len counts the pieces.
func (p Pieces) Len() int { return bits.OnesCount32(uint32(p)) }

// First is the lowest index in the set, which must not be empty.
func (p Pieces) First() int { return bits.TrailingZeros32(uint32(p)) }

// Last is the highest index in the set, which must not be empty.
func (p Pieces) Last() int { return bits.Len32(uint32(p)) - 1 }

// Has tells whether piece i is in the set.
func (p Pieces) Has(i int) bool { return p&(1<<i) != 0 }

// Head is the set's lowest n pieces.
func (p Pieces) Head(n int) Pieces {
	rest := p
	for ; n > 0 && rest != 0; n-- {
		rest &= rest - 1
	}
	return p &^ rest
}

// Layout is how a segment of this many bytes falls into pieces. It follows from the length alone, so a phone can
// split its requests before it has the manifest.
type Layout int

// PieceBytes is the length of every piece but the last. It is whole blocks of SHA-256, so that there is a Seam after each.
func (l Layout) PieceBytes() int {
	const step = MaxPieces * sha256.BlockSize
	return max(minPieceBytes, (int(l)+step-1)/step*sha256.BlockSize)
}

// Count is the number of pieces.
func (l Layout) Count() int { return (int(l) + l.PieceBytes() - 1) / l.PieceBytes() }

// All is the set of all pieces.
func (l Layout) All() Pieces { return Pieces(uint64(1)<<l.Count() - 1) }

// Span is where piece i starts and ends.
func (l Layout) Span(i int) (from, to int) {
	return i * l.PieceBytes(), min((i+1)*l.PieceBytes(), int(l))
}

// Bytes is the length of the given pieces together.
func (l Layout) Bytes(p Pieces) int {
	p &= l.All()
	bytes := p.Len() * l.PieceBytes()
	if p != 0 && p.Last() == l.Count()-1 {
		bytes -= l.Count()*l.PieceBytes() - int(l)
	}
	return bytes
}
