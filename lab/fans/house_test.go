package fans

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

var (
	// nights checks the promises against real processes; no gain was measured. It is off because each night takes minutes. Turn it on
	// before a release (journal/promise-checks.md).
	nights = flag.Bool("nights", false, "play the nights, which take a few minutes and two cores each, as make promises does")
	seed   = flag.Uint64("seed", 1, "draws the fans' moves in the nights, the moments of faults, and all of the random night")
)

// nightly begins each night's test.
func nightly(t *testing.T) {
	if !*nights {
		t.Skip("needs -nights, as make promises gives")
	}
	t.Parallel()
}

// night is a hall with two cameras and a mixed house: fans who stay live, fans who have rewound, fans who cannot sit still,
// stock players and gateways.
type night struct {
	*fansHall
	rng                     *rand.Rand
	main, side              *fansCamera
	live, rewound, restless []*fansPhone
	gateways                []*fansPhone
}

// begin returns at about 26 s, when those who have rewound are steady.
func begin(t *testing.T, s fansSetup) *night {
	nightly(t)
	n := &night{fansHall: fansOpen(t, s), rng: rand.New(rand.NewPCG(*seed, 0))}
	n.main = n.film("main")
	n.wait(0.7)
	n.side = n.film("side")
	n.until(5)
	n.live, n.rewound, n.restless = n.seat(6*n.links, "main", "side"), n.seat(n.links, "main"), n.seat(2*n.links, "main", "side")
	for _, link := range []string{"L0", "L2"} {
		n.stock(link, "main", "granted", true)
		n.stock(link, "main", "granted", false)
	}
	n.stock("L1", "main", "0", true)
	n.stock("L3", "side", "2", false)
	n.gateways = []*fansPhone{n.gateway("main", "L0", "L1"), n.gateway("main", "L2", "L3")}
	n.until(14)
	rig.Must(t, n.cutReplay("main", "first", 10))
	for i, p := range n.rewound {
		p.rewind(6+float64(i%4), []viewer.Speed{viewer.FullSpeed, viewer.FullSpeed, viewer.FullSpeed, viewer.HalfSpeed}[i%4])
	}
	for i, p := range n.restless {
		n.work.Go(func() { n.fidget(p, rand.New(rand.NewPCG(*seed, uint64(1+i)))) })
	}
	n.until(25 + 2*n.rng.Float64())
	return n
}

// end lets the hall calm down, and judges.
func (n *night) end() {
	n.t.Helper()
	n.wait(16)
	n.judge()
}

type angle struct {
	name  string
	take  media.Take
	dates media.Dates
	endMs int
}

// anglesOf groups a list of feeds by what they show: the cameras first, and then each replay.
func anglesOf(feeds []discovery.Feed) [][]angle {
	groups := [][]angle{nil}
	for _, f := range feeds {
		if a := (angle{f.Name, f.Take, f.Dates, f.EndMs}); f.Length == 0 {
			groups[0] = append(groups[0], a)
		} else {
			groups = append(groups, []angle{a})
		}
		for _, a := range f.Angles {
			groups[len(groups)-1] = append(groups[len(groups)-1], angle{a.Name, a.Take, a.Dates, a.EndMs})
		}
	}
	return groups
}

// fidget taps, rewinds, slows down, pauses and changes angle every few seconds.
func (n *night) fidget(p *fansPhone, rng *rand.Rand) {
	for n.wait(1 + 5*rng.Float64()) {
		feeds, err := n.feeds(p.web, p.links...)
		groups, v, cue := anglesOf(feeds), p.viewing(), p.Showing()
		if err != nil || len(groups[0]) == 0 {
			continue
		}
		is := func(a angle) bool { return a.name == v.feed && a.take == cue.Take }
		g := slices.IndexFunc(groups, func(group []angle) bool { return slices.ContainsFunc(group, is) })
		switch move := rng.IntN(7); {
		case move == 0 || g < 0 || p.Status().Ended:
			p.tap(groups[0][rng.IntN(len(groups[0]))].name)
		case move == 1 && len(groups) > 1:
			p.tap(groups[1+rng.IntN(min(2, len(groups)-1))][0].name)
		case move == 2:
			p.rewind(12*rng.Float64(), viewer.FullSpeed)
		case move == 3:
			p.rewind(0, viewer.Speed(1+rng.IntN(2)))
		case move == 4:
			p.tap("")
			n.wait(4 * rng.Float64())
			cue.Live = false
			p.seek(v.feed, cue, 0)
		default:
			from, to := groups[g][slices.IndexFunc(groups[g], is)], groups[g][rng.IntN(len(groups[g]))]
			there := viewer.Across(cue, from.dates, to.dates, to.take)
			n.mu.Lock()
			source := n.reels.sourceAt(media.ID{Feed: media.ParseID(from.name).Feed, Take: from.take}, media.Position(cue.At/media.PartTime))
			n.mu.Unlock()
			if filmed := n.filmedAt(source); filmed > 0 && there.At >= 0 && (g == 0 || there.At < time.Duration(to.endMs-200)*time.Millisecond) {
				p.seek(to.name, there, filmed+(cue.At%media.PartTime).Seconds())
			}
		}
	}
}

// fail applies a fault to a node for so many seconds: kill, empty (a kill that loses the disk), pause, cut, restart or starve.
func (n *night) fail(how, name string, seconds float64) {
	n.note("%s %s for %.1f s", how, name, seconds)
	if name[0] == 'L' {
		defer n.trouble(name)()
	}
	others := slices.Concat(n.names('c'), n.names('o'), n.names('L'), []string{node.EncoderFolder})
	switch how {
	case "kill", "empty":
		if n.kill(name); how == "empty" {
			n.Wipe(name)
		}
		n.wait(seconds)
		n.start(name)
	case "restart":
		n.fansHall.end(syscall.SIGTERM, name)
		n.start(name)
		n.AwaitReady(name)
	case "pause":
		n.signal(syscall.SIGSTOP, name)
		n.wait(seconds)
		n.signal(syscall.SIGCONT, name)
	case "starve":
		for end := n.now() + seconds; n.now() < end && n.wait(0.01); n.signal(syscall.SIGCONT, name) {
			n.signal(syscall.SIGSTOP, name)
			n.wait(0.09)
		}
	case "cut":
		defer n.cut([]string{name}, others)()
		defer n.cut(others, []string{name})()
		n.wait(seconds)
	}
}

func together(all ...func()) {
	var running sync.WaitGroup
	for _, f := range all {
		running.Go(f)
	}
	running.Wait()
}

func (n *night) failAll(how string, kind byte, seconds float64) {
	if kind != 'o' { // with no link to hear, no controller plans
		defer n.trouble("controllers")()
	}
	if kind != 'c' {
		defer n.trouble("origins")()
	}
	var all []func()
	for _, name := range n.names(kind) {
		all = append(all, func() { n.fail(how, name, seconds) })
	}
	together(all...)
}

// restartEncoder reports the longest stall that the fans who are live had of it.
func (n *night) restartEncoder(gap float64, firstSeq ...int) {
	from, over := n.now(), n.trouble("main")
	n.main.stop()
	n.wait(gap)
	n.main = n.film("main", firstSeq...)
	over()
	n.wait(8)
	longest, who := fansLongestStall(n.live, from, n.now())
	n.note("the encoder was away for %.1f s from %.2f s, and the longest stall was %.2f s: %s", gap, from, longest, who)
	if gap <= 1 && longest > 3.5 {
		n.breach("P27", "the encoder was away for %.1f s, and the longest stall was %.2f s: %s", gap, longest, who)
	}
}
