package drill

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/courier"
)

// Account is what the runners of a drill wrote down beside the run itself: its costs, and how far it counts.
type Account struct {
	usage    []record.Usage
	machines load
	notes    []record.Note
	wires    []record.Wire
	shards   []shardCount
	starts   []record.Start
}

// ReadAccount reads a drill's folder.
func ReadAccount(dir string) (*Account, error) {
	a := &Account{}
	runners := courier.NewTail(filepath.Join(dir, RecordsFolder, "runner*.jsonl"))
	return a, runners.Next(func(name string, _ int64, lines []byte) error {
		for line := range bytes.Lines(lines) {
			if !collect(line, &a.usage) || !collect(line, (*[]record.Machine)(&a.machines)) || !collect(line, &a.notes) ||
				!collect(line, &a.wires) || !collect(line, &a.shards) || !collect(line, &a.starts) {
				return fmt.Errorf("%s: cannot read %s", name, line)
			}
		}
		return nil
	})
}

// collect appends the line if it is of the list's kind, and tells whether that went well.
func collect[L record.Line](line []byte, into *[]L) bool {
	var l L
	if !isKind(line, l) {
		return true
	}
	err := json.Unmarshal(line, &l)
	*into = append(*into, l)
	return err == nil
}

// wireCounts is the highest count of each link's wire.
func (a *Account) wireCounts() map[string]int64 {
	counts := map[string]int64{}
	for _, w := range a.wires {
		counts[w.Link] = max(counts[w.Link], w.Bytes)
	}
	return counts
}

// Spoiled tells whether a process ended by itself, or a fault could not be applied.
func (a *Account) Spoiled() bool {
	return slices.ContainsFunc(a.notes, func(n record.Note) bool { return n.Spoils })
}

// Print writes the costs and the notes.
func (a *Account) Print(w io.Writer) {
	if len(a.usage)+len(a.machines)+len(a.notes) == 0 { // as after a simulation
		return
	}
	fmt.Fprintf(w, "%-20s %6s %11s   %-14s %7s %6s\n", "Cost", "cores", "at the peak", "the largest: MB", "disk MB", "files")
	sum := func(x, y float64) float64 { return x + y }
	a.printCost(w, "edges", EdgeRole, sum)
	a.printCost(w, "busiest edge", EdgeRole, math.Max)
	a.printCost(w, "links", string(trust.Link), sum)
	a.printCost(w, "busiest link", string(trust.Link), math.Max)
	a.printCost(w, "busiest controller", string(trust.Controller), math.Max)
	a.printCost(w, "all controllers", string(trust.Controller), sum)
	a.printCost(w, "origins", string(trust.Origin), sum)
	a.printCost(w, "crowd", crowdRole, sum)
	a.printCost(w, "hostile phones", hostileRole, sum)
	a.printCost(w, "studio", studioRole, sum)
	a.printCost(w, "locator", locatorRole, sum)
	a.printCost(w, "runner and its delay", runnerRole, sum)
	said := map[string]bool{}
	for _, n := range a.notes {
		if label := map[bool]string{false: "Note", true: "FAILED"}[n.Spoils]; !said[n.Text] {
			fmt.Fprintf(w, "%s: %s\n", label, n.Text)
			said[n.Text] = true
		}
	}
	a.printLoad(w)
}

// Cost is the CPU time of all a role's processes together, and the most of each other thing that any one of them held.
func (a *Account) Cost(role string) (cost record.Usage) {
	for _, u := range a.usage {
		if u.Role == role {
			cost.CPUSeconds += u.CPUSeconds
			cost.PeakBytes, cost.DiskBytes = max(cost.PeakBytes, u.PeakBytes), max(cost.DiskBytes, u.DiskBytes)
			cost.Files = max(cost.Files, u.Files)
		}
	}
	return cost
}

// HostileCores is how many cores the hostile phones took, on average.
func (a *Account) HostileCores(durationS float64) float64 {
	return a.Cost(hostileRole).CPUSeconds / durationS
}

// printCost prints one role's line. Its cores at each moment are those of its processes, combined.
func (a *Account) printCost(w io.Writer, label, role string, combine func(x, y float64) float64) {
	cores := map[int64]float64{}
	most := a.Cost(role)
	for _, u := range a.usage {
		if u.Role == role {
			cores[int64(u.T)] = combine(cores[int64(u.T)], u.CPUSeconds/usageEveryS)
		}
	}
	if len(cores) > 0 {
		mean, peak := meanAndPeak(slices.Collect(maps.Values(cores)))
		fmt.Fprintf(w, "%-20s %6.2f %11.2f   %15d %7d %6d\n", label, mean, peak, most.PeakBytes/1e6, most.DiskBytes/1e6, most.Files)
	}
}

func meanAndPeak(values []float64) (mean, peak float64) {
	for _, v := range values {
		mean, peak = mean+v/float64(len(values)), max(peak, v)
	}
	return mean, peak
}

func (a *Account) printLoad(w io.Writer) {
	var shares, lates []float64
	var stolenS float64
	for _, m := range a.machines {
		stolenS += m.StolenCores
		shares, lates = append(shares, 100*m.BusyCores/float64(m.Cores)), append(lates, m.LateMs)
	}
	mean, peak := meanAndPeak(shares)
	_, latest := meanAndPeak(lates)
	fmt.Fprintf(w, "The cores were %.0f%% busy, %.0f%% at the peak. The crowd was held up for at most %.0f ms.\n", mean, peak, latest)
	if stolenS >= 1 {
		fmt.Fprintf(w, "The machine's host withheld %.0f core-seconds.\n", stolenS)
	}
	a.printMachines(w)
}

// printMachines prints a line for each machine of a drill on many, so that the one that did not keep up can be found.
func (a *Account) printMachines(w io.Writer) {
	byPlace := a.machines.byPlace()
	if len(byPlace) < 2 {
		return
	}
	fmt.Fprintf(w, "%-7s %6s %7s %12s %18s\n", "Machine", "cores", "% busy", "at the peak", "peak Mbit/s sent")
	for _, place := range slices.Sorted(maps.Keys(byPlace)) {
		l := byPlace[place]
		var shares []float64
		var mbits float64
		for i, m := range l {
			if shares = append(shares, 100*m.BusyCores/float64(m.Cores)); i > 0 {
				mbits = max(mbits, float64(m.SentBytes-l[i-1].SentBytes)*8e-6/(m.T-l[i-1].T))
			}
		}
		mean, peak := meanAndPeak(shares)
		line := fmt.Sprintf("%-7d %6d %7.0f %12.0f %18.0f   %s", place, l[0].Cores, mean, peak, mbits, strings.Join(l.signs(), ", and "))
		fmt.Fprintln(w, strings.TrimSpace(line))
	}
}
