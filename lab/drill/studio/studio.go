// Package studio stands in for a drill's cameras and replay desk. It sends generated segments of the scenario's sizes
// through the ingest that real video takes.
package studio

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"log/slog"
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
	Lead = 2 * plan.SegmentTime
	// A replay is generated this long before it is due.
	makeAheadS = 3
	// A segment that no origin has taken in this time is given up.
	patience = time.Minute
)

// Put publishes one segment at every rung.
type Put func(ctx context.Context, feed ingest.Feed, seq int, rungs [][]byte) error

type studio struct {
	scenario *scenario.Scenario
	put      Put
}

// Run plays the scenario's feeds, with the keys in an encoder's folder, until ctx ends. The live feeds are spread evenly
// over the 2 s that follow beat.
func Run(ctx context.Context, s *scenario.Scenario, encoderDir string, beat time.Time, line cue.Line) error {
	n, err := node.Open(encoderDir, "")
	if err != nil {
		return err
	}
	client := ingest.New(n.Venue(), n.Keys.ClientTLS(trust.Origin))
	defer client.Close()
	return Play(ctx, s, client.Put, beat, line)
}

// Play is Run for feeds that go somewhere other than the origins.
func Play(ctx context.Context, s *scenario.Scenario, put Put, beat time.Time, line cue.Line) error {
	return studio{s, put}.run(ctx, cue.ClockAt(beat), line)
}

func (s studio) run(ctx context.Context, beat cue.Clock, line cue.Line) error {
	var live, later []scenario.Feed
	var opening, running sync.WaitGroup
	for _, feed := range s.scenario.Feeds {
		switch {
		case feed.Kind == scenario.Live:
			live = append(live, feed)
		case feed.ReadyS > 0:
			later = append(later, feed)
		default:
			for seq := range feed.Segments {
				s.send(ctx, feed, seq, s.generate(feed, seq))
			}
		}
	}
	for _, feed := range live {
		opening.Go(func() { s.send(ctx, feed, 0, s.generate(feed, 0)) })
	}
	opening.Wait()
	for i, feed := range live {
		phase := plan.SegmentTime * time.Duration(i) / time.Duration(len(live))
		running.Go(func() { s.film(ctx, feed, beat.Zero.Add(phase)) })
	}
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

// film sends a live feed from seq 1, a segment at each moment that is a whole number of segments from beat.
func (s studio) film(ctx context.Context, feed scenario.Feed, beat time.Time) {
	due := beat.Add(time.Since(beat).Truncate(plan.SegmentTime))
	for seq := 1; ; seq++ {
		rungs := s.generate(feed, seq)
		due = due.Add(plan.SegmentTime)
		if !sleep.For(ctx, time.Until(due)) {
			return
		}
		go s.send(ctx, feed, seq, rungs) // a camera does not wait
	}
}

func (s studio) replay(ctx context.Context, feed scenario.Feed, clock cue.Clock) {
	if !clock.Reach(ctx, feed.ReadyS-makeAheadS) {
		return
	}
	segments := make([][][]byte, feed.Segments)
	for seq := range segments {
		segments[seq] = s.generate(feed, seq)
	}
	if !clock.Reach(ctx, feed.ReadyS) {
		return
	}
	for seq, rungs := range segments {
		// Each goes out ahead of the next, but a slow disk's confirmation holds up none.
		confirmed, stop := context.WithCancel(ctx)
		go func() { s.send(ctx, feed, seq, rungs); stop() }()
		sleep.For(confirmed, plan.Slot)
	}
}

func (s studio) send(ctx context.Context, feed scenario.Feed, seq int, rungs [][]byte) {
	// The time-out is never cancelled early, since the slower origin is still being sent to when put returns.
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(patience, cancel)
	if err := s.put(ctx, ingest.Feed{Name: feed.ID, Title: feed.ID, Length: feed.Segments}, seq, rungs); err != nil {
		slog.Warn("no origin took a segment", "feed", feed.ID, "seq", seq, "error", err)
	}
}

// generate makes a segment at every rung, each with content of its own that will not compress.
func (s studio) generate(feed scenario.Feed, seq int) [][]byte {
	rungs := make([][]byte, len(s.scenario.Ladder))
	for i := range rungs {
		seed := sha256.Sum256([]byte(media.Ref{Feed: feed.ID, Seq: seq, Rung: plan.Rung(i)}.String()))
		block, _ := aes.NewCipher(seed[:16]) // fails only on a key's length
		rungs[i] = make([]byte, s.scenario.SegmentBytes(seq, plan.Rung(i)))
		cipher.NewCTR(block, seed[16:]).XORKeyStream(rungs[i], rungs[i])
	}
	return rungs
}
