package phone_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// newSeat is a hall whose fan has just tapped a replay of ten segments. Most of its grant is on the weaker of two links.
func newSeat(t *testing.T) *hall {
	h := untappedSeat(t)
	h.tap("main")
	return h
}

func untappedSeat(t *testing.T) *hall {
	h := newHall(t, 2, replay(1, 10))
	h.grant = plan.Grant{Rung: 3, Base: 2, Split: []plan.Share{{Link: 0, Kbps: 100}, {Link: 1, Kbps: 300}}}
	h.move(2000, 1000)
	h.run(100 * ms)
	return h
}

func (h *hall) playsToTheEnd() {
	h.t.Helper()
	if h.runUntil(22 * time.Second); len(h.played) != 10*media.Parts || h.longestStall() > 0 {
		h.t.Fatal(h.story())
	}
}

func TestAFailingLinkCostsNoStall(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*hall, *node){
		"dies":              func(_ *hall, n *node) { n.dead = true },
		"freezes":           func(_ *hall, n *node) { n.paused = true },
		"restarts":          func(h *hall, n *node) { h.start(n, h.takes...) },
		"crawls":            func(_ *hall, n *node) { n.kbps = 20 },
		"alters bytes":      func(_ *hall, n *node) { n.lie = lies["one bad byte"] },
		"sends no video":    func(_ *hall, n *node) { n.lie = lies["no bytes"] },
		"loses the origins": func(_ *hall, n *node) { n.origin.Stopped = true },
		"loses the plan":    func(_ *hall, n *node) { n.unplanned = true },
	} {
		for at := 500 * ms; at < 4500*ms; at += 650 * ms {
			t.Run(name+" at "+at.String(), func(t *testing.T) {
				h := newSeat(t)
				h.run(at)
				fail(h, h.links[1])
				h.playsToTheEnd()
				reported := slices.ContainsFunc(h.reports, func(r plan.Report) bool { return r.Paths[1].State == plan.Corrupt })
				if reported != (name == "alters bytes") {
					t.Errorf("reported as corrupt: %v", reported)
				}
			})
		}
	}
}

func TestAFailingLinkCostsALiveViewingNoStall(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*node){
		"dies":         func(n *node) { n.dead = true },
		"freezes":      func(n *node) { n.paused = true },
		"crawls":       func(n *node) { n.kbps = 20 },
		"alters bytes": func(n *node) { n.lie = lies["one bad byte"] },
	} {
		for at := 5 * time.Second; at < 7*time.Second; at += 450 * ms {
			h := newHall(t, 2, live(1, 0, 0))
			h.run(100 * ms)
			h.tap("main")
			h.run(at)
			fail(h.links[1])
			if h.run(10 * time.Second); h.longestStall() > 0 {
				t.Errorf("a link %s at %v: %s", name, at, h.story())
			}
		}
	}
}

// The bytes of a wire that has just slowed wait in the network, where its link's slack does not count them. The other link is busy too.
func TestAWaitingFanLeavesALinkThatOnlySaysItIsBusy(t *testing.T) {
	t.Parallel()
	for at := 5 * time.Second; at < 7*time.Second; at += 450 * ms {
		h := newHall(t, 2, live(1, 0, 0))
		h.run(100 * ms)
		h.tap("main")
		h.run(at)
		h.links[0].lie = says(func(m *proto.Status) { m.Slack = 350 * ms })
		h.links[1].lie = func(h *hall, message proto.Message) bool {
			_, video := message.(*proto.Piece)
			return says(func(m *proto.Status) { m.Slack = 150 * ms })(h, message) && !video
		}
		if h.run(4 * time.Second); h.longestStall() > 300*ms || h.endOf(h.last()) < h.now-300*ms {
			t.Errorf("at %v: %s", at, h.story())
		}
	}
}

func TestALinkThatAlteredBytesIsUsedAgainOnceItStops(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.links[1].lie = lies["one bad byte"]
	h.run(5 * time.Second)
	h.links[1].lie = nil
	h.runUntil(22 * time.Second)
	if !h.status().Ended || bytesBy(h.played[80:])[1] == 0 || h.status().Paths[1].State == plan.Corrupt {
		t.Errorf("its paths are %+v, after %s", h.status().Paths, h.story())
	}
}

