package media

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A take is counted in two ways. Parts are what is signed, sent and played, and their length is the take's own: its Cadence numbers them.
// Cuts, capture times and the APIs go by Position, which is the same 200 ms in every take. At the Usual cadence the two agree.

const (
	// Parts is the number of positions in a segment, and so of its parts at the Usual cadence.
	Parts = 10
	// PartTime is the length of a position, and so of a part at the Usual cadence. No part is longer.
	PartTime = plan.SegmentTime / Parts
	// MaxParts is the most parts in a segment: one for each frame at 25 a second.
	MaxParts = 50
)

// Position is a media time, in steps of PartTime from the start of seq 0.
type Position int64

// PositionOf is so many steps into a segment.
func PositionOf(seq, index int) Position { return Position(seq)*Parts + Position(index) }

// Seq is the segment that the position is in.
func (p Position) Seq() int { return int(p / Parts) }

// Index is its place in that segment.
func (p Position) Index() int { return int(p % Parts) }

// Until is the playing time from p to another position.
func (p Position) Until(other Position) time.Duration { return time.Duration(other-p) * PartTime }

// PartNumber counts a take's parts, from the first of seq 0. It means nothing without the take's Cadence.
type PartNumber int64

// Cadence is the number of parts in each segment of a take, at every track, but is 0 for the Usual ten. A segment that ends short is
// filled up with parts that have no bytes.
type Cadence int

// Usual is the cadence of a take that states none.
const Usual Cadence = 0

// CadenceOf is false unless so many parts each last whole milliseconds, and no position begins inside one. Zero stands for ten.
func CadenceOf(parts int) (_ Cadence, ok bool) {
	switch parts {
	case 0, Parts:
		return Usual, true
	case 20, 40, MaxParts:
		return Cadence(parts), true
	}
	return Usual, false
}

// Parts is how many a segment has.
func (c Cadence) Parts() int { return max(int(c), Parts) }

// PerPosition is how many parts a position has.
func (c Cadence) PerPosition() int { return c.Parts() / Parts }

// PartTime is how long a part plays at normal speed.
func (c Cadence) PartTime() time.Duration { return plan.SegmentTime / time.Duration(c.Parts()) }

// At numbers one part of a segment.
func (c Cadence) At(seq, index int) PartNumber {
	return PartNumber(seq)*PartNumber(c.Parts()) + PartNumber(index)
}

// Seq is the segment that a part is in.
func (c Cadence) Seq(n PartNumber) int { return int(n / PartNumber(c.Parts())) }

// Index is its place in that segment.
func (c Cadence) Index(n PartNumber) int { return int(n % PartNumber(c.Parts())) }

// Time is for how long so many parts play, and so the media time at which that part begins.
func (c Cadence) Time(parts PartNumber) time.Duration { return time.Duration(parts) * c.PartTime() }

// In is how many whole parts play in some time.
func (c Cadence) In(d time.Duration) PartNumber { return PartNumber(d / c.PartTime()) }

// Position is the one that a part is in.
func (c Cadence) Position(n PartNumber) Position { return Position(n / PartNumber(c.PerPosition())) }

// Positions is how many it takes to cover so many parts.
func (c Cadence) Positions(parts int) int { return (parts + c.PerPosition() - 1) / c.PerPosition() }

// IndexIn is the part of a segment at another cadence in which one of this cadence's begins.
func (c Cadence) IndexIn(other Cadence, index int) int { return index * other.Parts() / c.Parts() }

// UsualBytes is about how long some slices of a part are at a bitrate. The first part has a key frame, which is as long as a position's other frames.
func (c Cadence) UsualBytes(bitrate plan.Kbps, index int, some Slices) int {
	position := bitrate.Bytes(plan.SegmentTime) / (Parts + 1) * some.Len() / SlicesPerPart
	if index == 0 {
		return position + position/c.PerPosition()
	}
	return position / c.PerPosition()
}

// Place is one part of a take, for whoever makes it.
type Place struct {
	Cadence Cadence
	Number  PartNumber
}

// Place is so many parts into a position.
func (c Cadence) Place(at Position, within int) Place {
	return Place{c, PartNumber(at)*PartNumber(c.PerPosition()) + PartNumber(within)}
}

// Next is the part after it.
func (p Place) Next() Place { return Place{p.Cadence, p.Number + 1} }

// Index is its place in its segment.
func (p Place) Index() int { return p.Cadence.Index(p.Number) }

// Start is the media time at which it begins.
func (p Place) Start() time.Duration { return p.Cadence.Time(p.Number) }

// FramesBefore is how many of a segment's frames, if those are evenly spaced, begin before one of its parts.
func (c Cadence) FramesBefore(index, ofSegment int) int {
	return (index*ofSegment + c.Parts() - 1) / c.Parts()
}
