package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A camera's playlist with ?back=SECONDS is the same stream, so much later. HLS has no way to go back in a live playlist whose
// segments are not kept, so a player opens that address as it would another feed's.

// backIn is 0 for live.
func backIn(r *http.Request) (time.Duration, error) {
	if !r.URL.Query().Has("back") {
		return 0, nil
	}
	seconds, err := strconv.ParseUint(r.URL.Query().Get("back"), 10, 31)
	if err != nil {
		return 0, fmt.Errorf("back is %.20q, want whole seconds, such as 10", r.URL.Query().Get("back"))
	}
	return time.Duration(seconds) * time.Second, nil
}

// watchFor gives the viewing that a playlist's request is for. A side track's goes with the stream, wherever that is.
func (g *Gateway) watchFor(ctx context.Context, r *http.Request, back time.Duration) (*viewing, error) {
	feed := r.PathValue("feed")
	if was := g.stillRewound(feed, func(by time.Duration) bool { return by == back || r.PathValue("track") != "" }); was != nil {
		return was, nil
	}
	live, err := g.awaitWatch(ctx, feed)
	if err != nil || back == 0 {
		return live, err
	}
	_, unready := live.playlist(ctx) // which tells where live is
	if _, replay, _ := live.state(); replay || unready != nil {
		return live, nil //nolint:nilerr // the caller asks for the playlist too
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current == live && live.back == 0 { // or another request got here first
		cue := g.viewer.Showing()
		cue.At, cue.Live = max(0, cue.At-back).Truncate(plan.SegmentTime), false
		v := newViewing(g.viewer.Seek(feed, cue), feed)
		v.back = back
		g.replace(v)
	}
	if g.current != nil && g.current.feed == feed {
		return g.current, nil
	}
	return live, nil
}

// stillRewound gives the viewing of a feed if that is rewound as far as is wanted, and ends it if it is rewound otherwise.
func (g *Gateway) stillRewound(feed string, wanted func(by time.Duration) bool) *viewing {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v := g.current; v == nil || v.feed != feed || v.back == 0 {
		return nil
	} else if wanted(v.back) {
		return v
	}
	g.leave()
	g.last = nil // the next does not go on from its numbers
	return nil
}
