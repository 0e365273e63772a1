package solo

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Equations follow a rate that drifts. A fan who walks behind a pillar has an eighth of it a second later, and equations then put the missing
// time down to other traffic. Two bounds show such a jump, and other traffic can cause neither:
//
//   - A radio serves in turn all who have packets waiting. So a phone whose queue there never emptied has had at least as much time as any other.
//   - Bytes take no more airtime than passes between their write and their acknowledgement, less the shortest round trip.
//
// An estimate that breaks one goes to the bound, and is as doubtful as it was wrong. So the next equations lay their errors on it.

// Queued takes in whether a poll has found that the phone's packets stand in a queue of their own.
func (r *Rate) Queued(now time.Duration, stand bool) {
	if !stand {
		r.queuedAt = 0
	} else if r.queuedAt == 0 {
		r.queuedAt = now
	}
}

// compareTurns is the first bound. It holds against the access point's report too, which may be from before the fade.
func (p *period) compareTurns() {
	var most float64
	for _, t := range p.terms {
		if t.queuedAt == 0 {
			most = max(most, t.took)
		}
	}
	for _, t := range p.terms {
		if bound := max(t.kbps*t.took/most, float64(params.least)); t.queuedAt != 0 && t.queuedAt <= p.from && bound < t.kbps {
			t.fellFrom = max(t.fellFrom, t.kbps)
			t.jump(bound)
		}
	}
}

// Carried is the second bound.
func (r *Rate) Carried(kbps plan.Kbps) {
	if float64(kbps) >= r.carried || r.at > r.carriedAt+plan.Slot {
		r.carried, r.carriedAt = float64(kbps), r.at
	}
	if kbps > r.Kbps() {
		r.jump(float64(kbps))
	}
}

// Spurted takes in the rate between two polls, since on a full radio every write waits, and the second bound says little. Jitter can
// bunch acknowledgements too, so this only ever undoes a fall.
func (r *Rate) Spurted(kbps plan.Kbps) { r.Carried(min(kbps, plan.Kbps(r.fellFrom))) }

// Fallen tells whether a spurt could raise it much.
func (r *Rate) Fallen() bool { return r.fellFrom > 1.5*r.kbps }

func (r *Rate) jump(kbps float64) {
	surprise := math.Log(kbps / r.kbps)
	r.kbps, r.variance = kbps, max(r.variance, surprise*surprise)
}
