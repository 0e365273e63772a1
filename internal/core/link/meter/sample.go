package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A path's rate can be seen only while it has more to carry than it can. So those spells are timed, from one arrival to
// another, and added up into samples. A burst that is over within a round trip has no such spell. It can show only that
// the path carries more than was thought.

const (
	// A path's rate is a mean over about its last memoryBytes, or its last memoryTime of sending if that is less.
	memoryBytes = 256 << 10
	memoryTime  = 500 * time.Millisecond
	// A sample covers several polls, so that it matters little when in them the bytes came.
	leastSampleTime = 2 * unsentTime
	// trainBytes may pass even a slow path at once, after a rest: a radio sends frames together, and a shaper saves up.
	trainBytes = 16 << 10
)

// sampler is the state of a path's measuring.
type sampler struct {
	timing     bool // bytes have arrived, and the socket has been kept full since
	backlogged bool // as of the last poll
	drained    bool // since the last backlog, a poll has found that all of a full socket had arrived
	resent     int  // as of the last arrival

	sampleBytes int
	sampleTime  time.Duration
	lastSample  plan.Kbps
}

// measure takes in a reading before it replaces the last.
func (p *Path) measure(now time.Duration, r Reading, arrived int) {
	// A lost packet or two at the end of a burst are no backlog, and the wait for a repair is not the path's rate.
	backlogged := r.Unsent > 0 || r.InFlight > 2*p.kbps.Bytes(r.LeastRTT)+2*packetBytes
	took, full := now-p.progress, p.Room() == 0
	kbps, repaired := plan.RateOf(arrived, took), r.Resent > p.resent && took > r.RTT
	if p.timing && arrived > 0 && !repaired && (backlogged || p.backlogged || kbps > p.kbps) {
		p.sampleBytes, p.sampleTime = p.sampleBytes+arrived, p.sampleTime+took
	}
	proven, drained := r.Kbps-plan.RateOf(trainBytes, r.LeastRTT), full && r.Pending() == 0
	if drained && p.drained { // once may have been a train
		proven = max(proven, kbps)
	}
	p.timing = !r.Choked && (backlogged || full) && (p.timing || arrived > 0)
	if p.backlogged, p.drained = backlogged, drained || p.drained && !backlogged; arrived > 0 {
		p.resent = r.Resent
	}

	switch {
	case p.sampleTime >= leastSampleTime:
		p.endSample(now, r)
	case arrived > 0 && !backlogged && proven > p.kbps:
		memory := min(memoryBytes, p.kbps.Bytes(memoryTime)+trainBytes)
		p.set(now, p.kbps+(min(proven, 4*p.kbps)-p.kbps)*plan.Kbps(min(arrived, memory))/plan.Kbps(memory))
	case now > p.measured+forgetAfter && p.kbps < p.guess:
		p.set(now, min(2*p.kbps, p.guess))
	}
}

// endSample lowers the rate only on two low samples in a row that the wire does not explain. It explains none that is
// near all that the congestion window allows, as Cubic's is under loss. The mean is of the time that a
// byte takes, as a forecast needs, so a fade shows at once.
func (p *Path) endSample(now time.Duration, r Reading) {
	sample := max(plan.RateOf(p.sampleBytes, p.sampleTime), floorKbps)
	if kbps := max(sample, min(p.lastSample, p.kbps)); kbps > p.kbps || 5*kbps > 3*r.windowKbps() || !p.Wire.explains(kbps) {
		weight := min(1, max(float64(p.sampleBytes)/memoryBytes, float64(p.sampleTime)/float64(memoryTime)))
		p.set(now, plan.Kbps(0.5+1/((1-weight)/float64(p.kbps)+weight/float64(kbps))))
	}
	p.sampleBytes, p.sampleTime, p.lastSample = 0, 0, sample
}

func (p *Path) set(now time.Duration, kbps plan.Kbps) {
	p.kbps, p.measured = min(kbps, plan.Unlimited), now
}
