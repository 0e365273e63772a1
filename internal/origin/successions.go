package origin

import (
	"context"
	"log/slog"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// keepSuccessions reads the cameras' successions, and then saves them as they move on, until ctx ends. A file that stays unreadable is
// replaced: by then no player is left waiting for its numbers.
func (o *origin) keepSuccessions(ctx context.Context) {
	saved, err := o.replays.LoadSuccessions()
	for began := time.Now(); err != nil && time.Since(began) < media.Abandoned && sleep.For(ctx, tickEvery); {
		saved, err = o.replays.LoadSuccessions()
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("cannot read how far the cameras' HLS numbers had got", "error", err)
	}
	o.look(func(time.Time) { o.catalog.RestoreSuccessions(saved) })
	var all catalog.Successions
	for o.await(ctx, func(time.Time) (due bool, _ error) { all, due = o.catalog.UnsavedSuccessions(saved); return due, nil }) == nil {
		if o.replays.SaveSuccessions(all) == nil { // probeDisk reports a disk that fails
			saved = all
		} else {
			sleep.For(ctx, reloadEvery)
		}
	}
}

// numbered takes a link's word for a camera's numbers, if origins have signed it.
func (o *origin) numbered(m *proto.Numbered) {
	s, keys := media.ReadStatement(m.Statement), o.node.Keys.ManifestKeys()
	if _, err := media.OpenHeader(m.Statement, keys); err != nil || s == nil {
		return
	}
	if ref, bytes := m.Numbering.Signed(s.ID); m.Numbering == (media.Numbering{}) || media.Vouched(keys, m.Proof, ref, bytes) {
		o.look(func(now time.Time) { o.catalog.Numbered(now, s, m.Numbering) })
	}
}
