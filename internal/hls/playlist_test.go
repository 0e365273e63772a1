package hls

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestBugAPlaylistStatesTrueDurations(t *testing.T) {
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

func TestBugACamerasSegmentLastsAsLongAsItsListedParts(t *testing.T) {
	text := Media{Count: 1, Filled: []int{2}, HoldBack: time.Second}.String()
	if strings.Count(text, "PART:DURATION=0.2,") != 10 || strings.Count(text, "GAP=YES") != 8 || !strings.Contains(text, "#EXTINF:2.000,") {
		t.Error(text)
	}
}
