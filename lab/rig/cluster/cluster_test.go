package cluster

import (
	"syscall"
	"testing"
)

func TestMain(m *testing.M) { Main(m) }

// Fault tests pass most easily when the fault does not happen. This one shows that it does.
func TestAPauseAndAKillEachUnseatTheLeader(t *testing.T) {
	c := New(t, Config{Venue: EdgeVenue(t, 3, 1, 1, 10_000), Records: true})
	c.Init()
	c.Open()
	defer c.Reboot("c0", "c1", "c2")
	defer c.Close()

	paused := c.AwaitPlan()
	c.Pause(paused.Node)
	if next := c.AwaitPlan(); next.Node == paused.Node || next.Epoch <= paused.Epoch {
		t.Errorf("after the pause, %+v follows %+v", next, paused)
	}
	c.Signal(syscall.SIGCONT, paused.Node)
	c.AwaitReady(paused.Node)

	killed := c.AwaitPlan()
	c.Kill(killed.Node)
	if next := c.AwaitPlan(); next.Node == killed.Node || next.Epoch <= killed.Epoch {
		t.Errorf("after the kill, %+v follows %+v", next, killed)
	}
}
