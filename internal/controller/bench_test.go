package controller_test

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var failovers = flag.Int("failovers", 20, "how many times BenchmarkFailover applies each fault")

var controllers = flag.Int("controllers", 3, "how many BenchmarkSlot runs; with 1, no standby shares the leader's cores")

var tallies = flag.Bool("tallies", true, "whether BenchmarkSlot's fans on radios also send what the night's report is made of")

var profiles = flag.String("profiles", "", "a folder for a profile of BenchmarkSlot's leader in each phase")

func (h *hall) profile(name, path string) {
	c, _ := h.venue.Controller(name)
	_, profile, _ := rig.Get(context.Background(), http.DefaultClient, "http://"+c.Ops+"/debug/pprof/profile?seconds=8")
	h.must(os.WriteFile(path, []byte(profile), 0o644))
}

// pinned keeps the standbys and the load off the leader's cores; that gain was not measured alone. It is off because it needs a large, idle
// machine. Turn it on for a figure to publish (journal/controller-slot.md).
var pinned = flag.String("pin", "", `the cores of each of BenchmarkSlot's controllers, such as "0-7 8-15 16-23"; run the benchmark itself on others`)

// startPinned starts every controller on its own cores, if it has been given any.
func (h *hall) startPinned() {
	for i, name := range h.names() {
		if cores := strings.Fields(*pinned); i < len(cores) {
			h.startBy(name, "taskset", "-c", cores[i], os.Args[0])
		} else {
			h.start(name)
		}
	}
}

// delivery is one plan as the edges saw it.
type delivery struct {
	id                      plan.ID
	firstBatch, first, last time.Time
}

// deliveries lists the plans that first reached a link since a time, in order.
func (h *hall) deliveries(since time.Time) []delivery {
	var all []arrival
	for _, l := range h.links {
		all = append(all, l.state().arrivals...)
	}
	return slices.DeleteFunc(deliveries(all), func(d delivery) bool { return d.first.Before(since) })
}

func deliveries(arrivals []arrival) []delivery {
	plans := map[plan.ID]delivery{}
	for _, a := range arrivals {
		d, seen := plans[a.id]
		if !seen || a.at.Before(d.first) {
			d.first = a.at
		}
		if a.at.After(d.last) {
			d.last = a.at
		}
		if !seen || a.batched.Before(d.firstBatch) {
			d.firstBatch = a.batched
		}
		d.id = a.id
		plans[a.id] = d
	}
	return slices.SortedFunc(maps.Values(plans), func(a, b delivery) int { return a.first.Compare(b.first) })
}

func longestGap(plans []delivery) (longest time.Duration) {
	for i := 1; i < len(plans); i++ {
		longest = max(longest, plans[i].first.Sub(plans[i-1].first))
	}
	return longest
}

// metric reads one of a controller's metrics.
func (h *hall) metric(name, metric string) float64 { return h.metrics(name, metric)[0] }

func (h *hall) metrics(name string, metrics ...string) []float64 {
	_, text := h.get(name, "/metrics")
	values := make([]float64, len(metrics))
	for i, metric := range metrics {
		if match := regexp.MustCompile(`\n` + metric + `(?:\{.*\})? (\S+)\n`).FindStringSubmatch(text); match != nil {
			values[i], _ = strconv.ParseFloat(match[1], 64)
		}
	}
	return values
}

// phase prints how the slots went while play ran: from the first edge beginning its batch to the last one holding its grants.
func (s *stadium) phase(name string, play func()) (slots []time.Duration) {
	const own = "kestrel_controller_"
	leader := s.leader()
	read := func() []float64 {
		return s.metrics(leader, own+"slot_seconds_count", own+"solve_seconds_sum", own+"commit_seconds_sum", own+"commit_bytes_total", "process_cpu_seconds_total")
	}
	runtime.GC()
	time.Sleep(plan.Slot)
	began, before := time.Now(), read()
	s.take()
	if *profiles != "" {
		go s.profile(leader, filepath.Join(*profiles, name))
	}
	play()
	arrivals, sum := s.take()
	after, plans := read(), deliveries(arrivals)
	perSlot := func(i int) float64 { return (after[i] - before[i]) / (after[0] - before[0]) }
	for _, d := range plans {
		slots = append(slots, d.last.Sub(d.firstBatch).Round(time.Millisecond))
	}
	if len(slots) == 0 || sum.fans == 0 {
		s.t.Fatalf("%s: no plans", name)
	}
	slices.Sort(slots)
	fmt.Printf("  %-12s %3d slots: median %6v, worst %6v, gap %6v; mean solve %3.0f ms, commit %3.0f ms of %4.0f KB; leader %.2f cores, epoch %d;",
		name, len(slots), slots[len(slots)/2], slices.Max(slots), longestGap(plans).Round(time.Millisecond),
		1000*perSlot(1), 1000*perSlot(2), perSlot(3)/1000, (after[4]-before[4])/time.Since(began).Seconds(), s.newestTakeover().Epoch)
	fmt.Printf(" %.1f%% of fans granted, %d%% on several links, %d kbit/s each\n", 100*float64(sum.granted)/float64(sum.fans), 100*sum.multipath/sum.fans, sum.kbps/sum.fans)
	s.printSteps(plans)
	return slots
}

