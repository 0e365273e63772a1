package phone_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// In these tests the link beside the bad one is honest, but busy, weak or closing.

func TestRareLiesLeaveThePhonePlaying(t *testing.T) {
	t.Parallel()
	for _, c := range []trial{
		{lies: []string{"slow", "all its own", "near future"}, links: 3, liar: 2, lasts: forEver, seed: 3302},
		{lies: []string{"others' slices"}, links: 2, liar: 1, from: 5829 * ms, lasts: forEver, otherDraining: true, seed: 1801},
		{lies: []string{"any status", "draining", "near future", "others' slices"}, links: 3, lasts: forEver, seed: 1132},
		{lies: []string{"draining", "near future", "others' slices"}, links: 2, liar: 1, lasts: forEver, seed: 195},
		{lies: []string{"no plan", "near future", "others' slices"}, links: 3, liar: 2, lasts: forEver, seed: 74},
		{lies: []string{"no plan", "near future", "others' slices"}, links: 3, liar: 1, lasts: forEver, seed: 136},
		{lies: []string{"any status", "near future", "others' slices"}, links: 2, liar: 1, lasts: forEver, seed: 27},
		{lies: []string{"any status", "near future", "others' slices"}, links: 3, liar: 1, lasts: forEver, seed: 103},
		{lies: []string{"any status", "draining", "near future", "others' slices"}, links: 3, lasts: forEver, seed: 45},
		{lies: []string{"long ladder"}, links: 3, first: true, from: 3675 * ms, lasts: forEver, otherDraining: true, seed: 177},
		{lies: []string{"long ladder", "no bytes", "far future"}, links: 2, lasts: forEver, seed: 1324},
		{lies: []string{"old seqs", "short replay", "tiny ladder"}, links: 2, first: true, lasts: 3 * time.Second, otherDraining: true, seed: 112},
		{lies: []string{"no plan", "huge ladder", "all its own", "no bytes"}, links: 3, first: true, lasts: forEver, seed: 717},
	} {
		c.run(t)
	}
}

func TestEarlyNewsOfPartsCostsTheOtherLinksNothing(t *testing.T) {
	t.Parallel()
	for _, excuse := range [][]string{{"draining"}, {"any status"}, {"any status", "draining"}, {"no plan"}} {
		for links := 2; links <= 3; links++ {
			t.Run(fmt.Sprint(excuse, links), func(t *testing.T) {
				t.Parallel()
				for seed := range 10 {
					if !*slow && seed > 0 {
						break
					}
					trial{
						lies: append(slices.Clone(excuse), "near future", "others' slices"), links: links, liar: seed % links, lasts: forEver, seed: uint64(seed),
					}.run(t)
				}
			})
		}
	}
}

// busy is the true word of a link that sends each piece just in time.
var busy = says(func(m *proto.Status) { m.Slack = 100 * ms })

func TestPartsLeaveABadPathThoughTheOtherLinkIsBusy(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*hall){
		"sends no video": func(h *hall) { h.tells(0, "no bytes") },
		"alters bytes":   func(h *hall) { h.tells(0, "one bad byte") },
		"fades":          func(h *hall) { h.links[0].kbps = 40 },
		"dies":           func(h *hall) { h.links[0].dead = true },
		"freezes":        func(h *hall) { h.links[0].paused = true },
	} {
		stall := func(word lie) time.Duration {
			h := newHall(t, 2, live(1, 0, 0))
			h.links[0].lie, h.links[1].lie = word, word
			h.run(time.Second)
			h.tap("main")
			h.run(12 * time.Second)
			fail(h)
			h.run(30 * time.Second)
			return h.longestStall()
		}
		if usual, got := stall(nil), stall(busy); got > usual+50*ms {
			t.Errorf("beside a link that %s it stalls for %v, and for %v if the other is not busy", name, got, usual)
		}
	}
}

// The honest path needs most of a second for a segment, so the phone cannot wait to find out what the liar will do.
func TestALiarBesideAWeakPathCostsNoStall(t *testing.T) {
	t.Parallel()
	for _, told := range [][]string{{"no feed", "no bytes"}, {"false slot", "no bytes"}, {"no feed", "no last part"}, {"long ladder", "no bytes"}} {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.move(600, 1700)
		h.tells(1, append(told, "all its own")...)
		h.run(time.Second)
		h.tap("main")
		if h.run(44 * time.Second); h.longestStall() > 0 {
			t.Errorf("%q: %s", told, h.story())
		}
	}
}

func TestALinkThatKeepsEachPartForLongCostsNoStall(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.run(2 * time.Second)
	h.links[1].delay = 1500 * ms
	h.playsToTheEnd()
}

