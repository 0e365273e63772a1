package network

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/sim/vtime"
)

const ms = time.Millisecond

// end notes when each frame arrived. Frames are numbered from 0.
type end struct {
	t     *testing.T
	clock *vtime.Clock
	at    []time.Duration
	reset bool
}

func (e *end) Received(frame any) {
	if frame != len(e.at) {
		e.t.Fatalf("frame %v came after %d others", frame, len(e.at))
	}
	e.at = append(e.at, e.clock.Now)
}

func (e *end) Reset() { e.reset = true }

type conn struct {
	phone, link     *Socket
	atPhone, atLink *end
}

func newWire(kbps plan.Kbps, weather Weather) *Wire {
	return NewWire(&vtime.Clock{}, rand.New(rand.NewPCG(1, 1)), kbps, weather)
}

func dial(t *testing.T, w *Wire, ceiling plan.Kbps) conn {
	c := conn{atPhone: &end{t: t, clock: w.clock}, atLink: &end{t: t, clock: w.clock}}
	c.phone, c.link = w.NewPath(ceiling).Dial()
	c.phone.Handler, c.link.Handler = c.atPhone, c.atLink
	return c
}

const frameBytes = 10_000

// flood writes more than a test can carry.
func (c conn) flood() conn {
	for i := range 10_000 {
		c.link.Write(i, frameBytes)
	}
	return c
}

func (c conn) kbps() plan.Kbps { return plan.RateOf(len(c.atPhone.at)*frameBytes, c.link.clock.Now) }

func TestAPathKeepsToItsCeiling(t *testing.T) {
	w := newWire(300_000, Weather{RoundTrip: 4 * ms})
	conns := map[plan.Kbps]conn{2000: dial(t, w, 2000).flood(), 40_000: dial(t, w, 40_000).flood()}
	w.clock.RunUntil(8 * time.Second)
	for ceiling, c := range conns {
		if got := c.kbps(); got < ceiling*93/100 || got > ceiling*96/100 { // headers take 4.4%
			t.Errorf("a path with a ceiling of %d kbit/s got %d", ceiling, got)
		}
	}
}

// Bursts of frames are written with pauses between them, in which a shaper would save up. Every run of frames is timed
// from the writing of its first.
func TestNoRunOfBytesComesFasterThanTheCeiling(t *testing.T) {
	const graceBytes, frames = 4 << 10, 300
	for _, weather := range []Weather{{}, {RoundTrip: 8 * ms}, {RoundTrip: 30 * ms, Jitter: 10 * ms, Loss: 0.02}} {
		for _, ceiling := range []plan.Kbps{400, 1500, 10_000, 100_000} {
			w := newWire(300_000, weather)
			c := dial(t, w, ceiling)
			var written [frames]time.Duration
			var ends [frames + 1]int
			for i := range frames {
				if i%3 == 0 {
					w.clock.RunUntil(w.clock.Now + ceiling.Time(w.random.IntN(100_000)))
				}
				bytes := 1 + w.random.IntN(20_000)
				written[i], ends[i+1] = w.clock.Now, ends[i]+bytes
				c.link.Write(i, bytes)
			}
			w.clock.RunUntil(w.clock.Now + time.Minute)
			gift := 0
			for first := range frames {
				for last := first; last < frames; last++ {
					gift = max(gift, ends[last+1]-ends[first]-ceiling.Bytes(c.atPhone.at[last]-written[first]))
				}
			}
			if gift > graceBytes {
				t.Errorf("at %d kbit/s in %+v, a run was %d bytes ahead of the ceiling", ceiling, weather, gift)
			}
		}
	}
}

func TestFramesInOneTrainComeEachAtItsOwnTimeAndBeforeAReset(t *testing.T) {
	w := newWire(300_000, Weather{RoundTrip: 8 * ms})
	c := dial(t, w, 5000)
	c.link.pumping = true // so that the three share a train
	c.link.Write(0, 100)
	c.link.Write(1, 6000)
	c.link.pumping = false
	c.link.Write(2, 6000)
	w.clock.After(ms, func() { c.link.peer.arrive(packet{segment: reset}) })
	w.clock.RunUntil(time.Second)
	// 6,000 bytes take 10 ms, and the packet of grace is 2.4 ms.
	if at := c.atPhone.at; len(at) != 3 || at[0] > ms || (at[1]-8*ms).Abs() > ms || (at[2]-18*ms).Abs() > ms || !c.atPhone.reset {
		t.Errorf("the frames came at %v; reset: %v", at, c.atPhone.reset)
	}
}

// BBR's shares of a full wire are uneven, so this asks only that nobody starves.
func TestBusyPathsFillTheWireAndNoMore(t *testing.T) {
	w := newWire(60_000, Weather{RoundTrip: 4 * ms})
	conns := []conn{dial(t, w, 30_000).flood(), dial(t, w, 40_000).flood(), dial(t, w, 90_000).flood()}
	w.clock.RunUntil(8 * time.Second)
	if got := plan.RateOf(int(w.SentBytes), w.clock.Now); got < 59_000 || got > 60_100 {
		t.Errorf("the wire carried %d kbit/s", got)
	}
	for _, c := range conns {
		if c.kbps() < 5000 {
			t.Errorf("a path got %d kbit/s", c.kbps())
		}
	}
}

