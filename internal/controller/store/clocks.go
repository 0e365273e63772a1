package store

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// mostJump is more than a leap second. A time server slews both clocks alike, so only a step parts them.
const mostJump = 2 * time.Second

// clocks is one moment, by the machine's time since its boot and by its wall clock.
type clocks struct {
	Running     time.Duration
	RunningDate int64
}

// since goes by whichever clock has moved more, since one may stand still while a virtual machine is paused.
func (c clocks) since(then clocks) time.Duration {
	return max(c.Running-then.Running, time.Duration(c.RunningDate-then.RunningDate))
}

// breaks is what the clocks have shown since the replica last committed an entry.
type breaks struct {
	// LongStopped is as in rejoin.Replica.
	LongStopped bool
	// Jumped says that time has passed on one clock and not on the other. So it is when a snapshot has put the whole machine back,
	// note and all, and its wall clock was then set right. The note then proves nothing.
	Jumped bool
}

// readClocks tries again if the process stood still between the two.
func readClocks() clocks {
	for {
		now := clocks{sinceBoot(), time.Now().UnixNano()}
		if sinceBoot()-now.Running < mostJump/4 {
			return now
		}
	}
}

// sinceBoot counts the time for which the machine was suspended too, and nobody can set it.
func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that Go supports has it
	return time.Duration(now.Nano())
}

func (n *note) sinceCommit(now clocks) breaks {
	passed, byDate := now.Running-n.Running, time.Duration(now.RunningDate-n.RunningDate)
	return breaks{
		LongStopped: n.LongStopped || passed.Abs() > rejoin.LongStop,
		Jumped:      n.Jumped || (byDate-passed).Abs() > mostJump,
	}
}

func (n *note) beat() {
	now := readClocks()
	n.breaks, n.clocks = n.sinceCommit(now), now
}

// keepTime notes, until ctx ends, that the process runs. It first lets the others have time to reach it.
func (p *proof) keepTime(ctx context.Context) {
	for sleep.For(ctx, rejoin.BeatTime) {
		_ = p.write((*note).beat) // without this, the stop only seems longer
	}
}

// caughtUp is for a member that has just committed an entry, and so has all that was committed before it made that entry.
func (p *proof) caughtUp(made clocks) {
	_ = p.write(func(n *note) { // as in keepTime
		n.breaks, n.clocks, n.Committed = breaks{}, made, made
		n.beat()
	})
}