// The honest link has room for the true grant and no more.
func TestAGrantThatIsTooHighCostsNoStallBesideAFullLink(t *testing.T) {
	t.Parallel()
	for _, also := range []string{"slow", "no bytes"} {
		for i := range 4 {
			h, liar := newHall(t, 2, live(rightTake, 0, 0)), i%2
			h.grant.Rung, h.grant.Base = plan.Rung(1+i/2), plan.Rung(1+i/2)
			h.links[1-liar].kbps = ladder[h.grant.Rung] * 5 / 4
			h.links[1-liar].lie = says(func(m *proto.Status) { m.Ceiling = proto.CeilingAt(h.grant.Rung) })
			h.tells(liar, "top rung", also)
			h.tap("main")
			if h.run(80 * time.Second); h.longestStall() > 0 {
				t.Errorf("link %d, %s: %s", liar, also, h.story())
			}
		}
	}
}

// The path fades, and the plan does not follow. The floor of the grant is more than it now carries.
func TestAFanWhoIsRunningDryTakesNoMoreThanItsPathsCarry(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(1, 0, 0))
	h.grant = plan.Grant{Rung: 3, Base: 3, Split: []plan.Share{{Kbps: ladder[3]}}}
	h.move(500)
	h.tap("main")
	h.run(15 * time.Second)
	for h.links[0].kbps > 190 {
		h.links[0].kbps -= 20
		h.run(time.Second)
	}
	if h.run(30 * time.Second); h.longestStall() > 0 {
		t.Error(h.story())
	}
}

// Its own link seems jammed, so parts go to one that has none of the split, and which never comes to them.
func TestAPartThatHasStrayedIsRescuedByTheLinkThatItWasMeantFor(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.grant.Split = []plan.Share{{Kbps: ladder[2]}}
	h.tap("main")
	h.run(12 * time.Second)
	h.links[0].lie, h.links[1].lie = says(func(m *proto.Status) { m.Slack = 0 }), withholds[*proto.Piece]
	if h.run(20 * time.Second); h.longestStall() > 0 {
		t.Error(h.story())
	}
}

// One path's statuses are as old as if they had waited for 4 s in its queue, and still have it fast. The other could carry all.
func TestAPathWhoseStatusesAreStaleIsDealtLittle(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.links[0].lie = says(func(m *proto.Status) { m.Granted.Born -= 4 * time.Second })
	h.run(4 * time.Second)
	h.tap("main")
	h.run(20 * time.Second)
	if bytes := bytesBy(h.played); 10*bytes[0] > bytes[1] || h.longestStall() > 0 {
		t.Errorf("the paths bring %v bytes, with %s", bytes[:2], h.story())
	}
}

// A phone takes a path for queued by how much older its plan is than another's. One link dates its plan ahead, or has been cut from the leader.
func TestNoLinksPlanDrawsPartsFromAnHonestPath(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*hall){
		"dates its plan ahead": func(h *hall) { h.links[0].lie = says(func(m *proto.Status) { m.Granted.Born += time.Hour }) },
		"has lost the leader":  func(h *hall) { h.links[0].unplanned = true },
	} {
		h := newHall(t, 2, live(1, 0, 0))
		h.run(time.Second)
		h.tap("main")
		h.run(6 * time.Second)
		fail(h)
		before := len(h.played)
		h.run(20 * time.Second)
		if bytes := bytesBy(h.played[before:]); 3*bytes[1] < 2*bytes[0] || h.longestStall() > 0 {
			t.Errorf("beside a link that %s, the paths bring %v bytes, with %s", name, bytes[:2], h.story())
		}
	}
}

// Four paths together carry the granted rung but not the top one, and a fifth link is in reach. A handshake is dear to a link that is short of processor time.
func TestASpareIsTriedWithNoStallUnlessALinkIsOverloaded(t *testing.T) {
	t.Parallel()
	for _, overloaded := range []bool{false, true} {
		h := newHall(t, plan.MaxPaths+1, live(1, 0, 0))
		h.grant.Split = h.grant.Split[:plan.MaxPaths]
		h.links[0].lie = says(func(m *proto.Status) { m.Overloaded = overloaded })
		h.move(95, 95, 95, 90, 2000)
		h.run(time.Second)
		dials := 0
		h.watch = func(w phone.Work) { dials += len(w.Dials) }
		h.tap("main")
		if h.run(20 * time.Second); (dials == 0) != overloaded || dials > 1 || !overloaded && h.longestStall() > 0 {
			t.Errorf("overloaded is %v, and it dials %d times, with %s", overloaded, dials, h.story())
		}
	}
}
