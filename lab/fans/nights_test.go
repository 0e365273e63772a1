package fans

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestNightCalm(t *testing.T) { begin(t, fansSetup{}).end() }

// Links fail in each way, some while the leader does.
func TestNightLinks(t *testing.T) {
	n := begin(t, fansSetup{})
	together(func() { n.fail("empty", "L0", 0.3) }, func() { n.fail("pause", n.leader(), 4) })
	n.wait(6)
	n.fail("pause", "L2", 25)
	n.wait(6)
	together(func() { n.wait(0.4); n.fail("empty", "L1", 0.1) }, func() { n.fail("empty", n.leader(), 3) })
	n.wait(6)
	n.fail("pause", "L3", 1.5+2*n.rng.Float64())
	n.wait(6)
	n.fail("starve", "L0", 14)
	n.wait(6)
	n.failAll("empty", 'L', 3)
	n.end()
}

// Every node is restarted in turn, and then every link reloads.
func TestNightUpgrade(t *testing.T) {
	n := begin(t, fansSetup{})
	from := n.now()
	for _, name := range slices.Concat(n.names('c'), n.names('o'), n.names('L')) {
		together(func() { n.fail("restart", name, 0) }, func() {
			if n.wait(0.7); name == "L0" {
				_, ticket, address := n.newFan()
				_, text, _ := fansGet(n.ctx, n.web(address), n.url(name)+"/hls/"+ticket+"/main/steering.json")
				if !strings.Contains(text, `"PATHWAY-PRIORITY":["link-1","link-3","link-0"]`) {
					n.breach("P53", "a link that is stopping steers so: %.120s", text)
				}
			}
		})
		n.wait(4)
	}
	n.signal(syscall.SIGHUP, n.names('L')...)
	n.wait(3)
	if longest, who := fansLongestStall(n.live, from, n.now()); longest > 0.1 {
		n.breach("P71", "%s", who)
	}
	n.end()
}

// The controllers are away for a minute, in which a link restarts and a replay is cut. Then they come and go.
func TestNightWithoutControllers(t *testing.T) {
	n := begin(t, fansSetup{})
	together(func() { n.failAll("kill", 'c', 60) }, func() {
		n.wait(15)
		n.fail("empty", "L1", 2)
		n.wait(10)
		rig.Must(t, n.cutReplay("main", "second", 8))
	})
	n.wait(12)
	for range 8 {
		n.failAll("pause", 'c', 7+2*n.rng.Float64())
		n.wait(5 + 2*n.rng.Float64())
	}
	n.end()
}

// The encoder restarts, numbers from 0, drops its camera, and is away for long.
func TestNightEncoder(t *testing.T) {
	n := begin(t, fansSetup{})
	for _, gap := range []float64{0.3, 0.6, 1} {
		n.restartEncoder(gap)
		n.wait(2 + 2*n.rng.Float64())
	}
	n.restartEncoder(0.5, 0)
	for _, away := range []float64{0.5, 7} {
		over := n.trouble("main")
		n.main.drops <- away
		n.wait(away + 0.4)
		over()
		n.wait(10)
	}
	n.restartEncoder(35)
	n.end()
}

// Origins fail one at a time, with a replay cut meanwhile.
func TestNightOneOrigin(t *testing.T) {
	n := begin(t, fansSetup{})
	for i, how := range []string{"empty", "pause", "cut", "starve"} {
		together(func() { n.fail(how, n.names('o')[i%2], 8) }, func() {
			n.wait(2)
			rig.Must(t, n.cutReplay("main", "while-"+how, 6))
		})
		n.wait(6)
	}
	mend := n.narrow(n.names('L'), []string{"o0"}, 1500)
	n.note("o0 sends only 1.5 Mbit/s")
	n.wait(20)
	mend()
	n.end()
}

// Both origins restart while the encoders run on.
func TestNightBothOrigins(t *testing.T) {
	n := begin(t, fansSetup{})
	n.failAll("kill", 'o', 1)
	n.wait(30)
	n.failAll("pause", 'o', 5)
	for range 3 {
		n.wait(12)
		n.failAll("kill", 'o', 3+n.rng.Float64())
	}
	n.wait(15)
	n.end()
}

