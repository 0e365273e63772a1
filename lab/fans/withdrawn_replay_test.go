package fans

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Server 1 misses a withdrawal. The power then fails, the edges lose their disks, and server 0 stays off, so the store waits for it.
func TestAConfirmedWithdrawalOutlastsEveryOriginAndEdgeThatHeardIt(t *testing.T) {
	h := fansOpenDesk(t)
	for _, name := range []string{"goal", "injury", "foul"} {
		h.publish(name)
	}
	h.AwaitReady("o0", "o1")
	h.wantOffered("L1", "foul", "injury", "goal")
	withdraw := func(name string, confirmed bool) {
		t.Helper()
		if said, err := h.command(node.OperatorFolder, "withdraw", name); err != nil || strings.Contains(said, "not yet confirmed") == confirmed {
			t.Fatalf("the withdrawal of %s ends with %v, and says: %s", name, err, said)
		}
	}
	h.kill("o1", "c1", "L1")
	withdraw("injury", true)

	h.kill("o0", "c0", "c2", "L0")
	h.Reboot(h.names('c')...)
	h.Wipe("L1")
	h.start("o1", "c1", "c2", "L1")
	rig.Eventually(t, func() error {
		feeds, err := h.feeds(h.web(nil), "L1")
		var titles []string
		for _, f := range feeds {
			titles = append(titles, f.Title)
		}
		if slices.Contains(titles, "injury") {
			t.Fatalf("fans are offered %q", titles)
		} else if err == nil && len(titles) < 2 {
			return fmt.Errorf("fans are offered only %q", titles)
		}
		return err
	})
	if h.fetchReplay("L1", "injury") != "" || h.fetchReplay("L1", "goal") == "" {
		t.Error("the injury plays, or the goal does not")
	}

	h.kill("c2")
	withdraw("foul", false)
	h.wantOffered("L1", "goal")
}
