package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A slow wire and many weak paths look alike: sockets are full, round trips grow, and the link delivers little. What tells them
// apart is a path that has been at rest. It has no queue of its own, so if its next bytes wait, they wait for the wire. Each write
// to such a path is therefore a probe of the wire, and costs no byte.

const (
	// leastProbeBytes is what a phone acknowledges at once.
	leastProbeBytes = 2 * packetBytes
	// longQueue is more than a wire's queue grows to under the bound on the bytes in flight.
	longQueue = 6 * unsentTime
	// A wire is jammed while jammedPercent of about its last probeMemory probes have waited. Lost packets hold up a few.
	jammedPercent, probeMemory = 30, 8
	// verdictEvery is a little less than a part. A phone chooses how often its path rests, and must not outvote the others by that.
	verdictEvery = plan.Slot / 4
	// probeLife is how long a verdict lasts with no new probe. Any path that plays rests once in a segment, unless it is overrun.
	probeLife = plan.SegmentTime
)

// probes is what a wire's probes have lately shown. With none, the wire is neither clear nor jammed.
type probes struct {
	waitedPercent int
	until, now    time.Duration
}

func (s *probes) add(waited bool) {
	if s.now >= s.until { // old probes count for nothing, so this one decides
		s.waitedPercent = jammedPercent
	}
	percent := 0
	if waited {
		percent = 100
	}
	s.waitedPercent, s.until = (s.waitedPercent*(probeMemory-1)+percent)/probeMemory, s.now+probeLife
}

func (s *probes) clear() bool  { return s.now < s.until && s.waitedPercent < jammedPercent }
func (s *probes) jammed() bool { return s.now < s.until && s.waitedPercent >= jammedPercent }

// beginProbe sets the time by which a first byte should have arrived: the usual round trip, and a small part of the queues that
// other paths are in.
func (p *Path) beginProbe(now time.Duration) {
	p.probeDue = now + max(p.calmRTT, p.usualRTT) + max(unsentTime, p.Wire.flight.queueTime()/4)
}

// probing tells whether a probe is under way. It takes a known round trip to judge one.
func (p *Path) probing() bool {
	return p.probeDue != 0 && p.Pending() >= leastProbeBytes && p.reading.RTT > 0
}

// judgeProbe takes in a reading before it replaces the last.
func (p *Path) judgeProbe(now time.Duration, r Reading, arrived int) {
	if arrived == 0 && now < p.probeDue {
		return
	}
	if p.probing() && !r.Choked {
		p.waited = arrived == 0
		if now >= p.nextVerdict {
			p.Wire.probes.add(p.waited)
			p.nextVerdict = now + verdictEvery
		}
	}
	p.probeDue = 0
}
