package sim

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
)

// These are about what a real link's work takes of one core, with the kernel's share. What it spends on relaying is left out.
const (
	tickCost      = 20 * time.Microsecond
	pollCost      = 4 * time.Microsecond
	readCost      = 20 * time.Microsecond
	writeCost     = 50 * time.Microsecond
	byteCost      = 2 * time.Nanosecond
	handshakeCost = 1500 * time.Microsecond
)

// processor is what a link's process has to run on.
type processor struct {
	// cores is 0 while computing takes no time.
	cores float64
	spent time.Duration // since the last tick
}

func (p *processor) spend(cost time.Duration) { p.spent += cost }

// payUp holds the process up for as long as its tick, and all since the last, would have taken. It returns by how much
// that puts off the next tick, which a real link does after a long one.
func (l *edgeNode) payUp() (putOff time.Duration) {
	var took time.Duration
	if l.cores > 0 {
		took = time.Duration(float64(l.spent) / l.cores)
		l.After(took, l.pause())
	}
	l.spent = 0
	if l.worker.Governor.Took(took); took > 4*link.TickEvery {
		return took
	}
	return 0
}
