package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Every plan has all of the ticket's grant on another link.
func TestATicketThatIsGrantedElsewhereRunsNoSecondScreen(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-trust-6", "a second screen gets") {
		return
	}
	b := newBench(t)
	b.grants = []plan.Grant{{Viewer: 1, Split: []plan.Share{{Link: b.ID + 1, Kbps: ladder[0]}}}}
	friend := []*ear{b.open(1)}
	b.tapFor(time.Minute, friend)
	if got := plan.RateOf(videoOf(friend), time.Minute); got >= ladder[0] {
		t.Errorf("a second screen gets %v kbit/s for a minute", got)
	}
}

// It cannot learn what other links send, and this may be an honest fan's last path.
func TestALinkThatHearsNoControllerGivesEachTicketTheLowestRung(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	fan := []*ear{b.open(1)}
	b.tapFor(time.Minute, fan)
	if got := plan.RateOf(videoOf(fan), time.Minute); got < ladder[0] {
		t.Errorf("it gets %v kbit/s", got)
	}
}
