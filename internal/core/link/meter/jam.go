package meter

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
	kbps := p.jam.beforeKbps
	if kbps > p.Wire.carried {
		kbps = 0
	}
	switch j := &p.jam; {
	case now < p.Wire.jammedUntil:
		j.on, p.hope.kbps = true, max(p.hope.kbps, kbps)
	case j.on:
		if j.on = false; kbps > p.kbps {
			p.set(now, kbps)
			p.lastSample, p.sampleBytes, p.sampleTime, p.known = p.kbps, 0, 0, true
		}
	case p.kbps != p.guess:
		j.beforeKbps = p.kbps
	}
}
