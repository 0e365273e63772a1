// Package studio stands in for a drill's cameras and replay desk. It sends generated parts of the scenario's sizes
// through the ingest that real video takes.
package studio

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const (
	// Lead is how long the studio must have been ready before time 0.
	Lead = 3 * plan.SegmentTime
	// A replay is generated this long before it is due.
	makeAheadS = 3
	// A replay that no origin has taken in this time is given up.
	patience = time.Minute
)

// Destination takes a studio's feeds.
type Destination struct {
	// Replay takes a whole replay.
	Replay func(context.Context, ingest.Upload) error
	// Camera starts the queue of one live feed.
	Camera func(context.Context) Queue
}

// Queue is an ingest.Lanes or an ingest.Outbox.
type Queue interface {
	Post(ingest.Parcel)
	OnAir() <-chan struct{}
	Close()
}

type studio struct {
	scenario *scenario.Scenario
	to       Destination
	seeks    bool // fans will name takes, which no link lists for generated video
}

// Run plays the scenario's feeds, with the keys in an encoder's folder, until ctx ends. For hostile phones it
// publishes scenario.ShortReplay first.
func Run(ctx context.Context, s *scenario.Scenario, encoderDir string, beat time.Time, hostile bool, line cue.Line) error {
	n, err := node.Open(encoderDir, "")
	if err != nil {
		return err
	}
	client := ingest.New(n.Venue(), n.Keys.ClientTLS(trust.Origin))
	defer client.Close()
	if hostile {
		parts := studio{scenario: s}.generate(scenario.Feed{ID: scenario.ShortReplay}, 0)
		for i := 1; i < len(parts); i++ {
			parts[i] = make(ingest.Part, len(s.Ladder))
		}
		if err := client.PutParts(ctx, ingest.Feed{Name: scenario.ShortReplay, Length: 1}, 0, parts, 0); err != nil {
			return err
		}
	}
	replay := func(ctx context.Context, u ingest.Upload) error {
		_, err := client.Upload(ctx, u)
		return err
	}
	return Play(ctx, s, Destination{Replay: replay, Camera: func(ctx context.Context) Queue { return client.NewLanes(ctx) }}, beat, line)
}

// Play is Run for feeds that go somewhere other than the origins.
func Play(ctx context.Context, s *scenario.Scenario, to Destination, beat time.Time, line cue.Line) error {
	seeks := slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == scenario.Seek })
	return studio{s, to, seeks}.run(ctx, cue.Clock{Zero: beat}, line)
}

// Filming is when each live feed's camera began on seq 0. They are spread evenly over the 2 s that follow beat. A studio
// that starts later leaves out the seqs that are over by then.
func Filming(s *scenario.Scenario, beat time.Time) map[string]time.Time {
	live := slices.DeleteFunc(slices.Clone(s.Feeds), func(feed scenario.Feed) bool { return feed.Kind != scenario.Live })
	began := map[string]time.Time{}
	for i, feed := range live {
		began[feed.ID] = beat.Add(plan.SegmentTime * time.Duration(i) / time.Duration(len(live)))
	}
	return began
}

func (s studio) run(ctx context.Context, beat cue.Clock, line cue.Line) error {
	var live, later []scenario.Feed
	for _, feed := range s.scenario.Feeds {
		switch {
		case feed.Kind == scenario.Live:
			live = append(live, feed)
		case feed.ReadyS > 0:
			later = append(later, feed)
		default:
			s.upload(ctx, feed, func(seq int) []ingest.Part { return s.generate(feed, seq) })
		}
	}
	var opening, running sync.WaitGroup
	for _, feed := range live {
		out := s.to.Camera(ctx)
		running.Go(func() { s.film(ctx, feed, Filming(s.scenario, beat.Zero)[feed.ID], out) })
		opening.Go(func() {
			select {
			case <-out.OnAir():
			case <-ctx.Done():
			}
		})
	}
	opening.Wait()
	line.Say(cue.Status{})
	clock, err := line.Await(ctx)
	if err != nil {
		return err
	}
	for _, feed := range later {
		running.Go(func() { s.replay(ctx, feed, clock) })
	}
	running.Wait()
	<-ctx.Done() // the slower origin may still be receiving
	return nil
}

// film sends each part of a live feed when its time is over.
func (s studio) film(ctx context.Context, feed scenario.Feed, began time.Time, out Queue) {
	defer out.Close()
	camera := s.declaration(feed)
	for seq := int(max(0, time.Since(began)) / plan.SegmentTime); ; seq++ {
		parts := s.generate(feed, seq)
		camera.Began = began.Add(time.Duration(seq) * plan.SegmentTime)
		for index := range parts {
			if !sleep.For(ctx, time.Until(began.Add(media.Position(0).Until(media.PositionOf(seq, index+1))))) {
				return
			}
			out.Post(ingest.Parcel{Feed: camera, Seq: seq, Parts: parts[:index+1], Sent: index})
		}
	}
}

func (s studio) replay(ctx context.Context, feed scenario.Feed, clock cue.Clock) {
	if !clock.Reach(ctx, feed.ReadyS-makeAheadS) {
		return
	}
	segments := make([][]ingest.Part, feed.Segments)
	for seq := range segments {
		segments[seq] = s.generate(feed, seq)
	}
	if clock.Reach(ctx, feed.ReadyS) {
		s.upload(ctx, feed, func(seq int) []ingest.Part { return segments[seq] })
	}
}

// upload keeps trying, since a scenario may have all origins down for longer than an upload waits.
func (s studio) upload(ctx context.Context, feed scenario.Feed, parts func(seq int) []ingest.Part) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	u := ingest.Upload{Feed: s.declaration(feed), Seq: func(seq int) ([]ingest.Part, error) { return parts(seq), nil }, Progress: func(int) {}}
	if !s.seeks {
		u.Name = media.ID{Feed: feed.ID, Take: ingest.NewTake()}.String()
	}
	for err := s.to.Replay(ctx, u); err != nil; err = s.to.Replay(ctx, u) {
		if !sleep.For(ctx, plan.Slot) {
			slog.Warn("no origin took a replay", "feed", feed.ID, "error", err)
			return
		}
	}
}

func (s studio) declaration(feed scenario.Feed) ingest.Feed {
	name := feed.ID
	if s.seeks {
		name = media.ID{Feed: name, Take: scenario.Take}.String()
	}
	return ingest.Feed{Name: name, Title: feed.ID, Length: feed.Segments}
}

// generate makes a seq's parts at every rung.
func (s studio) generate(feed scenario.Feed, seq int) []ingest.Part {
	parts := make([]ingest.Part, media.Parts)
	for rung := range plan.Rung(len(s.scenario.Ladder)) {
		for i, video := range Segment(s.scenario, feed.ID, seq, rung) {
			parts[i] = append(parts[i], video)
		}
	}
	return parts
}

// Segment makes one segment's parts, each with content of its own that will not compress.
func Segment(s *scenario.Scenario, feed string, seq int, rung plan.Rung) (parts [media.Parts][]byte) {
	seed := sha256.Sum256([]byte(media.Ref{Feed: feed, Seq: seq, Rung: rung}.String()))
	block, _ := aes.NewCipher(seed[:16]) // fails only on a key's length
	bytes, from := make([]byte, s.SegmentBytes(seq, rung)), 0
	cipher.NewCTR(block, seed[16:]).XORKeyStream(bytes, bytes)
	for i := range parts {
		to := len(bytes)
		if i < media.Parts-1 {
			to = s.PartsBytes(seq, rung, i+1) / media.PartAlign * media.PartAlign
		}
		parts[i], from = bytes[from:to], to
	}
	return parts
}
