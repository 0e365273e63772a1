// The FUSE library behind baddisk does not compile as 32-bit code, as which make mobile builds this package.

//go:build !386

package fans

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/baddisk"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

//suite:test cores=1.3
func TestBadDisksOfAController(t *testing.T) { playBadDisks(t, "c0") }

//suite:test cores=1.3
func TestBadDisksOfAnOrigin(t *testing.T) { playBadDisks(t, "o0") }

//suite:test cores=1.3
func TestBadDisksOfAnEdge(t *testing.T) { playBadDisks(t, "L0") }

// playBadDisks gives one node each bad disk, while it runs and as it starts. Each of the three is also a witness.
// The venue must go on, nobody may answer as if something confirmed were gone, and the node must recover with its disk.
func playBadDisks(t *testing.T, name string) {
	h := &keptHall{fansHall: fansOpen(t, fansSetup{links: 2, ladder: plan.Ladder{100}, dark: true, edit: func(v *venue.Venue) { fourMachines(t, v) }})}
	disk := baddisk.Mount(t, h.path(name, node.DataFolder))
	h.open()
	for _, row := range []struct {
		disk            string
		fault           baddisk.Fault
		damaged, starts bool
	}{
		{disk: "failing", fault: baddisk.Failing}, {disk: "failing", fault: baddisk.Failing, starts: true},
		{disk: "slow", fault: baddisk.Slow}, {disk: "slow", fault: baddisk.Slow, starts: true},
		{disk: "hung", fault: baddisk.Hung}, {disk: "hung", fault: baddisk.Hung, starts: true},
		{disk: "damaged", damaged: true, starts: true}, {disk: "damaged", damaged: true},
	} {
		h.note("%s's disk is %s; it starts: %v", name, row.disk, row.starts)
		if row.starts {
			h.kill(name)
		}
		if disk.Set(row.fault); row.damaged {
			disk.Damage()
		}
		if row.starts {
			h.start(name)
		}
		h.goOn()
		disk.Set(baddisk.None)
		h.recover(name)
		if h.verdict(); t.Failed() {
			t.Fatalf("%s's log:\n%s", name, h.Log(name))
		}
	}
	h.kill(name)
	h.start(name)
	h.recover(name)
	h.kill("c1", "o1", "L0", "L1") // so that the rest need that disk
	h.start("L0")
	h.within(keptTime, "P237", "the replay plays", func() bool { return h.fetchReplay("L0", "goal") == h.goal })
	h.wantNoWrongAnswer()
	h.verdict()
}

// fourMachines makes witnesses of c0, c1, o0 and L0.
func fourMachines(t *testing.T, v *venue.Venue) {
	v.WitnessPort = int(netip.MustParseAddrPort(freeport.Address(t)).Port())
	for i, address := range []*string{&v.Controllers[1].Address, &v.Origins[0].Address, &v.Links[0].Address} {
		*address = fmt.Sprint("127.0.0.", 2+i, venue.PortOf(*address))
	}
	v.Links[0].Public = "127.0.0.4" + venue.PortOf(v.Links[0].Public)
}

// keptTime is ample, in seconds, for each step.
const keptTime = 60

// keptHall has confirmed a replay and some revocations.
type keptHall struct {
	*fansHall
	operator *operator.Client
	goal     string
	revoked  []string // tickets
}

func (h *keptHall) open() {
	h.SaveVenue("L0", h.venue) // behind hops, the others would seem to be on one machine
	h.Open()
	h.operator = h.Operator()
	h.film("main")
	h.wait(3)
	rig.Eventually(h.t, func() error { return h.cutReplay("main", "goal", 2) })
	h.within(keptTime, "P237", "both origins have the replay", func() bool {
		h.goal = h.fetchReplay("L1", "goal")
		return h.goal != "" && h.bothHaveTheReplay()
	})
	h.goOn()
}

func (h *keptHall) bothHaveTheReplay() bool {
	return len(h.savedReplays(0)) == 1 && len(h.savedReplays(1)) == 1
}

// goOn has the venue confirm one more revocation, and make a plan.
func (h *keptHall) goOn() {
	for end := h.now() + 2; h.now() < end; h.wait(0.25) {
		h.wantNoWrongAnswer()
	}
	number, ticket, from := h.newFan()
	h.within(keptTime, "P237", "a revocation is confirmed", func() bool { return h.operator.Revoke(h.ctx, plan.ViewerID(number), true) == nil })
	plans := len(h.records("c", "plan"))
	h.within(keptTime, "P235", "it holds at both edges, plans go on and the replay plays", func() bool {
		return h.fetchReplayWith(ticket, from, "L0", "goal")+h.fetchReplayWith(ticket, from, "L1", "goal") == "" &&
			len(h.records("c", "plan")) > plans+1 && h.fetchReplay("L1", "goal") == h.goal
	})
	h.revoked = append(h.revoked, ticket)
}

func (h *keptHall) wantNoWrongAnswer() {
	if all, err := h.operator.Revocations(h.ctx); err == nil && len(all.List) != len(h.revoked) {
		h.breach("P237", "at %.1f s %d of %d revocations stand", h.now(), len(all.List), len(h.revoked))
	}
	if n := len(h.revoked); n > 0 && h.fetchReplayWith(h.revoked[n-1], net.IPv4(127, 2, 0, byte(n)), "L0", "goal") != "" {
		h.breach("P235", "at %.1f s a revoked ticket plays", h.now())
	}
	if video := h.fetchReplay("L0", "goal"); video != "" && video != h.goal {
		h.breach("P2", "at %.1f s the replay has other bytes", h.now())
	}
}

// recover starts the node again if it has ended, as systemd does.
func (h *keptHall) recover(name string) {
	h.within(keptTime, "P236", name+" is well again", func() bool {
		if h.Gone(name) {
			h.note("%s has ended: %v", name, h.Wait(name))
			h.start(name)
		}
		status, _ := h.operator.Status(h.ctx)
		return h.ready(name)() && h.bothHaveTheReplay() && h.fetchReplay("L0", "goal") == h.goal &&
			len(status.Witnesses) == 4 && !slices.ContainsFunc(status.Witnesses, func(w operator.Witness) bool { return len(w.MissedBy) > 0 })
	})
}
