package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// partsAt is when the partitions of these tests begin, or within a segment after.
const partsAt = opens + 20*time.Second

// eachPartition runs a test as eachVenue does, in a venue of two origins. The first has just been lost to some edges, and only that gets the cameras.
func eachPartition(t *testing.T, apart []plan.EdgeID, takes []*relaytest.Take, test func(*venue)) {
	for _, links := range []int{1, 2} {
		for after := time.Duration(0); after < plan.SegmentTime; after += 450 * ms {
			v := newVenue(t, links, takes...)
			v.giveTwoOrigins(takes)
			v.run(3 * time.Second)
			v.tap("main")
			v.run(partsAt + after - v.now)
			v.dials = nil
			for _, n := range v.links {
				n.origin.Apart = slices.Contains(apart, n.edge)
			}
			test(v)
		}
	}
}

func (v *venue) giveTwoOrigins(takes []*relaytest.Take) {
	for _, n := range v.links {
		v.disconnect(n)
		n.origin = relaytest.NewOrigins(2, ladder, takes...)
		n.core = edgetest.New(v.now, link.Config{ID: n.id, Edge: n.edge, Ladder: ladder, Store: n.origin.Relay}, v.settings())
	}
}

func (v *venue) heal() {
	for _, n := range v.links {
		n.origin.Apart, n.unplanned = false, false
	}
}

// wantPlaysOn wants no stall and, while there are plans, no dial for so long.
func (v *venue) wantPlaysOn(span time.Duration) {
	v.t.Helper()
	_, before := v.stalls()
	v.dials = nil
	v.run(span)
	if _, total := v.stalls(); total > before || len(v.played) == 0 || v.epoch != 0 && len(v.dials) > 0 {
		v.t.Errorf("it dialled %v, and had %s", v.dials, v.story())
	}
}

func TestAPhoneFindsTheOnlyEdgeWithVideoThoughOthersHaveThePlans(t *testing.T) {
	t.Parallel()
	for i, supplied := range edges {
		eachPartition(t, slices.Delete(slices.Clone(edges), i, i+1), []*relaytest.Take{live(1, 0, 0)}, func(v *venue) {
			v.strike(supplied, edgeFaults["cut from the controllers"])
			v.run(2 * time.Second)
			for id := range v.senders {
				v.senders[id].Edge, v.senders[id].Backup = edges[(i+1+id)%3], edges[(i+2-id)%3]
			}
			v.run(6 * time.Second)
			if v.wantPlaysOn(30 * time.Second); v.longestStall() > time.Second {
				t.Error(v.story())
			}
			v.tap("main")
			v.run(time.Second)
			v.heal()
			v.run(15 * time.Second)
			if v.wantSettled(); v.longestStall() > 0 {
				t.Error(v.story())
			}
		})
	}
}

func TestWithNoControllerAPhoneLeavesAnEdgeWhoseOriginHasNoVideo(t *testing.T) {
	t.Parallel()
	eachPartition(t, edges[:1], []*relaytest.Take{live(1, 0, 0)}, func(v *venue) {
		v.epoch = 0
		v.run(8 * time.Second)
		if v.wantPlaysOn(30 * time.Second); v.longestStall() > time.Second {
			t.Error(v.story())
		}
		v.heal()
		v.epoch = 3
		v.run(15 * time.Second)
		v.wantSettled()
	})
}

func TestAPhoneFindsAnEncoderThatRestartsBeyondAPartition(t *testing.T) {
	t.Parallel()
	for _, taps := range []bool{false, true} {
		eachPartition(t, edges[:2], []*relaytest.Take{live(1, 0, partsAt), live(2, partsAt+6*time.Second, 0)}, func(v *venue) {
			if v.run(10 * time.Second); taps {
				v.tap("")
				v.run(time.Second)
				v.tap("main")
			}
			v.run(5 * time.Second)
			v.wantPlaysOn(10 * time.Second)
		})
	}
}

func TestAPhoneFindsACameraThatFirstCameOnBeyondAPartition(t *testing.T) {
	t.Parallel()
	eachPartition(t, edges[:2], []*relaytest.Take{live(1, partsAt+6*time.Second, 0)}, func(v *venue) {
		v.run(15 * time.Second)
		v.wantPlaysOn(5 * time.Second)
	})
}

func TestAPhonePlaysAReplayThatIsOnlyBeyondAPartition(t *testing.T) {
	t.Parallel()
	goal := replay(1, 40)
	for _, name := range []string{goal.Feed, goal.ID.String()} {
		eachPartition(t, edges[:2], []*relaytest.Take{goal}, func(v *venue) {
			v.tap("")
			v.restartApart(true)
			v.run(10 * time.Second)
			v.tap(name)
			v.run(10 * time.Second)
			v.wantPlaysOn(20 * time.Second)
		})
	}
}

// restartApart restarts the edges that are apart, which then know of no camera. Unless they are informed, they have not caught up with their own origin either.
func (v *venue) restartApart(informed bool) {
	settings := v.settings()
	settings.Shared, settings.Edges = false, len(edges) // no link of edgetest is shared, but this one must miss the other edges
	for _, n := range v.links {
		if n.origin.Apart {
			v.disconnect(n)
			n.origin = relaytest.NewOrigins(2, ladder, n.origin.Takes...)
			n.origin.Apart = true
			n.core = edgetest.New(v.now, link.Config{ID: n.id, Edge: n.edge, Ladder: ladder, Store: n.origin.Relay}, settings)
			if n.core.Set(settings); informed {
				n.origin.Relay.CaughtUp()
			}
		}
	}
}

