package fans

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// A busy machine only ever adds delay. So each bound is tried until it is met, and `make delay` tells how often that is.
//
//suite:test cores=4 takes=45s
func TestScreensAreNearTheCameraAndInStep(t *testing.T) {
	h := studio{cameras: []string{"east", "west"}, ladder: plan.Ladder{300}, height: 144, delay: 0.3, passThrough: true, sounds: map[string]int{"west": 2}}.open(t)
	screens := openScreens(t, 3)
	page, neighbour, player := screens[0], screens[1], screens[2]
	atMost := func(what string, mostMs float64, measure func() float64) {
		rig.Eventually(t, func() error {
			ms := measure()
			if t.Logf("%s: %.0f ms", what, ms); ms > mostMs {
				return fmt.Errorf("%s: want at most %.0f ms", what, mostMs)
			}
			return nil
		})
	}
	page.openPage(h)
	neighbour.openPage(h)
	atMost("behind, a second after a tap", 400, func() float64 {
		page.do("tap", "[data-feed=west]")
		page.afterTap()
		h.wait(0.3) // the page changes camera no oftener
		page.do("tap", "[data-feed=east]")
		tapped, _ := page.afterTap()
		return behind(page.pictures(tapped.Add(time.Second), 0.3))
	})
	apart := func(other screen) float64 {
		from := time.Now()
		return math.Abs(behind(other.pictures(from, 1)) - behind(page.pictures(from, 1)))
	}
	atMost("between two pages", 100, func() float64 { return apart(neighbour) })

	_, gateway := h.startGateway("L0")
	open := func(camera string) float64 {
		player.do("hls", gateway+"/"+camera+"/index.m3u8")
		player.afterTap()
		return apart(player)
	}
	atMost("between hls.js and the page", 700, func() float64 { return open("east") })
	h.wait(4)
	atMost("the same, reopened", 700, func() float64 { return open("east") })
	atMost("the same, some seconds after a change of sound", 1500, func() float64 {
		open("west")
		player.do("eval", "hls.audioTrack = 1")
		h.wait(3)
		return apart(player)
	})
	atMost("between hls.js on an edge and the page", 1500, func() float64 {
		_, ticket, _ := h.newFan()
		player.do("hls", h.url("e0")+"/hls/"+ticket+"/west/index.m3u8")
		player.afterTap()
		h.wait(3)
		return apart(player)
	})
}

// readings are the figures of a measurement, by their names.
type readings map[string][]float64

func (r readings) add(name string, ms float64) { r[name] = append(r[name], ms) }

func (r readings) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for _, name := range slices.Sorted(maps.Keys(r)) {
		b.Logf("%-28s median %5.0f ms, from %5.0f to %5.0f: %.0f", name, median(r[name]), slices.Min(r[name]), slices.Max(r[name]), r[name])
	}
}

// follow reads a viewing that has just been begun.
func (r readings) follow(s screen, player string) {
	tapped, first := s.afterTap()
	r.add(player+": first picture", first.At-float64(tapped.UnixMilli()))
	r.add(player+": behind after 1 s", behind(s.pictures(tapped.Add(time.Second), 0.2))) // infinite if it had no picture yet
	pictures := s.pictures(time.UnixMilli(int64(first.At)).Add(time.Second), 4)
	r.add(player+": behind from then", behind(pictures))
	r.add(player+": longest stand", stand(pictures))
}

// BenchmarkDelay is `make delay`. Each turn is a tap on the other camera, or a new hls.js on the gateway, at a random moment.
func BenchmarkDelay(b *testing.B) {
	for _, s := range []studio{{delay: 0.3, passThrough: true}, {delay: 0.4}, {delay: 2.5, passThrough: true}} {
		s.cameras, s.ladder, s.height = []string{"east", "west"}, plan.Ladder{1400}, 432
		b.Run(fmt.Sprintf("%v,%s", s.delay, map[bool]string{true: "passed", false: "transcoded"}[s.passThrough]), func(b *testing.B) {
			h := s.open(b)
			b.Run("page", func(b *testing.B) {
				page, r := openScreens(b, 1)[0], readings{}
				page.openPage(h)
				for turn := 1; b.Loop(); turn++ {
					h.wait(1 + 2*rand.Float64())
					page.do("tap", "[data-feed="+s.cameras[turn%2]+"]")
					r.follow(page, "page")
				}
				r.report(b)
			})
			b.Run("gateway", func(b *testing.B) {
				player, r := openScreens(b, 1)[0], readings{}
				_, gateway := h.startGateway("L0")
				for turn := 0; b.Loop(); turn++ { // every second one finds its camera being watched
					h.wait(2 * rand.Float64())
					player.do("hls", gateway+"/"+s.cameras[turn/2%2]+"/index.m3u8")
					r.follow(player, "hls.js")
				}
				r.report(b)
			})
		})
	}
}

// BenchmarkTenScreens opens them at random moments. Each turn reads how far apart they are. The pictures are small, so that four cores can decode them.
func BenchmarkTenScreens(b *testing.B) {
	for _, delay := range []float64{0.3, 2.5} {
		b.Run(fmt.Sprint(delay), func(b *testing.B) {
			h := studio{cameras: []string{"east"}, ladder: plan.Ladder{300}, height: 144, delay: delay, passThrough: true}.open(b)
			screens, r := openScreens(b, 10), readings{}
			for _, s := range screens {
				s.openPage(h)
			}
			for h.wait(3); b.Loop(); {
				var ms []float64
				for from, i := time.Now(), 0; i < len(screens); i++ {
					ms = append(ms, behind(screens[i].pictures(from, 2)))
				}
				b.Logf("each is behind by %.0f ms", ms)
				r.add("behind", median(ms))
				r.add("furthest apart", slices.Max(ms)-slices.Min(ms))
			}
			r.report(b)
		})
	}
}
