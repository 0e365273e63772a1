package camera

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Each part is judged as soon as it is sent, by what the origins have been told until then.
func TestADoubtReachesTheOriginsBeforeItsPart(t *testing.T) {
	t.Parallel()
	var misdated int
	for seed := range uint64(300) {
		s, random := newShoot(), rand.New(rand.NewPCG(seed, 2))
		sometimes := func() time.Duration { return time.Duration(random.IntN(2)*(300+random.IntN(2000))) * time.Millisecond }
		s.film(t, 60, 0)
		for range 1 + random.IntN(3) {
			if random.IntN(3) > 0 {
				s.hole(time.Second, sometimes())
			} else {
				s.now = s.now.Add(sometimes())
			}
			s.film(t, 5+random.IntN(70), sometimes())
		}
		var told media.Description
		sure := map[media.Position]media.Instant{}
		for i, p := range s.posted() {
			if p.Sent == 0 || p.Feed.Revised {
				told.Merge(media.Description{Dates: p.Feed.Dates, Doubts: p.Feed.Doubts, FinalAt: p.Feed.FinalAt})
			}
			at := media.PositionOf(p.Seq, len(p.Parts)-1)
			date := told.Dates.FilmedAt(media.Position(0).Until(at))
			wrong := date.Sub(media.InstantOf(s.truth[at])).Abs() > mostError
			switch {
			case s.truth[at].IsZero(), date == 0, s.posted().again(i):
			case p.Seq < told.FinalAt, slices.ContainsFunc(told.Doubts.All(), func(s media.Stretch) bool { return s.Has(at) }):
				if wrong {
					misdated++
				}
			case wrong:
				t.Fatalf("seed %d: part %d is misdated, with the doubts %v", seed, at, told.Doubts)
			default:
				sure[at] = date
			}
		}
		for at, date := range sure {
			if now := told.Dates.FilmedAt(media.Position(0).Until(at)); now != date {
				t.Fatalf("seed %d: the sure date of part %d has moved by %v", seed, at, now.Sub(date))
			}
		}
	}
	if misdated == 0 {
		t.Error("no part was misdated")
	}
}

func TestACameraThatStaysLateForNineSecondsIsDatedByItsStamps(t *testing.T) {
	t.Parallel()
	for _, parts := range []int{45, 75, 250} {
		for _, hole := range []bool{false, true} {
			s := newShoot()
			if s.film(t, 60, 0); hole {
				s.hole(time.Second, 0)
			}
			s.film(t, parts, 700*time.Millisecond)
			s.film(t, 2*media.Parts, 0)
			if misdated, _, doubted := judgeDates(s.feed, s.truth); misdated+doubted > 0 {
				t.Errorf("late for %d parts, after a hole: %v: %v are misdated, and %v doubted", parts, hole, misdated, doubted)
			}
			if off := s.feed.Dates.FilmedAt(12 * time.Second).Sub(media.InstantOf(s.truth[60])); off < 0 || off > time.Duration(parts+hiccupParts)*partDrift+time.Millisecond {
				t.Errorf("late for %d parts, after a hole: %v: it is misdated by %v", parts, hole, off)
			}
		}
	}
}

func TestACameraThatDropsAfterSixSecondsIsDated(t *testing.T) {
	s := newShoot()
	s.film(t, 3*media.Parts, 0)
	s.endShort()
	if _, _, doubted := judgeDates(s.last.Feed, s.truth); s.last.Feed.Dates.FilmedAt(0) != media.InstantOf(seqZero) || doubted != 6*time.Second {
		t.Errorf("its dates are %v, and %v are doubted", s.feed.Dates, doubted)
	}
}

func TestALastingDoubtIsNewsOnlyOnce(t *testing.T) {
	s := newShoot()
	s.audit.unsure = true
	if s.film(t, auditedParts+100, 0); s.feed.Doubts.Revision != 1 {
		t.Errorf("its doubts are %v", s.feed.Doubts)
	}
}

func TestACameraThatSendsWholeFragmentsIsNeverDoubted(t *testing.T) {
	for _, fragment := range []int{3, 7, 10, 20} {
		s := newShoot()
		for part := range 300 {
			if s.film(t, 1, time.Duration(fragment-1-part%fragment)*media.PartTime); part > datingParts && len(s.feed.Doubts.Stretches) > 0 {
				t.Fatalf("with %d parts in each, its doubts at %d are %v", fragment, part, s.feed.Doubts)
			}
		}
	}
}

func TestPicturesThatKeepWaitingForTheEncoderAreDoubted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := transcoder{fps: frameRate, ladder: oneRung, log: slog.Default()}
		f := tr.newFeeder(input{live: true}, slowEncoder(time.Second/frameRate), time.NewTimer(startTime))
		f.shown.Bytes = make([]byte, topSize(oneRung).Bytes())
		f.decoder.Pictures <- decode.Frame{}
		f.decoder.Pictures <- decode.Frame{}
		for frame := range 8 * frameRate {
			if rig.Must(t, f.show(t.Context())); frame < 5*frameRate && f.decoder.Facts.Starved.Load() {
				t.Fatal("a short backlog is doubted")
			}
		}
		starved := f.decoder.Facts.Starved.Load()
		<-f.decoder.Pictures
		if rig.Must(t, f.show(t.Context())); !starved || f.decoder.Facts.Starved.Load() {
			t.Errorf("it is doubted while they wait: %v, and afterwards: %v", starved, f.decoder.Facts.Starved.Load())
		}
	})
}

