package drill

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/record"
)

// PrintTimes writes what each node's threads did with their time, over the evening and when they waited longest for a core.
// The processes of the crowd count as one. A thread that neither runs nor waits for a core has nothing to do, or waits for a disk.
func (a *Account) PrintTimes(w io.Writer) {
	spent := map[string]map[float64]record.Usage{} // by name and time
	for _, u := range a.usage {
		name := u.Node
		if u.Role == crowdRole || u.Role == runnerRole {
			name = u.Role
		}
		if spent[name] == nil {
			spent[name] = map[float64]record.Usage{}
		}
		spent[name][u.T] = addTimes(spent[name][u.T], u)
	}
	if len(spent) == 0 || len(a.starts) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%-10s %9s %9s %9s %9s   %-7s %9s %9s %9s\n", "Cores", "computing", "kernel", "queued", "MB/s disk", "worst s", "computing", "kernel", "queued")
	for _, name := range slices.Sorted(maps.Keys(spent)) {
		var sum, worst record.Usage
		for at, u := range spent[name] {
			if sum = addTimes(sum, u); u.QueuedSeconds >= worst.QueuedSeconds {
				worst, worst.T = u, at
			}
		}
		seconds := float64(len(spent[name]) * usageEveryS)
		fmt.Fprintf(w, "%-10s %s %9.1f   %7.0f %s\n", name, inCores(sum, seconds), float64(sum.WrittenBytes)/1e6/seconds,
			worst.T-a.starts[0].T, inCores(worst, usageEveryS))
	}
	var cores, disk, stolen float64
	for _, m := range a.machines {
		cores, disk, stolen = cores+float64(m.Cores), disk+m.DiskCores, stolen+m.StolenCores
	}
	fmt.Fprintf(w, "Cores were idle for a disk %.2f%% of the time, and withheld by their host %.2f%%.\n", 100*disk/max(1, cores), 100*stolen/max(1, cores))
}

func addTimes(sum, u record.Usage) record.Usage {
	sum.CPUSeconds += u.CPUSeconds
	sum.KernelSeconds += u.KernelSeconds
	sum.QueuedSeconds += u.QueuedSeconds
	sum.WrittenBytes += u.WrittenBytes
	return sum
}

func inCores(u record.Usage, seconds float64) string {
	return fmt.Sprintf("%9.2f %9.2f %9.2f", (u.CPUSeconds-u.KernelSeconds)/seconds, u.KernelSeconds/seconds, u.QueuedSeconds/seconds)
}
