package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const ms = time.Millisecond

type Governor interface {
	Woke(now time.Duration) Ticks
	Overloaded() bool
}

var NewGovernor func() Governor

var onTime = Ticks{Most: 3 * UnsentTime}

// bench is a link whose phones always want more, behind a wire that its paths share equally.
type bench struct {
	governor Governor
	now      time.Duration
	wire     *Wire
	wireKbps plan.Kbps
	phones   []*phone
	first    int // the phone with the earliest deadline

	mostBytes    int // in one run of the pump, unless 0
	sent, writes int
}

type phone struct {
	Path
	trueKbps plan.Kbps
	queued   int
	choked   bool
	rtt      time.Duration // if not 0, its window is what holds it to trueKbps
}

func newBench() *bench {
	b := &bench{governor: NewGovernor(), wire: NewWire(0, 300_000), wireKbps: 300_000}
	for i := range 120 {
		p := &phone{Path: Path{Wire: b.wire}, trueKbps: plan.Kbps(5000 + 500*i)}
		p.Signal(0, p.trueKbps)
		b.phones = append(b.phones, p)
	}
	return b
}

// run does what a link's pump does.
func (b *bench) run(span time.Duration) {
	for end := b.now + span; b.now < end; b.now += 2 * ms {
		b.drain(2 * ms)
		b.wire.Recount()
		for _, p := range b.phones {
			if p.Pending() > 0 {
				b.wire.Count(&p.Path)
			}
			if p.Pending() > 0 && b.now >= p.NextPoll() {
				p.Polled(b.now, p.read(b.now))
			}
		}
		if b.now%(20*ms) == 0 {
			b.first += 37
		}
		b.wire.Begin(b.now, b.governor.Woke(b.now))
		held, before := false, b.sent
		for i := 0; i < len(b.phones) && !held; {
			p := b.phones[(b.first/37+i*37)%len(b.phones)]
			if p.Room() == 0 {
				i++
			} else if held = !b.wire.Open() || b.mostBytes > 0 && b.sent >= before+b.mostBytes; !held {
				bytes := min(p.Room(), 64<<10)
				p.Wrote(b.now, bytes)
				p.queued, b.sent, b.writes = p.queued+bytes, b.sent+bytes, b.writes+1
				b.wire.Video(Cost(bytes))
			}
		}
		b.wire.End(b.now, held, len(b.phones)/12)
	}
}

// read gives the reading of a path whose bytes arrive as they leave.
func (p *phone) read(now time.Duration) Reading {
	return Reading{
		Unsent: p.queued, Kbps: plan.RateOf(p.Pending()-p.queued, now-p.polled),
		RTT: p.rtt, LeastRTT: p.rtt, WindowBytes: p.trueKbps.Bytes(p.rtt), AllowedKbps: p.trueKbps, Choked: p.choked,
	}
}

func (b *bench) drain(span time.Duration) {
	const quantum = 100
	left := b.wireKbps.Bytes(span) * packetBytes / (packetBytes + headerBytes)
	for round, moved := 0, true; moved; round++ {
		moved = false
		for i := range b.phones {
			p := b.phones[(i+int(b.now/ms))%len(b.phones)]
			if n := min(quantum, p.queued, left, p.trueKbps.Payload().Bytes(span)-round*quantum); n > 0 && !p.choked {
				p.queued, left, moved = p.queued-n, left-n, true
			}
		}
	}
}

func within(t *testing.T, what string, got, from, to plan.Kbps) {
	t.Helper()
	if got < from || got > to {
		t.Errorf("%s is %d kbit/s, want %d to %d", what, got, from, to)
	}
}

func TestASilentSagIsFoundAndLeft(t *testing.T) {
	for _, kbps := range []plan.Kbps{220_000, 60_000, 30_000} {
		b := newBench()
		b.run(2 * time.Second)
		within(t, "a healthy wire", b.wire.carried, 298_000, 300_000)
		b.wireKbps = kbps
		b.run(time.Second)
		for range 20 {
			within(t, "a sagging wire", b.wire.carried, kbps*88/100, kbps*108/100)
			b.run(plan.Slot)
		}
		b.wireKbps = 300_000
		b.run(6 * time.Second)
		within(t, "a healed wire", b.wire.carried, 298_000, 300_000)
	}
}

