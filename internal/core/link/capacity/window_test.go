package capacity

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	ms       = time.Millisecond
	tick     = 4 * ms
	declared = plan.Air(800_000)
)

// pipe is a link with one queue, which always has more to send.
type pipe struct {
	*Window
	flow           Flow
	now, roundTrip time.Duration
	queued         time.Duration
	unacknowledged []time.Duration // what each tick of the last round trip carried
}

// run returns the share of all time that the link used, and its longest queue.
func (p *pipe) run(duration time.Duration, free plan.Air) (used plan.Air, longest time.Duration) {
	var carried time.Duration
	for end := p.now + duration; p.now < end; p.now += tick {
		sent, arrived := min(p.queued, free.Of(tick)), time.Duration(0)
		p.queued, carried, p.unacknowledged = p.queued-sent, carried+sent, append(p.unacknowledged, sent)
		if len(p.unacknowledged) > int(p.roundTrip/tick) {
			arrived, p.unacknowledged = p.unacknowledged[0], p.unacknowledged[1:]
		}
		pending := p.queued
		for _, airtime := range p.unacknowledged {
			pending += airtime
		}
		for p.Polled(p.now, &p.flow, arrived, pending, p.roundTrip); p.Open(); p.queued += ms {
			p.Wrote(p.now, &p.flow, ms, p.roundTrip)
		}
		p.End(p.now, true, 0)
		longest = max(longest, p.queued)
	}
	return plan.AirIn(carried, duration), longest
}

func TestTheLinkStaysBusyWithAShortQueueAndFindsWhatIsFree(t *testing.T) {
	for _, roundTrip := range []time.Duration{4 * ms, 32 * ms, 120 * ms} {
		p := pipe{Window: New(0, declared), roundTrip: roundTrip}
		for _, free := range []plan.Air{declared, 300_000, 600_000} {
			p.run(8*time.Second, free)
			used, longest := p.run(4*time.Second, free)
			if used < free*99/100 || longest > ms+params.queue+(declared-free).Of(roundTrip) || p.Free() < free*95/100 || p.Free() > free*105/100 {
				t.Errorf("over %v, with %d free: it uses %d, queues %v and finds %d", roundTrip, free, used, longest, p.Free())
			}
		}
	}
}

func TestAStuckPathShortensTheQueueAndLeavesTheLinkBusy(t *testing.T) {
	p, stuck := pipe{Window: New(0, declared), roundTrip: 32 * ms}, &Flow{}
	p.run(2*time.Second, declared)
	p.Wrote(p.now, stuck, 100*ms, p.roundTrip)
	p.run(time.Second/2, declared)
	p.Polled(p.now, stuck, 0, 100*ms, p.roundTrip)
	p.run(time.Second, declared)
	if used, longest := p.run(time.Second/2, declared); used < declared*99/100 || longest > params.queue/2 || stuck.Prompt(p.now) || !p.flow.Prompt(p.now) {
		t.Errorf("it uses %d, and queues %v", used, longest)
	}
}

// A phone has left for another radio, and its solo rate is then found to be a twentieth of what it was.
func TestAStuckPathWhoseBytesGrowDearerDoesNotShutTheWindow(t *testing.T) {
	p, stuck := pipe{Window: New(0, declared), roundTrip: 8 * ms}, &Flow{}
	p.run(2*time.Second, declared)
	p.Wrote(p.now, stuck, 10*ms, p.roundTrip)
	p.run(time.Second/2, declared)
	p.Polled(p.now, stuck, 0, 200*ms, p.roundTrip)
	if used, _ := p.run(time.Second, declared); used < declared*9/10 {
		t.Errorf("it uses %d", used)
	}
}

func TestALinkThatWasDeadIsSoonTakenAtItsWordAgain(t *testing.T) {
	p := pipe{Window: New(0, declared), roundTrip: tick}
	p.run(20*time.Second, 100_000)
	for end := p.now + 8*time.Second; p.now < end; p.now += tick {
		p.End(p.now, false, 0)
	}
	if p.Free() < declared*3/4 {
		t.Errorf("it has %d", p.Free())
	}
}

// Floors go by the usual time, and promise 5 by what other traffic leaves on average.
func TestARunOfOtherTrafficIsNotTakenForTheUsual(t *testing.T) {
	p := pipe{Window: New(0, declared), roundTrip: tick}
	p.run(time.Minute, 600_000)
	if p.run(4*time.Second, 150_000); p.Usual() < 500_000 {
		t.Errorf("it usually has %d", p.Usual())
	}
}

// The round trip has been measured behind another sender's queue, and the link gets a tenth of the time.
func TestAnIntruderHasOneQueueOnItsWay(t *testing.T) {
	p := pipe{Window: New(0, declared), roundTrip: 120 * ms}
	p.Intrude(true)
	if used, longest := p.run(2*time.Second, 100_000); used == 0 || longest > params.queue+ms {
		t.Errorf("it uses %d, and queues %v", used, longest)
	}
}
