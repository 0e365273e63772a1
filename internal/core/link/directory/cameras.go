package directory

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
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
