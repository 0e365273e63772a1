package fans

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// linkFaults are the ways in which L0 is lost while fans tap. One that is cut off still answers them, with the cameras that it last heard of.
var linkFaults = []string{"kill", "pause", "cut"}

// tapsNight has fans who stay on a camera, and fans who tap: each reaches L0 and one other link.
func tapsNight(t *testing.T) (n *night, tappers []*fansPhone) {
	nightly(t)
	n = &night{fansHall: fansOpen(t, fansSetup{links: 3, ladder: plan.Ladder{200, 350}}), rng: rand.New(rand.NewPCG(*seed, 118))}
	n.main, n.side = n.film("main"), n.film("side")
	n.until(5)
	n.live = n.seat(6, "main")
	for i := range 8 {
		tappers = append(tappers, n.phone("L0", n.names('L')[1+i%2]))
	}
	n.until(16)
	return n, tappers
}

// tapAll has each phone tap at a moment of its own within so many seconds, and two more that are opened only then.
func (n *night) tapAll(phones []*fansPhone, feed string, seconds float64) []*fansPhone {
	phones = append(slices.Clone(phones), nil, nil)
	var all []func()
	for i := range phones {
		after := seconds * n.rng.Float64()
		all = append(all, func() {
			if n.wait(after); phones[i] == nil {
				phones[i] = n.phone("L0", "L1")
			}
			phones[i].tap(feed)
		})
	}
	together(all...)
	return phones
}

// judgeTaps wants each phone's last tap to have played within a second of a given time or of the tap, and not to have stalled since.
// If a run of the encoder is given, it must show that run's pictures, and no old ones.
func (n *night) judgeTaps(promise, amid string, phones []*fansPhone, since float64, run int) {
	var slowest float64
	for _, p := range phones {
		all := p.history()
		v := all[len(all)-1]
		start := v.waits()[0].to
		took := start - max(v.from, since)
		if slowest = max(slowest, took); took > 1 {
			n.breach(promise, "%s: %s on %v tapped %s at %.2f s, and waited until %.2f s", amid, p.name, p.links, v.feed, v.from, start)
		} else if longest, who := fansLongestStall([]*fansPhone{p}, max(start, since+1), n.now()); longest > 1 {
			n.breach(promise, "%s: after its tap at %.2f s, %s", amid, v.from, who)
		}
		if run > 0 && len(v.parts) > 0 {
			first := v.parts[0]
			if age := first.came - n.filmedAt(first.source); first.source.run != run || age > 8 {
				n.breach("P118", "%s: %s on %v tapped at %.2f s, and began with %+v, %.1f s old. The camera is in run %d", amid, p.name, p.links, v.from, first.source, age, run)
			}
		}
	}
	n.note("%s: the slowest of %d taps took %.3f s", amid, len(phones), slowest)
}

// idle has so many of the phones watch another camera and the others nothing, so that the next taps find both kinds.
func idle(phones []*fansPhone, watching int) {
	for i, p := range phones {
		p.tap(map[bool]string{true: "side"}[i < watching])
	}
}

// Fans tap a camera while one of their links is lost in each way, and one origin in each way. They do so again after its encoder has restarted.
func TestNightTaps(t *testing.T) {
	n, tappers := tapsNight(t)
	run := 1
	for _, link := range linkFaults {
		for _, origin := range []string{"", "kill", "pause", "cut"} {
			name, restart := n.names('o')[n.rng.IntN(2)], [][]int{nil, {0}}[n.rng.IntN(2)]
			amid := fmt.Sprintf("%s L0, %q %s", link, origin, name)
			together(func() { n.fail(link, "L0", 20) }, func() { n.fail(origin, name, 20) }, func() {
				tapped := n.tapAll(tappers, "main", 3)
				n.wait(5)
				n.judgeTaps("P119", amid, tapped, 0, run)
				idle(tapped, 4)
				over := n.trouble("main")
				n.main.stop()
				n.wait(0.3)
				n.main = n.film("main", restart...)
				run = n.runs
				over()
				n.wait(2.5) // the new take has a whole segment
				tapped = n.tapAll(tappers, "main", 3)
				n.wait(5)
				n.judgeTaps("P119", amid+", a new take", tapped, 0, run)
				idle(tapped[len(tappers):], 0)
			})
			n.wait(1)
			idle(tappers, 4)
			n.wait(4)
		}
	}
	n.end()
}

// With both origins lost and a link too, fans tap a replay that is in the caches, and then a camera. The origins return before the link does.
func TestNightTapsWithoutOrigins(t *testing.T) {
	n, tappers := tapsNight(t)
	rig.Must(t, n.cutReplay("main", "goal", 8))
	n.keepCached("goal", n.names('L')...)
	run := 1
	for i, link := range slices.Concat(linkFaults, linkFaults) {
		origins := []string{"kill", "pause"}[i%2]
		amid := fmt.Sprintf("%s L0, %s both origins", link, origins)
		together(func() { n.fail(link, "L0", 24) }, func() { n.failAll(origins, 'o', 13) }, func() {
			back := n.now() + 13
			n.wait(2)
			tapped := n.tapAll(tappers, "goal", 3)
			n.wait(4)
			n.judgeTaps("P120", amid+", a replay", tapped, 0, 0)
			idle(tapped, 0)
			if i >= len(linkFaults) {
				n.main.stop()
				n.main = n.film("main")
				run = n.runs
			}
			tapped = n.tapAll(tappers, "main", 3)
			n.until(back + 10)
			n.judgeTaps("P119", amid+", a camera once they are back", tapped, back+afterOutageS, 0)
			for _, p := range tapped {
				all := p.history()
				if parts := all[len(all)-1].parts; len(parts) > 0 && parts[len(parts)-1].source.run != run {
					n.breach("P26", "%s: %s is still given %+v, and the camera is in run %d", amid, p.name, parts[len(parts)-1].source, run)
				}
			}
			idle(tapped, 0)
		})
		idle(tappers, 4)
		n.wait(6)
	}
	n.end()
}
