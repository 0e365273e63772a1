package origin

import (
	"context"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Peers announce only whole seqs. The last one of an encoder that has stopped never is, so each origin asks the others for those.

// unfinished is one such seq, and how long ago it gained its last part.
type unfinished struct {
	Seq media.Announcement
	Age time.Duration
}

func (o *origin) serveUnfinished(*http.Request) (int, any, error) {
	all := []unfinished{}
	o.look(func(now time.Time) {
		for _, a := range o.catalog.Unfinished(now) {
			all = append(all, unfinished{a, now.Sub(a.Born)})
		}
	})
	return http.StatusOK, all, nil
}

// copyUnfinished runs until ctx ends. Whatever fails is tried again in the next round.
func (o *origin) copyUnfinished(ctx context.Context, index int, client *http.Client, from venue.Origin) {
	for ; o.await(ctx, func(time.Time) (bool, error) { return o.catalog.InTouch(index), nil }) == nil; sleep.For(ctx, time.Second) {
		var all []unfinished
		answer, err := httpcall.Do(ctx, client, http.MethodGet, "https://"+from.Address+"/v1/unfinished", nil, ingest.MaxAnswerBytes)
		if err != nil || answer.Err() != nil || answer.Decode(&all) != nil {
			continue
		}
		answered := time.Now()
		for _, u := range all {
			var lacks bool
			if o.look(func(time.Time) { lacks = o.catalog.Lacks(u.Seq) }); !lacks {
				continue
			}
			if tracks, err := o.fetchCopy(ctx, client, from, u.Seq); err == nil {
				o.update(func(now time.Time) {
					o.catalog.CopiedUnfinished(now, answered.Add(-u.Age), tracks)
					o.supplyWaiting(now)
				})
			}
		}
	}
}
