package directory

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// noteMark follows the news of any withdrawal.
func (d *Directory) noteMark(withdrawn *Take) {
	if !withdrawn.IsMark() || withdrawn.Feed == media.AllCameras {
		return
	}
	delete(d.blackouts, withdrawn.Feed)
	if standing := media.Standing(media.Marks(d.feeds[withdrawn.Feed])); len(standing) > 0 {
		d.blackouts[withdrawn.Feed], _ = media.Resolve(d.feeds, media.ID{Feed: withdrawn.Feed, Take: standing[0]})
	}
}

// BlackedOut tells whether a camera is.
func (d *Directory) BlackedOut(camera string) bool { return d.blackouts[camera] != nil }

// WithBlackouts is Shown, with a blackout's mark in the place of each camera that has one.
func (d *Directory) WithBlackouts() []*Take {
	shown := d.Shown()
	if len(d.blackouts) == 0 {
		return shown
	}
	replays := slices.IndexFunc(shown, func(t *Take) bool { return t.Kind != media.Live })
	if replays < 0 {
		replays = len(shown)
	}
	cameras := slices.AppendSeq(slices.Clone(shown[:replays]), maps.Values(d.blackouts))
	slices.SortFunc(cameras, func(a, b *Take) int { return d.compareCameras(a.Feed, b.Feed) })
	return append(cameras, shown[replays:]...)
}