// The origins and the encoders lose power together, and the origins are back first.
func TestNightMachineRoom(t *testing.T) {
	n := begin(t, fansSetup{})
	over := n.trouble("origins")
	n.main.stop()
	n.side.stop()
	n.failAll("kill", 'o', 2)
	n.wait(4)
	n.main, n.side = n.film("main"), n.film("side")
	over()
	n.wait(10)
	n.end()
}

// The encoders are cut from both origins for a while, which leaves a hole in their takes.
func TestNightHole(t *testing.T) {
	n := begin(t, fansSetup{})
	over, mend := n.trouble("origins"), n.cut([]string{node.EncoderFolder}, n.names('o'))
	n.wait(9)
	mend()
	over()
	n.wait(20)
	n.end()
}

// Replays are withdrawn while fans watch them and links fail, and then a camera is.
func TestNightWithdrawals(t *testing.T) {
	n := begin(t, fansSetup{})
	watchers := []*fansPhone{n.phone("L0", "L1"), n.phone("L1", "L2"), n.phone("L2", "L3")}
	for i, how := range []string{"", "pause", "kill", "cut"} {
		name := fmt.Sprint("wrong-", i)
		rig.Must(t, n.cutReplay("main", name, 20))
		for _, p := range watchers {
			p.tap(name)
		}
		n.wait(1.5)
		var at float64
		together(func() { n.fail(how, "L1", 6) }, func() {
			n.wait(0.5)
			n.trouble("withdrawal of " + name)
			rig.Must(t, n.withdraw(name))
			at = n.now()
		})
		n.wait(10)
		for _, p := range watchers {
			all := p.history()
			if v := all[len(all)-1]; v.end == 0 || len(v.parts) == 0 || v.parts[len(v.parts)-1].came > at+7 {
				n.breach("P30", "%s on %v: %s was withdrawn at %.2f s, and its viewing ended at %.2f s after %d parts", p.name, p.links, name, at, v.end, len(v.parts))
			}
		}
		for _, link := range n.names('L') {
			_, ticket, from := n.newFan()
			feeds, _ := n.feeds(n.web(from), link)
			for _, feed := range []string{name, name + ".side"} {
				status, _, _ := fansGet(n.ctx, n.web(from), n.url(link)+"/hls/"+ticket+"/"+feed+"/0/0.m4s")
				if status != http.StatusNotFound || slices.ContainsFunc(feeds, func(f discovery.Feed) bool { return f.Name == name }) {
					n.breach("P30", "%s still lists %s, or answers %d for it", link, feed, status)
				}
			}
		}
	}
	for range 3 {
		from, over := n.now(), n.trouble("main")
		rig.Must(t, n.withdraw("main"))
		n.wait(1)
		over()
		n.wait(9 + 2*n.rng.Float64())
		longest, who := fansLongestStall(slices.Concat(n.live, n.rewound), from, n.now())
		if n.note("the camera was withdrawn at %.2f s, and the longest stall was %.2f s: %s", from, longest, who); longest > 4.5 {
			n.breach("P31", "the camera was withdrawn at %.2f s: %s", from, who)
		}
	}
	n.end()
}

// Phones, gateways and the players behind gateways are stopped for seconds on end.
func TestNightStoppedPhones(t *testing.T) {
	n := begin(t, fansSetup{})
	for i, p := range slices.Concat(n.live[:12], n.rewound, n.restless[:3]) {
		p.mu.Lock()
		p.freeze = []float64{1, 3, 7, 12, 20, 40}[i%6]
		p.mu.Unlock()
	}
	n.gateways[1].mu.Lock()
	n.gateways[1].freeze = 20
	n.gateways[1].mu.Unlock()
	over := n.trouble(n.gateways[0].name)
	n.fail("pause", n.gateways[0].name, 9)
	over()
	n.wait(35)
	n.end()
}

// One link's backhaul carries less than it must fetch for the others.
func TestNightSlowRelay(t *testing.T) {
	n := begin(t, fansSetup{})
	over := n.trouble("L0")
	for _, kbps := range []plan.Kbps{1000, 500, 250} {
		n.note("L0 gets only %d kbit/s from the origins", kbps)
		mend := n.narrow([]string{"L0"}, n.names('o'), kbps)
		n.wait(25)
		mend()
	}
	over()
	n.end()
}

