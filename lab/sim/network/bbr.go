package network

import (
	"math/rand/v2"
	"time"
)

// This is version 1 of BBR, by its published description (Cardwell and others, "BBR: Congestion-Based Congestion
// Control", and draft-cardwell-iccrg-bbr-congestion-control-00), with Linux's constants. It paces at a multiple of the
// highest rate that it has lately measured, and keeps about two round trips of that in flight. It leaves out the search
// for a policer, which begins only at 20% loss. Rates are packets a second.

const (
	startupGain              = 2.885
	firstWindow, leastWindow = 10, 4
	// The highest rate is that of the last rateRounds round trips, and the least round trip that of the last rttLife.
	rateRounds = 10
	rttLife    = 10 * time.Second
	// When that has run out, the window is at its least for probeRTTTime, to let the queues empty.
	probeRTTTime = 200 * time.Millisecond
)

var cycleGains = [8]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type phase uint8

const (
	startup phase = iota
	drain
	probeRate
	probeRTT
)

// mark is the state of delivery when a segment was sent. Its acknowledgement then gives a rate.
type mark struct {
	delivered                int
	deliveredAt, firstSentAt time.Duration
	// starved says that the program had too little to send, so that the rate may be too low.
	starved bool
}

// ack is what one acknowledgement has shown. Counts are of packets.
type ack struct {
	acked, lost, inFlight, inFlightBefore int
	state                                 recovery
	rtt                                   time.Duration // 0 if it shows none
	delayed                               bool          // the receiver may have held it back
	// These are of the newest segment that it covers.
	sentAt time.Duration
	mark   mark
}

type bbr struct {
	random *rand.Rand
	window int     // packets
	pace   float64 // 0 until a round trip has been measured

	delivery     mark
	starvedUntil int // packets delivered; 0 if it is not starved
	restarted    bool
	// sampled is the last rate that was measured with enough to send, or the highest since.
	sampled float64

	round, roundEnds int
	rates            [rateRounds]struct {
		round int
		rate  float64
	}
	rate         float64
	rtt, rttAt   time.Duration
	phase        phase
	cycle        int
	cycleAt      time.Duration
	plateau      float64 // startup ends when three rounds have not raised the rate by a quarter over this
	flatRounds   int
	probeRTTEnds time.Duration
	probeRound   int

	state      recovery
	saved      int  // the window to go back to
	conserving bool // in the first round of a recovery it sends only as much as is acknowledged

	// Acknowledgements come in bunches, and the window allows for the largest bunch of the last five to ten rounds.
	bunches  [2]int
	bunch    int
	bunchAt  time.Duration
	bunchAge int // rounds
}

func newBBR(random *rand.Rand) bbr { return bbr{random: random, window: firstWindow} }

// restart forgets all but what TCP itself keeps: the window, the round trips and the count of what was delivered.
func (b *bbr) restart(now, leastRTT, srtt time.Duration) {
	*b = bbr{
		random: b.random, window: b.window, delivery: b.delivery, starvedUntil: b.starvedUntil, sampled: b.sampled,
		roundEnds: b.delivery.delivered, rtt: leastRTT, rttAt: now, bunchAt: now,
	}
	if srtt > 0 {
		b.pace = startupGain * float64(b.window) / srtt.Seconds()
	}
}

func (b *bbr) bytesIn(d time.Duration) int { return int(b.pace * packetBytes * d.Seconds()) }

func (b *bbr) timeFor(bytes int) time.Duration {
	if b.pace == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / (b.pace * packetBytes) * float64(time.Second))
}

func (b *bbr) filled() bool { return b.flatRounds >= 3 }

// starve says that the program had nothing waiting when it wrote.
func (b *bbr) starve(inFlight int) { b.starvedUntil = max(1, b.delivery.delivered+inFlight) }

// sending marks a segment. idle says that nothing is in flight, and first that nothing else is unacknowledged.
func (b *bbr) sending(now time.Duration, idle, first bool) mark {
	if first {
		b.delivery.deliveredAt, b.delivery.firstSentAt = now, now
	}
	if idle && b.starvedUntil > 0 {
		b.restarted, b.bunch, b.bunchAt = true, 0, now
		if b.phase == probeRate {
			b.pace = b.rate * 0.99
		} else if b.phase == probeRTT && b.probeRTTEnds > 0 && now > b.probeRTTEnds {
			b.endProbeRTT(now)
		}
	}
	b.delivery.starved = b.starvedUntil > 0
	return b.delivery
}

func (b *bbr) save(state recovery) {
	if state == open && b.phase != probeRTT {
		b.saved = 0
	}
	b.saved = max(b.saved, b.window)
}

func (b *bbr) timeout(before recovery) {
	b.save(before)
	b.window, b.state, b.plateau, b.conserving = 1, timedOut, 0, false
}

