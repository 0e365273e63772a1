package fans

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// rungsSince counts, by rung, the segments that a phone's last viewing has asked for since some time.
func (p *fansPhone) rungsSince(from float64) []int {
	rungs, all := make([]int, len(p.h.ladder)), p.history()
	for _, part := range all[len(all)-1].parts {
		if part.Index == 0 && part.requested >= from {
			rungs[part.Ref.Rung]++
		}
	}
	return rungs
}

// Three links in turn are cut from the origins alone, under fans who have no other, and who watch replays that nobody else does.
// One segment in eight can come only from an origin, so each fan gets only so far.
func TestNightLinkWithoutOrigins(t *testing.T) {
	n := smallNight(t, fansSetup{links: 8, ladder: plan.Ladder{200, 600}})
	n.until(28)
	for _, link := range n.names('L')[:3] {
		var fans []*fansPhone
		for i := range 8 {
			rig.Must(t, n.cutReplay("main", fmt.Sprint("play-", link[1:], i), 24))
			fans = append(fans, n.phone(link))
		}
		n.wait(1)
		for i, p := range fans {
			p.tap(fmt.Sprint("play-", link[1:], i))
		}
		n.wait(5)
		from, over, mend := n.now(), n.trouble(link), n.cut([]string{link}, n.names('o'))
		n.wait(10)
		higher := 0
		for _, p := range fans {
			higher += p.rungsSince(from + 2.5)[1]
		}
		if n.note("once %s had heard no origin for 2.5 s, it gave %d more segments above the lowest rung", link, higher); higher == 0 {
			n.breach("P128", "%s gave only the lowest rung while it was cut off", link)
		}
		mend()
		over()
		n.wait(6)
		idle(fans, 0)
	}
	n.end()
}

// Clients are held up for longer than a grant lasts, just as the controllers are lost. Then fans seek, and pause before any picture has come.
func TestNightHeldUpClients(t *testing.T) {
	n := smallNight(t, fansSetup{links: 2})
	for range 3 {
		for _, p := range n.live {
			p.mu.Lock()
			p.freeze = 2 + n.rng.Float64()
			p.mu.Unlock()
		}
		n.failAll("pause", 'c', 6)
		n.wait(8 + n.rng.Float64())
	}
	for range 3 {
		mended := []func(){n.trouble("L0"), n.trouble("L1")}
		n.signal(syscall.SIGSTOP, n.names('L')...)
		for _, p := range n.live {
			sought := p.Showing()
			sought.At, sought.Live = sought.At-time.Duration(3*n.rng.Float64()*float64(time.Second)), false
			p.seek("main", sought, 0)
			n.wait(0.05)
			p.begin(&fansViewing{})
			showing, paused := p.Showing(), p.Pause()
			for _, got := range []viewer.Cue{showing, paused} {
				if got.Take != sought.Take || got.At != sought.At {
					n.breach("P130", "%s sought %+v, and before its first picture is at %+v", p.name, sought, got)
				}
			}
			p.seek("main", paused, 0)
		}
		n.signal(syscall.SIGCONT, n.names('L')...)
		for _, over := range mended {
			over()
		}
		n.wait(5)
	}
	n.end()
}

// Fans wait at full links for longer than a viewing may fall behind. Those who were first then leave one by one, while the leader fails.
func TestNightWaitingFans(t *testing.T) {
	nightly(t)
	n := &night{fansHall: fansOpen(t, fansSetup{links: 2, linkKbps: 8000, ladder: plan.Ladder{800, 1400}}), rng: rand.New(rand.NewPCG(*seed, 135))}
	n.film("main")
	n.until(5)
	first := n.seat(16, "main")
	n.until(18)
	late := n.seat(12, "main")
	n.until(40)
	waiting, from := slices.DeleteFunc(late, func(p *fansPhone) bool { return !p.Status().Waiting }), n.now()
	together(func() { n.wait(9); n.fail("kill", n.leader(), 3) }, func() {
		for _, p := range first {
			p.tap("")
			n.wait(0.5 + 1.5*n.rng.Float64())
		}
	})
	n.wait(10)
	for _, p := range waiting {
		v := p.history()[0]
		waits := v.waits()
		last := waits[0] // of those that are longer than a fan who has a place may wait
		for _, w := range waits {
			if w.to-w.from > 2 {
				last = w
			}
		}
		if last.before == len(v.parts) {
			n.breach("P41", "%s still waits, though there is room", p.name)
			continue
		}
		behind := last.to - n.filmedAt(v.parts[last.before].source) - v.parts[last.before].skip
		again, _ := fansLongestStall([]*fansPhone{p}, last.to, n.now())
		n.note("%s waited from %.2f s to %.2f s, started %.2f s behind the camera, and then stalled for %.2f s at most", p.name, last.from, last.to, behind, again)
		if behind > 5.6 || again > 1 {
			n.breach("P135", "%s started at %.2f s, %.2f s behind the camera, and then stalled for %.2f s", p.name, last.to, behind, again)
		}
	}
	if len(waiting) < 6 {
		t.Errorf("only %d fans waited at %.2f s, which is too few for the night to mean much", len(waiting), from)
	}
	n.verdict()
}