// One link loses the origins, then all of its backhaul but the controllers, and then only the controllers.
func TestNightStrandedLink(t *testing.T) {
	n := begin(t, fansSetup{})
	for _, lost := range [][]string{n.names('o'), slices.Concat(n.names('o'), n.names('L')), n.names('c')} {
		n.note("L0 loses %v", lost)
		over, mend := n.trouble("L0"), n.cut([]string{"L0"}, lost)
		n.wait(30)
		mend()
		over()
		n.wait(8)
	}
	n.end()
}

// The origins' wires carry three times what they usually send, and both stand still for 2 s.
func TestNightSlowOrigins(t *testing.T) {
	n := begin(t, fansSetup{links: 8})
	usual := n.originKbps(8)
	for _, origin := range n.names('o') {
		n.narrow(n.names('L'), []string{origin}, usual*3/2)
	}
	n.note("the origins sent %d kbit/s together, and each may now send half as much again. They then sent %d", usual, n.originKbps(12))
	n.failAll("pause", 'o', 2)
	for range 4 {
		n.note("the origins sent %d kbit/s", n.originKbps(8))
	}
	n.end()
}

// Some fans tap each replay as soon as it is listed, at the standard rates.
func TestNightNewReplays(t *testing.T) {
	n := begin(t, fansSetup{ladder: plan.Ladder{800, 1400, 2400, 4000}, linkKbps: 30_000})
	keen := []*fansPhone{n.phone("L0", "L1"), n.phone("L1", "L2", "L3"), n.phone("L3")}
	for i := range 14 {
		name, pressed := fmt.Sprint("goal-", i), n.now()
		all := []func(){func() { rig.Must(t, n.cutReplay("main", name, 16)) }}
		for _, p := range keen {
			all = append(all, func() {
				for version := ""; n.now() < pressed+3; {
					_, text, _ := fansGet(n.ctx, p.web, n.url(p.links[0])+"/v1/feeds?after="+version)
					if version = strings.Split(text+`"""`, `"`)[3]; strings.Contains(text, `"`+name+`"`) {
						p.tap(name)
						return
					}
				}
				n.breach("P59", "%s is not listed 3 s after the press", name)
			})
		}
		together(all...)
		n.until(pressed + 3 + n.rng.Float64())
		longest, who := fansLongestStall(keen, pressed, n.now())
		if n.note("%s: pressed at %.2f s, and the longest wait was %.2f s: %s", name, pressed, longest, who); longest > 0.6 {
			n.breach("P32", "%s was cut at %.2f s: %s", name, pressed, who)
		}
	}
	n.end()
}

// Anything fails, in an order drawn from the seed, but never two links, two origins or two controllers at once.
func TestNightRandom(t *testing.T) {
	n := begin(t, fansSetup{})
	stream := func(number uint64, do func(*rand.Rand)) func() {
		return func() {
			for rng := rand.New(rand.NewPCG(*seed, 1000+number)); n.now() < 130; n.wait(5 + 8*rng.Float64()) {
				do(rng)
			}
		}
	}
	pick := func(rng *rand.Rand, all ...string) string { return all[rng.IntN(len(all))] }
	cuts := 0
	together(
		stream(0, func(rng *rand.Rand) {
			n.fail(pick(rng, "kill", "empty", "pause", "starve"), pick(rng, n.names('L')...), 12*rng.Float64())
		}),
		stream(1, func(rng *rand.Rand) { n.fail(pick(rng, "kill", "empty", "pause", "cut"), n.leader(), 6*rng.Float64()) }),
		stream(2, func(rng *rand.Rand) {
			how, name := pick(rng, "kill", "empty", "pause", "cut"), pick(rng, "o0", "o1")
			if how == "empty" { // until the other has copied the replays, this would be the loss of both disks
				n.within(20, "P70", "both origins are ready", n.ready("o0", "o1"))
			}
			n.fail(how, name, 8*rng.Float64())
		}),
		stream(3, func(rng *rand.Rand) {
			cuts++
			if err := n.cutReplay(pick(rng, "main", "side"), fmt.Sprint("play-", cuts), 4+rng.IntN(10)); err != nil {
				n.note("no replay: %v", err)
			}
		}),
	)
	n.end()
}

