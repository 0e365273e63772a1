package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// A replay's playlist lists all of it, by its full name and its seqs. So an address means the same whatever the gateway has
// done before, and the viewer follows the player: it seeks to any segment that it neither has nor is about to get.

const replayRoute = "GET /{feed}/replay/{segment}"

// retryAfter is the pause before a seek that has failed is made again.
const retryAfter = 200 * time.Millisecond

func replayFolder(take media.ID) string { return fmt.Sprintf("../%v/replay/", take) }

// serveReplay sends a whole segment or fails. It waits for as long as the player does, since ffmpeg leaves out a segment that has failed.
func (g *Gateway) serveReplay(w http.ResponseWriter, r *http.Request) {
	seq, numbered := segmentOf(r)
	take, begun := media.ParseID(r.PathValue("feed")), false
	defer g.want(take, seq)()
	for again := numbered && take.Take != 0; again; again = sleep.For(r.Context(), retryAfter) {
		if g.refused.Load() && !begun {
			http.Error(w, g.Problem(), http.StatusForbidden)
			return
		}
		v, s, err := g.seek(r.Context(), take, seq)
		if errors.Is(err, discovery.ErrUnknown) {
			break
		} else if err != nil {
			continue
		}
		begun = true
		if sent, err := send(w, v.parts(r.Context(), s)); err == nil && !g.cutShort(r.Context(), take, v.isShort(s)) {
			return
		} else if sent > 0 || !v.failed.Load() {
			break
		}
	}
	if begun {
		panic(http.ErrAbortHandler) // so that the player cannot take half a segment for a whole one
	}
	http.NotFound(w, r)
}

// cutShort tells whether a segment that has ended short may have done so for a withdrawal. To a viewer that is an end like any other.
func (g *Gateway) cutShort(ctx context.Context, take media.ID, short bool) bool {
	if !short {
		return false
	}
	_, err := g.segmentsOf(ctx, take)
	return errors.Is(err, discovery.ErrUnknown)
}

// seek finds a segment. A viewing that is over hears of no withdrawal, so what it holds is good only while a link still has the replay.
func (g *Gateway) seek(ctx context.Context, take media.ID, seq int) (*viewing, *segment, error) {
	g.mu.Lock()
	v, s, running := g.held(take, seq)
	g.mu.Unlock()
	if s != nil && running {
		return v, s, nil
	}
	listed, err := g.segmentsOf(ctx, take)
	if err != nil {
		return nil, nil, err
	} else if seq >= len(listed.Parts) {
		return nil, nil, discovery.ErrUnknown
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if v, s, _ := g.held(take, seq); s != nil {
		return v, s, nil
	}
	from, before := seq, 0
	if g.wanted[take.Ref(seq-1, 0)] > 0 { // or the two requests would seek in turns
		from--
	}
	for _, parts := range listed.Parts[:from] {
		before += parts
	}
	v = newViewing(g.viewer.Seek(take.String(), viewer.Cue{Take: take.Take, At: time.Duration(from) * plan.SegmentTime}), take.String())
	v.startAt(int64(from), ticksOf(listed.PerSegment, before))
	v.replay, v.length = true, len(listed.Parts)
	g.replace(v)
	return v, v.segment(seq), nil
}

// want counts a request until done is called.
func (g *Gateway) want(take media.ID, seq int) (done func()) {
	count := func(by int) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.wanted[take.Ref(seq, 0)] += by; g.wanted[take.Ref(seq, 0)] == 0 {
			delete(g.wanted, take.Ref(seq, 0))
		}
	}
	count(1)
	return func() { count(-1) }
}

// held needs the lock.
func (g *Gateway) held(take media.ID, seq int) (_ *viewing, _ *segment, running bool) {
	if g.last != nil {
		if of, replay, running := g.last.state(); of == take && replay {
			return g.last, g.last.segment(seq), running
		}
	}
	return nil, nil, false
}

func (g *Gateway) segmentsOf(ctx context.Context, take media.ID) (discovery.Segments, error) {
	ctx, cancel := context.WithTimeout(ctx, initWithin)
	defer cancel()
	return g.servers().Segments(ctx, take.String())
}
