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
func (h *Hall) watch(ctx context.Context, clock cue.Clock, crowd []*player) error {
	if !clock.Reach(ctx, 0) {
		return nil
	}
	for _, a := range h.everyActor() {
		a.usage() // the set-up does not count
	}
	h.ownUsage()
	gauge, shownWire := &gauge{hall: h, cores: emulate.NewLoad(), delays: h.delayStats()}, h.countWires()
	if h.Machines != nil {
		defer h.noteDrops(h.site.network.Interface().Dropped())
	}
	var shown cue.Status
	var measured load
	for second := int(time.Since(clock.Zero).Seconds()) + 1; clock.Reach(ctx, min(float64(second), h.Scenario.DurationS)) && float64(second) < h.Scenario.DurationS; second++ {
		wire, news := h.countWires(), newsOf(crowd)
		if second%usageEveryS == 0 {
			gauge.ownCores = h.writeUsage(clock.At(float64(second))).Seconds() / usageEveryS
		}
		machine := gauge.read(clock.At(float64(second)), news, len(crowd))
		h.records.Write(machine)
		if shown = add(shown, news); second%progressEveryS == 0 {
			h.show(second, shown, wire-shownWire, machine)
			shown, shownWire = cue.Status{}, wire
		}
		measured = append(measured, machine)
		if h.GiveUp && measured.overloadedSeconds() > fewSeconds {
			return ErrOverloaded
		}
	}
	return nil
}

// gauge measures this machine's load, a second at a time.
type gauge struct {
	hall  *Hall
	cores *emulate.Load
	// ownCores is what the drill's processes have lately used, by their own clocks. The kernel's count of idle time is
	// sampled, and misses some of the work of programs that tick.
	ownCores float64
	delays   emulate.DelayStats // as of the last reading
}

func (g *gauge) read(t time.Time, crowd cue.Status, processes int) record.Machine {
	h, before := g.hall, g.delays
	g.delays = h.delayStats()
	overflowed := g.delays.Overflowed - before.Overflowed
	busy, stolen, disk := g.cores.Busy()
	m := record.Machine{
		T: h.records.Seconds(t), Cores: g.cores.Cores(), BusyCores: min(max(busy, g.ownCores), float64(g.cores.Cores())), StolenCores: stolen, DiskCores: disk,
		LateMs: crowd.Late.Seconds() * 1000, StalledShare: crowd.Stalled.Seconds() / float64(max(1, processes)),
		DelayedPackets: g.delays.Packets - before.Packets + overflowed, LatePackets: g.delays.Late - before.Late + overflowed,
	}
	if h.Machines != nil {
		m.Place, m.SentBytes = h.Machines.Place, h.site.network.Interface().SentBytes()
	}
	return m
}

// noteDrops says so if this machine's network could not carry its share, which no judge can see.
func (h *Hall) noteDrops(before int64) {
	const many = 1000
	if dropped := h.site.network.Interface().Dropped() - before; dropped > many {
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
		for shard, name := range h.site.seats.split.wires(link.ID) {
			var count func() (int64, error)
			if wire := h.site.wires[name]; wire != nil {
				count = wire.Bytes
			} else if radio := h.site.radios[name]; radio != nil && h.site.has(name) {
				count = radio.Bytes
			} else {
				continue
			}
			bytes, err := count()
			line := record.Wire{T: h.records.Seconds(time.Now()), Link: link.ID, Bytes: h.carried[name] + bytes}
			switch h.fail(err); {
			case err != nil:
			case h.site.seats.split[link.ID] > 0:
				h.records.Write(shardCount{line, shard})
			default:
				h.records.Write(line)
			}
			sum += bytes
		}
	}
	return sum
}

// writeUsage writes down what each process here costs, and returns the CPU time taken on the hall's cores since it last did.
func (h *Hall) writeUsage(t time.Time) (cpu time.Duration) {
	write := func(name, role string, u emulate.Usage) {
		if !h.runsApart(role) {
			cpu += u.CPU
		}
		h.records.Write(record.Usage{
			T: h.records.Seconds(t), Node: name, Role: role, CPUSeconds: u.CPU.Seconds(),
			KernelSeconds: u.Kernel.Seconds(), QueuedSeconds: u.Queued.Seconds(), WrittenBytes: u.WrittenBytes,
			MemoryBytes: u.MemoryBytes, PeakBytes: u.PeakBytes, Files: u.Files, DiskBytes: h.diskBytes(name),
		})
	}
	for _, a := range h.everyActor() {
		role := a.role
		if h.Scenario.IsEdge(a.name) {
			role = EdgeRole
		}
		if u, ok := a.usage(); ok {
			write(a.name, role, u)
		}
	}
	write(runnerRole+h.site.name, runnerRole, h.ownUsage())
	return cpu
}

const runnerRole = "runner"

// ownUsage is what the runner costs, with the CPU time since it was last asked. Where the runner delays packets, that
// includes all that the links' TCP does when they come.
func (h *Hall) ownUsage() emulate.Usage {
	u, err := emulate.UsageOf(os.Getpid())
	if err == nil {
		u.Spent, h.counted = u.Since(h.counted), u.Spent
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
	u.Spent, a.counted = u.Since(a.counted), u.Spent
	return u, true
}
