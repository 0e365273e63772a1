package pathrate

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A wire that has fallen far is overfilled at first, and again whenever its estimate is too high. Its paths then wait, time out and are dialled
// again, and each looks as if it had faded. One that was believed would be given too little ever to show otherwise. The invariant is:
//
//	What a weak path shows while its wire is jammed does not outlast the jam, and the plan does not go by it.
//
// The phone does go by it meanwhile, since the path really brings no more.

// jamLife is how long paths still suffer from a jam that is over, as their smoothed round trips lag.
const jamLife = 2 * plan.Slot

// jam is what a path keeps through one.
type jam struct {
	on         bool
	beforeKbps plan.Kbps // 0 if it had not been measured
	high       high
}

// reviewJam follows a tick's count. A wire is jammed if it carries under half of its rate, and its paths on the whole stand in a long queue, or still.
func (w *Wire) reviewJam(now time.Duration) {
	f := &w.flight
	if 2*w.carried < w.pace && f.waiting > LeastWitnesses && (f.queueTime() > longQueue || 2*f.flowing < f.waiting) {
		w.jammedUntil = now + jamLife
	}
}

// outlastJam follows each measurement. Many paths that have really faded look like a jam too, and the wire then seems to carry less than one
// of them did. So this is only for paths that were slower than the wire still is, whose fans are also those who cannot do without it.
func (p *Path) outlastJam(now time.Duration) {
	if p.kbps != p.guess {
		p.jam.high.follow(now, p.kbps)
	}
	switch j := &p.jam; {
	case now < p.Wire.jammedUntil:
		if j.on = j.beforeKbps <= p.Wire.carried; j.on {
			p.over.kbps = max(p.over.kbps, j.beforeKbps)
		}
	case j.on:
		if j.on = false; j.beforeKbps > p.kbps {
			p.set(now, j.beforeKbps)
			p.lastSample, p.sampleBytes, p.sampleTime, p.known = p.kbps, 0, 0, true
		}
	case p.kbps != p.guess:
		j.beforeKbps = p.kbps
	}
}

// dipLife outlasts the queue that a slow wire has each time that the link looks for more, and the trial that may follow.
const dipLife = holdTime + 2*plan.Slot

// high follows a path's estimate down slowly, and a fall of over an eighth only after dipLife. The plan goes by it while the wire is slow.
type high struct {
	kbps plan.Kbps
	at   time.Duration
}

func (h *high) follow(now time.Duration, kbps plan.Kbps) {
	if kbps >= h.kbps || now > h.at+dipLife {
		h.kbps, h.at = kbps, now
	} else if kbps >= h.kbps*7/8 {
		h.kbps, h.at = h.kbps-plan.RateOf((h.kbps-kbps).Bytes(now-h.at), dipLife), now
	}
}
