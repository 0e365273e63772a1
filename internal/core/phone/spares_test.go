package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Of six links in reach only one has a good path, and that fails or fades for a while.
func TestAGoodPathThatWasGivenUpForASpareIsTakenUpAgain(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*node){
		"dies":  func(n *node) { n.dead = true },
		"fades": func(n *node) { n.kbps = 2 },
	} {
		h := newHall(t, plan.MaxPaths+2, live(1, 0, 0))
		h.grant.Split = []plan.Share{{Kbps: 240}}
		h.move(2000, 60, 60, 60, 60, 60)
		h.run(time.Second)
		h.tap("main")
		h.run(6 * time.Second)
		good := h.links[0]
		fail(good)
		h.run(12 * time.Second)
		good.dead, good.kbps = false, 1900
		h.run(10 * time.Second)
		before := len(h.played)
		h.run(4 * time.Second)
		if !slices.ContainsFunc(h.played[before:], func(p phone.Part) bool { return p.Pieces[0].Link == good.id }) {
			t.Errorf("a path that %s brings nothing 10 s after it has healed, with %s", name, h.story())
		}
	}
}

// The fifth link's signal cannot be read. A plan that took it for the usual first guess would grant the top rung. It hears only of a
// spare that is better than one of the four.
func TestASpareIsNotReportedAsFastUntilItHasShownIt(t *testing.T) {
	t.Parallel()
	for kbps, fast := range map[plan.Kbps]bool{10: false, 70: false, 2000: true} {
		h := newHall(t, plan.MaxPaths+1, live(1, 0, 0))
		h.grant = plan.Grant{}
		h.move(40, 40, 40, 40, 0)
		h.links[plan.MaxPaths].kbps = kbps
		tried := false
		h.overhear = func(from plan.LinkID, m proto.Message) {
			_, video := m.(*proto.Piece)
			tried = tried || video && from == plan.MaxPaths
		}
		h.run(time.Second)
		h.tap("main")
		h.run(12 * time.Second)
		var most plan.Kbps
		for _, r := range h.reports {
			for _, p := range r.Paths {
				if p.Link == plan.MaxPaths {
					most = max(most, p.Ceiling())
				}
			}
		}
		if better := kbps > 40; !tried || most > 0 != better || most >= ladder[1] != fast {
			t.Errorf("a spare of %d kbit/s is reported at up to %d", kbps, most)
		}
	}
}

// The fifth link welcomes the phone, and stops for 5 s before it has sent any video.
func TestASpareThatFailedBeforeItHadShownARateIsTriedAgain(t *testing.T) {
	t.Parallel()
	h := newHall(t, plan.MaxPaths+1, live(1, 0, 0))
	h.grant = plan.Grant{}
	h.move(40, 40, 40, 40, 0)
	good := h.links[plan.MaxPaths]
	good.kbps = 2000
	h.overhear = func(from plan.LinkID, _ proto.Message) { good.paused = good.paused || from == good.id }
	h.tap("main")
	if h.run(7 * time.Second); !good.paused {
		t.Fatal("the spare was never dialled")
	}
	h.overhear, good.paused = nil, false
	h.run(10 * time.Second)
	if !slices.ContainsFunc(h.phone.Status(h.now).Paths, func(p plan.Path) bool { return p.Link == good.id && p.State == plan.Up }) {
		t.Errorf("its path is not in use 10 s after it has healed, with %s", h.story())
	}
}

// The fifth link has the best signal, and is dead.
func TestNoPathIsGivenUpForASpareThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	h := newHall(t, plan.MaxPaths+1, live(1, 0, 0))
	h.grant = plan.Grant{}
	h.move(40, 40, 40, 40, 2000)
	dead, dials := h.links[plan.MaxPaths], 0
	dead.dead = true
	h.watch = func(w phone.Work) {
		if dials += len(w.Dials); slices.ContainsFunc(w.Hangups, func(r phone.Route) bool { return r.Link != dead.id }) {
			t.Errorf("it hangs up on %v", w.Hangups)
		}
	}
	h.tap("main")
	if h.run(20 * time.Second); dials == 0 {
		t.Error("it never dials the spare")
	}
}

// slowToGreet has one link that works, whose handshakes take 2.5 s, and so many dead ones before it.
func slowToGreet(t *testing.T, dead int) {
	h := newHall(t, dead+1, live(1, 0, 0))
	h.grant = plan.Grant{}
	for _, n := range h.links[:dead] {
		n.dead = true
	}
	h.links[dead].handshake = 2500 * ms
	h.tap("main")
	if h.run(30 * time.Second); len(h.played) == 0 {
		t.Error("it plays nothing in 30 s")
	}
}

func TestALinkThatIsSlowToGreetIsUsed(t *testing.T) {
	t.Parallel()
	slowToGreet(t, plan.MaxPaths-1)
}

func TestASpareThatIsSlowToGreetIsTaken(t *testing.T) {
	t.Parallel()
	slowToGreet(t, plan.MaxPaths)
}

func TestTheOnlyGoodLinkIsFoundAmongMoreThanAPhoneHolds(t *testing.T) {
	t.Parallel()
	const links = 10
	h := newHall(t, links, live(1, 0, 0))
	h.grant = plan.Grant{}
	h.move(slices.Repeat([]plan.Kbps{2000}, links)...)
	for _, n := range h.links[:links-1] {
		n.dead = true
	}
	h.tap("main")
	if h.run(20 * time.Second); h.startedIn() > 7*time.Second || h.longestStall() > 0 {
		t.Error(h.story())
	}
}

func TestSparesAreLetGoOnceFourPathsCarryTheTopRung(t *testing.T) {
	t.Parallel()
	h := newHall(t, plan.MaxPaths+2, live(1, 0, 0))
	h.grant = plan.Grant{}
	h.move(40, 40, 40, 40, 40, 2000)
	h.tap("main")
	h.run(20 * time.Second)
	held := slices.DeleteFunc(slices.Clone(h.links), func(n *node) bool { return n.conn == nil })
	if len(held) != plan.MaxPaths || h.links[plan.MaxPaths+1].conn == nil {
		t.Errorf("it holds %d paths, and reports %v", len(held), h.status().Paths)
	}
}
