package camera

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// journal/bugs/n-camera-what-cannot-be-told.md has why each of these is open.

// Its stamps show only when it is decoded, as by RTSP.
func TestACameraThatDropsAfterThreeSecondsIsDated(t *testing.T) {
	if knownbug.Fails(t, "N-camera-3", "its dates are") {
		return
	}
	s := newShoot()
	s.film(t, 15, 0)
	if s.endShort(); s.feed.Dates.FilmedAt(0) == 0 {
		t.Errorf("its dates are %v", s.feed.Dates)
	}
}

func TestACameraWithNoStampsThatStaysLateIsStillDoubted(t *testing.T) {
	if knownbug.Fails(t, "T14-2", "are misdated silently") {
		return
	}
	s := newShoot()
	s.audit.counted = true
	s.film(t, 60, 0)
	s.film(t, 400, time.Second)
	if _, silently, _ := judgeDates(s.feed, s.truth); silently > 0 {
		t.Errorf("%v are misdated silently", silently)
	}
}

func TestAHiddenGapOfUnderAFifthOfASecondIsDatedByTheClock(t *testing.T) {
	if knownbug.Fails(t, "T8-5", "are misdated") {
		return
	}
	if misdated, _ := (pause{lost: 150 * time.Millisecond}).outcome(t); misdated > 0 {
		t.Errorf("%v are misdated", misdated)
	}
}
