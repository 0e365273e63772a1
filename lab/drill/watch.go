package drill

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
)

const usageEveryS, progressEveryS = 2, 10

// watch writes down the wires' counts and the processes' costs, and shows progress, until the evening ends.
func (h *Hall) watch(ctx context.Context, clock cue.Clock, crowd []*player) {
	if !clock.Reach(ctx, 0) {
		return
	}
	for _, a := range h.everyActor() {
		a.usage() // the set-up does not count
	}
	h.ownUsage()
	load, shownWire := emulate.NewLoad(), h.countWires()
	if h.Machines != nil {
		defer h.noteDrops(h.site.device.Dropped())
	}
	var shown cue.Status
	for second := int(time.Since(clock.Zero).Seconds()) + 1; clock.Reach(ctx, min(float64(second), h.Scenario.DurationS)) && float64(second) < h.Scenario.DurationS; second++ {
		wire, news := h.countWires(), newsOf(crowd)
		busy := load.Busy()
		machine := record.Machine{T: record.Seconds(clock.At(float64(second))), Cores: load.Cores(), BusyCores: busy, LateMs: news.Late.Seconds() * 1000}
		if h.Machines != nil {
			machine.Place, machine.SentBytes = h.Machines.Place, h.site.device.SentBytes()
		}
		h.records.Write(machine)
		if second%usageEveryS == 0 {
			h.writeUsage(clock.At(float64(second)))
		}
		if shown = add(shown, news); second%progressEveryS == 0 {
			h.show(second, shown, wire-shownWire, machine)
			shown, shownWire = cue.Status{}, wire
		}
	}
}

// noteDrops says so if this machine's network could not carry its share, which no judge can see.
func (h *Hall) noteDrops(before int64) {
	const many = 1000
	if dropped := h.site.device.Dropped() - before; dropped > many {
		h.note(fmt.Sprintf("the interface of %s had no room for %d packets: give its share more machines", h.Machines.Hosts[h.Machines.Place], dropped))
	}
}

// show prints a line on the last few seconds, of those things that this machine has.
func (h *Hall) show(second int, crowd cue.Status, wireBytes int64, machine record.Machine) {
	line := fmt.Sprintf("%6d s of %.0f", second, h.Scenario.DurationS)
	if len(h.site.viewers) > 0 {
		line += fmt.Sprintf("  %6.0f playing at %5d kbit/s", float64(crowd.Segments)*plan.SegmentTime.Seconds()/progressEveryS,
			plan.RateOf(crowd.Bytes/max(1, crowd.Segments), plan.SegmentTime))
	}
	if wireBytes > 0 {
		line += fmt.Sprintf("  %6.2f Gbit/s on the wires", float64(wireBytes)*8/1e9/progressEveryS)
	}
	if leader, led := h.Leader(); led {
		line += "  " + leader + " leads"
	}
	fmt.Fprintf(h.Progress, "%s  %4.1f of %d cores busy\n", line, machine.BusyCores, machine.Cores)
}

// countWires writes down what each wire here has sent, and returns the sum.
func (h *Hall) countWires() (sum int64) {
	for _, link := range h.Scenario.Links {
		if wire := h.site.places[link.ID].wire; wire != nil {
			bytes, err := wire.Bytes()
			if err != nil {
				h.fail(err)
				continue
			}
			h.records.Write(record.Wire{T: record.Seconds(time.Now()), Link: link.ID, Bytes: bytes})
			sum += bytes
		}
	}
	return sum
}

func (h *Hall) writeUsage(t time.Time) {
	write := func(name, role string, u emulate.Usage) {
		h.records.Write(record.Usage{
			T: record.Seconds(t), Node: name, Role: role, CPUSeconds: u.CPU.Seconds(),
			MemoryBytes: u.MemoryBytes, PeakBytes: u.PeakBytes, Files: u.Files, DiskBytes: h.diskBytes(name),
		})
	}
	for _, a := range h.everyActor() {
		if u, ok := a.usage(); ok {
			write(a.name, a.role, u)
		}
	}
	write(runnerRole+h.site.name, runnerRole, h.ownUsage())
}

const runnerRole = "runner"

// ownUsage is what the runner costs, with the CPU time since it was last asked. Where the runner delays packets, that
// includes all that the links' TCP does when they come.
func (h *Hall) ownUsage() emulate.Usage {
	u, err := emulate.UsageOf(os.Getpid())
	if err == nil {
		u.CPU, h.counted = u.CPU-h.counted, u.CPU
	}
	return u
}

// usage is what the process costs, with the CPU time since it was last asked.
func (a *actor) usage() (emulate.Usage, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.process == nil {
		return emulate.Usage{}, false
	}
	u, err := a.process.Usage()
	if err != nil {
		return u, false
	}
	u.CPU, a.counted = u.CPU-a.counted, u.CPU
	return u, true
}
