package gateway

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// The first encoder films from 1000 to 1040 s, and the second from 1050 s on. The screen shows 1061 s.
func TestARewindCrossesTakesAndKeepsToTheTicket(t *testing.T) {
	takes := []discovery.Feed{
		{Take: 2, Dates: media.Dates{{Seq: 200, Filmed: 1050_000}}},
		{Take: 1, Dates: media.Dates{{Seq: 100, Filmed: 1000_000}}, EndMs: 240_000},
	}
	shown := viewer.Cue{Take: 2, At: 411 * time.Second, Live: true}
	for name, c := range map[string]struct {
		back   time.Duration
		takes  []discovery.Feed
		ticket rights.Set
		take   media.Take
		at     time.Duration
	}{
		"within the take":                   {6, takes, nil, 2, 404},
		"into the take before":              {30, takes, nil, 1, 230},
		"with no list":                      {6, nil, nil, 2, 404},
		"to before the ticket's time":       {30, takes, rights.Set{{Feed: "*"}, {Feed: "tunnel", From: 1053}}, 2, 404},
		"which may be that of all cameras":  {50, takes, rights.Set{{Feed: "*", From: 1031}}, 1, 232},
		"or only just have begun":           {30, takes, rights.Set{{Feed: "tunnel", From: 1060}}, 2, 410},
		"past another camera's time":        {30, takes, rights.Set{{Feed: "*"}, {Feed: "lounge", From: 1053}}, 1, 230},
		"but not into a time that is ended": {50, takes, rights.Set{{Feed: "tunnel", From: 1000, Until: 1020}, {Feed: "tunnel", From: 1053}}, 2, 404},
	} {
		got := rewound(shown, c.back*time.Second, c.takes, c.ticket.OpenedAt(time.Unix(1063, 0), "tunnel"))
		if want := (viewer.Cue{Take: c.take, At: c.at * time.Second}); got != want {
			t.Errorf("%s: %+v, want %+v", name, got, want)
		}
	}
}
