package uplink

import (
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// longestBriefing is what it takes to give up on a controller that has been dialled anew.
const longestBriefing = 2*redialAfter + dialTime + handshakeTime

// Briefing tells whether an edge that has been away has since heard of the revocations from the controllers that it can reach.
// It has been away if it has just started, or has stood still for so long that they have hung up.
//
// A controller begins each connection with its list. A majority's lists have every confirmed revocation. With fewer, the edge
// has learned all that it can once each controller has spoken or failed. The zero value is ready, and is safe for concurrent use.
type Briefing struct {
	mu            sync.Mutex // guards the rest
	ranAt, backAt time.Time
	gaveList      map[string]bool // has the address of each controller that has spoken or failed since backAt
}

// Done goes on being true until the edge is next away.
func (b *Briefing) Done(now time.Time, controllers []venue.Controller) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	lists, tried := 0, 0
	for _, c := range controllers {
		gave, ended := b.gaveList[c.Address]
		if gave {
			lists++
		}
		if ended {
			tried++
		}
	}
	waited := now.Sub(b.backAt)
	// With no list at all it waits a slot, for controllers that are starting too.
	return 2*lists > len(controllers) || tried == len(controllers) && (lists > 0 || waited > plan.Slot) || waited > longestBriefing
}

// note takes in a controller's first message or its list, or a failure to reach it.
func (b *Briefing) note(now time.Time, address string, gaveList bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	b.gaveList[address] = b.gaveList[address] || gaveList
}

// pulse says that the edge runs.
func (b *Briefing) pulse(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
}

func (b *Briefing) advance(now time.Time) {
	if now.Sub(b.ranAt) > proto.ControlSilence {
		b.backAt, b.gaveList = now, map[string]bool{}
	}
	if now.After(b.ranAt) {
		b.ranAt = now
	}
}
