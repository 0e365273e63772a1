package record

import (
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Slots writes those of one life of an edge. Records know of one unlocated link, so it adds up the edge's, and writes each sum
// when the next begins. It is safe for concurrent use.
type Slots struct {
	mu  sync.Mutex
	sum Slot
}

// Write takes in one.
func (s *Slots) Write(to *Writer, slot Slot) {
	if slot.Link != topology.UnlocatedName {
		to.Write(slot)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slot.T > s.sum.T+plan.Slot.Seconds()/2 {
		if s.sum.T > 0 {
			to.Write(s.sum)
		}
		s.sum = slot
		return
	}
	s.sum.DeclaredKbps += slot.DeclaredKbps
	s.sum.GrantedKbps += slot.GrantedKbps
	s.sum.SentBytes += slot.SentBytes
	s.sum.Writes += slot.Writes
}
