package hlsserver

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Two encoders number by the clock. The standby may begin within the first one's segment, and the first one's listing reaches back into the standby's time.
func TestAStandbyEncoderLeavesTheNumbersAsARestartedEdgeHasThem(t *testing.T) {
	for _, standbyFrom := range []int{101, 102} {
		old, restarted := &model{}, &model{}
		get, getRestarted := old.open(), restarted.open()
		old.list(1, media.Entry{Seq: 100, Parts: media.Parts}, media.Entry{Seq: 101, Parts: 1, Open: true})
		old.publish(2, standbyFrom)
		old.publish(2, 102, 103, 104)
		get("good/camera/0/index.m3u8")
		old.publish(1, 103, 104, 105, 106, 107)
		if got := get("good/camera/0/index.m3u8").Body.String(); !strings.Contains(got, "MEDIA-SEQUENCE:105\n") || strings.Contains(got, "104.m4s") {
			t.Errorf("after the standby's seqs %d to 104 comes\n%s", standbyFrom, got)
		}
		old.publish(1, 108, 109)
		restarted.publish(1, 108, 109)
		if got, want := get("good/camera/0/index.m3u8").Body.String(), getRestarted("good/camera/0/index.m3u8").Body.String(); got != want {
			t.Errorf("a restart takes a player from\n%s\nto\n%s", got, want)
		}
	}
}

// Take 2 is paused, and returns five seqs behind take 1, which stood in for it.
func TestARestartedEdgeNumbersATakeThatWentBackLikeTheOthers(t *testing.T) {
	old, restarted := &model{}, &model{}
	get, getRestarted := old.open(), restarted.open()
	old.publish(2, 95, 96, 97)
	old.publish(1, 100, 101, 102)
	old.publish(2, 96, 97, 98)
	old.publish(2, 99)
	restarted.origin = old.origin
	restarted.publish(2, 99)
	if got, want := get("good/camera/0/index.m3u8").Body.String(), getRestarted("good/camera/0/index.m3u8").Body.String(); got != want {
		t.Errorf("a restart takes a player from\n%s\nto\n%s", got, want)
	}
}

func TestAnEdgeFollowsOriginsThatHaveLostCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{}
		get := m.open()
		m.publish(1, 1800)
		m.origin = media.Sequence{}
		for seq := range 4 {
			if got := get("good/camera/0/index.m3u8").Body.String(); !strings.Contains(got, "MEDIA-SEQUENCE:1800\n") {
				t.Errorf("while an origin may yet shift seq %d, players get\n%s", seq, got)
			}
			time.Sleep(plan.SegmentTime)
			m.publish(2, seq)
		}
		if got := get("good/camera/0/index.m3u8").Body.String(); !strings.Contains(got, "MEDIA-SEQUENCE:3\n") {
			t.Errorf("a new player gets\n%s", got)
		}
	})
}

// The standby was slow to start, so its seqs were filmed 3 s after the first encoder's.
func TestTheEncoderThatTakesOverRepeatsNoFootage(t *testing.T) {
	m := &model{dates: media.Dates{{Seq: 100, Filmed: 1_003_000}}}
	get := m.open()
	m.publish(2, 100, 101)
	get("good/camera/0/index.m3u8")
	m.dates = media.Dates{{Seq: 100, Filmed: 1_000_000}}
	m.publish(1, 101, 102, 103, 104, 105)
	if got := get("good/camera/0/index.m3u8").Body.String(); !strings.Contains(got, "MEDIA-SEQUENCE:104\n") {
		t.Errorf("after the first 7 s come\n%s", got)
	}
}
