package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Origins that are apart may each have another replay under one short name. So no origin is ever asked to withdraw a replay by its short
// name. The name is resolved once, here, and every origin is then given the same full names. However late an origin answers, one call
// removes one replay at most.

// Withdraw takes a feed off the origins, and so off the links.
func (c *Client) Withdraw(ctx context.Context, name string) (Withdrawal, error) {
	return c.withdraw(ctx, name, feedURL(name))
}

// WithdrawReplay is Withdraw, but refuses a camera's name.
func (c *Client) WithdrawReplay(ctx context.Context, name string) (Withdrawal, error) {
	return c.withdraw(ctx, name, "/v1/replays/"+url.PathEscape(name))
}

func (c *Client) withdraw(ctx context.Context, name, path string) (Withdrawal, error) {
	if media.ParseID(name).Take == 0 {
		replay, err := c.resolve(ctx, name)
		if err != nil {
			return Withdrawal{}, err
		} else if len(replay) > 0 {
			return c.withdrawTakes(ctx, name, replay)
		}
		path += "?live"
	}
	return c.withdrawEverywhere(ctx, func(ctx context.Context, o venue.Origin) (w Withdrawal, err error) {
		err = c.callJSON(ctx, o, http.MethodDelete, path, nil, &w)
		return w, err
	})
}

// takes are some of one feed's. One that several origins have is there once for each.
type takes []Status

func (ts takes) where(wanted func(Status) bool) takes {
	return slices.DeleteFunc(slices.Clone(ts), func(s Status) bool { return !wanted(s) })
}

func (ts takes) fullNames() (names []string) {
	for _, s := range ts {
		names = append(names, s.FullName)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// include tells whether a take is one of these, or was made for the same cut as one of them.
func (ts takes) include(s Status) bool {
	return slices.ContainsFunc(ts, func(t Status) bool { return t.FullName == s.FullName || t.CutKey != "" && t.CutKey == s.CutKey })
}

func (s Status) isKept() bool       { return !s.Removed }
func (s Status) isKeptReplay() bool { return !s.Removed && s.Length > 0 }
func (s Status) isCamera() bool     { return !s.Removed && s.Length == 0 }
func (s Status) isSettled() bool    { return s.Settled }
func (s Status) hasShortName() bool { return s.Name != s.FullName }

// claimants lists the takes for which a short name may stand on one origin.
func (c *Client) claimants(ctx context.Context, o venue.Origin, name string) (all takes, _ error) {
	err := c.callJSON(ctx, o, http.MethodGet, "/v1/feeds?name="+url.QueryEscape(name), nil, &all)
	return all.where(func(s Status) bool { return media.ParseID(s.FullName).Feed == name }), err
}

// resolve finds the one replay for which a short name stands or stood, which has several takes if origins made it apart. There are none
// if the name is a camera's, or nobody's. A withdrawal is urgent, so it does not wait long for other origins once one knows the name.
func (c *Client) resolve(ctx context.Context, name string) (takes, error) {
	unknown := func(ts takes) bool {
		return !slices.ContainsFunc(ts, Status.isKept) && !slices.ContainsFunc(ts, Status.isSettled)
	}
	p := patience[takes]{limit: callTime, linger: grace / 2, saves: true, partial: unknown}
	answers, err := askFor(ctx, c, p, func(ctx context.Context, o venue.Origin) (takes, error) { return c.claimants(ctx, o, name) })
	all := slices.Concat(answers...)
	kept := all.where(Status.isKeptReplay)
	named := slices.ContainsFunc(kept, Status.hasShortName)
	switch {
	case err != nil || ctx.Err() != nil:
		return nil, cmp.Or(err, ctx.Err())
	case unknown(all), !named && slices.ContainsFunc(all, Status.isCamera):
		return nil, nil
	case len(kept) == 0: // it is a repeat, which some origin may have missed
		return all, nil
	}
	first := all.where(func(s Status) bool { return s.FullName == kept[0].FullName })
	switch names := all.fullNames(); {
	case len(all.where(first.include).fullNames()) < len(names):
		return nil, Refuse(http.StatusConflict, "nothing was withdrawn: %s stands for both %s, so use a full name. Still kept: %s",
			name, strings.Join(names, " and "), strings.Join(all.where(Status.isKept).fullNames(), ", "))
	case !named && len(names) == 1:
		return nil, Refuse(http.StatusConflict, "nothing was withdrawn: %s does not stand for %s, so use a full name", name, names[0])
	}
	return all, nil
}

// withdrawTakes removes one replay. Each origin is then asked for the name again, since it may have been too late to tell of its own take
// of the same cut, or of a rival.
func (c *Client) withdrawTakes(ctx context.Context, name string, replay takes) (Withdrawal, error) {
	var rival atomic.Pointer[Status]
	all, err := c.withdrawEverywhere(ctx, func(ctx context.Context, o venue.Origin) (w Withdrawal, _ error) {
		if err := c.remove(ctx, o, replay, &w); err != nil {
			return w, err
		}
		left, err := c.claimants(ctx, o, name)
		left = left.where(Status.isKeptReplay)
		for _, s := range left {
			if !replay.include(s) {
				rival.Store(&s)
			}
		}
		if err = cmp.Or(err, c.remove(ctx, o, left.where(replay.include), &w)); err == nil && w.SavedOn == nil {
			err = Refuse(http.StatusNotFound, "there is no feed %q", replay[0].FullName)
		}
		if !slices.ContainsFunc(replay, Status.isSettled) {
			w.Doubt = catalog.DoubtOfUnsettled(name)
		}
		return w, err
	})
	if s := rival.Load(); s != nil {
		all.Doubt = fmt.Sprintf("the name %s was also given to %s, which is kept: withdraw that by its full name if it was meant", name, s.FullName)
	}
	return all, err
}

// remove withdraws from one origin those takes that it knows, and adds them to w.
func (c *Client) remove(ctx context.Context, o venue.Origin, ts takes, w *Withdrawal) error {
	for _, fullName := range ts.fullNames() {
		var one Withdrawal
		err := c.callJSON(ctx, o, http.MethodDelete, feedURL(fullName), nil, &one)
		if err == nil {
			w.FullNames, w.SavedOn = append(w.FullNames, one.FullNames...), one.SavedOn
		} else if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Status != http.StatusNotFound {
			return err
		}
	}
	return nil
}

func (c *Client) withdrawEverywhere(ctx context.Context, call func(context.Context, venue.Origin) (Withdrawal, error)) (all Withdrawal, _ error) {
	answers, err := askFor(ctx, c, patience[Withdrawal]{limit: callTime, linger: grace, saves: true}, call)
	for _, w := range answers {
		all.FullNames, all.SavedOn = append(all.FullNames, w.FullNames...), append(all.SavedOn, w.SavedOn...)
		if len(answers) < len(c.origins) {
			all.Doubt = cmp.Or(all.Doubt, w.Doubt)
		}
	}
	all.FullNames = slices.Compact(slices.Sorted(slices.Values(all.FullNames)))
	return all, err
}

// Unknown follows a withdrawal by a full name, and fails if every origin has said that it never had such a take.
func (c *Client) Unknown(name string, w Withdrawal) error {
	if len(w.FullNames) == 0 && len(c.Absent(w.SavedOn)) == 0 {
		return Refuse(http.StatusNotFound, "nothing was withdrawn: no origin has %s", name)
	}
	return nil
}