func TestADeadWireIsFoundAndLeft(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	b.wireKbps = 0
	b.run(plan.Slot)
	within(t, "a dead wire", b.wire.carried, 0, 6000)
	b.run(5 * time.Second)
	within(t, "a wire that is still dead", b.wire.carried, 0, 6000)
	b.wireKbps = 300_000
	b.run(time.Second)
	within(t, "a healed wire", b.wire.carried, 298_000, 300_000)
}

// The shaper lets a train go, then pauses for its length. So the first seems to come at once.
func TestAFadeIsFoundWhenWholeTrainsComeAtOnce(t *testing.T) {
	const trainBytes = 16 << 10
	p := Path{Wire: NewWire(0, 300_000)}
	p.Signal(0, 5000)
	r := Reading{Kbps: 16_000, LeastRTT: 8 * ms}
	for now, free := time.Duration(0), time.Duration(0); now < 2*time.Second; now = p.NextPoll() {
		if now >= free && r.InFlight > 0 {
			free, r.InFlight = now+plan.Kbps(400).Time(r.InFlight), 0
		}
		if r.InFlight == 0 {
			r.InFlight = min(r.Unsent, trainBytes)
			r.Unsent -= r.InFlight
		}
		p.Polled(now, r)
		r.Unsent += p.Room()
		p.Wrote(now, p.Room())
	}
	within(t, "the faded path", p.Kbps(), 250, 700)
}

// Each train takes longer than TCP's timeout, so it is sent twice. A link that took those for repairs never found the fade, and its
// phone hung up and dialled again for as long as it sat there.
func TestAFadeIsFoundThoughTCPTimesOutOnEveryTrain(t *testing.T) {
	const train = 10 * packetBytes
	p := Path{Wire: NewWire(0, 300_000)}
	p.Signal(0, 60_000)
	p.Wrote(0, 8*train)
	r := Reading{Unsent: 6 * train, InFlight: 2 * train, RTT: 50 * ms, LeastRTT: 6 * ms}
	for now := 300 * ms; now < 2*time.Second; now += 300 * ms {
		r.Unsent, r.Resent = r.Unsent-train, r.Resent+train
		p.Polled(now, r)
	}
	within(t, "the faded path", p.Kbps(), 250, 700)
}

func TestTheSignalIsOnlyAFirstGuess(t *testing.T) {
	for _, signal := range []plan.Kbps{0, 3000, 60_000} {
		b := newBench()
		b.phones, b.phones[0].trueKbps = b.phones[:1], 10_000
		b.phones[0].Signal(0, signal)
		b.run(2 * time.Second)
		within(t, "the path", b.phones[0].Kbps(), 8500, 10_500)
	}
}

// A last packet that is sent again gives a sample of one packet in a timeout.
func TestALostPacketIsNotAWeakPhone(t *testing.T) {
	p := Path{Wire: NewWire(0, 300_000)}
	p.Signal(0, 0)
	p.Wrote(0, packetBytes)
	p.Polled(300*ms, Reading{Resent: packetBytes, Kbps: 40})
	within(t, "the path", p.Kbps(), plan.Guess, plan.Guess)
}

// starve lets the process run only at every tenth of a second, and then write no more than so many bytes.
func (b *bench) starve(span time.Duration, bytes int) {
	for range span / (100 * ms) {
		for range 49 {
			b.drain(2 * ms)
			b.now += 2 * ms
		}
		b.mostBytes = bytes
		b.run(2 * ms)
	}
	b.mostBytes = 0
}

func TestALinkThatRunsSeldomWritesMoreAtATime(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	b.starve(3*time.Second, 1<<30)
	b.sent, b.writes = 0, 0
	b.starve(time.Second, 1<<30)
	if kbps := plan.RateOf(b.sent, time.Second); !b.governor.Overloaded() || kbps < 200_000 || b.sent/b.writes < 48<<10 {
		t.Errorf("overloaded is %v, and it sends %d kbit/s in %d writes", b.governor.Overloaded(), kbps, b.writes)
	}
}

