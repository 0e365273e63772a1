package fans

import (
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// docs/protocol.md: a live viewing that has nothing to play, and "is more than a segment behind where a new viewing would start",
// goes there. Each gateway is one phone in a process of its own.
func TestBugAPhoneThatWasStoppedReturnsToTheCamera(t *testing.T) {
	if knownbug.MayFail(t, "H15") {
		return
	}
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	var phones []*fansPhone
	for range 3 {
		phones = append(phones, h.gateway("main", "L0", "L1"))
	}
	h.until(13)
	for _, p := range phones {
		h.signal(syscall.SIGSTOP, p.name)
		h.wait(0.7)
	}
	h.until(25)
	for _, p := range phones {
		h.signal(syscall.SIGCONT, p.name)
		h.wait(0.7)
	}
	h.until(35)
	for _, p := range phones {
		parts := p.history()[0].parts
		if last := parts[len(parts)-1]; last.came-h.filmedAt(last.source) > 4.5 {
			t.Errorf("%s was stopped for 12 s, and 9 s later is still given each picture %.1f s after it was filmed", p.name, last.came-h.filmedAt(last.source))
		}
	}
}
