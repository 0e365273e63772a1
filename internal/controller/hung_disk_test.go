package controller_test

import (
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
)

// hangDisk holds up every sync of one follower until the test ends, as a disk does that has died without an error.
func hangDisk(t *testing.T) (h *hall, hung string) {
	if exec.Command("strace", "-e", "trace=none", "true").Run() != nil {
		t.Skip("needs strace")
	}
	h = newHall(t, 3, 3, 30, withConsoles(t)).open()
	for range 4 { // by then the first elections are over
		h.awaitPlans()
	}
	hung = h.names(h.leader())[0]
	h.Launch("strace", append([]string{"strace"}, holdSyncs(h.Pid(hung), "600s")...)...)
	t.Cleanup(func() { h.kill("strace") })
	return h, hung
}

// journal/controller-restarts.md: "A running replica that commits nothing for 8 s stops". It is then no part of any majority.
func TestAControllerWhoseDiskHangsIsNotReady(t *testing.T) {
	t.Parallel()
	h, hung := hangDisk(t)
	if !within(20*time.Second, func() bool { status, _ := h.get(hung, "/readyz"); return status != http.StatusOK }) {
		t.Errorf("%s has stored nothing for 20 s, and says that it is ready", hung)
	}
	time.Sleep(2500 * time.Millisecond) // for the others to hear of it
	status, err := newOperator(h).Status(t.Context())
	h.must(err)
	for _, c := range status.Controllers {
		if c.Name == hung && c.Healthy {
			t.Errorf("the status has %s healthy (%q), so `kestrel can-stop` counts it towards a majority", hung, c.State)
		}
	}
}

// journal/promise-list.md: "A full or slow disk costs one replica", and "a majority of good disks resumes by itself, after any order of
// restarts". Even if the two good ones had to wait for the third, an operator could overrule them.
func TestTwoGoodControllersGoOnBesideOneWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	h, hung := hangDisk(t)
	time.Sleep(3 * time.Second)
	h.awaitPlans()

	restarted := h.names(hung, h.leader())[0]
	h.kill(restarted)
	time.Sleep(time.Second)
	h.start(restarted)
	if plansFlow(h, 20*time.Second) {
		return
	}
	h.must(store.Overrule(h.dataDir(restarted)))
	if !plansFlow(h, 15*time.Second) {
		t.Errorf("%s's disk hangs and %s has restarted. There has been no plan for 35 s, even after `kestrel resume`\n%s", hung, restarted, readiness(h))
	}
}
