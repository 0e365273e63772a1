// Package sweep simulates one evening on many seeds, judges each, and finds the worst.
package sweep

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
	"github.com/kestrel-fabric/kestrel/lab/sim"
)

// Night is what came of one seed.
type Night struct {
	Seed         uint64
	Seats, Links int
	Oddities     []string
	Measures     map[string]float64
	// Wrong has the breaches of promises 1 to 4 and of the rules of play, which no evening excuses. Poor has those of promise 5.
	Wrong, Poor []judge.Breach
}

// Play simulates an evening with the seed of the options, and judges it.
func Play(name string, o evening.Options) (Night, error) {
	s, err := evening.Make(name, o)
	if err != nil {
		return Night{}, err
	}
	return play(s, o.Seed)
}

// play simulates and judges an evening that was drawn from a seed.
func play(s *scenario.Scenario, seed uint64) (Night, error) {
	dir, err := os.MkdirTemp("", "kestrel-sweep")
	if err != nil {
		return Night{}, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	records := filepath.Join(dir, "records")
	if err := errors.Join(os.Mkdir(records, 0o700), s.Save(filepath.Join(dir, "scenario.json.gz"))); err != nil {
		return Night{}, err
	}
	night := Night{Seed: seed, Seats: len(s.Viewers), Links: len(s.Links), Oddities: evening.Oddities(s)}
	if err := sim.Run(s, 1, records); errors.Is(err, sim.ErrBroken) {
		night.Wrong = []judge.Breach{{Rule: sim.ErrBroken.Error(), Count: 1, Examples: []string{err.Error()}}}
	} else if err != nil {
		return Night{}, err
	}
	run, err := judge.Load(dir)
	if err != nil {
		return Night{}, err
	}
	verdict := run.Judge()
	night.Measures = verdict.Measures
	for _, p := range verdict.Promises {
		if p.Name == "Service" {
			night.Poor = p.Breaches
		} else {
			night.Wrong = append(night.Wrong, p.Breaches...)
		}
	}
	return night, nil
}

// Run plays count seeds from that of the options on, on every core, and returns them with the worst first.
func Run(name string, o evening.Options, count int) ([]Night, error) {
	nights := make([]Night, count)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range nights {
		group.Go(func() (err error) {
			o := o
			o.Seed += uint64(i)
			if nights[i], err = Play(name, o); err != nil {
				return fmt.Errorf("seed %d: %w", o.Seed, err)
			}
			return nil
		})
	}
	err := group.Wait()
	slices.SortStableFunc(nights, func(a, b Night) int {
		return cmp.Or(len(b.Wrong)-len(a.Wrong), cmp.Compare(b.harm(), a.harm()), cmp.Compare(b.Measures["covered_wait_p99_s"], a.Measures["covered_wait_p99_s"]))
	})
	return nights, err
}

// harm is the breaches of promise 5 for each seat. A long wait counts as ten segments at too low a rung.
func (n Night) harm() float64 {
	return (10*n.Measures["long_stalls_steady"] + n.Measures["two_under_needlessly"]) / float64(n.Seats)
}

// Print lists the first few nights, and then sums all of them up, by oddity and together.
func Print(out io.Writer, nights []Night, listed int) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "seed\tseats\tlinks\tsteady waits\ttwo under\tneedlessly\tcovered wait p99\tquality\toddities")
	for _, n := range nights[:min(listed, len(nights))] {
		m := n.Measures
		fmt.Fprintf(w, "%d\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.2f\t%.2f\t%s", n.Seed, n.Seats, n.Links, m["long_stalls_steady"], m["two_under_fair"],
			m["two_under_needlessly"], m["covered_wait_p99_s"], m["quality"], strings.Join(n.Oddities, " "))
		for _, b := range n.Wrong {
			fmt.Fprintf(w, "; BROKEN: %s (%d)", b.Rule, b.Count)
		}
		fmt.Fprintln(w)
	}
	by := map[string][]Night{}
	for _, n := range nights {
		for _, oddity := range n.Oddities {
			by[oddity] = append(by[oddity], n)
		}
		if len(n.Oddities) == 0 {
			by["(none)"] = append(by["(none)"], n)
		}
	}
	fmt.Fprintln(w, "\nwith\tevenings\tbroke 1 to 4 or a rule\thad a steady wait\twent two under\tneedlessly\tmedian covered wait p99\tmedian quality")
	for _, oddity := range slices.Sorted(maps.Keys(by)) {
		sumUp(w, oddity, by[oddity])
	}
	sumUp(w, "all", nights)
	return w.Flush()
}

func sumUp(w io.Writer, title string, nights []Night) {
	var wrong, waited, under, needlessly int
	var waits, qualities []float64
	for _, n := range nights {
		wrong, waited, under = wrong+min(len(n.Wrong), 1), waited+int(min(n.Measures["long_stalls_steady"], 1)), under+int(min(n.Measures["two_under_fair"], 1))
		needlessly += int(min(n.Measures["two_under_needlessly"], 1))
		waits, qualities = append(waits, n.Measures["covered_wait_p99_s"]), append(qualities, n.Measures["quality"])
	}
	slices.Sort(waits)
	slices.Sort(qualities)
	fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%.2f\t%.2f\n", title, len(nights), wrong, waited, under, needlessly, waits[len(nights)/2], qualities[len(nights)/2])
}
