package phone_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

var edges = []plan.EdgeID{10, 11, 12}

// venue is a hall whose links are shared by three edges. Link 0 has the first for its sender and the second for its backup, and so on round.
type venue struct {
	*hall
	dials []phone.Route
}

func newVenue(t *testing.T, links int, takes ...*relaytest.Take) *venue {
	return newSeededVenue(t, 0, links, takes...)
}

func newSeededVenue(t *testing.T, seed uint32, links int, takes ...*relaytest.Take) *venue {
	v := &venue{hall: newHall(t, 0, takes...)}
	v.phone = phone.New(phone.Config{Checker: countingChecker{opened: &v.opened}, Edges: edges, Seed: seed})
	v.watch = func(work phone.Work) { v.dials = append(v.dials, work.Dials...) }
	var reach []phone.Reach
	for id := range plan.LinkID(links) {
		v.senders = append(v.senders, plan.Sender{Link: id, Edge: edges[id%3], Backup: edges[(id+1)%3]})
		v.grant.Split = append(v.grant.Split, plan.Share{Link: id, Kbps: 240 / plan.Kbps(links)})
		reach = append(reach, phone.Reach{Link: id, SignalKbps: 2000, Shared: true})
		for _, edge := range edges {
			v.links = append(v.links, &node{id: id, edge: edge, delay: 8 * ms, handshake: 32 * ms, kbps: 1900})
			v.start(v.links[len(v.links)-1], takes...)
		}
	}
	v.phone.Move(v.now, reach)
	v.work()
	v.run(time.Second)
	return v
}

// watchingVenue has played a camera for some time, and has forgotten its dials.
func watchingVenue(t *testing.T, links int, played time.Duration) *venue {
	v := newVenue(t, links, live(1, 0, 0))
	v.tap("main")
	v.run(played)
	v.dials = nil
	return v
}

// strike does something to every link of an edge.
func (h *hall) strike(edge plan.EdgeID, fault func(*node)) {
	for _, n := range h.links {
		if n.edge == edge {
			fault(n)
		}
	}
}

// wantSettled wants one connection for each link, to its sender, and the granted rung.
func (v *venue) wantSettled() {
	v.t.Helper()
	for _, n := range v.links {
		if sends := v.senders[n.id].Edge == n.edge; sends != (n.conn != nil) {
			v.t.Errorf("link %d at edge %d: the edge sends: %v, and the phone is there: %v", n.id, n.edge, sends, !sends)
		}
	}
	if v.last().Rung != v.grant.Rung || v.endOf(v.last()) < v.now {
		v.t.Errorf("it is not playing its granted rung: %s", v.story())
	}
}

var edgeFaults = map[string]func(*node){
	"killed":                   func(n *node) { n.dead = true },
	"paused":                   func(n *node) { n.paused = true },
	"cut off":                  func(n *node) { n.cut, n.unplanned = true, true },
	"corrupt":                  func(n *node) { n.lie = lies["one bad byte"] },
	"cut from the controllers": func(n *node) { n.unplanned = true },
}

// eachVenue runs a test for one link and for two, at moments all over a segment.
func eachVenue(t *testing.T, name string, test func(*testing.T, *venue)) {
	for _, links := range []int{1, 2} {
		for played := 20 * time.Second; played < 22*time.Second; played += 450 * ms {
			t.Run(fmt.Sprintf("%s, %d links, at %v", name, links, played), func(t *testing.T) { test(t, watchingVenue(t, links, played)) })
		}
	}
}

func TestAPhoneFindsItsSenderFromAnyEdge(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){"well": func(*node) {}, "killed": edgeFaults["killed"], "paused": edgeFaults["paused"]} {
		t.Run(name, func(t *testing.T) {
			v := newVenue(t, 1, live(1, 0, 0))
			v.phone.Move(v.now, nil)
			v.senders[0] = plan.Sender{Edge: 12, Backup: 11}
			v.strike(10, fault)
			v.work()
			v.run(time.Second)
			v.phone.Move(v.now, []phone.Reach{{Shared: true}})
			v.tap("main")
			v.run(10 * time.Second)
			if v.wantSettled(); v.startedIn() > 800*ms || v.longestStall() > 0 {
				t.Error(v.story())
			}
		})
	}
}

func TestAPlannedHandoverCostsOneDialAndNoStall(t *testing.T) {
	t.Parallel()
	eachVenue(t, "handover", func(t *testing.T, v *venue) {
		v.senders[0] = plan.Sender{Edge: 12, Backup: 11}
		v.run(8 * time.Second)
		if v.wantSettled(); len(v.dials) != 1 || v.longestStall() > 0 {
			t.Errorf("it dialled %v, and had %s", v.dials, v.story())
		}
	})
}

