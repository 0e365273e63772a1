package counter

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// restarted saves a counter, lets some quiet rounds pass, stops it, and gives what it then reads from its disk.
func restarted(t *testing.T, n *node.Node, c *Counter, rounds func()) *Counter {
	for next := counting(match); ; c, rounds = next, func() {} {
		ctx, stop := context.WithCancel(t.Context())
		c.node, c.loaded = n, make(chan struct{})
		go c.keepOnDisk(ctx)
		time.Sleep(saveEvery + time.Second)
		rounds()
		stop()
		if synctest.Wait(); c == next {
			return c
		}
	}
}

// After a quiet time two controllers restart, and count a fan while the third is away.
func TestAControllerThatWasAwayDoesNotOutrankThoseThatRestarted(t *testing.T) {
	n, err := node.Open(rig.New(t, 1, nil).Dir("c0"), "")
	rig.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		tr := newTrio(match)
		quiet := func() {
			for range 8 {
				time.Sleep(roundTime)
				tr.catchUp(t, 0)
			}
		}
		tr.counters[0].hear(played(1, 1, 0, 1), match)
		tr.heal(t)
		tr.counters[0] = restarted(t, n, tr.counters[0], quiet)
		tr.counters[1], tr.sides[2] = counting(match), 1
		for viewing := range 4 {
			told := played(10*(viewing+1), 2, viewing, 5)
			told[0].tallies[0].Viewings[0].Ended = true
			tr.counters[0].hear(told, match)
		}
		want := tr.counters[0].current().Ms()
		for range 7 {
			time.Sleep(roundTime)
			tr.catchUp(t, 0)
		}
		tr.heal(t)
		for i, c := range tr.counters {
			if got := c.current().Ms(); got != want {
				t.Errorf("controller %d has counted %d ms of %d", i, got, want)
			}
		}
	})
}

func TestARestoredReportIsRemovedOnceItIsSaved(t *testing.T) {
	n, err := node.Open(rig.New(t, 1, nil).Dir("c0"), "")
	rig.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		first := counting(match)
		first.hear(played(1, 1, 0, 5), match)
		want := restarted(t, n, first, func() {}).current().Ms()
		files, err := filepath.Glob(filepath.Join(n.DataDir, folder, "*"))
		rig.Must(t, err)
		rig.Must(t, os.Rename(files[0], files[0]+".restored"))
		got := restarted(t, n, counting(match), func() {}).current().Ms()
		if _, err := os.Stat(files[0] + ".restored"); err == nil || got != want {
			t.Errorf("the report has %d ms of %d, and the backup's file is gone: %v", got, want, err != nil)
		}
	})
}
