package camera

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// In each of these, two cameras that need different capture times send the same bytes at the same instants, unless they state the time of day.
// journal/bugs/n-camera-what-cannot-be-told.md has the pairs.

// filmStating is film for a camera that states each part's time.
func (s *shoot) filmStating(t *testing.T, parts int, late time.Duration) {
	t.Helper()
	for range parts {
		s.stated = timeline.Stated{Filmed: s.now}
		s.film(t, 1, late)
	}
}

func (s *shoot) wantStated(t *testing.T, want bool) {
	t.Helper()
	for _, d := range s.feed.Dates {
		if d.Stated != want {
			t.Errorf("its capture times are %+v", s.feed.Dates)
		}
	}
}

// Its stamps show only when it is decoded, as by RTSP.
func TestACameraThatDropsAfterThreeSecondsHasNoCaptureTimesUnlessItStatesThem(t *testing.T) {
	silent, stating := newShoot(), newShoot()
	silent.film(t, 15, time.Second)
	if silent.endShort(); silent.feed.Dates.FilmedAt(0) != 0 {
		t.Errorf("its capture times are %v", silent.feed.Dates)
	}
	stating.filmStating(t, 15, time.Second)
	stating.endShort()
	stating.wantStated(t, true)
	if misdated, _, doubted := judgeDates(stating.feed, stating.truth); misdated+doubted > 0 {
		t.Errorf("of one that states them, %v are misdated and %v flagged", misdated, doubted)
	}
}

func TestACameraWithNoStampsThatStaysLateIsFlaggedForAMinuteAndTimedByArrival(t *testing.T) {
	s := newShoot()
	s.audit.counted = true
	s.film(t, 60, 0)
	s.film(t, catchUpParts-datingParts, time.Second)
	if misdated, silently, _ := judgeDates(s.feed, s.truth); misdated == 0 || silently > 0 {
		t.Errorf("%v are misdated, and %v of those silently", misdated, silently)
	}
	s.film(t, catchUpParts, time.Second)
	if end := s.feed.Dates.FilmedAt(media.Position(0).Until(s.next)); end != media.InstantOf(s.came) {
		t.Errorf("its last part came at %v, and ends at %v", s.came, end)
	}
	s.wantStated(t, false)
}

func TestWhatAHiddenGapMisdatesIsFlaggedAndTimedByArrival(t *testing.T) {
	t.Parallel()
	for p, most := range map[pause]time.Duration{
		{lost: 2 * time.Second, heldUp: time.Second, speed: 20}: time.Second + media.PartTime,
		{lost: 150 * time.Millisecond}:                          (datingParts + media.Parts) * media.PartTime,
	} {
		s, truth, _ := p.film(t)
		if misdated, silently, _ := judgeDates(s.feed, truth); misdated > most || silently > 0 || s.feed.Dates.StatedAt(15*time.Second) {
			t.Errorf("%+v: %v are misdated, %v of them silently, by %+v", p, misdated, silently, s.feed.Dates)
		}
	}
}

func TestACameraThatStatesItsTimesIsRightHoweverLateItComes(t *testing.T) {
	s := newShoot()
	s.dater.starved = true
	for _, late := range []time.Duration{2 * time.Second, 4 * time.Second, 0, 150 * time.Millisecond} {
		s.filmStating(t, 400, late)
	}
	s.wantStated(t, true)
	if misdated, _, doubted := judgeDates(s.feed, s.truth); misdated+doubted > 0 {
		t.Errorf("%v are misdated, and %v flagged", misdated, doubted)
	}
}

func TestAHiddenGapMisdatesOnlyTheRestOfItsSegmentIfTheCameraStatesItsTimes(t *testing.T) {
	for _, lost := range []time.Duration{150 * time.Millisecond, 2 * time.Second} {
		s := newShoot()
		s.filmStating(t, 63, 0)
		s.now = s.now.Add(lost)
		s.filmStating(t, 60, time.Second)
		if misdated, silently, _ := judgeDates(s.feed, s.truth); misdated != 7*media.PartTime || silently > 0 {
			t.Errorf("after a loss of %v, %v are misdated, %v of them silently", lost, misdated, silently)
		}
	}
}

func TestAFirstStatementPutsTheProvisionalTimeRight(t *testing.T) {
	s := newShoot()
	s.film(t, 25, 2*time.Second)
	s.filmStating(t, 50, 2*time.Second)
	s.wantStated(t, true)
	if misdated, _, doubted := judgeDates(s.feed, s.truth); misdated+doubted > 0 {
		t.Errorf("%v are misdated, and %v flagged", misdated, doubted)
	}
}

func TestAnEncoderWithAWrongClockTimesItsPicturesByTheOrigins(t *testing.T) {
	s := newShoot()
	s.skew = -time.Hour
	if s.film(t, 60, time.Hour); s.feed.Dates.FilmedAt(0) != media.InstantOf(seqZero) {
		t.Errorf("its capture times are %v", s.feed.Dates)
	}
}
