package fans

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

// P13: controllers that wait say for what. These two run, and to empty their disks would lose a majority.
func TestBugControllersWithFullDisksAreNotCalledAbsent(t *testing.T) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 2, dark: true})
	h.smallDisk("c1", 400)
	h.smallDisk("c2", 400)
	h.Open()
	h.kill("c1", "c2")
	defer h.fill("c1", "c2")()
	h.start("c1", "c2")
	h.wait(12)
	untrue := regexp.MustCompile("no answer from|empty disk")
	var wrong []error
	for range 60 {
		if _, err := h.Ops("c0", "/readyz"); h.wait(0.23) && untrue.MatchString(fmt.Sprint(err)) {
			wrong = append(wrong, err)
		}
	}
	if wrong != nil && !h.Gone("c1") && !h.Gone("c2") {
		t.Errorf("%d times of 60, while c1 and c2 run: %v", len(wrong), wrong[0])
	}
}

// P68: the status gives the true state of each node.
func TestBugTheStatusTellsOfOriginsThatCanSaveNothing(t *testing.T) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 1, dark: true})
	h.smallDisk("o0", 8)
	h.smallDisk("o1", 8)
	h.Open()
	h.film("main")
	defer h.fill("o0", "o1")()
	h.wait(7)
	if h.cutReplay("main", "goal", 4) == nil {
		t.Fatal("the disks are not full")
	}
	h.wait(5)
	status, _ := h.console().Status(h.ctx)
	said, err := h.command(node.OperatorFolder, "status")
	if status.Verdict.Level != operator.Bad || strings.Count(said, "not ready: ") != 2 || !strings.Contains(said, "disk") {
		t.Errorf("the API has %+v and %+v, and kestrel status (%v) says:\n%s", status.Verdict, status.Origins, err, said)
	}
}
