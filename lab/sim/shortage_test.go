package sim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

var (
	shortages      = flag.Int("shortages", 1, "evenings of each kind for TestShortLinksKeepToTheirBudget")
	firstShortage  = flag.Uint64("first-shortage", 1, "the seed of the first")
	kindOfShortage = flag.String("shortage", "", "a pattern for the kinds")
)

// shortage is an evening on which some links lack places, plans or their sender. Its first fans are the watchers, who had places before that.
type shortage struct {
	*scenario.Scenario
	watchers int
	fromS    float64 // when stalls begin to count
	meddle   func(*world)
}

// draw has the chance in one.
type draw struct{ *rand.Rand }

func (d draw) between(low, high float64) float64 { return low + (high-low)*d.Float64() }

// crowd has watchers who take 60% to 75% of some links, and up to so many times as many others.
func (d draw) crowd(links int, others, comeS float64) shortage {
	kbps := d.between(5000, 9000)
	watchers := int(float64(links) * kbps / 200 * d.between(0.6, 0.75))
	s := crowded(links, watchers, int(float64(watchers)*others*d.between(0.5, 1)), comeS+d.Float64())
	for i := range s.Links {
		s.Links[i].Kbps, s.Links[i].DelayMs = plan.Kbps(kbps), float64(2+d.IntN(12))
	}
	s.DurationS, s.SizeFactors = 50, []float64{1, d.between(0.9, 1), d.between(1, 1.1)}
	return shortage{Scenario: s, watchers: watchers, fromS: 15, meddle: func(*world) {}}
}

func (s shortage) with(events ...scenario.Event) shortage {
	s.Events = append(s.Events, events...)
	return s
}

func (s shortage) meddled(meddle func(*world)) shortage {
	s.meddle = meddle
	return s
}

func (d draw) noPlans() []scenario.Event { return noControllersFrom(d.between(12, 17)) }

func (d draw) death() scenario.Event {
	return scenario.Event{AtS: d.between(24, 26), Do: []scenario.Action{scenario.Kill, scenario.Pause}[d.IntN(2)], Node: "e0"}
}

func (d draw) cutOff(others float64, width plan.Kbps) shortage {
	atS := d.between(24, 26)
	return d.crowd(1, others, 9).with(scenario.Event{AtS: atS, Do: scenario.Cut, From: scenario.FromControllers, Node: "e0"}).meddled(func(w *world) {
		w.links[0].wire.Kbps *= width
		w.at(atS, func() { w.edges[0].alone = true })
	})
}

func (d draw) stranded(others float64) shortage {
	s, atS, backupToo := d.crowd(1, others, 9), d.between(19, 21), d.IntN(2) == 0
	lost := int(float64(s.watchers) * d.between(0.3, 1))
	return s.meddled(func(w *world) {
		w.at(11, func() {
			sender := w.store.newest.plan.Senders[0]
			w.at(atS, func() {
				for _, f := range w.fans[:lost] {
					if f.lose(sender.Edge); backupToo {
						f.lose(sender.Backup)
					}
				}
			})
		})
	})
}

func (d draw) outage(links int) shortage {
	s, from := d.crowd(links, 2, 9).with(d.noPlans()...), zero+scenario.Duration(d.between(20, 22))
	s.fromS = 36
	return s.meddled(func(w *world) { w.heldUp = [2]time.Duration{from, from + 8*time.Second} })
}

func (d draw) goal() shortage {
	s := d.crowd(3, 0, 0).with(d.noPlans()...)
	for i := range s.watchers {
		s = s.with(scenario.Event{AtS: d.between(22, 24), Do: scenario.Watch, Viewer: i, Feed: "goal"})
	}
	return s
}

// sag has a wire silently lose up to half of its rate, for a few seconds.
func (d draw) sag() shortage {
	s := d.crowd(1+d.IntN(2), 2, 9).with(d.noPlans()...)
	kbps := plan.Kbps(float64(s.Links[0].Kbps) * d.between(0.5, 0.9))
	s.fromS = 24
	return s.with(scenario.Event{AtS: d.between(24, 26), Do: scenario.Rate, Node: "L0", Kbps: kbps, ForS: d.between(1, 6), Silent: true})
}

func (d draw) radio() shortage {
	s := d.crowd(1, 1.5, 20).with(d.noPlans()...)
	for i := range s.Viewers {
		s.Viewers[i].Paths = scenario.Paths{"L0": plan.Kbps(float64(s.Links[0].Kbps) * d.between(1, 1.5))}
	}
	s.Links[0].Kbps, s.Links[0].Air, s.Locator = 1_000_000, 0.88, scenario.Locator{AfterS: 1, RateEveryS: 1}
	return s
}

