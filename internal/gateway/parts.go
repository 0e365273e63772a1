package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// A camera's playlist is low-latency HLS, and tells a player to begin with the picture that the viewer would be showing just then. So any player
// starts at the page's delay, however long the viewing has been running.

const (
	// listedAhead is how long before it plays a part is listed. A link sends in bursts, up to a segment apart, and players expect a steady playlist. So
	// the gateway keeps whatever more is in hand.
	listedAhead = 1200 * time.Millisecond
	// reloadWithin is less than the 1.6 s after which hls.js gives a reload up. It quits for good if it gives up three at once, as for the picture, a
	// sound and captions.
	reloadWithin = 1200 * time.Millisecond
)

var errNoSegment = errors.New("the viewing has no whole segment")

// inParts holds a reload until there is what it waits for. If that does not come, it gives what there is, since a player soon quits at errors.
func (v *viewing) inParts(ctx context.Context, reload hls.Reload) (playlist hls.Media, err error) {
	within := reloadWithin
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
		var parts []hls.Part
		for _, p := range s.parts {
			if early := p.plays.Sub(now.Add(listedAhead)); early > 0 && i > 0 && !v.ended {
				growsIn = early
				break
			}
			length := p.Cadence.PartTime()
			parts, m.PartTarget = append(parts, hls.Part{Duration: length, Independent: p.Index == 0}), max(m.PartTarget, length)
			m.Start += min(max(now.Sub(p.plays), 0), length)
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
