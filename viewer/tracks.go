package viewer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/webvtt"
)

type (
	// Track is a sound track or captions: its name for Select (Track), its Kind, and the Label, Language and Role to pick it by.
	Track = media.LayoutTrack
	// Caption is text to show between two times.
	Caption = webvtt.Cue
)

// Tracks lists the sound tracks and captions of a take, as an origin has signed them. A part's Ref has both the feed and the take.
// It asks over a path that is connected, so it must not be called from OnPart.
func (v *Viewer) Tracks(ctx context.Context, feed string, take Take) (tracks []Track, err error) {
	err = errors.New("no path is connected")
	for _, c := range v.openConns() {
		var layout media.Layout
		if layout, err = c.layout(ctx, media.ID{Feed: media.ParseID(feed).Feed, Take: take}); err == nil {
			return slices.DeleteFunc(layout.Tracks, func(t Track) bool { track, _ := media.ParseTrack(t.Track); return track.IsRung() }), nil
		}
	}
	return nil, fmt.Errorf("viewer: the tracks of %s: %w", feed, err)
}

// openConns lead to servers that can be asked.
func (v *Viewer) openConns() (open []*conn) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, r := range v.routes {
		for _, c := range r.conns {
			if c.ws != nil {
				open = append(open, c)
			}
		}
	}
	return open
}

func (c *conn) layout(ctx context.Context, take media.ID) (media.Layout, error) {
	return ask(ctx, c, c.path, func(server discovery.Client, ctx context.Context) (media.Layout, error) {
		return server.Layout(ctx, take, c.viewer.config.ManifestKeys)
	})
}

// Select picks a sound track and captions by their names in Tracks, such as "sound1" and "captions0". It holds from the
// next Watch or Seek, so Seek to Showing to change at once. A feed that lacks that sound plays its first. No names means that, and no captions.
func (v *Viewer) Select(tracks ...string) error {
	var sides media.Tracks
	for _, name := range tracks {
		track, ok := media.ParseTrack(name)
		if !ok || track.IsRung() {
			return fmt.Errorf("viewer: %q is no track of sound or captions", name)
		}
		sides |= media.TracksOf(track)
	}
	v.do(func(time.Duration) { v.phone.Select(sides) })
	return nil
}

// Captions are those that were selected, and are on the screen during the part. Their times count from the part's start.
func (p *Part) Captions() (captions []Caption) {
	for _, side := range p.Sides {
		if media.AllCaptions.Has(side.Ref.Side) {
			captions = webvtt.Append(captions, side.Video, -p.Cadence.Time(media.PartNumber(p.Index)))
		}
	}
	return captions
}
