package ingest

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// arriving is a camera whose pictures reach an origin so much later. It was at testNow when the test began, and stops after some time.
func arriving(name string, began time.Time, delay, stops time.Duration) Camera {
	const atTestNow = media.Position(1005)
	ran := min(time.Since(began), stops) - delay
	c := filming(name, atTestNow-100+media.Position((ran+100*media.PartTime)/media.PartTime), 0)
	c.Dates = media.Dates{{Seq: 0, Filmed: testNow.Add(atTestNow.Until(0))}}
	c.SilentMs = (media.PositionOf(c.End.Seq(), 0).Until(c.End) + max(0, time.Since(began)-stops)).Milliseconds()
	return c
}

func TestACutWaitsForTheCamerasThatAreOnTheAir(t *testing.T) {
	const s, never = time.Second, time.Hour
	marked := Cut{Feed: "main", From: testNow - 4000, To: testNow}
	for name, c := range map[string]struct {
		cut Cut
		// The delays of main and of side, at each origin.
		delays [][2]time.Duration
		stops  time.Duration // side does
		end    media.Instant
		waits  time.Duration
		short  []string
	}{
		"all has come":                  {marked, [][2]time.Duration{{0, 0}}, never, testNow, 0, nil},
		"an angle is late":              {marked, [][2]time.Duration{{0, 2 * s}}, never, testNow, 2 * s, nil},
		"the lead is late":              {marked, [][2]time.Duration{{2 * s, 0}}, never, testNow, 2 * s, nil},
		"none of the lead has come":     {marked, [][2]time.Duration{{6 * s, 0}}, never, testNow, 6 * s, nil},
		"it runs to the newest picture": {Cut{Feed: "main", From: testNow - 4000}, [][2]time.Duration{{0, 2 * s}}, never, testNow, 2 * s, nil},
		"it is the newest segments":     {Cut{Feed: "main", Seconds: 4}, [][2]time.Duration{{0, 4 * s}}, never, testNow - 1000, 3 * s, nil},
		"one origin has all":            {marked, [][2]time.Duration{{0, 2 * s}, {0, 0}}, never, testNow, 0, nil},
		"each origin lacks a camera":    {marked, [][2]time.Duration{{0, 2 * s}, {s, 0}}, never, testNow, s, nil},
		"an angle stops":                {marked, [][2]time.Duration{{0, s}}, 0, testNow, 3 * s, []string{"side"}},
		"an angle is too late":          {marked, [][2]time.Duration{{0, 9 * s}}, never, testNow, 0, []string{"side"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			cut, short, err := c.cut.SettleWhenFilmed(t.Context(), 2*s, func() (views [][]Camera, _ error) {
				for _, delays := range c.delays {
					views = append(views, []Camera{arriving("main", began, delays[0], never), arriving("side", began, delays[1], c.stops)})
				}
				return views, nil
			})
			if err != nil || time.Since(began) != c.waits || !slices.Equal(short, c.short) {
				t.Fatalf("%s: after %v it settled on %+v, with %v short: %v", name, time.Since(began), cut, short, err)
			}
			for _, span := range append([]Span{cut.Lead()}, cut.Also...) {
				from, to := arriving("", began, 0, 0).instants(span)
				if c.short == nil && (len(cut.Also) != 1 || from != testNow-5000 || to != c.end) {
					t.Errorf("%s: it has %d other angles, and %v is from %d to %d", name, len(cut.Also), span, from-testNow, to-testNow)
				}
			}
		})
	}
}

// The origins are cut off from each other. Both have the lead, and the first has only the start of net.
func TestACutKeepsTheAnglesOfOriginsThatAreApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		onAir := func(name string) Camera { return arriving(name, began, 0, time.Hour) }
		cut, _, err := Cut{Feed: "main", From: testNow - 4000, To: testNow}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
			return [][]Camera{
				{onAir("main"), onAir("left"), onAir("high"), arriving("net", began, 2*time.Second, 0)},
				{onAir("main"), onAir("right"), onAir("net")},
			}, nil
		})
		if err != nil || len(cut.Also) != 4 {
			t.Fatalf("it settled on %+v: %v", cut, err)
		}
		for _, span := range cut.Also {
			if span.Parts != cut.Parts {
				t.Errorf("the lead has %d parts, and an angle is %v", cut.Parts, span)
			}
		}
	})
}

// returning is a camera that came on the air with seq 99, 3 s before the test began. Its first date is 700 ms late until the second after that.
func returning(name string, began time.Time, stops time.Duration) Camera {
	c := arriving(name, began, 0, stops)
	late := media.Instant(700)
	if c.FinalAt = 103; c.End > media.PositionOf(102, 0) {
		late = 0
	}
	c.Dates = append(c.Dates, media.Date{Seq: 99, Filmed: testNow - 3000 + late})
	return c
}

