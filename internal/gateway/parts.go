package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// A camera's playlist is low-latency HLS, and tells a player to begin with the picture that the viewer would be showing just then. So any player
// starts at the page's delay, however long the viewing has been running.

// listedAhead is how long before it plays a part is listed. A link sends in bursts, up to a segment apart, and players expect a steady playlist. So
// the gateway keeps whatever more is in hand.
const listedAhead = 1200 * time.Millisecond

var errNoSegment = errors.New("the viewing has no whole segment")

// inParts holds a reload until there is what it waits for. If that does not come, it gives what there is, since a player soon quits at errors.
func (v *viewing) inParts(ctx context.Context, reload hls.Reload) (playlist hls.Media, err error) {
	within := hls.ReloadWithin
	if reload == (hls.Reload{}) {
		within = hls.LongestHold
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	wake := time.AfterFunc(within, func() { v.change(func() {}) })
	defer wake.Stop()
	_ = v.await(ctx, func() (answered bool) { // it fails only if the time is up
		var growsIn time.Duration
		if playlist, growsIn = v.listParts(time.Now()); growsIn > 0 {
			wake.Reset(growsIn)
		}
		answered, err = reload.AnsweredBy(playlist)
		return answered && v.shows || err != nil || !v.running()
	})
	if playlist.Count == 0 {
		return playlist, errNoSegment
	}
	return playlist, err
}

// listParts also tells how soon a part that is in hand is to be listed, if there is one. The first segment waits for nothing. It needs the lock.
func (v *viewing) listParts(now time.Time) (m hls.Media, growsIn time.Duration) {
	m = hls.Media{First: v.first, Shift: v.base, Cadence: finest, Suffix: ".ts", Ended: v.ended, FromStart: true}
	for i, s := range v.segments[:v.begun] {
		if hls.HasChoice(v.sides) && len(s.parts) > 0 {
			m.Dates = append(m.Dates, v.dateOf(i))
		}
		var parts []hls.Part
		for run := range slices.Chunk(s.parts, v.perListed()) {
			if early := run[0].plays.Sub(now.Add(listedAhead)); early > 0 && i > 0 && !v.ended {
				growsIn = early
				break
			} else if len(run) < v.perListed() && !s.whole && !v.ended {
				break
			}
			part := hls.Part{Independent: run[0].Index == 0}
			for _, p := range run {
				part.Duration += p.Cadence.PartTime()
				m.Start += min(max(now.Sub(p.plays), 0), p.Cadence.PartTime())
			}
			parts, m.PartTarget = append(parts, part), max(m.PartTarget, part.Duration)
		}
		if m.Parts = append(m.Parts, parts); growsIn > 0 || !s.whole && !v.ended {
			m.Begun = len(parts)
			break
		}
		m.Count, m.Filled = m.Count+1, append(m.Filled, int(finest.In(s.length-s.left)))
	}
	if !v.ended {
		m.HoldBack = max(min(v.delay, listedAhead), 3*m.PartTarget)
	}
	return m, growsIn
}

// dateOf goes by the stream's own time, and only lines its tracks up. With no dates, hls.js misplaces one that it opens just as the window slides,
// and then stands or shows no captions. It needs the lock.
func (v *viewing) dateOf(i int) media.Date {
	at := v.tickZero + media.Instant(v.segments[i].parts[0].ticks/(ticksPerSecond/1000))
	return media.Date{Seq: v.first + i, Filmed: at}
}

// perListed is how many parts are listed as one. A player loads a rendition's one after the other, each by way of an edge, and cannot keep up with
// short ones. It needs the lock.
func (v *viewing) perListed() int {
	if hls.HasChoice(v.sides) {
		return v.cadence.PerPosition()
	}
	return 1
}

// listedPart waits for the parts that are listed as one. There are none if the segment ends before them.
func (v *viewing) listedPart(ctx context.Context, s *segment, index int) (run []placed) {
	v.mu.Lock()
	count := v.perListed()
	v.mu.Unlock()
	for i := range count {
		part, over, _ := v.part(ctx, s, index*count+i) // fails only if the player has gone
		if over {
			break
		}
		run = append(run, part)
	}
	return run
}
