package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// OrderCameras sets the order in which cameras are Shown, which is at first that of their names.
func (d *Directory) OrderCameras(compare func(a, b string) int) {
	d.compareCameras, d.shown = compare, nil
	for _, feed := range d.cameras {
		d.unlisted[feed] = true
	}
}

// Published says that a part of a take reached an origin at some time.
func (d *Directory) Published(now time.Time, t *Take, at time.Time) {
	if at.After(t.published) {
		t.published = at
	}
	d.checkAir(now, t)
}

// checkAir notes a camera that has gone off the air, or come on. A link that hears no origin cannot tell that from a camera's
// silence, and has no video of it in either case.
func (d *Directory) checkAir(now time.Time, t *Take) {
	if off := t.Kind == media.Live && !catalog.OnAir(now.Sub(t.published)); off != t.offAir {
		t.offAir, d.unlisted[t.Feed] = off, true
	}
}

// Before lists the takes that a camera has left, and that can still be sought, the newest first.
func (d *Directory) Before(camera string) []*Take {
	current := d.Find(camera)
	takes := slices.DeleteFunc(slices.Clone(d.feeds[camera]), func(t *Take) bool {
		return t == current || !t.offAir || t.Stated == nil || t.Removal != media.Kept
	})
	slices.SortFunc(takes, func(a, b *Take) int { return cmp.Compare(b.Stated.AsOf, a.Stated.AsOf) })
	return takes
}

// After is the signed statement of the take in Before that ended next after another, or nil.
func (d *Directory) After(id media.ID) []byte {
	takes := d.Before(id.Feed)
	if i := slices.Index(takes, d.kept[id]); i > 0 {
		return takes[i-1].signed
	}
	return nil
}

// lasts is for how long the origins keep a live take that has been replaced and is silent.
func (t *Take) lasts() time.Duration {
	if t.Stated == nil {
		return media.Abandoned
	}
	return max(media.Abandoned, time.Duration(t.Stated.Window)*plan.SegmentTime)
}