func TestAPhoneStaysWithTheVideoWhenItsSenderRestartsInAPartition(t *testing.T) {
	t.Parallel()
	for _, informed := range []bool{true, false} {
		eachPartition(t, edges[:2], []*relaytest.Take{live(1, 0, 0)}, func(v *venue) {
			v.run(10 * time.Second)
			_, before := v.stalls()
			v.restartApart(informed)
			v.run(30 * time.Second)
			v.heal()
			v.run(15 * time.Second)
			if _, total := v.stalls(); total > before {
				t.Error(v.story())
			}
			v.wantSettled()
		})
	}
}

func TestANewcomerFindsTheCameraThatARestartedSenderDoesNotList(t *testing.T) {
	t.Parallel()
	eachPartition(t, edges[:2], []*relaytest.Take{live(1, 0, 0)}, func(v *venue) {
		v.tap("")
		v.restartApart(true)
		v.run(10 * time.Second)
		v.tap("main")
		v.run(15 * time.Second)
		v.wantPlaysOn(5 * time.Second)
	})
}

func TestACameraThatWasLongOffIsFoundBeyondAPartitionWithinAMinute(t *testing.T) {
	t.Parallel()
	const returns = partsAt + 4*time.Minute
	eachPartition(t, edges[:2], []*relaytest.Take{live(1, 0, partsAt), live(2, returns, 0)}, func(v *venue) {
		v.run(returns + time.Minute + 10*time.Second - v.now)
		v.wantPlaysOn(5 * time.Second)
	})
}

// With an origin dead as well, no edge can tell that the camera has stopped everywhere.
func TestACameraThatStopsCostsFewDialsAndReturnsAsSoon(t *testing.T) {
	t.Parallel()
	const returns = partsAt + 2*time.Minute
	var waits [2][]time.Duration
	for i, apart := range [][]plan.EdgeID{nil, edges} {
		eachPartition(t, apart, []*relaytest.Take{live(1, 0, partsAt), live(2, returns, 0)}, func(v *venue) {
			v.run(returns - v.now)
			v.heal()
			before := len(v.played)
			v.run(15 * time.Second)
			if v.wantSettled(); len(v.dials) > i*12 {
				t.Errorf("while %v missed an origin it dialled %v", apart, v.dials)
			}
			waits[i] = append(waits[i], v.played[before].Plays-returns)
		})
	}
	if slices.Max(waits[1]) > slices.Max(waits[0])+50*ms {
		t.Errorf("the picture returns after %v, and after %v with an origin dead", waits[0], waits[1])
	}
}

func TestNoEdgeDrawsPhonesWithoutNewerVideo(t *testing.T) {
	t.Parallel()
	stopped, spare, earlier, other := live(1, 0, partsAt), live(2, 300*ms, partsAt+400*ms), live(3, 0, opens), live(4, 0, 0)
	other.Feed = "other"
	for name, shows := range map[string]func(now time.Duration) []byte{
		"the last statement": func(now time.Duration) []byte { return stopped.Statement(stopped.End(now)) },
		"a spare encoder's":  func(now time.Duration) []byte { return spare.Statement(spare.End(now)) },
		"an earlier take's":  func(now time.Duration) []byte { return earlier.Statement(earlier.End(now)) },
		"another camera's":   func(now time.Duration) []byte { return other.Statement(other.End(now)) },
		"a forgery": func(now time.Duration) []byte {
			forged := slices.Clone(stopped.Statement(other.End(now + plan.SegmentTime)))
			forged[len(forged)-9]++
			return forged
		},
	} {
		eachPartition(t, edges, []*relaytest.Take{stopped}, func(v *venue) {
			v.strike(12, func(n *node) {
				n.origin.Apart, n.lie = false, says(func(s *proto.Status) { s.Statements = [][]byte{shows(v.now)} })
			})
			for range 150 {
				v.run(100 * ms)
				if slices.ContainsFunc(v.status().Paths, func(p plan.Path) bool { return p.State != plan.Up }) {
					t.Fatalf("shown %s, it reports %+v", name, v.status().Paths)
				}
			}
			if !slices.Contains(v.dials, v.links[2].route()) {
				t.Errorf("it never asked the liar: %v", v.dials)
			}
		})
	}
}

// Three servers are all cut apart, so there are no plans. One gets the camera, another has an origin without it, and the third hears no origin.
// The plans end up to 2 s before the video.
func TestAPhoneFindsTheOnlyEdgeWithVideoAmongThreeThatAreApart(t *testing.T) {
	t.Parallel()
	for seed := range uint32(240) {
		supplied, deaf := edges[seed%3], edges[(seed+1+seed/3%2)%3]
		takes := []*relaytest.Take{live(1, 0, 0)}
		v := newSeededVenue(t, seed*2654435761, 1+int(seed/6%2), takes...)
		v.giveTwoOrigins(takes)
		v.run(3 * time.Second)
		v.tap("main")
		v.run(10 * time.Second)
		v.epoch, v.dials = 0, nil
		v.run(time.Duration(seed/12) * 100 * ms)
		for _, n := range v.links {
			n.origin.Apart, n.origin.Stopped = n.edge != supplied, n.edge == deaf
		}
		v.run(20 * time.Second)
		if _, total := v.stalls(); total > 6*time.Second {
			t.Errorf("seed %d: it dialled %v, and stalled for %v", seed, v.dials, total)
		}
	}
}
