package camera_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

//suite:test takes=25s
func TestAPassedLadderPlaysOnAndIsCutWholeWithItsAngleWhenItsEncoderDies(t *testing.T) {
	h, file := newHall(t), filepath.Join(t.TempDir(), "ladder.ts")
	run(t, nil, "ffmpeg -f lavfi -i testsrc2=416x234:30 -f lavfi -i sine -filter_complex split[a][b];[a]scale=256:144[s] -map [s] -map [b] -map 1 -t 60"+
		" -c:v libx264 -preset ultrafast -g 60 -b:v:0 110k -b:v:1 250k -c:a aac "+file)
	start := func(ctx context.Context, name string, standby bool, standbySources ...string) {
		encoder := h.ClientOf(h.Venue, node.EncoderFolder)
		h.background(func(context.Context) error {
			return camera.RunAs(ctx, encoder, h.Venue, venue.Feed{Name: name, Source: file, PassthroughKbps: h.Venue.Ladder, StandbySources: standbySources}, standby)
		})
	}
	alive, kill := context.WithCancel(t.Context())
	defer kill()
	start(alive, "main", false, file)
	start(t.Context(), "net", false)
	first := h.waitFor("main", 1)[0].Seq
	start(t.Context(), "main", true, file)
	var mu sync.Mutex
	var played []viewer.Part
	h.OpenFan(viewer.Config{Ticket: h.Ticket(1), Paths: h.Paths(1), OnPart: func(p *viewer.Part) {
		mu.Lock()
		defer mu.Unlock()
		played = append(played, *p)
	}}).Watch("main")
	h.wantPlays("main", 3, 0)
	operator := h.Client(node.OperatorFolder)
	rig.Eventually(t, func() error {
		calibrated := func(s ingest.Status) bool { return s.Name == "main" && s.Standby && s.Seqs[len(s.Seqs)-1] > first+5 }
		if feeds, err := operator.Feeds(t.Context()); !slices.ContainsFunc(feeds, calibrated) {
			return fmt.Errorf("no standby is ready in %+v: %w", feeds, err)
		}
		return nil
	})
	rig.Eventually(t, func() error {
		measured := func(s ingest.Status) bool {
			return s.Name == "net" && s.Signal != nil && s.Signal.FPS == 30 && 250 < s.Signal.Kbps && s.Signal.Kbps < 500 && -24 < s.Signal.PeakDBFS && s.Signal.PeakDBFS < -16
		}
		if feeds, err := operator.Feeds(t.Context()); !slices.ContainsFunc(feeds, measured) {
			return fmt.Errorf("the signal is not told in %+v: %w", feeds, err)
		}
		return nil
	})
	goal := media.InstantOf(time.Now())
	kill()
	time.Sleep(time.Second) // the play goes on
	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: goal - 2000, To: goal + 1000})
	if err != nil || replay.Feed != "main" || len(replay.Lacks) > 0 || !slices.Equal(replay.Angles, []string{"net"}) {
		t.Errorf("cut %+v: %v", replay, err)
	}
	rig.Eventually(t, func() error {
		mu.Lock()
		defer mu.Unlock()
		if n := len(played); n < 20 || played[n-20].Ref.Take == played[0].Ref.Take {
			return fmt.Errorf("the fan has not played on from the standby, after %d parts", n)
		}
		return nil
	})
	h.wantPlays("goal.net", 1, 0)
	mu.Lock()
	defer mu.Unlock()
	for i, p := range played[1:] {
		if frozen := p.Plays.Sub(played[i].Plays.Add(played[i].PlayTime)); media.InstantOf(p.Plays) > goal && frozen >= time.Second {
			t.Errorf("the fan froze for %v before %v", frozen, p.Ref)
		}
	}
}