func TestTheWindowTakesRoundTripsToOpen(t *testing.T) {
	w := newWire(1_000_000, Weather{RoundTrip: 100 * ms})
	c := dial(t, w, 1_000_000)
	c.link.Write(0, firstWindow*packetBytes)
	c.link.Write(1, 10*firstWindow*packetBytes) // 20, 40 and then 80 packets a round trip
	if w.clock.RunUntil(time.Second); c.atPhone.at[0] > ms || c.atPhone.at[1] < 300*ms || c.atPhone.at[1] > 420*ms {
		t.Errorf("the frames came at %v", c.atPhone.at)
	}
	if got := c.link.leastRTT; got < 100*ms+hostTime || got > 101*ms+hostJitter || c.link.Info().Pending() != 0 {
		t.Errorf("the round trip is %v, and %d bytes are unacknowledged", got, c.link.Info().Pending())
	}
}

func TestLossHoldsBytesUpButNotTheRate(t *testing.T) {
	w := newWire(300_000, Weather{RoundTrip: 50 * ms, Jitter: 20 * ms, Loss: 0.02})
	c := dial(t, w, 20_000).flood()
	w.clock.RunUntil(8 * time.Second)
	holdUps := 0
	for i, at := range c.atPhone.at[1:] {
		if at-c.atPhone.at[i] > 40*ms { // ten times what a frame takes
			holdUps++
		}
	}
	// A sender that halved its window at each loss would get under 2,000 kbit/s.
	if got := c.kbps(); got < 14_000 || got > 19_200 || holdUps < 20 {
		t.Errorf("%d kbit/s, held up %d times", got, holdUps)
	}
}

func TestALastPacketThatIsLostIsSentAgainEverMoreRarely(t *testing.T) {
	for dark, want := range map[time.Duration][2]time.Duration{10 * ms: {200 * ms, 260 * ms}, time.Second: {1500 * ms, 2 * time.Second}} {
		w := newWire(100_000, Weather{RoundTrip: 20 * ms})
		c := dial(t, w, 100_000)
		c.phone.Write(0, 100)
		w.clock.RunUntil(time.Second)
		w.Cut = true
		c.phone.Write(1, 100)
		w.clock.After(dark, func() { w.Cut = false })
		if w.clock.RunUntil(5 * time.Second); c.atLink.at[1] < time.Second+want[0] || c.atLink.at[1] > time.Second+want[1] {
			t.Errorf("after a cut of %v it took %v", dark, c.atLink.at[1]-time.Second)
		}
	}
}

func TestEverythingArrivesInOrderHoweverBadTheLoss(t *testing.T) {
	w := newWire(20_000, Weather{RoundTrip: 30 * ms, Jitter: 30 * ms, Loss: 0.15})
	var conns []conn
	for range 20 {
		c := dial(t, w, 5000)
		for i := range 200 {
			w.clock.After(time.Duration(i)*50*ms, func() {
				c.link.Write(i, 1+w.random.IntN(8000))
				c.phone.Write(i, 50)
			})
		}
		conns = append(conns, c)
	}
	w.clock.RunUntil(5 * time.Minute)
	for _, c := range conns {
		if s := c.link; len(c.atPhone.at) != 200 || len(c.atLink.at) != 200 || s.Info().Pending()+s.inFlight+s.lost+s.sacked+s.queued != 0 {
			t.Errorf("%d and %d frames came; %d bytes are unacknowledged, and %d packets in flight", len(c.atPhone.at), len(c.atLink.at), s.Info().Pending(), s.inFlight)
		}
	}
}

func TestAResetThatIsLostIsRepeatedWhenTheOtherEndSpeaks(t *testing.T) {
	w := newWire(100_000, Weather{RoundTrip: 20 * ms})
	c := dial(t, w, 100_000)
	w.Cut = true
	c.link.Close()
	w.Cut = false
	if w.clock.RunUntil(time.Second); c.atPhone.reset {
		t.Fatal("the reset passed a cut")
	}
	c.phone.Write(0, 100)
	if w.clock.RunUntil(2 * time.Second); !c.atPhone.reset || len(c.atLink.at) > 0 {
		t.Errorf("reset: %v; the closed end received %v", c.atPhone.reset, c.atLink.at)
	}
}

// The first segment is sent again after a second, and the first copy's acknowledgement comes just after that.
func TestARoundTripLongerThanTheFirstTimeoutIsMeasured(t *testing.T) {
	for _, roundTrip := range []time.Duration{firstTimeout, 1400 * ms} {
		w := newWire(300_000, Weather{RoundTrip: roundTrip})
		c := dial(t, w, 20_000)
		c.link.Write(0, 100)
		w.clock.RunUntil(5 * time.Second)
		if least := c.link.Info().LeastRTT; least < roundTrip || least > roundTrip+50*ms {
			t.Errorf("a round trip of %v is measured as %v", roundTrip, least)
		}
	}
}
