package venue

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAFeedsTracksAreCheckedByTheirKeys(t *testing.T) {
	for want, f := range map[string]Feed{
		"<nil>": {PassthroughKbps: []plan.Kbps{300, 900}, MoreSources: []string{"srt://0.0.0.0:9001"}, Captions: "pt-BR", SoundTrack: 2, Sounds: []Sound{{Label: "Home"}, {Track: 3}}},

		"passthrough_kbps: is [500]":     {PassthroughKbps: []plan.Kbps{500}},
		"passthrough_kbps: is [900 300]": {PassthroughKbps: []plan.Kbps{900, 300}},
		"more_sources: makes 2 streams":  {MoreSources: []string{"srt://0.0.0.0:9001"}},
		"encoder: is \"nvenc\"":          {Encoder: "nvenc"},
		"captions: is \"in English\"":    {Captions: "in English"},
		"sounds: has 9":                  {Sounds: make([]Sound, 9)},
		"sounds: picks the first":        {SoundTrack: 2, Sounds: []Sound{{Track: 3}}},
		"sounds[1].role: is":             {Sounds: []Sound{{}, {Role: "radio"}}},
		"sounds[0].channels: is":         {Sounds: []Sound{{Channels: []int{0}}}},
	} {
		var m mistakes
		m.checkTracks("", f, plan.Ladder{300, 900})
		if got := fmt.Sprint(errors.Join(m...)); !strings.HasPrefix(strings.Replace(got, ":", "", 1), strings.Replace(want, ":", "", 1)) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestOnlyEncodersAreGivenAFeedsFurtherSources(t *testing.T) {
	v := &Venue{Feeds: []Feed{{MoreSources: []string{"rtsp://admin:sesame@camera/low"}}}}
	if v.For(Needs{}).Feeds[0].MoreSources != nil || v.For(Needs{Sources: true}).Feeds[0].MoreSources == nil {
		t.Errorf("others get %v", v.For(Needs{}).Feeds)
	}
}

func TestAFeedsOwnDelayIsCheckedAndSetsItsParts(t *testing.T) {
	for seconds, parts := range map[float64]int{0: 10, 0.3: 40, 0.45: 20, 0.6: 10, 6: 10, 0.29: 0, -1: 0, 6.1: 0, 300: 0, 0.0001: 0} {
		var m mistakes
		f := Feed{Name: "main", LiveDelaySeconds: seconds}
		m.checkFeeds([]Feed{f}, Default().Ladder)
		if refused := strings.Contains(fmt.Sprint(m), "feeds[0].live_delay_s"); refused != (parts == 0) || !refused && f.Cadence().Parts() != parts {
			t.Errorf("%v s gives %d parts and %v, want %d", seconds, f.Cadence().Parts(), m, parts)
		}
	}
}