func TestACutWaitsUntilItsFootageIsDatedForGood(t *testing.T) {
	const s, never, final = time.Second, time.Hour, 5200 * time.Millisecond
	marked := Cut{Feed: "main", From: testNow - 2900, To: testNow - 900}
	for name, c := range map[string]struct {
		cut          Cut
		young        string
		stops, waits time.Duration
		parts        int // of both cameras, from seq 99 on
	}{
		"the lead has just come":        {marked, "main", never, final, 11},
		"an angle has just come":        {marked, "side", never, final, 11},
		"it is the newest segment":      {Cut{Feed: "main", Seconds: 2}, "main", never, final, 10},
		"it runs to the newest picture": {Cut{Feed: "main", From: testNow - 2000}, "main", never, final, 15},
		"it stops again":                {marked, "side", 5 * s, DatingTime, 11},
		"it is not wanted":              {Cut{Feed: "main", From: marked.From, To: marked.To, Angles: []string{}}, "side", never, 0, 11},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			cut, short, err := c.cut.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
				other := map[string]string{"main": "side", "side": "main"}[c.young]
				cutOff := returning(c.young, began, 0)
				return [][]Camera{{cutOff}, {returning(c.young, began, c.stops), arriving(other, began, 0, never)}}, nil
			})
			var provisional []string
			if c.stops != never { // its date never becomes final
				provisional = []string{c.young}
			}
			if err != nil || !slices.Equal(short, provisional) || time.Since(began) != c.waits {
				t.Fatalf("%s: after %v it settled on %+v, with %v short: %v", name, time.Since(began), cut, short, err)
			}
			for _, span := range append(cut.Also, cut.Lead()) {
				if span.FirstSeq != 99 || span.Parts != c.parts {
					t.Errorf("%s: it has %+v", name, span)
				}
			}
		})
	}
}

func TestACutWaitsForNoDateWhileItsStartLeavesTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		oldest := arriving("main", began, 0, 0).Seqs[0]
		cut, _, err := Cut{Feed: "main", From: 1, To: testNow}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
			return [][]Camera{{arriving("main", began, 0, time.Hour), returning("side", began, time.Hour)}}, nil
		})
		if err != nil || *cut.FirstSeq != oldest || time.Since(began) != time.Second {
			t.Errorf("after %v it settled on %+v: %v", time.Since(began), cut.Lead(), err)
		}
	})
}

// While the cut waits for side, main's encoder finds that it has been dating its pictures too late.
func TestACutOfTheNewestSegmentsGrowsNoLongerByALaterDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		cut, _, err := Cut{Feed: "main", Seconds: 4}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
			main := arriving("main", began, 0, time.Hour)
			main.Dates = append(main.Dates, media.Date{Seq: 100, Filmed: testNow - 1100})
			return [][]Camera{{main, arriving("side", began, 2*time.Second, time.Hour)}}, nil
		})
		if err != nil || *cut.FirstSeq != 98 || cut.Parts != 2*media.Parts {
			t.Errorf("it settled on %+v: %v", cut.Lead(), err)
		}
	})
}

// side's date is 700 ms late, so its angle ends that much before the mark.
func TestACutThatCannotWaitForADateWarnsOfThatCamera(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		oldest := testNow - 31_000 // where both windows begin
		_, short, err := Cut{Feed: "main", From: oldest, To: testNow}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
			return [][]Camera{{arriving("main", began, 0, time.Hour), returning("side", began, time.Hour)}}, nil
		})
		if err != nil || !slices.Equal(short, []string{"side"}) {
			t.Errorf("it warns of %v: %v", short, err)
		}
	})
}

func TestACutOfNoCameraIsRefusedBesideOneWhoseClockWasNeverSet(t *testing.T) {
	side := returning("side", time.Now(), 0)
	side.Dates = media.Dates{{Seq: 99, Filmed: 5000}}
	if _, _, err := (Cut{Feed: "main", Seconds: 2}).SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) { return [][]Camera{{side}}, nil }); err == nil {
		t.Error("it was settled")
	}
}

// The process stands still just after the origins have answered.
func TestACutIsNotSettledOnAnOldAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, pause := time.Now(), 6*time.Second
		cut, _, err := Cut{Feed: "main", From: 1, To: testNow}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
			defer time.Sleep(pause)
			pause = 0
			return [][]Camera{{arriving("main", began, 0, time.Hour)}}, nil
		})
		if err != nil || *cut.FirstSeq != arriving("main", began, 0, time.Hour).Seqs[0] {
			t.Errorf("it settled on %+v: %v", cut.Lead(), err)
		}
	})
}

func TestACutOfFootageThatHasLeftTheWindowIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, _, err := Cut{Feed: "main", From: testNow - 90_000, To: testNow - 80_000}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
			return [][]Camera{{arriving("main", began, 0, time.Hour)}}, nil
		})
		if err == nil || time.Since(began) > 0 {
			t.Errorf("after %v it gives %v", time.Since(began), err)
		}
	})
}

func TestAnOperatorsLastSecondsEndWithTheNewestPicture(t *testing.T) {
	main := arriving("main", time.Now(), 0, 0)
	cut, err := Cut{Feed: "main", Seconds: 4, ToNow: true}.Settle([]Camera{main})
	if err != nil {
		t.Fatal(err)
	}
	if from, to := main.instants(cut.Lead()); from != testNow-5000 || to != testNow || cut.Lacks != nil {
		t.Errorf("it is from %d to %d, and lacks %v", from-testNow, to-testNow, cut.Lacks)
	}
}

func TestACutNamesAnAngleThatNoOriginKnows(t *testing.T) {
	cameras := []Camera{arriving("main", time.Now(), 0, 0), arriving("side", time.Now(), 0, 0)}
	cut, err := Cut{Feed: "main", Seconds: 4, Angles: []string{"net", cameras[1].FullName}}.Settle(cameras)
	if err != nil || !slices.Equal(CamerasOf(cut.Lacks), []string{"net"}) {
		t.Errorf("it lacks %v: %v", cut.Lacks, err)
	}
}
