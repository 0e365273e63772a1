package origin

import (
	"context"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/witness"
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

// pollRest is how long a poll waits at an origin that has no time for its cameras. Polls can be as much work as
// the lowest rungs, and each node asks again only once it is answered. A controller still hears that answer in time.
// One that is tired is late for those anyway, and rests for tiredRest more.
const pollRest, tiredRest = 375 * time.Millisecond, 1500 * time.Millisecond

// afterVideo holds up those calls that ask for something and bring nothing.
func (o *origin) afterVideo(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if 0 <= r.ContentLength && r.ContentLength <= int64(len("null")) && o.lag.Strained() && o.short() {
			if sleep.For(r.Context(), pollRest); o.lag.Tired() {
				sleep.For(r.Context(), tiredRest)
			}
		}
		h.ServeHTTP(w, r)
	})
}

// asWitness answers at once, since a drain is confirmed by reads. A short origin asks for fewer of them instead.
func (o *origin) asWitness(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if o.lag.Strained() {
			w.Header().Set(witness.StrainedHeader, "1")
		}
		h.ServeHTTP(w, r)
	})
}
