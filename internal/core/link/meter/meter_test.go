package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const ms = time.Millisecond

// bench is a link whose phones always want more, behind a wire that its paths share equally.
type bench struct {
	now      time.Duration
	wire     *Pacer
	wireKbps plan.Kbps
	phones   []*phone
	first    int // the phone with the earliest deadline
}

type phone struct {
	Path
	trueKbps plan.Kbps
	queued   int
	choked   bool
}

func newBench() *bench {
	b := &bench{wire: NewPacer(0, 300_000), wireKbps: 300_000}
	for i := range 120 {
		p := &phone{trueKbps: plan.Kbps(5000 + 500*i)}
		p.Signal(0, p.trueKbps)
		b.phones = append(b.phones, p)
	}
	return b
}

func (b *bench) run(span time.Duration) {
	for end := b.now + span; b.now < end; b.now += 2 * ms {
		b.drain(2 * ms)
		flight := Flight{Liars: len(b.phones) / 12}
		drained := 0
		for _, p := range b.phones {
			if p.InFlight() > 0 && b.now >= p.NextPoll() {
				drained += p.Polled(b.now, Reading{Unacked: p.queued, Choked: p.choked}, b.wire.Suspect(b.now))
			}
			flight.Add(&p.Path)
		}
		b.wire.Observe(b.now, drained, flight)
		if b.now%(20*ms) == 0 {
			b.first += 37
		}
		for i := range b.phones {
			if p := b.phones[(b.first/37+i*37)%len(b.phones)]; p.Room() > 0 && b.wire.Open(b.now) {
				bytes := min(p.Room(), 64<<10)
				p.Wrote(b.now, bytes)
				p.queued += bytes
				b.wire.Spend(Cost(bytes))
			}
		}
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
		within(t, "a healthy wire", b.wire.Carried(), 298_000, 300_000)
		b.wireKbps = kbps
		b.run(time.Second)
		for range 20 {
			within(t, "a sagging wire", b.wire.Carried(), kbps*88/100, kbps*108/100)
			b.run(plan.Slot)
		}
		b.wireKbps = 300_000
		b.run(6 * time.Second)
		within(t, "a healed wire", b.wire.Carried(), 298_000, 300_000)
	}
}

func TestADeadWireIsFoundAndLeft(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	b.wireKbps = 0
	b.run(plan.Slot)
	within(t, "a dead wire", b.wire.Carried(), 0, 6000)
	b.run(5 * time.Second)
	within(t, "a wire that is still dead", b.wire.Carried(), 0, 6000)
	b.wireKbps = 300_000
	b.run(time.Second)
	within(t, "a healed wire", b.wire.Carried(), 298_000, 300_000)
}

func TestAFadeIsFoundWhenWholeWindowsComeAtOnce(t *testing.T) {
	var p Path
	p.Signal(0, 5000)
	now, free := time.Duration(0), time.Duration(0) // the shaper lets a train go, then pauses for its length
	for now < 2*time.Second {
		bytes := p.Room()
		p.Wrote(now, bytes)
		for now = p.NextPoll(); now < free; now = p.NextPoll() {
			p.Polled(now, Reading{Unacked: bytes}, false)
		}
		p.Polled(now, Reading{}, false)
		free = now + plan.Kbps(400).Time(bytes)
	}
	within(t, "the faded path", p.Measured(), 250, 700)
}

func TestAHiccupIsNotASag(t *testing.T) {
	for span := 100 * ms; span <= time.Second; span += 30 * ms {
		b := newBench()
		b.run(time.Second)
		b.wireKbps = 0
		b.run(span)
		b.wireKbps = 300_000
		b.run(plan.Slot)
		within(t, "the wire after a hiccup of "+span.String(), b.wire.Carried(), 298_000, 300_000)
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
			within(t, "what is offered around a stop of "+span.String(), min(b.wire.Offered(), b.wire.Pace()), 180_000, 300_000)
		}
	}
	for kbps, heardIn := range map[plan.Kbps]time.Duration{0: 1600 * ms, 30_000: 700 * ms, 60_000: 700 * ms, 220_000: 700 * ms} {
		b := newBench()
		b.run(time.Second)
		b.wireKbps = kbps
		b.run(heardIn)
		within(t, "what is offered after a fall", b.wire.Offered(), kbps*88/100, max(6000, kbps*108/100))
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
		within(t, "the wire", b.wire.Carried(), 298_000, 300_000)
	}
	within(t, "the faded path", faded.Measured(), 300, 500)
	faded.trueKbps = 45_000
	b.run(10 * time.Second)
	within(t, "the path when it is back", faded.Kbps(), 20_000, 45_000)
}

func TestAFewFalseSignalsAreNotTheWire(t *testing.T) {
	b := newBench()
	b.run(time.Second)
	for round := range 20 {
		for _, p := range b.phones[:6] {
			p.Signal(b.now, plan.Kbps(900_000+1000*round))
		}
		b.run(plan.Slot)
		within(t, "the wire", b.wire.Carried(), 298_000, 300_000)
	}
}
