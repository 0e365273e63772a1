package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// A camera's playlist is low-latency HLS, and tells a player to begin with the picture that the viewer would be showing just then. So any player
// starts at the page's delay, however long the viewing has been running, and has in hand what the viewer has.

var errNoSegment = errors.New("the viewing has no whole segment")

// inParts holds a reload until there is what it waits for. If that does not come, it gives what there is, since a player soon quits at errors.
func (v *viewing) inParts(ctx context.Context, reload hls.Reload) (playlist hls.Media, err error) {
	ctx, cancel := context.WithTimeout(ctx, hls.LongestHold)
	defer cancel()
	_ = v.await(ctx, func() (answered bool) { // it fails only if the time is up
		playlist = v.listParts(time.Now())
		answered, err = reload.AnsweredBy(playlist)
		return answered && v.shows || err != nil || !v.running()
	})
	if playlist.Count == 0 {
		return playlist, errNoSegment
	}
	return playlist, err
}

// listParts needs the lock.
func (v *viewing) listParts(now time.Time) hls.Media {
	m := hls.Media{First: v.first, Shift: v.base, Cadence: finest, Suffix: ".ts", Ended: v.ended, FromStart: true}
	for _, s := range v.segments[:v.begun] {
		var parts []hls.Part
		for _, p := range s.parts {
			length := p.Cadence.PartTime()
			parts, m.PartTarget = append(parts, hls.Part{Duration: length, Independent: p.Index == 0}), max(m.PartTarget, length)
			m.Start += min(max(now.Sub(p.plays), 0), length)
		}
		if m.Parts = append(m.Parts, parts); s.whole || v.ended {
			m.Count, m.Filled = m.Count+1, append(m.Filled, int(finest.In(s.length-s.left)))
		} else {
			m.Begun = len(parts)
		}
	}
	if !v.ended {
		m.HoldBack = max(v.delay, 3*m.PartTarget)
	}
	return m
}
