package controller_test

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

var failovers = flag.Int("failovers", 20, "how many times BenchmarkFailover applies each fault")

// delivery is one plan as the links saw it.
type delivery struct {
	lastBatch, first, last time.Time
}

// deliveries lists the plans that first reached a link since a time, in order.
func (h *hall) deliveries(since time.Time) []delivery {
	plans := map[plan.ID]delivery{}
	for _, l := range h.links {
		for _, a := range l.state().arrivals {
			d, seen := plans[a.id]
			if !seen || a.at.Before(d.first) {
				d.first = a.at
			}
			if a.at.After(d.last) {
				d.last = a.at
			}
			if a.batched.After(d.lastBatch) {
				d.lastBatch = a.batched
			}
			plans[a.id] = d
		}
	}
	inOrder := slices.SortedFunc(maps.Values(plans), func(a, b delivery) int { return a.first.Compare(b.first) })
	return slices.DeleteFunc(inOrder, func(d delivery) bool { return d.first.Before(since) })
}

func longestGap(plans []delivery) (longest time.Duration) {
	for i := 1; i < len(plans); i++ {
		longest = max(longest, plans[i].first.Sub(plans[i-1].first))
	}
	return longest
}

// metric reads one of a controller's metrics.
func (h *hall) metric(name, metric string) float64 {
	_, text := h.get(name, "/metrics")
	var value float64
	if match := regexp.MustCompile(`(?m)^` + metric + `(?:\{.*\})? (\S+)$`).FindStringSubmatch(text); match != nil {
		value, _ = strconv.ParseFloat(match[1], 64)
	}
	return value
}

// phase prints how the slots went while play ran: from the last batch leaving a link to the last link holding its grants.
func (h *hall) phase(name string, play func()) (longest time.Duration) {
	leader := h.leader()
	read := func() (values []float64) {
		for _, m := range []string{"slot_seconds_count", "solve_seconds_sum", "commit_seconds_sum", "commit_bytes_total"} {
			values = append(values, h.metric(leader, "kestrel_controller_"+m))
		}
		return append(values, h.metric(leader, "process_cpu_seconds_total"))
	}
	began, before := time.Now(), read()
	play()
	after, plans := read(), h.deliveries(began)
	perSlot := func(i int) float64 { return (after[i] - before[i]) / (after[0] - before[0]) }
	var slots []time.Duration
	for _, d := range plans {
		slots = append(slots, d.last.Sub(d.lastBatch).Round(time.Millisecond))
	}
	if len(slots) == 0 {
		h.t.Fatalf("%s: no plans", name)
	}
	slices.Sort(slots)
	fmt.Printf("  %-12s %3d slots: median %6v, worst %6v, gap %6v; mean solve %3.0f ms, commit %3.0f ms of %4.0f KB; leader %.2f cores, epoch %d\n",
		name, len(slots), slots[len(slots)/2], slices.Max(slots), longestGap(plans).Round(time.Millisecond),
		1000*perSlot(1), 1000*perSlot(2), perSlot(3)/1000, (after[4]-before[4])/time.Since(began).Seconds(), h.newestTakeover().Epoch)
	return slices.Max(slots)
}

func (h *hall) diskBytes(name string) (bytes int64) {
	_ = filepath.Walk(h.dataDir(name), func(_ string, info fs.FileInfo, err error) error { // files come and go
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// BenchmarkSlot feeds three real controllers from synthetic links, through a minute of what is hardest for them.
// Beyond the stadium the links grow rather than multiply. Run it with -benchtime 1x.
func BenchmarkSlot(b *testing.B) {
	for _, viewers := range []int{9000, 100_000, 150_000, 200_000, 300_000, 500_000} {
		b.Run(fmt.Sprint(viewers, "-viewers"), func(b *testing.B) {
			h := newHall(b, 3, min(viewers/150, 666), viewers, func(v *venue.Venue) { v.Profiling = true })
			h.crowd.watchingPercent.Store(0)
			h.open()
			b.ReportMetric(float64(h.evening().Milliseconds()), "worst-slot-ms")
			b.ReportMetric(0, "ns/op")

			leader := h.leader()
			b.ReportMetric(h.metric(leader, "process_resident_memory_bytes")/1e6, "leader-MB")
			b.ReportMetric(float64(h.diskBytes(leader))/1e6, "disk-MB")
			b.ReportMetric(h.gapAfter(func() { h.kill(leader) }).Seconds(), "failover-gap-s")
		})
	}
}

func (h *hall) evening() (worst time.Duration) {
	watching := &h.crowd.watchingPercent
	fmt.Println()
	return max(
		h.phase("arrival", func() {
			for percent := range int64(100) {
				watching.Store(percent + 1)
				time.Sleep(150 * time.Millisecond)
			}
		}),
		h.phase("steady", func() { time.Sleep(15 * time.Second) }),
		h.phase("links die", func() {
			for _, l := range h.links[:5] {
				l.stop()
				time.Sleep(2 * time.Second)
			}
		}),
		h.phase("80% tap", func() {
			for range 2 {
				watching.Store(20)
				time.Sleep(5 * time.Second)
				watching.Store(100)
				time.Sleep(5 * time.Second)
			}
		}))
}

// gapAfter applies a fault at a random moment of a slot, and returns the longest time between two plans around it.
func (h *hall) gapAfter(fault func()) time.Duration {
	since := time.Now()
	time.Sleep(2*plan.Slot + rand.N(plan.Slot))
	fault()
	h.awaitPlans()
	return longestGap(h.deliveries(since))
}

// BenchmarkFailover measures the gap between plans in Kestrel Hall when the leader goes. Run it with -benchtime 1x.
func BenchmarkFailover(b *testing.B) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		b.Run(unix.SignalName(signal), func(b *testing.B) {
			h := newHall(b, 3, 60, 9000).open()
			// A gap depends mostly on where in a slot the fault falls. The time from the fault to the new leader's claim does not.
			var gaps, claims []time.Duration
			for range *failovers {
				leader := h.leader()
				var struck time.Time
				gaps = append(gaps, h.gapAfter(func() { struck = time.Now(); h.signal(signal, leader) }))
				claims = append(claims, time.UnixMicro(int64(1e6*h.newestTakeover().T)).Sub(struck))
				if signal == syscall.SIGSTOP {
					h.signal(syscall.SIGCONT, leader)
				} else {
					_ = h.reap(leader)
					h.start(leader)
				}
				h.awaitReady(leader)
				time.Sleep(2 * plan.Slot) // for it to hear the links again
			}
			slices.Sort(gaps)
			slices.Sort(claims)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(claims[len(claims)/2].Seconds(), "median-claim-s")
			b.ReportMetric(claims[len(claims)*9/10].Seconds(), "p90-claim-s")
			b.ReportMetric(gaps[len(gaps)/2].Seconds(), "median-gap-s")
			b.ReportMetric(slices.Max(gaps).Seconds(), "worst-gap-s")
			b.ReportMetric(float64(len(records[record.Takeover](h))-1)/float64(len(gaps)), "epochs/fault")
		})
	}
}