// One connection between two kinds of node fails at a time, for long.
func TestNightPartitions(t *testing.T) {
	n := begin(t, fansSetup{})
	encoder, o0, o1 := []string{node.EncoderFolder}, []string{"o0"}, []string{"o1"}
	for i, cut := range [][2][]string{{encoder, o1}, {n.names('L'), o0}, {n.names('o'), n.names('o')}, {n.names('L'), n.names('L')}} {
		n.note("%v cannot reach %v", cut[0], cut[1])
		mend := n.cut(cut[0], cut[1])
		n.wait(6)
		rig.Must(t, n.cutReplay("main", fmt.Sprint("apart-", i), 8))
		n.wait(12)
		mend()
		n.wait(4)
	}
	n.end()
}

// Screens are 1 s behind the camera, and links and leaders fail.
func TestNightNearLive(t *testing.T) {
	n := begin(t, fansSetup{liveDelay: 1})
	for i, how := range []string{"kill", "pause", "empty", "pause"} {
		together(func() { n.fail(how, n.names('L')[i], 13) }, func() { n.fail(how, n.leader(), 3) }, func() { n.fail(how, n.names('o')[i%2], 4) })
		n.wait(5)
	}
	n.end()
}

// A second encoder takes a feed over, and the first has it back when the second stops.
func TestNightTwoEncoders(t *testing.T) {
	n := begin(t, fansSetup{})
	over := n.trouble("main")
	second := n.film("main")
	n.wait(1)
	over()
	n.wait(15)
	over = n.trouble("main")
	second.stop()
	n.wait(6.5)
	over()
	n.wait(10)
	n.end()
}

// Gateways play whole replays, their angles and one replay twice, while a link fails.
func TestNightGatewayReplays(t *testing.T) {
	n := begin(t, fansSetup{})
	rig.Must(t, n.cutReplay("main", "long", 24))
	feeds, err := n.feeds(n.web(nil), "L0")
	rig.Must(t, err)
	long := feeds[slices.IndexFunc(feeds, func(f discovery.Feed) bool { return f.Name == "long" })]
	players := map[*fansPhone]int{n.gateway("long", "L0", "L1"): long.EndMs, n.gateway(long.Angles[0].Name, "L1", "L2"): long.Angles[0].EndMs}
	n.wait(3)
	n.fail("pause", "L1", 12)
	n.wait(15)
	for p, endMs := range players {
		if v := p.history()[0]; len(v.parts) != endMs/200 || v.end == 0 {
			n.breach("P55", "%s gave %d parts of %s, which has %d, and ended at %.2f s", p.name, len(v.parts), v.feed, endMs/200, v.end)
		}
		n.phones = slices.DeleteFunc(n.phones, func(other *fansPhone) bool { return other == p }) // their stream does not say that it is a replay's
	}
	_, address := n.startGateway("L2", "L3")
	for range 2 {
		for text := ""; !strings.Contains(text, "ENDLIST") && n.wait(0.5); {
			_, text, _ = fansGet(n.ctx, http.DefaultClient, address+"/first/index.m3u8")
		}
	}
	full := media.ID{Feed: long.Name, Take: long.Take}.String()
	if status, text, _ := fansGet(n.ctx, http.DefaultClient, address+"/"+full+"/index.m3u8"); status != http.StatusOK {
		n.breach("P28", "the gateway answers a replay's full name with %d: %s", status, text)
	}
	n.end()
}

// More fans come than the links can carry at the lowest rung, and then half of them leave.
func TestNightOverfull(t *testing.T) {
	nightly(t)
	h := fansOpen(t, fansSetup{links: 2, linkKbps: 10_000, ladder: plan.Ladder{800, 1400}})
	h.film("main")
	h.until(5)
	first := h.seat(16, "main")
	h.until(18)
	late := h.seat(16, "main")
	h.until(45)
	if longest, who := fansLongestStall(first, 17, 45); longest > 1 {
		h.breach("P41", "one who was watching stalled: %s", who)
	}
	for _, p := range first {
		p.tap("")
	}
	h.until(58)
	if longest, who := fansLongestStall(late, 51, 58); longest > 1 {
		h.breach("P41", "a newcomer still waits, though there is room: %s", who)
	}
	h.verdict()
}