func TestAPhoneThatIsNotWatchingFollowsAHandover(t *testing.T) {
	t.Parallel()
	v := newVenue(t, 1, live(1, 0, 0))
	v.senders[0] = plan.Sender{Edge: 12, Backup: 11}
	if v.run(time.Second); v.links[0].conn != nil || v.links[2].conn == nil {
		t.Errorf("it is not at the new sender alone, after dials to %v", v.dials)
	}
}

// The plan takes 4 s to give the link to its backup.
func TestAFailingEdgeCostsNoStall(t *testing.T) {
	t.Parallel()
	for name, fault := range edgeFaults {
		eachVenue(t, name, func(t *testing.T, v *venue) {
			v.strike(10, fault)
			v.run(4 * time.Second)
			v.senders[0] = plan.Sender{Edge: 11, Backup: 12}
			v.run(8 * time.Second)
			if v.wantSettled(); v.longestStall() > 0 {
				t.Error(v.story())
			}
		})
	}
}

func TestWithNoControllerAPhoneLeavesAnEdgeThatHasLostTheOrigins(t *testing.T) {
	t.Parallel()
	eachVenue(t, "stranded", func(t *testing.T, v *venue) {
		v.senders[len(v.senders)-1].Edge = 10
		v.run(4 * time.Second)
		v.epoch = 0
		v.run(6 * time.Second)
		v.strike(10, func(n *node) { n.origin.Stopped = true })
		if v.run(30 * time.Second); v.longestStall() > time.Second || v.endOf(v.last()) < v.now {
			t.Error(v.story())
		}
	})
}

func TestAPhoneReturnsToASenderThatHasRecovered(t *testing.T) {
	t.Parallel()
	for name, fault := range edgeFaults {
		eachVenue(t, name, func(t *testing.T, v *venue) {
			v.strike(10, fault)
			v.run(5 * time.Second)
			if state := v.status().Paths[0].State; state != plan.Elsewhere && name != "cut from the controllers" {
				t.Errorf("at the backup, it reports the state %v", state)
			}
			v.strike(10, func(n *node) { n.dead, n.paused, n.cut, n.unplanned, n.lie = false, false, false, false, nil })
			v.run(12 * time.Second)
			if v.wantSettled(); v.longestStall() > 0 {
				t.Error(v.story())
			}
		})
	}
}

func TestAPhoneFindsTheThirdEdgeWhenSenderAndBackupFail(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed", "cut off", "corrupt"} {
		eachVenue(t, name, func(t *testing.T, v *venue) {
			v.strike(10, edgeFaults[name])
			v.strike(11, edgeFaults[name])
			if v.run(10 * time.Second); v.longestStall() > 0 {
				t.Error(v.story())
			}
		})
	}
}

// The phone was told of the edges before one was added.
func TestAPhoneGoesToAnAddedEdgeOnceItIsToldWhereThatIs(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 20*time.Second)
	v.links = append(v.links, &node{edge: 13, delay: 8 * ms, kbps: 1900})
	v.start(v.links[3], v.takes...)
	v.senders[0] = plan.Sender{Edge: 13, Backup: 10}
	if v.run(5 * time.Second); !v.status().UnknownEdge || len(v.dials) > 0 {
		t.Errorf("it dialled %v, and its status is %+v", v.dials, v.status())
	}
	v.phone.SetEdges([]plan.EdgeID{10, 11, 12, 13})
	v.run(6 * time.Second)
	if v.wantSettled(); v.status().UnknownEdge || v.longestStall() > 0 {
		t.Error(v.story())
	}
}

func TestAPhoneLeavesAnEdgeThatIsNoLongerListed(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 20*time.Second)
	v.phone.SetEdges([]plan.EdgeID{11})
	v.senders[0] = plan.Sender{Edge: 11, Backup: 11}
	v.strike(10, edgeFaults["killed"])
	v.run(6 * time.Second)
	if v.wantSettled(); v.longestStall() > 0 {
		t.Error(v.story())
	}
}

func TestAFalseSenderCostsNoConnectionThatWorks(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 20*time.Second)
	v.strike(12, edgeFaults["killed"])
	v.links[0].lie = says(func(s *proto.Status) { s.Placement.Edge = 12 })
	v.run(20 * time.Second)
	if v.longestStall() > 0 || v.last().Rung != v.grant.Rung || len(v.dials) > 25 {
		t.Errorf("it dialled %d times in 20 s, and had %s", len(v.dials), v.story())
	}
}

