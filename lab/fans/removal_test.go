package fans

import (
	"slices"
	"syscall"
	"testing"
)

// The manual removes a node from the venue file first, and stops it afterwards. Every phone of L0 dials e0 first.
func TestBugARemovedEdgeSendsPhonesOnAndNoVideo(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 1, linkKbps: 6000})
	h.film("main")
	for _, name := range []string{"c0", "c1", "c2", "e1", "e2"} {
		v := h.CopyVenue()
		if name[0] == 'e' {
			v = h.venueOf(name)
		}
		v.Edges = v.Edges[1:]
		h.SaveVenue(name, v)
		h.signal(syscall.SIGHUP, name)
	}
	arrive := func(when string, served func(fansPlayed) bool) {
		h.wait(4)
		from := h.now()
		for _, p := range h.seatOn("L0", 4) {
			h.within(30, "P146", when+", "+p.name+" is served", func() bool { return slices.ContainsFunc(p.history()[0].parts, served) })
		}
		h.wait(1)
		for _, s := range h.records("e", "slot") {
			if s.Edge == "e0" && s.T > from && s.Sent > 0 {
				t.Fatalf("%s, e0 sent %d bytes at %.1f s", when, s.Sent, s.T)
			}
		}
	}
	arrive("with plans", func(p fansPlayed) bool { return p.plan.Epoch > 0 })

	h.kill("c0", "c1", "c2", "e0")
	h.start("e0")
	arrive("after its restart with no controllers", func(fansPlayed) bool { return true })
}

func (h *fansHall) seatOn(link string, count int) (phones []*fansPhone) {
	for range count {
		p := h.phone(link)
		p.tap("main")
		phones = append(phones, p)
	}
	return phones
}
