package fans

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var angleShots = flag.String("angle-shots", "", "a folder for screenshots of several angles at once")

// apart is how far the page's tiles are from each other, if so many have shown pictures for a second.
func (s screen) apart(tiles int) float64 {
	pictures := s.pictures(time.Now(), 1)
	var ms []float64
	for tile := range tiles {
		ms = append(ms, behind(slices.DeleteFunc(slices.Clone(pictures), func(p picture) bool { return p.Tile != tile })))
	}
	return slices.Max(ms) - slices.Min(ms)
}

func (s screen) awaitInStep(tiles int, when string) {
	s.t.Helper()
	rig.Eventually(s.t, func() error {
		ms := s.apart(tiles)
		if s.t.Logf("%s, %d angles are %.0f ms apart", when, tiles, ms); ms <= 100 {
			return nil
		}
		return fmt.Errorf("they are not in step. The page says:\n%s", evaluate[string](s, "document.body.innerText"))
	})
}

func (s screen) shoot(name string) {
	for _, size := range []string{"844x390", "320x568", "390x844"} {
		if *angleShots != "" {
			s.do("resize", size)
			s.do("shot", filepath.Join(*angleShots, name+"-"+size+".png"))
		}
	}
}

//suite:test cores=4 takes=45s
func TestFourAnglesPlayInStepWithinOneGrant(t *testing.T) {
	h := studio{cameras: []string{"east", "west", "north", "south"}, ladder: plan.Ladder{200, 400, 800}, height: 144, delay: 1}.open(t)
	s := openScreens(t, 1)[0]
	s.openPage(h)
	s.shoot("one")
	s.do("tap", "#multi")
	s.awaitInStep(2, "live")
	s.shoot("two")
	s.do("key", "Enter")
	s.awaitInStep(4, "live")
	s.shoot("four")
	rig.Eventually(t, func() error { // each would take the top rung by itself
		from, bytes := time.Now(), evaluate[float64](s, "receivedBytes")
		pictures := s.pictures(from, 4)
		kbps := (evaluate[float64](s, "receivedBytes") - bytes) / 125 / time.Since(from).Seconds()
		if t.Log(kbps, s.apart(4)); kbps > 1.25*800 || len(pictures) < 4*4*20 {
			return fmt.Errorf("it took %.0f kbit/s for %d pictures", kbps, len(pictures))
		}
		return nil
	})

	s.do("tap", "#pause")
	s.do("tap", "#back")
	s.await(`[...document.querySelectorAll("video")].every((v) => v.paused && !v.seeking) &&
		[1, 2, 3].map((i) => shown.findLast(({ tile }) => tile === i)).concat(shown.findLast(({ tile }) => tile === 0))
		.map(({ at, behind }) => at - behind).every((filmed, _, all) => Math.abs(filmed - all[3]) <= 50)`)
	s.do("tap", "#pause")
	s.awaitInStep(4, "after a pause")
	s.do("tap", "[data-feed=north]")
	s.await(`[...tiles.querySelectorAll("select")].map(({ value }) => value).join() === "west,east,south"`)
	s.awaitInStep(4, "after a change of camera")

	rig.Must(t, h.operate(func(c *ingest.Client) error {
		_, err := c.Cut(h.ctx, ingest.Cut{Name: "goal", Feed: "east", Seconds: 10, Angles: []string{"west", "north"}})
		return err
	}))
	s.do("tap", "[data-feed=goal]")
	s.await(`tiles.querySelectorAll("div:not([hidden])").length === 2`)
	s.awaitInStep(3, "in a replay")
	s.shoot("replay")
}
