package fans

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// senders has, for each link, the edges that sent granted video on it between two times.
func (h *fansHall) senders(from, to float64) map[string][]string {
	byLink := map[string][]string{}
	for _, s := range h.records("e", "slot") {
		if s.T >= from && s.T <= to && s.Granted > 0 && s.Sent > 0 && !slices.Contains(byLink[s.Link], s.Edge) {
			byLink[s.Link] = append(byLink[s.Link], s.Edge)
		}
	}
	return byLink
}

// wantSenders checks that in the last 2 s each link has had one sender, and that those are the given edges.
func (h *fansHall) wantSenders(edges ...string) {
	h.t.Helper()
	byLink := h.senders(h.now()-2, h.now())
	all := slices.Concat(slices.Collect(maps.Values(byLink))...)
	if slices.Sort(all); len(byLink) != h.links || len(all) != h.links || !slices.Equal(slices.Compact(all), edges) {
		h.t.Errorf("at %.1f s the links' senders are %v, want one each, and all of %v", h.now(), byLink, edges)
	}
}

// fansOpenOnEdges returns once 24 fans have watched for some seconds, on six links of three edges.
func fansOpenOnEdges(t *testing.T) (*fansHall, []*fansPhone) {
	h := fansOpen(t, fansSetup{edges: 3, links: 6, linkKbps: 6000})
	h.film("main")
	h.until(3)
	fans := h.seat(24, "main")
	h.until(11)
	h.wantSenders("e0", "e1", "e2")
	return h, fans
}

//suite:test cores=1.3
func TestTheLinksOfAKilledEdgeMoveAndReturn(t *testing.T) {
	h, _ := fansOpenOnEdges(t)
	h.kill("e1")
	h.wait(8)
	h.wantSenders("e0", "e2")
	h.start("e1")
	h.AwaitReady("e1")
	h.wait(12)
	h.wantSenders("e0", "e1", "e2")
	h.judge()
}

func (h *fansHall) wantNoStall(fans []*fansPhone, from float64) {
	h.t.Helper()
	if longest, who := fansLongestStall(fans, from, h.now()); longest > 0 {
		h.t.Errorf("a stall of %.3f s: %s", longest, who)
	}
}

// says tells whether one of the operator's commands prints something.
func (h *fansHall) says(text string, arguments ...string) func() bool {
	return func() bool {
		said, _ := h.command(node.OperatorFolder, arguments...)
		return strings.Contains(strings.Join(strings.Fields(said), " "), text)
	}
}

func (h *fansHall) mustRun(arguments ...string) {
	h.t.Helper()
	if said, err := h.command(node.OperatorFolder, arguments...); err != nil {
		h.t.Fatalf("at %.1f s, kestrel %v: %v: %s", h.now(), arguments, err, said)
	}
}

//suite:test cores=1.3
func TestAnEdgesDrainCostsNoStallAndOutlastsRestarts(t *testing.T) {
	h, fans := fansOpenOnEdges(t)
	from := h.now()
	h.mustRun("drain", "e0")
	h.within(10, "P71", "e0 is safe to stop", h.says("e0 drained, safe to stop 0", "status"))
	h.mustRun("can-stop", "e0")
	leader := h.leader()
	h.kill("e0", leader)
	h.start("e0", leader)
	h.AwaitReady("e0", leader)
	h.wait(7)
	h.wantSenders("e1", "e2")

	h.mustRun("drain", "e0", "--undo")
	h.wait(9)
	h.wantSenders("e0", "e1", "e2")
	h.wantNoStall(fans, from)
	h.judge()
}

//suite:test cores=1.3
func TestEachMachineStopsInTurnWithNoStall(t *testing.T) {
	h, fans := fansOpenOnEdges(t)
	from := h.now()
	for _, machine := range [][]string{{"e0", "c0", "o0"}, {"e1", "c1", "o1"}, {"e2", "c2"}} {
		// The first edge is drained, as by the playbook. The others stop once only a drain is lacking, which must cost no stall either.
		drains := machine[0] == "e0"
		if drains {
			h.wantRefusal("e0", "kestrel drain e0")
			h.mustRun("drain", "e0")
		}
		h.within(20, "P74", fmt.Sprint(machine, " may stop"), func() bool {
			said, err := h.command(node.OperatorFolder, append([]string{"can-stop"}, machine...)...)
			return err == nil || !drains && strings.Contains(said, "kestrel drain") && strings.Count(strings.TrimSpace(said), "\n") == 0
		})
		h.end(syscall.SIGTERM, machine...)
		h.wait(1)
		if h.start(machine...); drains {
			h.AwaitReady(machine...)
			h.mustRun("drain", "e0", "--undo")
		}
	}
	h.wait(10)
	h.wantNoStall(fans, from)
	h.judge()
}

// The fans who were already watching have never heard of the new edge.
//
//suite:test cores=1.3
func TestAddingAnEdgeCostsNoStall(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 6, linkKbps: 6000})
	h.film("main")
	h.until(3)
	fans := h.seat(24, "main")
	h.until(9)

	cluster.AddEdge(t, h.venue)
	h.edges++
	_, err := node.Refresh(h.venue, h.path())
	rig.Must(t, err)
	h.saveVenues()
	h.signal(syscall.SIGHUP, h.Running()...)
	h.start("e2")
	h.until(30)
	h.wantSenders("e0", "e1", "e2")
	h.wantNoStall(fans, 9)
	h.judge()
}
