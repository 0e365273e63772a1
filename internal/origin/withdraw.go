package origin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

type withdrawer func(now time.Time, name media.ID) ([]media.ID, error)

func (o *origin) withdrawerFor(query url.Values) (withdrawer, error) {
	switch {
	case query.Has("live"):
		cutoff, err := strconv.ParseUint(cmp.Or(query.Get("live"), "0"), 10, 48)
		if err != nil {
			return nil, ingest.Refuse(http.StatusBadRequest, "live must be empty, or the time of the first try in milliseconds of Unix time, not %q", query.Get("live"))
		}
		return func(now time.Time, name media.ID) ([]media.ID, error) {
			return o.catalog.WithdrawLive(now, name, media.Take(cutoff))
		}, nil
	case query.Has("apart"):
		return o.catalog.WithdrawApart, nil
	case query.Has("unsure"):
		return o.catalog.WithdrawUnsure, nil
	}
	return o.catalog.Withdraw, nil
}

func (o *origin) serveWithdrawReplay(r *http.Request) (int, any, error) {
	if d, _ := o.describe(media.ParseID(r.PathValue("feed"))); d.Kind == media.Live {
		return 0, nil, ingest.Refuse(http.StatusConflict, "%s is a camera, and not a replay", d.Feed)
	}
	return o.serveWithdraw(r)
}

func (o *origin) serveWithdraw(r *http.Request) (int, any, error) {
	name := media.ParseID(r.PathValue("feed"))
	takes, err := o.withdraw(r.Context(), name, r.URL.Query())
	if err != nil {
		return 0, nil, err
	}
	var held []media.ID
	withdrawal := ingest.Withdrawal{SavedOn: []string{o.node.Name}}
	o.look(func(time.Time) { withdrawal.Doubt, held = o.catalog.Doubt(name), o.catalog.HeldAs(name.Feed) })
	for _, id := range held {
		withdrawal.Held = append(withdrawal.Held, id.String())
	}
	for _, id := range takes {
		if name.Take == 0 || withdrawal.Doubt == "" { // a full name is in doubt if no such take was known here
			withdrawal.FullNames = append(withdrawal.FullNames, id.String())
		}
	}
	if err := o.await(r.Context(), func(time.Time) (bool, error) { return o.catalog.Recorded(slices.Concat(takes, held)) }); err != nil {
		return 0, nil, err
	}
	withdrawal.Confirmed = len(takes) > 0 && o.awaitMajority(r.Context(), func(time.Time) bool { return o.catalog.Confirmed(takes) })
	return http.StatusOK, withdrawal, nil
}

// withdraw returns the takes that are removed. There are none if the one that is meant is only held.
func (o *origin) withdraw(ctx context.Context, name media.ID, query url.Values) (takes []media.ID, err error) {
	do, err := o.withdrawerFor(query)
	if err != nil {
		return nil, err
	}
	if _, camera := o.node.Venue().Feed(name.Feed); name.Take != 0 && (camera || !plan.ValidName(name.Feed)) { // so never an absent peer's replay
		if _, err := o.describe(name); errors.Is(err, catalog.ErrUnknown) {
			return nil, err
		}
	}
	var needsClaims, done bool
	if o.update(func(time.Time) { needsClaims = o.catalog.RefreshClaims(name, query.Has("unsure")) }); needsClaims {
		done = o.awaitMajority(ctx, func(now time.Time) bool {
			fresh := o.catalog.HasFreshClaims(now)
			if fresh { // under the same lock, or another call could ask for fresher ones first
				takes, err = do(now, name)
			}
			return fresh
		})
	}
	o.update(func(now time.Time) {
		if !done {
			takes, err = do(now, name)
		}
	})
	return takes, err
}
