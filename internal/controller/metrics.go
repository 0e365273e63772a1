package controller

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const metricPrefix = "kestrel_controller_"

type metrics struct {
	leading, epoch, links, viewers, waiting prometheus.Gauge
	takeovers, reports, commitBytes         prometheus.Counter
	wait, stalls                            prometheus.Counter
	solve, commit, slot                     prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) metrics {
	with := promauto.With(registry)
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	seconds := func(name, help string) prometheus.Histogram {
		buckets := []float64{0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1}
		return with.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: buckets})
	}
	return metrics{
		leading:     gauge("leading", "1 while this controller believes that it leads."),
		epoch:       gauge("epoch", "The epoch of the last plan that this controller sent."),
		links:       gauge("links", "Links connected to this controller."),
		viewers:     gauge("viewers", "Viewers in the last plan; 0 on a standby."),
		waiting:     gauge("waiting_viewers", "Viewers that the last plan told to wait for capacity; 0 on a standby."),
		takeovers:   counter("takeovers_total", "Epochs that this controller has claimed."),
		reports:     counter("reports_total", "Viewers' reports taken in."),
		wait:        counter("wait_seconds_total", "Time in which fans wanted video and had none, start-ups included, by their reports."),
		stalls:      counter("stalls_total", "Reports of a whole slot without video, from fans who had been watching."),
		commitBytes: counter("commit_bytes_total", "Bytes of plans committed."),
		solve:       seconds("solve_seconds", "Time to solve a plan."),
		commit:      seconds("commit_seconds", "Time for the store to acknowledge a plan."),
		slot:        seconds("slot_seconds", "Time from the start of a solve until its plan is on its way to every link."),
	}
}

func (m metrics) takeWaits(reports []plan.Report) {
	waitedMs, stalls := 0, 0
	for _, r := range reports {
		if waitedMs += WaitedMs(r); Stalled(r) {
			stalls++
		}
	}
	m.wait.Add(float64(waitedMs) / 1000)
	m.stalls.Add(float64(stalls))
}

// WaitedMs is the wait in one report, cut to two slots so that a phone that lies cannot swamp a sum.
func WaitedMs(r plan.Report) int { return min(r.WaitedMs, 2*int(plan.Slot.Milliseconds())) }

// Stalled tells whether a fan who had been watching had no video for a whole slot, give or take when the report left.
func Stalled(r plan.Report) bool {
	return r.Phase == plan.Playing && r.WaitedMs >= int(plan.Slot.Milliseconds())*9/10
}

// LacksRoom tells whether a viewer has no grant for want of capacity, and not because it has yet to find its link's sender.
func LacksRoom(r plan.Report, g plan.Grant) bool {
	return g.Waiting && (!r.Arriving || slices.ContainsFunc(r.Paths, func(p plan.Path) bool { return p.State == plan.Up }))
}

func (m metrics) setLeading(leading bool) {
	if leading {
		m.leading.Set(1)
		return
	}
	m.leading.Set(0)
	m.viewers.Set(0)
	m.waiting.Set(0)
}

// observe is given the report of each grant, and the counts of the viewers on radios who have none there.
func (m metrics) observe(slot Slot, p plan.Plan, reports []plan.Report, dealt map[plan.LinkID]intake.Dealt) {
	viewers, waiting := len(p.Grants), 0
	for _, d := range dealt {
		viewers, waiting = viewers+d.Viewers, waiting+d.Waiting
	}
	for i := range p.Grants {
		if p.Grants[i].Waiting && LacksRoom(reports[i], p.Grants[i]) {
			waiting++
		}
	}
	m.epoch.Set(float64(p.ID.Epoch))
	m.viewers.Set(float64(viewers))
	m.waiting.Set(float64(waiting))
	m.commitBytes.Add(float64(slot.CommitBytes))
	m.solve.Observe(slot.Solve.Seconds())
	m.commit.Observe(slot.Commit.Seconds())
	m.slot.Observe(slot.Whole.Seconds())
}
