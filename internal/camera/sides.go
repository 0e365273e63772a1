package camera

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/side"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// sides are a feed's side tracks, over all connections of its source.
type sides struct {
	listed []venue.Sound
	kbps   plan.Kbps
	meter  *meter
	log    *slog.Logger
	// sounds has the last of those that are listed. A transcoder makes the first itself, beside its pictures.
	sounds []*sound
	// own, unless it is nil, is that first sound as the source has coded it, and mute says that it has none. Neither need wait for the transcoder's.
	own      *sound
	mute     atomic.Bool
	arrived  func() // is called after each frame of sound
	captions side.Captions
	language string // of those
	// captioned says that the take has their track. A source that begins to send them begins a new take, at its next segment.
	captioned bool
	period    atomic.Int64 // see passthrough.Part

	mu     sync.Mutex
	stamps []time.Duration // of the positions that are in a transcoder
}

type sound struct {
	side.Sound
	number  int // from 0
	choice  decode.Choice
	decoded chan decode.Frame
	missed  sync.Once
}

// startSides encodes a feed's sounds, but for so many, until ctx ends. It calls encoded after each frame of any.
func (st *station) startSides(ctx context.Context, running *sync.WaitGroup, skipped int, encoded func()) *sides {
	s := &sides{listed: st.feed.AllSounds(), kbps: side.SoundKbps(st.ladder), language: st.feed.Captions, captioned: st.feed.Captions != "", meter: st.meter, log: st.log}
	s.period.Store(int64(plan.SegmentTime))
	if s.arrived = encoded; skipped > 0 && st.feed.Cadence() != media.Usual {
		s.own = &sound{choice: decode.Choice{Channels: s.listed[0].Channels}}
	}
	for i, listed := range s.listed[skipped:] {
		one := &sound{number: skipped + i, choice: decode.Choice{Track: listed.Track, Channels: listed.Channels}, decoded: make(chan decode.Frame, decode.QueuedFrames)}
		s.sounds = append(s.sounds, one)
		running.Go(func() {
			for ctx.Err() == nil {
				if err := s.encode(ctx, one, encoded); err != nil && ctx.Err() == nil {
					st.log.Warn("cannot encode the camera's sound, so silence stands in", "why", err)
					sleep.For(ctx, time.Second)
				}
			}
		})
	}
	return s
}

// encode runs until the period changes.
func (s *sides) encode(ctx context.Context, one *sound, encoded func()) error {
	period := s.period.Load()
	return one.Encode(ctx, s.kbps, float64(period)/float64(plan.SegmentTime), func(ctx context.Context) (side.Samples, bool) {
		select {
		case f := <-one.decoded:
			s.meter.hear(one.number, f.Bytes)
			return side.Samples{Stamp: f.Stamp, Bytes: f.Bytes}, s.period.Load() == period
		case <-ctx.Done():
			return side.Samples{}, false
		}
	}, encoded)
}

// connect has a new connection's decoder give its sounds and captions here.
func (s *sides) connect(d *decode.Decoder, live bool) {
	s.captions.Clear()
	s.stamps, d.Captions = nil, s.captions.Add
	for i, one := range s.sounds {
		decoder := d
		if i > 0 || !d.Passes {
			decoder = decode.New(decode.Size{}, live, s.log)
			d.Others = append(d.Others, decoder)
		}
		decoder.Choice, decoder.Sound, decoder.AAC = one.choice, one.decoded, s.passTo(one)
		one.Expect()
	}
	if s.own != nil {
		pass := s.passTo(s.own)
		d.AAC = func(f tracks.AAC) {
			if d.Live() { // a recording is read far ahead of its pictures
				pass(f)
			}
		}
		s.own.Expect()
	}
}

// passTo hands on a sound's coded frames, unless it must be mixed or resampled.
func (s *sides) passTo(one *sound) func(tracks.AAC) {
	return func(f tracks.AAC) {
		if len(one.choice.Channels) == 0 && s.period.Load() == int64(plan.SegmentTime) {
			one.Pass(f, s.kbps)
			s.arrived()
		}
	}
}

// passesOwn tells whether a transcoder's first sound is to be the source's own.
func (s *sides) passesOwn() bool { return s != nil && s.own != nil && s.own.Passing() }

// needsNone tells whether a transcoder need not wait for its first sound, since that is silence.
func (s *sides) needsNone() bool { return s != nil && s.own != nil && s.mute.Load() }

func (s *sides) awaits(at media.Place, stamp time.Duration) bool {
	return slices.ContainsFunc(s.sounds, func(one *sound) bool { return one.Awaited(at, stamp) })
}

// take adds to the part at a place, which begins at a stamp.
func (s *sides) take(part ingest.Part, at media.Place, stamp time.Duration) (ingest.Part, error) {
	for _, one := range s.sounds {
		if one.choice.Track > 1 && one.Silence() > timeline.MaxSkew {
			one.missed.Do(func() {
				s.log.Warn("the camera sends no sound on a listed track, so silence stands in", "track", one.choice.Track)
			})
		}
		chunk, err := one.Part(at, stamp)
		if err != nil {
			return nil, err
		}
		part = append(part, chunk)
	}
	cues := s.captions.Part(at, stamp)
	if s.captioned = s.captioned || at.Index() == 0 && s.captions.Seen(); s.captioned {
		part = append(part, cues)
	}
	return part, nil
}

func (s *sides) declare(feed *ingest.Feed) {
	feed.Sound, feed.Captions = nil, nil
	for i, listed := range s.listed {
		role := cmp.Or(listed.Role, []string{"main", "alternate"}[min(i, 1)])
		feed.Sound = append(feed.Sound, ingest.Side{Init: side.SoundHeader, Label: listed.Label, Language: listed.Language, Role: role})
	}
	if s.captioned {
		feed.Captions = []ingest.Side{{Language: s.language, Role: "caption"}}
	}
}

// begin notes the stamp of the next position that goes into a transcoder.
func (s *sides) begin(stamp time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stamps = append(s.stamps, stamp)
}

// oldest is the stamp of the position that is coming out of it.
func (s *sides) oldest(taken bool) (stamp time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.stamps) > 0 {
		if stamp = s.stamps[0]; taken {
			s.stamps = s.stamps[1:]
		}
	}
	return stamp
}