// printSteps says where the time went, in the median and in the slowest slot. What is neither solve nor commit nor sending is the wait for batches, or for the beat.
func (s *stadium) printSteps(plans []delivery) {
	made := map[plan.ID]record.Plan{}
	for _, p := range records[record.Plan](s.hall) {
		made[plan.ID{Epoch: p.Epoch, Slot: p.Slot}] = p
	}
	slices.SortFunc(plans, func(a, b delivery) int { return int(a.last.Sub(a.firstBatch) - b.last.Sub(b.firstBatch)) })
	for i, d := range []delivery{plans[len(plans)/2], plans[len(plans)-1]} {
		p := made[d.id]
		fmt.Printf("%15s %s: waiting %.0f, solve %.0f, commit %.0f, sending %.0f ms", "", []string{"median", "worst"}[i],
			1000*(p.T-record.Seconds(d.firstBatch))-p.SolveMs-p.CommitMs, p.SolveMs, p.CommitMs, 1000*(record.Seconds(d.last)-p.T))
	}
	fmt.Println()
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

// BenchmarkSlot feeds real controllers from synthetic edges, through a minute of what is hardest for them. Run it with -benchtime 1x.
func BenchmarkSlot(b *testing.B) {
	for _, size := range []struct {
		viewers, links, edges int
		kind                  string
	}{
		{9000, 60, 3, "viewers"}, {100_000, 2500, 8, "viewers"}, {250_000, 4000, 12, "viewers"}, {1_000_000, 16_000, 48, "viewers"},
		{100_000, 2500, 8, "on-radios"}, {100_000, 6000, 32, "thinly-on-radios"}, {400_000, 6000, 32, "on-radios"},
	} {
		b.Run(fmt.Sprint(size.viewers, "-", size.kind), func(b *testing.B) {
			s := newStadium(b, *controllers, size.edges, size.links, size.viewers, size.kind != "viewers")
			defer debug.SetGCPercent(debug.SetGCPercent(-1)) // it would stop all edges at once, so it is done between the phases
			s.startPinned()
			s.awaitReady(s.names()...)
			slots := slices.Sorted(slices.Values(s.evening()))
			b.ReportMetric(float64(slots[len(slots)/2].Milliseconds()), "median-slot-ms")
			b.ReportMetric(float64(slots[len(slots)*99/100].Milliseconds()), "p99-slot-ms")
			b.ReportMetric(0, "ns/op")

			leader := s.leader()
			b.ReportMetric(s.metric(leader, "process_resident_memory_bytes")/1e6, "leader-MB")
			if b.ReportMetric(float64(s.diskBytes(leader))/1e6, "disk-MB"); *controllers > 1 {
				s.rush(func() { s.kill(leader) })
				arrivals, _ := s.take()
				b.ReportMetric(longestGap(append(deliveries(arrivals), delivery{first: time.Now()})).Seconds(), "failover-gap-s")
			}
		})
	}
}

func (s *stadium) evening() (slots []time.Duration) {
	s.await("plans flow", func() bool { arrivals, _ := s.take(); return len(arrivals) > 0 })
	time.Sleep(plan.GrantLife) // for the edges to fall into step
	fmt.Println()
	return slices.Concat(
		s.phase("arrival", func() { s.fill(15*time.Second, func() {}) }),
		s.phase("steady", func() { time.Sleep(20 * time.Second) }),
		s.phase("metrics read", func() {
			for began, leader := time.Now(), s.leader(); time.Since(began) < 10*time.Second; time.Sleep(rand.N(plan.Slot)) {
				s.get(leader, "/metrics")
			}
		}),
		s.phase("80% tap", func() { s.rush(func() {}) }),
		s.phase("an edge dies", func() { s.edges[0].stop(); time.Sleep(10 * time.Second) }))
}

// fill has all the fans who are not watching begin to, within some time.
func (s *stadium) fill(within time.Duration, halfway func()) {
	from := s.crowd.watchingPercent.Load()
	for percent := from + 1; percent <= 100; percent++ {
		if s.crowd.watchingPercent.Store(percent); percent == (from+100)/2 {
			halfway()
		}
		time.Sleep(within / time.Duration(100-from))
	}
}

func (s *stadium) rush(halfway func()) {
	s.crowd.watchingPercent.Store(20)
	time.Sleep(4 * time.Second)
	s.fill(3*time.Second, halfway)
	time.Sleep(4 * time.Second)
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