func TestATapAsTheOnlyEdgeGoesSilentStartsAtTheBackup(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed", "paused", "cut off"} {
		v := watchingVenue(t, 1, 20*time.Second)
		v.strike(10, edgeFaults[name])
		v.tap("main")
		if v.run(5 * time.Second); v.startedIn() > 450*ms || v.longestStall() > 0 {
			t.Errorf("%s: %s", name, v.story())
		}
	}
}

// Every packet is lost for a while, and so is every dial that began meanwhile. TCP may be long in trying the old connection again.
func TestAPhonePlaysSoonAfterAGapBetweenRadios(t *testing.T) {
	t.Parallel()
	for gap := 3 * time.Second; gap < 20*time.Second; gap += 730 * ms {
		v := watchingVenue(t, 1, 10*time.Second)
		for _, cut := range []bool{true, false} {
			for _, n := range v.links {
				n.cut = cut
			}
			if cut {
				v.links[0].conn.mute = true
				v.run(gap)
			}
		}
		back, dials, before := v.now, len(v.dials), len(v.played)
		v.run(10 * time.Second)
		if v.wantSettled(); v.played[before].Plays > back+500*ms || dials > int(gap/(150*ms)) {
			t.Errorf("it dialled %d times in a gap of %v, and played %v after it", dials, gap, v.played[before].Plays-back)
		}
	}
}

// roam loses every packet for some time, and all later ones of the connection to the first edge.
func (v *venue) roam(gap time.Duration) {
	v.links[0].conn.mute = true
	for _, n := range v.links {
		n.cut = true
	}
	v.run(gap)
	for _, n := range v.links {
		n.cut = false
	}
}

// The next radio is so crowded that the rest of the segment never comes. To leave it at once would only be to wait for the next one's time.
func TestARoamCostsNoMorePictureThanItsStall(t *testing.T) {
	t.Parallel()
	for played := 10 * time.Second; played < 12*time.Second; played += 200 * ms {
		v, near := newVenue(t, 1, live(1, 0, 0)), says(func(m *proto.Status) { m.LiveDelay = time.Second })
		v.links[0].lie = near
		v.tap("main")
		v.run(played)
		v.roam(1400 * ms)
		begun, stalledAt := v.last(), v.endOf(v.last())
		v.links[0].lie = func(h *hall, message proto.Message) bool {
			if m, video := message.(*proto.Piece); video {
				header, _ := media.ReadHeader(m.Signed)
				return header.Ref.Seq != begun.Ref.Seq
			}
			return near(h, message)
		}
		before := len(v.played)
		v.run(5 * time.Second)
		next := v.played[before]
		if leftOut := time.Duration(next.Number()-begun.Number()-1) * 200 * ms; leftOut > next.Done-stalledAt+300*ms {
			t.Errorf("at %v it left out %v after %v", played, leftOut, next.Done-stalledAt)
		}
	}
}

// The backup has no grant, so a phone that went there would have to dial once more, or begin its next segment at the lowest rung.
func TestAPhoneThatRoamsGoesOnAtItsOwnEdge(t *testing.T) {
	t.Parallel()
	for gap := 1500 * ms; gap < 3*time.Second; gap += 130 * ms {
		v := watchingVenue(t, 1, 10*time.Second)
		v.roam(gap)
		v.watch = func(work phone.Work) {
			if i := slices.IndexFunc(work.Sends, func(s phone.Send) bool { return s.Edge != edges[0] }); i >= 0 {
				t.Errorf("after a gap of %v it wrote to edge %d", gap, work.Sends[i].Edge)
			}
		}
		v.run(10 * time.Second)
		v.wantSettled()
	}
}

func TestANewAddressCostsNoStall(t *testing.T) {
	t.Parallel()
	eachVenue(t, "new address", func(t *testing.T, v *venue) {
		for _, n := range v.links {
			if n.conn != nil {
				n.conn.mute = true
			}
		}
		v.run(8 * time.Second)
		if v.wantSettled(); v.longestStall() > 0 || len(v.dials) > 2*len(v.senders) {
			t.Errorf("it dialled %v, and had %s", v.dials, v.story())
		}
	})
}

// The backup serves no key frame above the lowest rung, so all of that would have to come over the weak path.
func TestATapCountsOnlyOnPathsThatWillServeItsKeyFrame(t *testing.T) {
	t.Parallel()
	v := newVenue(t, 2, live(1, 0, 0))
	v.at(phone.Route{Link: 1, Edge: 11}).kbps = 190
	v.phone.Move(v.now, []phone.Reach{{SignalKbps: 20_000, Shared: true}, {Link: 1, SignalKbps: 200, Shared: true}})
	v.tap("main")
	v.run(10 * time.Second)
	v.strike(10, edgeFaults["killed"])
	v.run(400 * ms)
	v.tap("main")
	if v.run(3 * time.Second); v.startedIn() > 100*ms {
		t.Error(v.story())
	}
}

