package camera

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestFootageThatAHiddenGapMisdatesIsDoubted(t *testing.T) {
	t.Parallel()
	for p, misdates := range map[pause]bool{
		{lost: 2 * time.Second, heldUp: time.Second, speed: 20}: true,
		{lost: 150 * time.Millisecond}:                          true,
		{lost: 2 * time.Second}:                                 false,
		{heldUp: time.Second, speed: 1.3}:                       false,
	} {
		s, truth, _ := p.film(t)
		if misdated, silently, doubted := judgeDates(s.feed, truth); misdated > 0 != misdates || silently > 0 || doubted > 0 != (p.lost > 0) {
			t.Errorf("%+v: %v are misdated, %v of them silently, and %v are doubted", p, misdated, silently, doubted)
		}
	}
}

// shoot is a camera with no ffmpeg.
type shoot struct {
	sender
	now, came time.Time // when the next part begins, and when the last one came
	truth     map[media.Position]time.Time
}

func newShoot() *shoot {
	return &shoot{sender: sender{out: new(posted)}, now: seqZero, came: seqZero, truth: map[media.Position]time.Time{}}
}

// film sends parts that are at least so late.
func (s *shoot) film(t *testing.T, parts int, late time.Duration) {
	t.Helper()
	for range parts {
		s.truth[s.next], s.now = s.now, s.now.Add(media.PartTime)
		s.came = s.came.Add(max(0, s.now.Add(late).Sub(s.came)))
		f := &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
		rig.Must(t, s.send(f, s.came))
	}
}

// hole loses some time, of which the stamps hide a part, and the camera returns late.
func (s *shoot) hole(shown, hidden time.Duration) {
	s.pause(shown-s.next.Until(media.PositionOf((s.next+media.Parts-1).Seq(), 0)), true)
	s.now = s.now.Add(shown + hidden)
}

//suite:test takes=1m
func TestNoRunOfHolesAndDelaysMisdatesFootageSilently(t *testing.T) {
	t.Parallel()
	var all, allMisdated, allDoubted time.Duration
	for seed := range uint64(300) {
		s, random := newShoot(), rand.New(rand.NewPCG(seed, 1))
		sometimes := func() time.Duration { return time.Duration(random.IntN(2)*(300+random.IntN(2000))) * time.Millisecond }
		var late time.Duration
		s.film(t, 60, late)
		for range 1 + random.IntN(3) {
			if random.IntN(3) > 0 {
				s.hole(time.Second, sometimes())
			} else {
				s.now = s.now.Add(sometimes())
			}
			late = sometimes()
			s.film(t, 5+random.IntN(70), late)
		}
		s.film(t, 20+random.IntN(30), late)
		for at := range s.truth {
			if s.feed.Dates.FilmedAt(media.Position(0).Until(at)) == 0 { // a cut tells of undated footage too
				delete(s.truth, at)
			}
		}
		misdated, silently, doubted := judgeDates(s.feed, s.truth)
		if silently > 0 || !s.feed.Doubts.Valid() {
			t.Errorf("seed %d: %v are misdated silently, with the doubts %v", seed, silently, s.feed.Doubts)
		}
		all, allMisdated, allDoubted = all+time.Duration(len(s.truth))*media.PartTime, allMisdated+misdated, allDoubted+doubted
	}
	if t.Logf("of %v, %v are misdated and %v doubted", all, allMisdated, allDoubted); allMisdated == 0 {
		t.Error("no camera was misdated")
	}
}

func TestDriftHiccupsAndDropsBringNoDoubt(t *testing.T) {
	t.Parallel()
	for _, drift := range []time.Duration{-partDrift, 0, partDrift} {
		s := newShoot()
		for i := range 100 {
			if i%40 == 0 {
				s.endShort()
				s.now = s.now.Add(7 * time.Second)
				s.film(t, 1, 2500*time.Millisecond)
			}
			for part := range 46 {
				s.now = s.now.Add(drift)
				s.film(t, 1, time.Duration(part%3)*30*time.Millisecond)
			}
			s.film(t, 1, 800*time.Millisecond)
		}
		for _, p := range s.posted() {
			d, at := p.Feed.Doubts, media.PositionOf(p.Seq, len(p.Parts)-1)
			if len(d.Stretches) > 0 || d.Pending != 0 && at >= d.Pending+hiccupParts {
				t.Fatalf("with a drift of %v a part, its doubts at %d are %v", drift, at, d)
			}
		}
	}
}

// With stamps, a loss that they hide looks just like a lasting delay, which stays in doubt.
func TestDoubtsEndWhenACameraHasCaughtUpOrKeptItsPaceForAMinute(t *testing.T) {
	t.Parallel()
	const late = 700 * time.Millisecond
	for _, c := range []struct {
		lost, delay time.Duration
		parts       int
	}{{lost: late, parts: catchUpParts}, {delay: late, parts: media.Parts}} {
		s := newShoot()
		s.audit.counted = c.lost > 0
		s.film(t, 60, 0)
		s.hole(time.Second, c.lost)
		s.film(t, 30, c.delay)
		_, _, atFirst := judgeDates(s.feed, s.truth)
		s.film(t, c.parts+1, 0)
		if misdated, _, doubted := judgeDates(s.feed, s.truth); atFirst == 0 || misdated+doubted > 0 {
			t.Errorf("%+v: %v are doubted at first and %v in the end, with %v misdated", c, atFirst, doubted, misdated)
		}
	}
}
