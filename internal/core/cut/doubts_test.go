package cut

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestACutWaitsForTheOutcomeOfLateParts(t *testing.T) {
	const warned = "main1:26+40 [main 59.4-60: " + string(Doubted) + "]"
	for _, c := range []struct {
		doubts media.Doubts
		to     media.Instant
		waited time.Duration
		want   string
	}{
		{media.Doubts{Pending: 297}, 60_000, 0, warned + " waits"},
		{media.Doubts{Pending: 297}, 60_000, pendingTime, warned},
		{media.Doubts{Pending: 297}, 59_000, 0, "main1:26+35"},
		{media.Doubts{Stretches: []media.Stretch{{From: 297, To: media.Ongoing}}}, 60_000, 0, warned},
		{media.Doubts{}, 60_000, 0, "main1:26+40"},
	} {
		cutter := &Cutter{Request: Request{Feed: "main", From: kickOff + 52_000, To: kickOff + c.to}}
		camera := take("main1", 26, 27, 28, 29).but(func(t *Take) { t.Doubts = c.doubts })
		if got := cutter.Look([]Origin{{camera}}, c.waited).String(); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
