// Package solo estimates a phone's solo rate: what it would get with all of its radio's time. Its rates include headers.
package solo

import (
	"cmp"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Rate is one phone's, on one radio. The zero Rate knows nothing.
type Rate struct {
	told plan.Kbps
}

// Tell takes in what the access point says. Its figures wobble, so one that is near the last is averaged with it.
func (r *Rate) Tell(kbps plan.Kbps) {
	if 3*kbps > 2*r.told && 2*kbps < 3*r.told {
		kbps = (3*r.told + kbps) / 4
	}
	r.told = kbps
}

// Kbps is the estimate.
func (r *Rate) Kbps() plan.Kbps { return cmp.Or(r.told, plan.GuessSolo) }
