package hls

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestAPlaylistStatesTrueDurations(t *testing.T) {
	tags := regexp.MustCompile(`INF:[\d.]+|DISCONTINUITY\n`)
	for want, m := range map[string]Media{
		"INF:2.000 INF:0.400 INF:2.000":                 {Count: 3, Filled: []int{10, 2, 10}},
		"INF:0.400 DISCONTINUITY\n INF:2.000 INF:1.133": {Count: 3, Filled: []int{2, 10, 6}, MarksGaps: true, Ended: true, Shortfall: 67 * time.Millisecond},
		"INF:0.600 INF:2.000":                           {Count: 2, Filled: []int{3}},
	} {
		if got := strings.Join(tags.FindAllString(m.String(), -1), " "); got != want {
			t.Errorf("want %q in\n%v", want, m)
		}
	}
}

func TestACamerasShortSegmentAndItsPartsLastAsLongAsItsVideo(t *testing.T) {
	tags := regexp.MustCompile(`(?:INF:|PART:DURATION=)([\d.]+)|GAP`)
	m := Media{Count: 1, Filled: []int{2}, HoldBack: time.Second}
	for want, m := range map[string]Media{"PART:DURATION=0.2 PART:DURATION=0.2 INF:0.400": m, "PART:DURATION=0.4 INF:0.400": m.Whole()} {
		if got := strings.Join(tags.FindAllString(m.String(), -1), " "); got != want {
			t.Errorf("want %q in\n%v", want, m)
		}
	}
}

func TestEachSegmentWhoseDateDoesNotFollowFromTheLastIsDated(t *testing.T) {
	tags := regexp.MustCompile(`(?m)DATE-TIME:.*|^\d+$`)
	const noon = media.Instant(12 * time.Hour / time.Millisecond)
	for want, dates := range map[string]media.Dates{
		"5 6 7":                             nil,
		"12:00:02.000Z 5 6 12:00:06.000Z 7": {{Seq: 4, Filmed: noon}},
		"5 12:00:00.000Z 6 12:00:30.000Z 7 12:00:32.050Z": {
			{Seq: 0, Filmed: media.Undated}, {Seq: 6, Filmed: noon}, {Seq: 7, Filmed: noon + 30_000}, {Seq: 8, Filmed: noon + 32_050},
		},
	} {
		m := Media{First: 5, Count: 3, Filled: []int{10, 3, 10}, Begun: 1, Shift: 9, HoldBack: time.Second, Dates: dates}
		if got := strings.Join(tags.FindAllString(m.String(), -1), " "); strings.ReplaceAll(got, "DATE-TIME:1970-01-01T", "") != want {
			t.Errorf("want %q in\n%v", want, m)
		}
	}
}

func TestShortPartsAreListedSeveralToOne(t *testing.T) {
	tags := regexp.MustCompile(`HOLD-BACK=[\d.]+|[\d.]+,URI="[\d.]+"|LAST-PART=\d+|PART,URI="[\d.]+"`)
	m := Media{Count: 1, Cadence: 40, Filled: []int{5}, Begun: 7, HoldBack: 300 * time.Millisecond, Others: []string{"other"}}.Joined()
	const want = `HOLD-BACK=0.600 0.2,URI="0.0" 0.05,URI="0.4" 0.2,URI="1.0" PART,URI="1.4" LAST-PART=0`
	if got := strings.Join(tags.FindAllString(m.String(), -1), " "); got != want {
		t.Errorf("want %s in\n%v", want, m)
	}
	for parts, want := range []bool{true, true, false} {
		if got, err := (Reload{number: 1, parts: parts}).AnsweredBy(m); got != want || err != nil {
			t.Errorf("a reload for %d parts is answered: %v, %v", parts, got, err)
		}
	}
}
