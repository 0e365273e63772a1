package fans

import (
	"fmt"
	"regexp"
	"testing"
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
