package emulate

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Load measures how busy the cores that this process may use are, with anybody's work.
type Load struct {
	cores                 unix.CPUSet
	at                    time.Time
	idleS, stolenS, diskS float64
}

// NewLoad starts to measure.
func NewLoad() *Load {
	l := &Load{}
	_ = unix.SchedGetaffinity(0, &l.cores) // cannot fail for the caller itself
	l.Busy()
	return l
}

// Cores counts the cores.
func (l *Load) Cores() int { return l.cores.Count() }

// Busy is how many cores were busy, on average, since it was last asked, and how many of those a virtual machine's host withheld.
// disk is how many were idle while a thread waited for a disk. All are 0 where /proc cannot say.
func (l *Load) Busy() (busy, stolen, disk float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0, 0
	}
	before := *l
	l.at, l.idleS, l.stolenS, l.diskS = time.Now(), 0, 0, 0
	for core, spent := range stat.CPU {
		if l.cores.IsSet(int(core)) {
			l.idleS, l.stolenS, l.diskS = l.idleS+spent.Idle+spent.Iowait, l.stolenS+spent.Steal, l.diskS+spent.Iowait
		}
	}
	passedS := l.at.Sub(before.at).Seconds()
	return max(0, float64(l.Cores())-(l.idleS-before.idleS)/passedS), (l.stolenS - before.stolenS) / passedS, (l.diskS - before.diskS) / passedS
}