func TestALinkThatIsShortOfTimeDoesNotBlameItsWire(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	b.starve(4*time.Second, 500_000)
	within(t, "the starved link", b.wire.Kbps(), 298_000, 300_000)
	if b.run(3 * time.Second); b.governor.Overloaded() {
		t.Error("it is still overloaded")
	}
	within(t, "the link when it has time again", b.wire.Kbps(), 298_000, 300_000)
}

func TestAWireThatIsToldToCarryNothingOffersNothing(t *testing.T) {
	b := newBench()
	b.wire.Tell(0)
	b.run(time.Second)
	b.wire.End(b.now, false, 0)
	within(t, "what is offered", b.wire.Bookable(100), 0, 0)
}

func TestOneStopIsNoOverload(t *testing.T) {
	g := NewGovernor()
	if g.Woke(5 * time.Second); g.Overloaded() {
		t.Error("it is overloaded")
	}
}

func TestAHiccupIsNotASag(t *testing.T) {
	for span := 100 * ms; span <= time.Second; span += 30 * ms {
		b := newBench()
		b.run(time.Second)
		b.wireKbps = 0
		b.run(span)
		b.wireKbps = 300_000
		b.run(plan.Slot)
		within(t, "the wire after a hiccup of "+span.String(), b.wire.carried, 298_000, 300_000)
	}
}

func TestOthersHearOfASagOrADeathButNotOfAStop(t *testing.T) {
	for span := 100 * ms; span <= time.Second; span += 30 * ms {
		b := newBench()
		b.run(time.Second)
		for b.wireKbps = 0; b.now < 3*time.Second; b.run(10 * ms) {
			if b.now >= time.Second+span {
				b.wireKbps = 300_000
			}
			within(t, "what is offered around a stop of "+span.String(), b.wire.Kbps(), 180_000, 300_000)
		}
	}
	for kbps, heardIn := range map[plan.Kbps]time.Duration{0: 1600 * ms, 30_000: 700 * ms, 60_000: 700 * ms, 220_000: 700 * ms} {
		b := newBench()
		b.run(time.Second)
		b.wireKbps = kbps
		b.run(heardIn)
		within(t, "what is offered after a fall", b.wire.Kbps(), kbps*88/100, max(6000, kbps*108/100))
	}
}

func TestWeakAndStuckPhonesAreNotTheWire(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	faded := b.phones[80]
	faded.trueKbps = 400
	for _, p := range b.phones[100:] {
		p.choked = true
	}
	for range 20 {
		b.run(plan.Slot)
		within(t, "the wire", b.wire.carried, 298_000, 300_000)
	}
	within(t, "the faded path", faded.Kbps(), 300, 500)
	faded.trueKbps = 45_000
	b.run(10 * time.Second)
	within(t, "the path when it is back", faded.Kbps(), 20_000, 45_000)
}

// So it is with Cubic under loss.
func TestPathsThatAreAllSlowWithNoQueueAreNotTheWire(t *testing.T) {
	b := newBench()
	for _, p := range b.phones {
		p.trueKbps, p.rtt = 1400, 70*ms
	}
	for range 10 {
		b.run(plan.Slot)
		within(t, "the wire", b.wire.Kbps(), 298_000, 300_000)
	}
	within(t, "a path", b.phones[80].Kbps(), 1100, 1500)
}

func TestAFewFalseSignalsAreNotTheWire(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	for round := range 20 {
		for _, p := range b.phones[:6] {
			p.Signal(b.now, plan.Kbps(900_000+1000*round))
		}
		b.run(plan.Slot)
		within(t, "the wire", b.wire.carried, 298_000, 300_000)
	}
}

// Bytes never stop arriving, so there is no stop to wait out.
func TestOthersHearOfADeepSagAsSoonAsItIsMeasured(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	for b.wireKbps = 60_000; b.wire.carried > 100_000; {
		b.run(2 * ms)
	}
	within(t, "what is offered", b.wire.Kbps(), 50_000, 100_000)
}
