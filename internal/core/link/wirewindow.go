package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/capacity"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// WireWindow has wires use package capacity in place of the meter's trials. It is an experiment.
var WireWindow struct {
	// Queue is 0 for no window. NoTrials is implied by one.
	Queue                    time.Duration
	Scales, Blames, NoTrials bool
}

func (l *Link) openWindow(now time.Duration) {
	if WireWindow.Queue > 0 && !l.settings.onWiFi() {
		l.window = capacity.New(now, plan.AllAir)
		l.window.Allowed, l.window.Scales = WireWindow.Queue, WireWindow.Scales
	}
}

func (l *Link) wireTime(bytes int) time.Duration { return l.wire.Pace().Time(meter.Cost(bytes)) }

func (l *Link) endWindow(now time.Duration, held bool, late time.Duration) {
	l.window.End(now, held, late)
	l.wire.Found(l.wire.Pace()*plan.Kbps(l.window.Free())/plan.Kbps(plan.AllAir), WireWindow.Blames && l.window.Full())
}