func TestAPhonePlaysOnOnceItsOnlyLinkIsWellAgain(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*node){
		"died":          func(n *node) { n.dead = true },
		"froze":         func(n *node) { n.paused = true },
		"altered bytes": func(n *node) { n.lie = lies["one bad byte"] },
	} {
		for _, length := range []int{0, 30} {
			h := newHall(t, 1, replay(1, length))
			n := h.links[0]
			h.tap("main")
			h.run(5 * time.Second)
			fail(n)
			h.run(12 * time.Second)
			if n.paused, n.lie = false, nil; n.dead {
				h.start(n, h.takes...)
			}
			if h.run(2 * time.Second); h.last().Plays < h.now-media.PartTime || length == 0 && h.behind(h.last()) > proto.MostBuffer {
				t.Errorf("2 s after a link that %s is back: %s", name, h.story())
			}
		}
	}
}

func TestALinkWithNoPlanStillRescuesAtTheLowestRung(t *testing.T) {
	t.Parallel()
	for at := 2500 * ms; at < 3500*ms; at += 100 * ms {
		h := newSeat(t)
		h.links[0].unplanned = true
		h.run(at)
		h.links[1].kbps = 20
		h.playsToTheEnd()
	}
}

func TestAPhoneThatFreezesDoesNotBlameItsLinks(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.run(800 * ms) // into the second segment
	h.now += 700 * ms
	h.work()
	for _, path := range h.status().Paths {
		if path.State != plan.Up {
			t.Errorf("it takes link %d for dead", path.Link)
		}
	}
}

// A phone may be off the processor for longer than a part lasts. By then it must have given the player what it has.
func TestAPhoneThatFreezesDoesNotStallWithVideoInHand(t *testing.T) {
	t.Parallel()
	for name, take := range map[string]*relaytest.Take{"live": live(1, 0, 0), "replay": replay(1, 20)} {
		for at := 16 * time.Second; at < 18*time.Second; at += 100 * ms {
			h := newHall(t, 2, take)
			h.run(100 * ms)
			h.tap("main")
			h.run(at)
			h.now += 400 * ms
			if h.run(3 * time.Second); h.longestStall() > 0 {
				t.Errorf("%s, frozen at %v: %s", name, at, h.story())
			}
		}
	}
}

// The link keeps each part for a while, and still has it there in good time.
func TestABusyLinkIsNotLeft(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.run(4 * time.Second)
	h.links[1].delay = 200 * ms
	if h.playsToTheEnd(); bytesBy(h.played[80:])[1] < 140_000 {
		t.Errorf("the last two segments came over %v", bytesBy(h.played[80:]))
	}
}

// A lost packet holds up all that follows it. Both paths are needed for the granted rung.
func TestAHoldOnAnHonestPathCostsNoSegmentButItsOwn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 2))
		h := newHall(t, 2, live(1, 0, 0))
		h.move(180, 160)
		h.links[0].delay, h.links[1].delay = 30*ms, 30*ms // the round trip is 60 ms
		h.run(2*time.Second + time.Duration(r.IntN(500))*ms)
		h.tap("main")
		var holds [][2]time.Duration
		for range 10 {
			h.run(time.Duration(6000+r.IntN(4000)) * ms)
			n, span := h.links[r.IntN(2)], time.Duration(300+r.IntN(300))*ms
			holds = append(holds, [2]time.Duration{h.now, h.now + span + 120*ms})
			n.delay += span
			h.run(60 * ms)
			n.delay -= span
		}
		for i := 3 * media.Parts; i < len(h.played); i++ {
			p, previous := h.played[i], h.played[i-1]
			held := slices.ContainsFunc(holds, func(hold [2]time.Duration) bool { return hold[0] < p.Done && hold[1] > p.Requested-plan.SegmentTime })
			if stall := p.Plays - previous.Plays - previous.PartTime; !held && (p.Rung != 2 || stall > 0) {
				t.Errorf("seed %d: part %d of %v met no hold, and played after a stall of %v", seed, p.Index, p.Ref, stall)
				break
			}
		}
	}
}

