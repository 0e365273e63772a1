package pathrate

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A path that has faded far is handed seconds of bytes at its old rate, and its phone hangs up before there are two samples. The next connection
// would begin at that rate again, and so on all evening. But a stop of the whole network ends a connection in the same way. What tells
// them apart is the next handshake: over a faded path it is slow too.

// stuck is what a path keeps of its earlier connections for that.
type stuck struct {
	ended    bool          // the last one did, with over a train of bytes that were a longRepair old
	firstRTT time.Duration // the quickest of their handshakes
}

// ending is what the next connection starts from.
func (p *Path) ending() stuck {
	if !p.read {
		return p.stuck
	}
	overdue := p.Pending() - p.writes.since(p.polled-longRepair)
	return stuck{overdue > trainBytes && !p.Choked(), min(cmp.Or(p.stuck.firstRTT, p.firstRTT), p.firstRTT)}
}

// judgeHandshake takes a connection's first reading.
func (p *Path) judgeHandshake(now time.Duration, r Reading) {
	if p.stuck.ended && r.RTT > p.stuck.firstRTT+2*UnsentTime && now >= p.Wire.verdict.provenUntil {
		p.lastSample, p.over.kbps = min(p.kbps, plan.RateOf(trainBytes, longRepair)), 0
		p.set(now, p.lastSample)
	}
}