// strays has the others stay at the edges that do not send, and report nothing, on a wire that would carry them all.
func (d draw) strays() shortage {
	s := d.crowd(1, 1.5, 20)
	return s.meddled(func(w *world) {
		w.links[0].wire.Kbps *= 2
		for i, f := range w.fans[s.watchers:] {
			f.knows = []plan.EdgeID{plan.EdgeID(1 + i%2)}
		}
		w.tamper = func(c *controller, b *proto.LinkBatch) {
			if b.Reports = slices.DeleteFunc(b.Reports, func(r plan.Report) bool { return int(r.Viewer) >= s.watchers }); c.placer != nil {
				c.placer.Drained = []plan.EdgeID{1, 2}
			}
		}
	})
}

var shortageKinds = []struct {
	name string
	draw func(draw) shortage
}{
	{"rush", func(d draw) shortage { return d.crowd(1+d.IntN(2), 3, 20) }},
	{"no plans", func(d draw) shortage { return d.crowd(1+d.IntN(2), 2, 9).with(d.noPlans()...) }},
	{"no plans, rush", func(d draw) shortage { return d.crowd(1+d.IntN(2), 3, 20).with(d.noPlans()...) }},
	{"no plans, outage", func(d draw) shortage { return d.outage(1 + d.IntN(2)) }},
	{"no plans, goal", draw.goal},
	{"no plans, radio", draw.radio},
	{"death", func(d draw) shortage { return d.crowd(1+d.IntN(2), 1.5, 9).with(d.death()) }},
	{"no plans, death", func(d draw) shortage { return d.crowd(1, 1.5, 9).with(d.noPlans()...).with(d.death()) }},
	{"no plans, death, 2 links", func(d draw) shortage { return d.crowd(2, 1.5, 9).with(d.noPlans()...).with(d.death()) }},
	{"cut", func(d draw) shortage { return d.cutOff(3, 1) }},
	{"cut, wide wire", func(d draw) shortage { return d.cutOff(float64(3*d.IntN(2)), 2) }},
	{"stranded", func(d draw) shortage { return d.stranded(float64(d.IntN(2))) }},
	{"no plans, stranded", func(d draw) shortage { return d.stranded(float64(d.IntN(2))).with(d.noPlans()...) }},
	{"strays", draw.strays},
	{"no plans, sag", draw.sag},
}

// losses add up some evenings.
type losses struct {
	breaches []error
	// Watchers have no picture for watchersS in all, and on so many evenings one of them for over a second. Others have one for othersS.
	watchersS, othersS float64
	stalled            int
}

func (l *losses) add(s shortage, gaps []judge.Gap) {
	var longest float64
	l.othersS += float64(len(s.Viewers)-s.watchers) * (s.DurationS - 30)
	for _, g := range gaps {
		if int(g.Viewer) >= s.watchers {
			l.othersS -= max(0, g.ToS-max(g.FromS, 30))
		} else if lostS := g.ToS - max(g.FromS, s.fromS); lostS > 0 {
			l.watchersS, longest = l.watchersS+lostS, max(longest, lostS)
		}
	}
	if longest > 1 {
		l.stalled++
	}
}

func (s shortage) play(dir string, seed uint64) (gaps []judge.Gap, breach error) {
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	records := filepath.Join(dir, "records")
	if err := errors.Join(os.MkdirAll(records, 0o755), s.Save(filepath.Join(dir, "scenario.json.gz"))); err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	w := newWorld(s.Scenario, seed, storm{}, records)
	s.meddle(w)
	breach = w.run()
	run, err := judge.Load(dir)
	if err != nil {
		return nil, err
	}
	return run.Gaps(0.05), breach
}

// With -v and -shortages 30 it prints the table by which to judge a change of admission (journal/one-list.md).
//
//suite:test full
func TestShortLinksKeepToTheirBudget(t *testing.T) {
	var mutex sync.Mutex
	all := make([]losses, len(shortageKinds))
	t.Run("evenings", func(t *testing.T) {
		for i, kind := range shortageKinds {
			for seed := *firstShortage; seed < *firstShortage+uint64(*shortages) && regexp.MustCompile(*kindOfShortage).MatchString(kind.name); seed++ {
				t.Run(fmt.Sprint(kind.name, " ", seed), func(t *testing.T) {
					t.Parallel()
					s := kind.draw(draw{rand.New(rand.NewPCG(seed, uint64(i)))})
					gaps, breach := s.play(t.TempDir(), seed)
					mutex.Lock()
					defer mutex.Unlock()
					if all[i].add(s, gaps); breach != nil {
						all[i].breaches = append(all[i].breaches, breach)
						t.Error(breach)
					}
				})
			}
		}
	})
	for i, l := range all {
		t.Logf("| %-24s | %2d breaches | %2d stalled | watchers lose %6.0f s | others play %6.0f s |", shortageKinds[i].name, len(l.breaches), l.stalled, l.watchersS, l.othersS)
	}
}