// renamed has an edge call a link by another number.
func renamed(from, to plan.LinkID) lie {
	return says(func(s *proto.Status) {
		s.Placement.Link = to
		for i, share := range s.Granted.Grant.Split {
			if share.Link == from {
				s.Granted.Grant.Split[i].Link = to
			}
		}
	})
}

func TestARoamNeedsNoDial(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 20*time.Second)
	v.links[0].lie = renamed(0, 700)
	v.run(10 * time.Second)
	if v.wantSettled(); len(v.dials) > 0 || v.longestStall() > 0 || v.status().Paths[0].Link != 700 {
		t.Errorf("it dialled %v, reports %v, and had %s", v.dials, v.status().Paths, v.story())
	}
}

// One edge has heard of a roam, and the other has not.
func TestEdgesThatEachNameTheOtherCauseOneDial(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 20*time.Second)
	v.links[0].lie = says(func(s *proto.Status) { s.Placement.Edge = 11 })
	if v.run(5 * time.Second); len(v.dials) != 1 || v.longestStall() > 0 {
		t.Errorf("it dialled %v, and had %s", v.dials, v.story())
	}
}

func TestTwoAddressesOnOneLinkAreOnePath(t *testing.T) {
	t.Parallel()
	v := newVenue(t, 2, live(1, 0, 0))
	v.senders[1].Edge, v.grant.Split = 10, []plan.Share{{Kbps: 240}}
	second := v.at(phone.Route{Link: 1, Edge: 10})
	second.lie = renamed(1, 0)
	v.run(2 * time.Second)
	v.tap("main")
	v.run(10 * time.Second)
	v.links[0].kbps, second.kbps = 150, 150
	if v.run(10 * time.Second); bytesBy(v.played)[1] > 0 || len(v.status().Paths) != 1 {
		t.Errorf("the paths brought %v, and it reports %v", bytesBy(v.played), v.status().Paths)
	}
}

func TestAPhoneFindsTheOneEdgeThatHasTheControllers(t *testing.T) {
	t.Parallel()
	eachVenue(t, "two edges are cut from them", func(t *testing.T, v *venue) {
		for _, n := range v.links {
			n.unplanned, n.cut = n.edge != 12, n.id == 1 // and any second link is dead
			v.senders[n.id].Edge, v.senders[n.id].Backup = 12, 12
		}
		v.run(10 * time.Second)
		if v.links[2].conn == nil || v.last().Rung != v.grant.Rung || v.longestStall() > 0 {
			t.Error(v.story())
		}
	})
}

func TestWithNoControllersAPhoneSeldomLooksForThem(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 3, 10*time.Second)
	v.epoch = 0
	if v.run(time.Minute); len(v.dials) > 10 || v.longestStall() > 0 {
		t.Errorf("it dialled %v, and had %s", v.dials, v.story())
	}
	v.epoch = 3
	v.run(6 * time.Second)
	v.wantSettled()
}

func TestWithNoControllersAPhoneLeavesAnEdgeThatHasLostTheOrigins(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 10*time.Second)
	v.epoch = 0
	v.run(6 * time.Second)
	v.links[0].origin.Stopped = true
	if v.run(20 * time.Second); v.longestStall() > time.Second {
		t.Error(v.story())
	}
}

// A third of the hall's paths end with an edge, and the other two must shake hands for them all while they send.
func TestPhonesWithAnotherPathSpreadTheirDialsWhenAnEdgeDies(t *testing.T) {
	t.Parallel()
	const phones, step = 40, 250 * ms
	var taken [14]int
	refused := 0
	for seed := range uint32(phones) {
		v := newVenue(t, 2, live(1, 0, 0))
		v.phone = phone.New(phone.Config{Checker: countingChecker{opened: &v.opened}, Edges: edges, Seed: seed * 2654435761})
		v.phone.Move(v.now, []phone.Reach{{Link: 0, SignalKbps: 2000, Shared: true}, {Link: 1, SignalKbps: 2000, Shared: true}})
		v.work()
		v.tap("main")
		v.run(10 * time.Second)
		v.strike(10, edgeFaults["killed"])
		for i := range taken {
			v.dials = nil
			v.run(step)
			for _, to := range v.dials {
				if to.Edge == 10 {
					refused++
				} else {
					taken[i]++
				}
			}
		}
		if v.links[1].conn == nil || v.longestStall() > 0 {
			t.Errorf("seed %d: at the backup: %v; %s", seed, v.links[1].conn != nil, v.story())
		}
	}
	if slices.Max(taken[:]) > phones/3 || refused > 4*phones {
		t.Errorf("%d phones dialled the dead edge %d times, and the others so often in each %v: %v", phones, refused, step, taken)
	}
}

