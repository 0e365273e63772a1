package origin

import (
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// While the cameras hold rungs back, work that can wait rests for restShare times as long as it has just taken. So it has a third of
// what one camera can take, whatever the origin is short of, and never stops. mostRest is well within any caller's patience.
const restShare, mostRest = 2, time.Second

func (o *origin) short() (short bool) {
	o.look(func(now time.Time) { short = o.catalog.Short(now) })
	return short
}

func (o *origin) holdsBack(camera media.ID) (held bool) {
	o.look(func(now time.Time) { held = o.catalog.HeldBack(now, camera) })
	return held
}

// yield follows a piece of an upload, a copy or a cut, which was begun at some time.
func (o *origin) yield(ctx context.Context, began time.Time) {
	if o.short() {
		sleep.For(ctx, min(restShare*time.Since(began), mostRest))
	}
}
