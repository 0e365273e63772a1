package meter

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A slow wire and many weak paths look alike: sockets are full, round trips grow, and the link delivers little. What tells them
// apart is a path that has been at rest. It has no queue of its own, so if its next bytes wait, they wait for the wire. Each write
// to such a path is therefore a probe of the wire, and costs no byte.
//
// Jitter, loss and weak paths hold up some probes. Only a queue at the wire holds up nearly all, even those that jitter spares.

const (
	// leastProbeBytes is what a phone acknowledges at once.
	leastProbeBytes = 2 * packetBytes
	// longQueue is more than a wire's queue grows to under the bound on the bytes in flight.
	longQueue = 6 * unsentTime
	// A wire is jammed while all but one in passOneIn of its last probes have waited. Those are of leastVoters viewers, or of so many that
	// the liars among them can neither jam nor clear it.
	passOneIn, leastVoters = 4, 12
	// probeLife is how long a verdict lasts. Any path that plays rests once in a segment, unless it is overrun.
	probeLife = plan.SegmentTime
)

// verdict is how a viewer's last probe fared.
type verdict struct {
	voter  int
	at     time.Duration
	waited bool
}

// probes is what a wire's probes have lately shown. With none, the wire is neither clear nor jammed.
type probes struct {
	// verdicts has the oldest first, and one for each viewer at most, since a phone chooses how often its path rests.
	verdicts []verdict
	waited   int // of those
	liars    int // as the link last said
	voters   int // the last number given to one
	// shortQueue says that packets stand in a queue, but for less than a round trip. Far phones keep a full wire's queue that short, and many
	// probes then pass by luck, so it is enough that half wait.
	shortQueue bool
}

func (s *probes) add(v verdict) {
	if i := slices.IndexFunc(s.verdicts, func(old verdict) bool { return old.voter == v.voter }); i >= 0 {
		s.drop(i)
	}
	s.verdicts = append(s.verdicts, v)
	if v.waited {
		s.waited++
	}
	s.forget(v.at)
}

func (s *probes) forget(now time.Duration) {
	for len(s.verdicts) > max(leastVoters, passOneIn*s.liars) || len(s.verdicts) > 0 && now >= s.verdicts[0].at+probeLife {
		s.drop(0)
	}
}

func (s *probes) drop(i int) {
	if s.verdicts[i].waited {
		s.waited--
	}
	s.verdicts = slices.Delete(s.verdicts, i, i+1)
}

func (s *probes) clear() bool {
	if s.shortQueue {
		return 2*s.waited < len(s.verdicts)
	}
	return passOneIn*(len(s.verdicts)-s.waited) > len(s.verdicts)
}

func (s *probes) jammed() bool { return len(s.verdicts) > 0 && !s.clear() }

// beginProbe sets the time by which the first two packets should have arrived. That allows for the path's own rate, with a little of them
// passing at once, and for a small part of the queues that other paths are in. It allows for only half of what the usual round trip has over
// the least, which may be jitter, but may also be the queue of a wire that has filled little by little.
func (p *Path) beginProbe(now time.Duration) {
	f, least := &p.Wire.flight, p.reading.LeastRTT
	p.probeDue = now + (least+max(least, p.usualRTT))/2 + p.kbps.Time(leastProbeBytes*3/4) + max(unsentTime, f.queueTime()/6)
	p.alone = f.waiting < LeastWitnesses
}

// probing tells whether a probe is under way. It takes a known round trip to judge one.
func (p *Path) probing() bool {
	return p.probeDue != 0 && p.Pending() >= leastProbeBytes && p.reading.RTT > 0
}

// judgeProbe takes in a reading before it replaces the last. A probe with hardly anybody ahead of it can have waited only for its own path.
func (p *Path) judgeProbe(now time.Duration, r Reading, arrived int) {
	waited := arrived == 0
	if waited && now < p.probeDue {
		return
	}
	if p.probing() && !r.Choked && !(waited && p.alone) {
		p.Wire.probes.add(verdict{p.voter, now, waited})
	}
	p.probeDue = 0
}