func (b *bbr) acked(now time.Duration, a ack) {
	d := &b.delivery
	d.delivered, d.deliveredAt, d.firstSentAt = d.delivered+a.acked, now, a.sentAt
	if d.delivered > b.starvedUntil {
		b.starvedUntil = 0
	}
	roundBegins := a.mark.delivered >= b.roundEnds
	if roundBegins {
		b.round, b.roundEnds, b.conserving = b.round+1, d.delivered, false
	}
	if took := max(a.sentAt-a.mark.firstSentAt, now-a.mark.deliveredAt); took > 0 && took >= b.rtt {
		b.measureRate(float64(d.delivered-a.mark.delivered)/took.Seconds(), a.mark.starved)
	}
	b.measureBunch(now, a.acked, roundBegins)
	b.advance(now, a, roundBegins)
	b.measureRTT(now, a)
	if b.pace == 0 && b.rtt > 0 {
		b.pace = startupGain * firstWindow / b.rtt.Seconds()
	}
	if pace := b.gain() * b.rate * 0.99; b.filled() || pace > b.pace {
		b.pace = pace
	}
	b.setWindow(a)
}

func (b *bbr) measureRate(rate float64, starved bool) {
	if !starved || rate >= b.sampled {
		b.sampled = rate
	}
	if starved && rate < b.rate {
		return
	}
	if r := &b.rates[b.round%rateRounds]; r.round != b.round || rate > r.rate {
		r.round, r.rate = b.round, rate
	}
	b.rate = 0
	for _, r := range b.rates {
		if r.round > b.round-rateRounds {
			b.rate = max(b.rate, r.rate)
		}
	}
}

func (b *bbr) measureBunch(now time.Duration, acked int, roundBegins bool) {
	if roundBegins {
		if b.bunchAge++; b.bunchAge == 5 {
			b.bunchAge, b.bunches = 0, [2]int{0, b.bunches[0]}
		}
	}
	expected := int(b.rate * (now - b.bunchAt).Seconds())
	if b.bunch <= expected {
		b.bunch, b.bunchAt, expected = 0, now, 0
	}
	b.bunch += acked
	b.bunches[0] = max(b.bunches[0], min(b.bunch-expected, b.window))
}

func (b *bbr) gain() float64 {
	return [...]float64{startup: startupGain, drain: 1 / startupGain, probeRate: cycleGains[b.cycle], probeRTT: 1}[b.phase]
}

// target is a multiple of what the path holds, and room for three bursts of a millisecond on the way through the host.
func (b *bbr) target(gain float64) int {
	return int(gain*b.rate*b.rtt.Seconds()) + 1 + 3*max(2, int(b.pace/1000))
}

// advance moves from phase to phase.
func (b *bbr) advance(now time.Duration, a ack, roundBegins bool) {
	if b.phase == probeRate {
		over := now-b.cycleAt > b.rtt
		if gain := b.gain(); gain > 1 {
			over = over && (a.lost > 0 || a.inFlightBefore >= b.target(gain))
		} else if gain < 1 {
			over = over || a.inFlightBefore <= b.target(1)
		}
		if over {
			b.cycle, b.cycleAt = (b.cycle+1)%len(cycleGains), now
		}
	}
	if !b.filled() && roundBegins && !a.mark.starved {
		if b.flatRounds++; b.rate >= 1.25*b.plateau {
			b.plateau, b.flatRounds = b.rate, 0
		}
	}
	if b.phase == startup && b.filled() {
		b.phase = drain
	}
	if b.phase == drain && a.inFlight <= b.target(1) {
		b.cruise(now)
	}
}

// cruise begins the cycle of gains, anywhere but where it drains.
func (b *bbr) cruise(now time.Duration) {
	b.phase, b.cycle, b.cycleAt = probeRate, (2+b.random.IntN(7))%len(cycleGains), now
}

func (b *bbr) measureRTT(now time.Duration, a ack) {
	expired := b.rtt > 0 && now > b.rttAt+rttLife
	if a.rtt > 0 && (b.rtt == 0 || a.rtt < b.rtt || expired && !a.delayed) {
		b.rtt, b.rttAt = a.rtt, now
	}
	if expired && !b.restarted && b.phase != probeRTT {
		b.save(b.state)
		b.phase, b.probeRTTEnds = probeRTT, 0
	}
	if b.restarted = false; b.phase != probeRTT {
		return
	}
	if b.starve(a.inFlight); b.probeRTTEnds == 0 && a.inFlight <= leastWindow {
		b.probeRTTEnds, b.probeRound, b.roundEnds = now+probeRTTTime, b.round, b.delivery.delivered
	} else if b.probeRTTEnds > 0 && b.round > b.probeRound && now > b.probeRTTEnds {
		b.endProbeRTT(now)
	}
}

func (b *bbr) endProbeRTT(now time.Duration) {
	if b.rttAt, b.window, b.phase = now, max(b.window, b.saved), startup; b.filled() {
		b.cruise(now)
	}
}

func (b *bbr) setWindow(a ack) {
	if a.state == recovering && b.state != recovering {
		b.save(b.state)
		b.conserving, b.roundEnds, b.window = true, b.delivery.delivered, a.inFlight+a.acked
	} else if b.window = max(b.window-a.lost, 1); a.state == open && b.state != open {
		b.conserving, b.window = false, max(b.window, b.saved)
	}
	switch b.state = a.state; {
	case b.conserving:
		b.window = max(b.window, a.inFlight+a.acked)
	case b.filled():
		bunch := min(max(b.bunches[0], b.bunches[1]), int(b.rate/10))
		b.window = max(min(b.window+a.acked, b.target(2)+bunch), leastWindow)
	case b.window < b.target(startupGain) || b.delivery.delivered < firstWindow:
		b.window = max(b.window+a.acked, leastWindow)
	}
	if b.phase == probeRTT {
		b.window = min(b.window, leastWindow)
	}
}
