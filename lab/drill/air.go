package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// notDelayed begins the note of a run without the scenario's delay, jitter and loss. The reason follows it.
const notDelayed = "the links' delay, jitter and loss were not applied: "

func (st *site) airOf(l scenario.Link) emulate.Air {
	if !st.delayed {
		return emulate.Air{}
	}
	duration := func(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
	return emulate.Air{RoundTrip: duration(2 * l.DelayMs), Jitter: duration(l.JitterMs), LossPercent: l.LossPercent}
}

// chooseDelayer returns what will apply the links' delay, or else nothing and a note of why.
func chooseDelayer(wanted bool) (delayer emulate.Delayer, notes []string) {
	if !wanted {
		return "", []string{notDelayed + "they were turned off"}
	}
	delayer, err := emulate.FindDelayer()
	if err != nil {
		return "", []string{notDelayed + "this kernel has neither netem nor NFQUEUE: " + strings.ReplaceAll(err.Error(), "\n", "; ")}
	}
	return delayer, nil
}

// noteCongestionControl notes and returns what the links on this machine use for their connections to phones.
func (h *Hall) noteCongestionControl() string {
	var all []string
	for _, name := range h.Scenario.EdgeNames() {
		if p := h.site.places[name]; p.space != nil {
			names, err := p.space.CongestionControls(p.ports.front)
			if err != nil {
				h.note("the links' congestion control is not known: " + err.Error())
				return ""
			}
			all = append(all, names...)
		}
	}
	slices.Sort(all)
	used := strings.Join(slices.Compact(all), ",")
	if used != "" {
		h.note("the links' congestion control was " + used)
	}
	return used
}

// noteDelays says how far the emulation's own timing was off, which no judge can see.
func (h *Hall) noteDelays() {
	stats := h.delayStats()
	h.fail(stats.Err)
	if stats.Packets > 0 {
		h.note(fmt.Sprintf("of %d packets delayed by NFQUEUE, %.3f%% were held over %v too long, and %d more were lost for want of room",
			stats.Packets, 100*float64(stats.Late)/float64(stats.Packets), emulate.LateAfter, stats.Overflowed))
	}
}

func (h *Hall) delayStats() emulate.DelayStats {
	if h.site.network == nil {
		return emulate.DelayStats{}
	}
	return h.site.network.DelayStats()
}
