package viewer

import (
	"math/bits"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
)

// Segment is two seconds of a feed, byte for byte as its origin published it.
type Segment struct {
	Viewing int // as returned by Watch
	// Feed is the short name. A live feed has a new Take whenever its encoder restarts: Seq may then start again from
	// anywhere, and the init segments may differ.
	Feed   string
	Take   Take
	Seq    int
	Rung   Rung
	Bytes  []byte
	Digest [32]byte // the SHA-256 of Bytes
	// Plays is the later of when the viewer handed it over and the end of the viewing's previous segment.
	Requested, Done, Plays time.Time
	// Plan and GrantedRung are of the grant held at Requested, and zero if there was none.
	Plan        PlanID
	GrantedRung Rung
	// Links is the bytes kept from each link.
	Links map[LinkID]int
	// Wasted is the bytes received and dropped since the last segment, but for those that a tap made useless.
	Wasted int
}

// Release hands Bytes back for another segment to use. It is optional.
func (s *Segment) Release() {
	free(s.Bytes)
	s.Bytes = nil
}

func (v *Viewer) segment(s phone.Segment) *Segment {
	return &Segment{
		Viewing: s.Viewing, Feed: s.Ref.Feed, Take: s.Ref.Take, Seq: s.Ref.Seq, Rung: s.Ref.Rung,
		Bytes: s.Bytes, Digest: s.Digest,
		Requested: v.started.Add(s.Requested), Done: v.started.Add(s.Done), Plays: v.started.Add(s.Plays),
		Plan: s.Plan, GrantedRung: s.GrantedRung, Links: s.Links, Wasted: s.Wasted,
	}
}

// pools[i] holds buffers of 1<<i bytes, shared by all the viewers of a process.
var pools [32]sync.Pool

// pooled is room from the pools.
type pooled struct{ media.Buffer }

func (p pooled) Free() { free(p.Buffer) }

func alloc(bytes int) media.Room {
	class := bits.Len(uint(bytes - 1))
	if b, ok := pools[class].Get().(*[]byte); ok {
		return pooled{(*b)[:bytes]}
	}
	return pooled{make([]byte, bytes, 1<<class)}
}

func free(b []byte) {
	if bits.OnesCount(uint(cap(b))) == 1 {
		pools[bits.Len(uint(cap(b)-1))].Put(&b)
	}
}
