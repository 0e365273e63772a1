package cache_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

type house struct {
	*rig.Rig
	links   []rig.Link
	origins []*node.Node
}

func newHouse(t testing.TB, links int, edit func(*venue.Venue)) house {
	h := house{Rig: rig.New(t, links, edit)}
	o0, o1 := h.StartOrigins()
	h.origins = []*node.Node{o0, o1}
	for i := range links {
		h.links = append(h.links, h.StartLink(i, nil))
	}
	for _, l := range h.links {
		rig.Eventually(t, l.Connected)
	}
	return h
}

// play publishes a seq and has a phone on each link ask for every rung. It returns how long each waited for the top one.
func (h house) play(t testing.TB, put func(seq int) error, seq int) []time.Duration {
	rig.Must(t, put(seq))
	want, waits := h.Rungs(seq, 0), make([]time.Duration, len(h.links))
	var phones sync.WaitGroup
	for i, l := range h.links {
		phones.Go(func() {
			waitListed(t, l, "main", seq)
			start := time.Now()
			for rung := range slices.Backward(want) {
				video, err := l.Video(t.Context(), media.Ref{Feed: "main", Take: 1, Seq: seq, Rung: plan.Rung(rung)})
				if err != nil || !bytes.Equal(video, want[rung]) {
					t.Errorf("%s: seq %d, rung %d: %v", l.Node.Name, seq, rung, err)
				}
				if waits[i] == 0 {
					waits[i] = time.Since(start)
				}
			}
		})
	}
	phones.Wait()
	return waits
}

func (h house) putter(t testing.TB) func(int) error {
	encoder := h.Client(node.EncoderFolder)
	return func(seq int) error { return encoder.Put(t.Context(), live, seq, h.Rungs(seq, 0)) }
}

// copies is how many times the origins have sent each byte of so many seqs.
func (h house) copies(t testing.TB, seqs int) (copies float64) {
	for _, o := range h.origins {
		copies += float64(rig.Metric(t, o, "kestrel_origin_sent_bytes_total", ""))
	}
	return copies / float64(seqs*len(bytes.Join(h.Rungs(0, 0), nil)))
}

// On a busy machine links rightly turn to the origins, so how much is relayed is left to the benchmark.
func TestSegmentsReachEveryLinkOfATreeWithThreeLevels(t *testing.T) {
	h := newHouse(t, 67, func(v *venue.Venue) { v.Ladder = plan.Ladder{8, 16} })
	put, seq := h.putter(t), 0
	rig.Eventually(t, func() error {
		seq++
		h.play(t, put, seq)
		for _, l := range h.links {
			if rig.Metric(t, l.Node, "kestrel_cache_fetched_bytes_total", "link") == 0 {
				return fmt.Errorf("%s has got nothing from a link", l.Node.Name)
			}
		}
		return nil
	})
}

// BenchmarkFanOut has every link miss the same segment at once: the worst case for a start-up.
func BenchmarkFanOut(b *testing.B) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for _, c := range []struct {
		how   string
		links int
	}{{"direct", 60}, {"tree", 60}, {"parent-frozen", 60}, {"parent-killed", 60}, {"tree", 8}, {"tree", 128}, {"tree", 256}} {
		b.Run(fmt.Sprintf("%s/%d", c.how, c.links), func(b *testing.B) {
			h := newHouse(b, c.links, func(v *venue.Venue) {
				v.Ladder = plan.Ladder{40, 80, plan.Kbps(800 * 60 / max(60, c.links))}
				for i := range v.Links {
					if c.how == "direct" {
						v.Links[i].Address = ""
					}
				}
			})
			switch c.how {
			case "parent-frozen":
				h.Gates["L0"].Shut()
			case "parent-killed":
				h.Stop("L0")
			}
			h.links = h.links[1:]
			put, seqs, waits := h.putter(b), 0, []time.Duration(nil)
			for ; b.Loop(); seqs++ {
				waits = append(waits, h.play(b, put, seqs)...)
			}
			slices.Sort(waits)
			b.ReportMetric(h.copies(b, seqs), "origin-copies")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "worst-ms")
		})
	}
}
