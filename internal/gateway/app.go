package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// What an app needs to know beside the video.

// Tracks lists the sound tracks and captions of a feed or an angle.
func (g *Gateway) Tracks(ctx context.Context, name string) ([]viewer.Track, error) {
	id := media.ParseID(name)
	if id.Take == 0 {
		programme, err := g.Programme(ctx)
		all := slices.Concat(programme.Feeds, programme.Earlier)
		if i := slices.IndexFunc(all, func(f discovery.Feed) bool { return f.Name == name }); i >= 0 {
			id.Take = all[i].Take
		} else if err != nil {
			return nil, err
		} else {
			return nil, fmt.Errorf("%w: %s", errNoFeed, name)
		}
	}
	layout, err := g.servers().Layout(ctx, id, g.keys)
	return slices.DeleteFunc(layout.Tracks, func(t viewer.Track) bool { track, _ := media.ParseTrack(t.Track); return track.IsRung() }), err
}

// FollowFeeds gives the cameras and the newest replays, and then again when they may have changed, until ctx ends. It holds one request open, at one edge.
func (g *Gateway) FollowFeeds(ctx context.Context, tell func([]discovery.Feed)) {
	var known discovery.Programme
	for turn, more := 0, true; more; more = sleep.For(ctx, plan.Slot) {
		servers := g.servers()
		if len(servers.URLs) == 0 {
			continue
		}
		next, err := servers.After(ctx, servers.URLs[turn%len(servers.URLs)], known)
		switch {
		case err != nil:
			turn++
		case next.Stale || next.Partial: // another edge may know more, or of a withdrawal
			if all, err := servers.Programme(ctx); err == nil {
				tell(all.Newest())
			}
			known = next
		case next.Version != known.Version:
			known = next
			tell(next.Feeds)
		}
	}
}

// Kbps is the bitrate of the last part that has gone to the player, and 0 while none is watching.
func (g *Gateway) Kbps() plan.Kbps {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current == nil {
		return 0
	}
	v, ladder := g.current, g.viewer.Status().Ladder
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range slices.Backward(v.segments) {
		if n := len(s.parts); n > 0 && int(s.parts[n-1].Ref.Rung) < len(ladder) {
			return ladder[s.parts[n-1].Ref.Rung]
		}
	}
	return 0
}
