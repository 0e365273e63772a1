package fans

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// The manual removes a node from the venue file first, and stops it afterwards. Every phone of L0 dials e0 first.
//
//suite:test cores=1.3
func TestARemovedEdgeSendsPhonesOnAndNoVideo(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 1, linkKbps: 6000})
	h.filmGoal()
	for _, name := range []string{"c0", "c1", "c2", "e1", "e2"} {
		v := h.CopyVenue()
		if name[0] == 'e' {
			v = h.venueOf(name)
		}
		v.Edges = v.Edges[1:]
		h.SaveVenue(name, v)
		h.signal(syscall.SIGHUP, name)
	}
	h.wait(4)
	from := h.now()
	h.wantServed(h.seatOn("L0", 4), func(p fansPlayed) bool { return p.plan.Epoch > 0 })
	h.wait(1)

	h.kill("c0", "c1", "c2")
	h.wait(4)
	h.wantServed(h.seatOn("L0", 4), func(fansPlayed) bool { return true })
	if h.fetchReplayOnL0("e0", "goal") == "" {
		t.Error("with no controllers, a stock player at e0 is not sent on")
	}

	h.kill("e0")
	h.start("e0")
	h.wait(4)
	h.wantServed(h.seatOn("L0", 4), func(fansPlayed) bool { return true })
	if h.wait(1); h.fetchReplayOnL0("e0", "goal") == "" {
		t.Error("after its restart with no controllers, a stock player at e0 is not sent on")
	}
	h.wait(1)
	for _, s := range h.records("e", "slot") {
		if s.Edge == "e0" && s.T > from && s.Sent > 0 {
			t.Fatalf("e0 sent %d bytes at %.1f s", s.Sent, s.T)
		}
	}
}

// Neither edge can tell whether e1 has been added or removed. Each has more stock players than the link carries.
//
//suite:test cores=1.3
func TestEdgesWhoseVenueFilesDifferShareALinkWithNoControllers(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 1, linkKbps: 2000})
	h.filmGoal()
	stale := h.venueOf("e0")
	stale.Edges = stale.Edges[:1]
	h.SaveVenue("e0", stale)
	h.kill("c0", "c1", "c2", "e0", "e1")
	h.start("e0", "e1")
	h.wait(4)
	var players sync.WaitGroup
	from := h.now()
	for i := range 24 {
		players.Go(func() {
			for h.now() < from+10 && h.wait(0.1) {
				h.fetchReplayOnL0(h.names('e')[i%2], "goal")
			}
		})
	}
	players.Wait()
	sent, slots := map[string]int{}, h.records("e", "slot")
	for _, first := range slots {
		sent[first.Edge] += first.Sent
		within := 0
		for _, s := range slots {
			if s.T >= first.T && s.T < first.T+1.99 {
				within += s.Sent
			}
		}
		if most := h.linkKbps.Bytes(2*time.Second) * 5 / 4; within > most {
			t.Fatalf("the edges sent %d bytes in 2 s from %.1f s, and may send %d", within, first.T, most)
		}
	}
	if least := h.linkKbps.Bytes(time.Second); min(sent["e0"], sent["e1"]) < least {
		t.Errorf("the edges sent %v bytes, and each should have sent %d", sent, least)
	}
}

func (h *fansHall) wantServed(phones []*fansPhone, served func(fansPlayed) bool) {
	for _, p := range phones {
		h.within(30, "P146", p.name+" is served", func() bool { return slices.ContainsFunc(p.history()[0].parts, served) })
	}
}

func (h *fansHall) seatOn(link string, count int) (phones []*fansPhone) {
	for range count {
		p := h.phone(link)
		p.tap("main")
		phones = append(phones, p)
	}
	return phones
}

// filmGoal starts the camera "main", and cuts the replay "goal" from it.
func (h *fansHall) filmGoal() {
	h.film("main")
	h.wait(5)
	rig.Must(h.t, h.cutReplay("main", "goal", 4))
}

// fetchReplayOnL0 is fetchReplay for a stock player that opens a shared edge.
func (h *fansHall) fetchReplayOnL0(edge, name string) string {
	number, ticket, _ := h.newFan()
	_, shown, _ := strings.Cut(ticket, "~")
	return h.fetchReplayWith(shown, cluster.PhoneAddress(0, number%200).AsSlice(), edge, name)
}
