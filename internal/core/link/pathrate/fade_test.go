package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The path has lost a packet, and its congestion control keeps it free of a queue. So nothing but its samples can show the fade.
func TestThePlanHearsOfAFadeOnALossyPath(t *testing.T) {
	p := Path{Wire: NewWire(0, 300_000)}
	p.Signal(0, 0)
	var now time.Duration
	carry := func(kbps plan.Kbps, span time.Duration) {
		for end := now + span; now < end; now += 10 * ms {
			p.Polled(now, Reading{Unsent: max(0, p.Pending()-kbps.Bytes(10*ms)), Resent: packetBytes, RTT: 30 * ms, LeastRTT: 30 * ms, AllowedKbps: kbps})
			p.Wrote(now, p.Room())
		}
	}
	carry(8000, 3*time.Second)
	carry(1000, plan.Slot)
	within(t, "the path after a run of losses", p.Measured(), 7000, 8500)
	carry(8000, time.Second)
	carry(1000, 2*time.Second)
	within(t, "the faded path", p.Measured(), 900, 1200)
}

// A train takes longer to pass than the phone waits, so the connection ends with no sample. Another path shows whether the wire is to blame.
func TestAPathThatPassesNothingIsNotGivenAsMuchAgain(t *testing.T) {
	redialled := func(wireIsDead bool) plan.Kbps {
		w := NewWire(0, 300_000)
		p, other, next := Path{Wire: w}, Path{Wire: w}, Path{Wire: w}
		p.Signal(0, 0)
		other.Signal(0, 0)
		p.Wrote(0, p.Room())
		for now := 10 * ms; now < 2*time.Second; now += 10 * ms {
			w.Begin(now, onTime)
			r := Reading{RTT: 10 * ms, LeastRTT: 10 * ms}
			if wireIsDead {
				r.InFlight = other.Pending()
			}
			other.Polled(now, r)
			if now%(200*ms) == 0 {
				other.Wrote(now, 4*packetBytes)
			}
			p.Polled(now, Reading{InFlight: p.Pending(), RTT: 10 * ms, LeastRTT: 10 * ms})
		}
		next.Signal(2*time.Second, 0)
		next.Resume(&p)
		return next.Kbps()
	}
	within(t, "the faded path", redialled(false), 50, 300)
	within(t, "a path over a dead wire", redialled(true), plan.Guess, plan.Guess)
}

// Each write is one train, which waits for the last to be paid for and then arrives whole. So no arrival ever leaves a backlog behind.
func TestAPathThatPassesEachWriteWholeIsMeasured(t *testing.T) {
	p := Path{Wire: NewWire(0, 300_000)}
	p.Signal(0, 550)
	for now, free := time.Duration(0), time.Duration(0); now < 5*time.Second; now += 4 * ms {
		r := Reading{InFlight: p.Pending(), RTT: 240 * ms, LeastRTT: 8 * ms}
		if now >= free && r.InFlight > 0 {
			free, r.InFlight = now+plan.Kbps(190).Time(r.InFlight), 0
		}
		p.Polled(now, r)
		p.calmRTT = r.LeastRTT // as after a quiet start
		p.Wrote(now, p.Room())
	}
	within(t, "the path", p.Kbps(), 170, 230)
}

// carrier returns a function that has a path carry so many kbit/s for two seconds more, behind a queue.
func carrier(p *Path) func(kbps plan.Kbps, queue time.Duration) {
	var now time.Duration
	return func(kbps plan.Kbps, queue time.Duration) {
		for end, recent := now+2*time.Second, p.Wire.recent; now < end; now += 4 * ms {
			p.Polled(now, Reading{Unsent: max(0, p.Pending()-kbps.Bytes(4*ms)), RTT: 6*ms + queue, LeastRTT: 6 * ms})
			p.Wire.recent = recent // the other paths decide that
			p.Wrote(now, p.Room())
		}
	}
}

// Each path has been measured alone, and gets a small part of that once the wire has sagged. The queue is the wire's, and is the same for all.
func TestAPathsShareOfASlowWireIsNotItsRate(t *testing.T) {
	w := NewWire(0, 90_000)
	p := Path{Wire: w}
	p.Signal(0, 0)
	carry := carrier(&p)
	carry(3000, 0)
	w.carried, w.flight.waiting = 6000, 20
	w.recent = w.carried.Bytes(measureTime / 2) // it delivers all that it carries
	carry(300, 200*ms)
	within(t, "a path with its share of a slow wire", p.Kbps(), 2400, 3100)
	carry(80, 900*ms)
	carry(80, 900*ms)
	within(t, "one that gets far less than that", p.Kbps(), 60, 120)
}

// The wire was once found slow, but is now all but idle. So it holds nobody up.
func TestAFadeIsSeenOnASlowWireThatHasRoom(t *testing.T) {
	w := NewWire(0, 300_000)
	p := Path{Wire: w}
	p.Signal(0, 0)
	carry := carrier(&p)
	carry(12_000, 0)
	w.carried, w.flight.waiting = 100_000, 16
	carry(2800, 60*ms)
	within(t, "the faded path", p.Kbps(), 2500, 3100)
}

// Bytes arrive in long trains, which polls see early or late by up to a third of their time.
func TestNoiseDoesNotRaiseAPathsEstimate(t *testing.T) {
	const kbps, train plan.Kbps = 6000, 16 * packetBytes
	p := Path{Wire: NewWire(0, 300_000)}
	p.Signal(0, kbps)
	var now time.Duration
	for i := range 200 {
		p.Wrote(now, 3*int(train)-p.Pending())
		now += kbps.Time(int(train)) * 2 * []time.Duration{100, 70, 130, 85, 115}[i%5] / 100
		p.Polled(now, Reading{Unsent: int(train), RTT: 10 * ms, LeastRTT: 10 * ms})
	}
	within(t, "the path", p.Kbps(), kbps*95/100, kbps*105/100)
}