// At a goal a busy edge answers late, and so does every other that the phone reaches.
func TestAnEdgeThatAnswersATapLateCostsNoDial(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 20*time.Second)
	v.strike(10, edgeFaults["paused"])
	v.tap("main")
	v.run(150 * ms)
	v.strike(10, func(n *node) { n.paused = false })
	if v.run(3 * time.Second); len(v.dials) > 0 || v.startedIn() > 400*ms {
		t.Errorf("it dialled %v, and had %s", v.dials, v.story())
	}
}

// Every phone in the hall loses its plans at once, as after the whole venue has stood still.
func TestASlowElectionCostsNoDial(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 2, 20*time.Second)
	epoch := v.epoch
	v.epoch = 0
	v.run(plan.GrantLife + 1200*ms)
	v.epoch = epoch + 1
	v.run(6 * time.Second)
	if v.wantSettled(); len(v.dials) > 0 {
		t.Errorf("it dialled %v", v.dials)
	}
}

// The edge has been taken out of the venue, and runs on. It names no sender from one plan to the next, and its successor answers within a second.
func TestAPhoneLeavesAnEdgeThatHasBeenRemoved(t *testing.T) {
	t.Parallel()
	eachVenue(t, "removed", func(_ *testing.T, v *venue) {
		v.senders[0] = plan.Sender{Edge: 11, Backup: 12}
		v.strike(10, func(n *node) { n.unplanned, n.lie = true, says(func(s *proto.Status) { s.Placement = nil }) })
		v.run(20 * time.Second)
		v.wantSettled()
	})
}

// The phone has looked for plans at every edge, and rests. Then one names another sender, which may be the edge that it tried last.
func TestAPhoneThatHasGivenUpLookingFollowsTheFirstPlan(t *testing.T) {
	t.Parallel()
	for _, sender := range edges[1:] {
		for away := 8 * time.Second; away <= 12*time.Second; away += 2 * time.Second {
			v := watchingVenue(t, 1, 3*time.Second)
			v.epoch = 0
			v.run(away)
			v.epoch, v.senders[0].Edge, v.senders[0].Backup = 3, sender, edges[0]
			if v.run(2 * time.Second); v.links[0].conn != nil {
				t.Errorf("after %v with no plan, it has not gone to edge %d", away, sender)
			}
			v.run(6 * time.Second)
			v.wantSettled()
		}
	}
}

func TestPhonesWithVideoInHandDialAfterThoseWhoseFansWait(t *testing.T) {
	t.Parallel()
	const phones = 20
	for _, taps := range []bool{false, true} {
		early := 0
		for seed := range uint32(phones) {
			v := newVenue(t, 1, live(1, 0, 0))
			v.phone = phone.New(phone.Config{Checker: countingChecker{opened: &v.opened}, Edges: edges, Seed: seed * 2654435761})
			v.phone.Move(v.now, []phone.Reach{{Link: 0, SignalKbps: 2000, Shared: true}})
			v.work()
			v.tap("main")
			v.run(10 * time.Second)
			v.strike(10, edgeFaults["killed"])
			if v.run(20 * ms); taps {
				v.tap("main")
			}
			if v.run(100 * ms); v.links[1].conn != nil {
				early++
			}
			if v.run(4 * time.Second); v.links[1].conn == nil || v.longestStall() > 0 {
				t.Errorf("seed %d: at the backup: %v; %s", seed, v.links[1].conn != nil, v.story())
			}
		}
		if taps && early < phones || !taps && early > phones/4 {
			t.Errorf("if taps is %v, %d phones of %d dial at once", taps, early, phones)
		}
	}
}

// On a jammed radio every packet waits, TCP's answer to a dial too.
func TestAPhoneBehindAQueueReachesItsSenderAtTheFirstDial(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 10*time.Second)
	for delay := 20 * ms; delay <= 180*ms; delay += 20 * ms {
		for _, n := range v.links {
			n.delay, n.synAck, n.handshake = delay, 2*delay, 4*delay
		}
		v.run(time.Second)
	}
	v.dials, v.senders[0] = nil, plan.Sender{Edge: 12, Backup: 11}
	v.run(10 * time.Second)
	if v.wantSettled(); len(v.dials) != 1 {
		t.Errorf("it dialled %v", v.dials)
	}
}
