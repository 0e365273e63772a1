// Package media names segments, signs and checks their parts, and joins a part's slices.
package media

import (
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// MaxBytes is the largest segment.
	MaxBytes = 32 << 20
	// MaxSeq is the highest seq of a take that is played in parts: 68 years of video, which a time.Duration holds.
	MaxSeq = 1 << 30
)

// Ref names one segment of one track.
type Ref struct {
	Feed string
	Take Take
	Seq  int
	// Side is 0 for a rung, and Rung is 0 for a side track.
	Rung plan.Rung
	Side Track
}

// Track is the one that the segment is of.
func (r Ref) Track() Track { return r.Side + Track(r.Rung) }

// ID names the segment's take.
func (r Ref) ID() ID { return ID{r.Feed, r.Take} }

func (r Ref) String() string { return fmt.Sprintf("%v/%d/%v", r.ID(), r.Seq, r.Track()) }

// Kind is the kind of a feed. Zero means that there is no such feed.
type Kind uint8

const (
	// Live feeds gain a segment every 2 s.
	Live Kind = iota + 1
	// Replay feeds have a fixed number of segments, from seq 0.
	Replay
	// Cutoff is no feed, but the withdrawal of each take of a camera that was begun without knowing of it. So it covers takes that
	// the origin which made it did not know. It is saved, signed and passed on as any withdrawn take is. See also Description.KeyCutoff.
	Cutoff
)

// Entry says that a feed's seq is published.
type Entry struct {
	Seq int
	Age time.Duration // since it was published
	// Parts counts those that have bytes, and Open says that more may come.
	Parts int
	Open  bool
}

// Listing is what is published of one feed.
type Listing struct {
	// Feed is the name that was asked for, short or full, and Take the take that it stands for now.
	Feed string
	Take Take
	Kind Kind
	// Length is the number of segments that a replay has when all are published, and 0 for a live feed.
	Length    int
	Cadence   Cadence
	Numbering Numbering
	// Entries is sorted by seq. A live feed's may have gaps.
	Entries []Entry
}
