package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// A camera's playlist with ?back=SECONDS is the same stream, so much later. HLS has no way to go back in a live playlist whose
// segments are not kept, so a player opens that address as it would another feed's. It gives a multivariant playlist, which no player
// reloads. So each request for it is a new rewind, though the last may have gone live since, as after a blackout.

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

// watchFor gives the viewing that a playlist's request is for. A track's goes with the stream, wherever that is.
func (g *Gateway) watchFor(ctx context.Context, r *http.Request, back time.Duration) (*viewing, error) {
	feed := r.PathValue("feed")
	if was := g.stillRewound(feed, func(v *viewing) bool { return r.PathValue("track") != "" || v.back == back && v.starting() }); was != nil {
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
	takes := g.datedTakes(ctx, feed)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current == live && live.back == 0 { // or another request got here first
		opened := trust.ClaimedRights(g.ticket).OpenedAt(time.Now(), media.ParseID(feed).Feed)
		v := newViewing(g.viewer.Seek(feed, rewound(g.viewer.Showing(), back, takes, opened)), feed)
		v.back = back
		g.replace(v)
	}
	if g.current != nil && g.current.feed == feed {
		return g.current, nil
	}
	return live, nil
}

// datedTakes lists those of a camera that can be sought, the newest first. It is empty if no edge answers soon.
func (g *Gateway) datedTakes(ctx context.Context, feed string) (takes []discovery.Feed) {
	ctx, cancel := context.WithTimeout(ctx, othersWithin)
	defer cancel()
	programme, _ := g.Programme(ctx)
	for _, f := range programme.Feeds {
		if f.Dates = f.Dates.Merge(f.Provisional); f.Has(feed) {
			if takes = append(takes, f); media.ParseID(feed).Take == 0 {
				takes = append(takes, f.Before...)
			}
		}
	}
	return slices.DeleteFunc(takes, func(f discovery.Feed) bool { return len(f.Dates) == 0 })
}

// rewound is the key frame so long before a cue, which may be in an earlier take. It is never from before the ticket opened the camera,
// since an edge would neither send that nor say why.
func rewound(cue viewer.Cue, back time.Duration, takes []discovery.Feed, opened media.Instant) viewer.Cue {
	var shown media.Instant
	if i := slices.IndexFunc(takes, func(f discovery.Feed) bool { return f.Take == cue.Take }); i >= 0 {
		shown, takes = takes[i].Dates.FilmedAt(cue.At), takes[i:]
	}
	if cue.At -= back; shown != 0 {
		sought := min(shown, max(shown.Add(-back), opened.Add(plan.SegmentTime)))
		for i, f := range takes {
			if i == 0 || sought < f.Dates.FilmedAt(time.Duration(f.EndMs-1)*time.Millisecond) {
				cue.Take, cue.At = f.Take, f.Dates.MediaTime(sought)
			}
		}
	}
	cue.At, cue.Live = max(0, cue.At).Truncate(plan.SegmentTime), false
	return cue
}

// stillRewound gives the rewound viewing of a feed if it is wanted, and otherwise ends it.
func (g *Gateway) stillRewound(feed string, wanted func(*viewing) bool) *viewing {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v := g.current; v == nil || v.feed != feed || v.back == 0 {
		return nil
	} else if wanted(v) {
		return v
	}
	g.leave()
	g.last = nil // the next does not go on from its numbers
	return nil
}