func TestALiveViewingCatchesUpUnnoticedAndStaysAtTheVenuesDelay(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{proto.LeastLiveDelay, time.Second, liveDelay} {
		for phase := 100 * ms; phase < 2100*ms; phase += 450 * ms {
			h := newHall(t, 2, live(1, 0, 0))
			h.liveDelay = delay
			for _, n := range h.links {
				n.core.Set(h.settings())
			}
			h.run(phase)
			h.tap("main")
			h.run(30 * time.Second)
			hurried := slices.ContainsFunc(h.played, func(p phone.Part) bool { return p.PartTime < media.PartTime*10/11 })
			if behind := h.behind(h.last()); hurried || h.longestStall() > 0 || behind < delay*7/10 || behind > delay+media.PartTime/2 {
				t.Errorf("aiming at %v, and tapped at %v, it ends %v behind, after %s", delay, phase, behind, h.story())
			}
		}
	}
}

func TestAFanWhoHasStalledStaysFurtherBackForAWhile(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(1, 0, 0))
	h.liveDelay = time.Second
	h.links[0].core.Set(h.settings())
	h.tap("main")
	h.run(30 * time.Second)
	h.links[0].paused = true
	h.run(1400 * ms)
	h.links[0].paused = false
	h.run(8 * time.Second) // in which it could catch up 0.7 s
	if _, total := h.stalls(); total == 0 || h.behind(h.last()) < time.Second+total/2 {
		t.Errorf("it is %v behind, after %s", h.behind(h.last()), h.story())
	}
	if h.run(time.Minute); h.behind(h.last()) > time.Second+media.PartTime/2 {
		t.Errorf("a minute later it is still %v behind", h.behind(h.last()))
	}
}

func TestALiveViewingPlaysOnWhenItsCameraHasPaused(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, opens+6*time.Second))
	h.run(200 * ms)
	h.tap("main")
	h.run(9 * time.Second)
	h.takes[0].From, h.takes[0].Until = 3200*ms, 0 // it goes on where it stopped
	h.run(30 * time.Second)
	if _, total := h.stalls(); total > 3200*ms || h.last().Rung != 2 || h.behind(h.last()) > liveDelay+time.Second {
		t.Errorf("it is %v behind, after %s", h.behind(h.last()), h.story())
	}
}

// The plan lets nobody climb on a low buffer, and playing never adds to one.
func TestAGapOfAnyLengthLeavesALiveViewingEnoughInHandToClimb(t *testing.T) {
	t.Parallel()
	for gap := time.Second; gap < 5*time.Second; gap += 130 * ms {
		h := newHall(t, 2, live(1, 0, opens+20*time.Second))
		h.run(200 * ms)
		h.tap("main")
		h.run(h.takes[0].Until + gap - h.now)
		h.takes[0].From, h.takes[0].Until = gap, 0
		h.run(3 * time.Second)
		h.reports = nil
		h.run(10 * time.Second)
		low := slices.ContainsFunc(h.reports, func(r plan.Report) bool { return r.BufferMs < plan.LowBufferMs })
		var slowed time.Duration // on its way back to the venue's delay
		for _, p := range h.played[:len(h.played)-1] {
			slowed += max(0, p.PartTime-media.PartTime)
		}
		if low || len(h.reports) == 0 || h.longestStall() > 0 && h.behind(h.last())-slowed > time.Second {
			t.Errorf("after a gap of %v it has %v in hand, with %s", gap, h.status().Buffer, h.story())
		}
		stall := h.longestStall()
		if h.run(15 * time.Second); (h.behind(h.last())-liveDelay).Abs() > 50*ms || h.longestStall() > stall {
			t.Errorf("after a gap of %v it ends %v behind, with %s", gap, h.behind(h.last()), h.story())
		}
	}
}

func TestASteadyPhoneWritesAtMostThreeTimesASecond(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.tap("main")
	h.run(20 * time.Second)
	writes := 0
	h.watch = func(w phone.Work) { writes += len(w.Sends) }
	if h.run(20 * time.Second); writes > 60 {
		t.Errorf("it wrote %d times in 20 s", writes)
	}
}