func TestFansAreToldOfDoubtsButNotOfHiccups(t *testing.T) {
	l := link{directory.New()}
	doubts := media.Doubts{Revision: 1, Stretches: []media.Stretch{{From: 3, To: 12}}, Pending: 20}
	l.Directory.Describe(time.Time{}, "o0", media.Description{Feed: "main", Take: 1, Kind: media.Live, Renditions: make([]media.Rendition, 1), Doubts: doubts})
	if got := l.listed(t, new(dater), 20).Doubts; !slices.Equal(got, []discovery.Doubt{{FromMs: 600, ToMs: 2400}}) {
		t.Errorf("the link lists the doubts %v", got)
	}
}

// ffmpeg holds 0.3 s of a camera, and gives that up at once when the camera hangs up.
func TestTheFlushAtAHangUpPutsNoDateInDoubt(t *testing.T) {
	for parts := 60; parts < 60+media.Parts; parts++ {
		s := newShoot()
		s.film(t, parts, 300*time.Millisecond)
		s.flushing = true
		s.film(t, 1, 200*time.Millisecond)
		s.film(t, 1, 0)
		if s.endShort(); s.feed.Doubts.Revision > 0 || len(s.feed.Dates) > 1 {
			t.Errorf("after %d parts it has the doubts %v and the dates %v", parts, s.feed.Doubts, s.feed.Dates)
		}
	}
}

// It connects 1.5 s late, and gains a twentieth on the clock.
func TestACameraThatStillGainsOnItsFirstBacklogIsDoubtedAheadOfItsParts(t *testing.T) {
	s := newShoot()
	for part := range 250 {
		late := max(0, 1500*time.Millisecond-time.Duration(part)*media.PartTime/20)
		s.film(t, 1, late)
		doubted := slices.ContainsFunc(s.feed.Doubts.Stretches, func(d media.Stretch) bool { return d.Has(s.next - 1) })
		if !doubted && late > mostError && !s.dater.moving || doubted && part > 180 {
			t.Fatalf("part %d is %v late, and the doubts are %v", part, late, s.feed.Doubts)
		}
	}
}

// The encoder makes 4 s of video in 5.
func TestAStarvedEncoderDatesByTheStamps(t *testing.T) {
	s := newShoot()
	s.film(t, 60, 0)
	for part := range 300 {
		s.dater.starved = time.Duration(part)*media.PartTime >= movingTime-media.Parts*media.PartTime
		s.film(t, 1, time.Duration(part)*media.PartTime/4)
	}
	if misdated, _, doubted := judgeDates(s.feed, s.truth); misdated > 0 || doubted < 50*time.Second {
		t.Errorf("%v are misdated, and %v doubted", misdated, doubted)
	}
}

// Its first part is 3 s late, and it takes so long over each of the first 100. Then it catches up.
func TestAnEncoderThatStartsStarvedIsDoubtedAndThenDatedRightly(t *testing.T) {
	for _, each := range []time.Duration{180 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond} {
		s, late := newShoot(), 3*time.Second
		for part := 0; part < 100 || late > 0; part++ {
			if late += each - media.PartTime; part == 100 {
				each = media.PartTime / 4
			}
			s.film(t, 1, max(0, late))
			if _, silently, _ := judgeDates(s.feed, s.truth); silently > 0 && !s.dater.moving {
				t.Fatalf("at %v a part, %v of %d parts are misdated silently, with the dates %v", each, silently, part, s.feed.Dates)
			}
		}
		s.film(t, 4*media.Parts, 0)
		doubted := slices.ContainsFunc(s.feed.Doubts.Stretches, func(d media.Stretch) bool { return d.Has(s.next - 1) })
		if misdated, _, _ := judgeDates(s.feed, s.truth); misdated > 0 || doubted {
			t.Errorf("in the end %v are misdated, with the dates %v and the doubts %v", misdated, s.feed.Dates, s.feed.Doubts)
		}
	}
}

// Its first part is 2.5 s late. The encoder then gains slowly on that, or falls further behind.
func TestASourceWhosePartsWereNeverPromptIsDatedByItsBytes(t *testing.T) {
	for _, c := range []struct {
		parts  int
		each   time.Duration
		prompt bool
	}{{12, 190 * time.Millisecond, true}, {12, 190 * time.Millisecond, false}, {100, 300 * time.Millisecond, false}} {
		s := newShoot()
		s.dater.received = func() (media.Date, bool) { return media.Date{Filmed: media.InstantOf(seqZero)}, c.prompt }
		for part := range c.parts {
			s.film(t, 1, 2500*time.Millisecond+time.Duration(part)*(c.each-media.PartTime))
		}
		s.endShort()
		misdated, _, doubted := judgeDates(s.last.Feed, s.truth)
		if c.parts < datingParts && !c.prompt { // it may be a store
			if s.last.Feed.Dates.FilmedAt(0) != 0 {
				t.Errorf("%+v has the dates %v", c, s.last.Feed.Dates)
			}
		} else if misdated > 0 || doubted != time.Duration(c.parts)*media.PartTime {
			t.Errorf("%+v: %v are misdated, and %v doubted", c, misdated, doubted)
		}
	}
}
