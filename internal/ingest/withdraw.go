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
	"time"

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
	saves := true
	if media.ParseID(name).Take == 0 {
		claimants, everyOrigin, err := c.lookUp(ctx, name)
		if err != nil {
			return Withdrawal{}, err
		}
		replay, err := claimants.replay(name)
		if err != nil {
			return Withdrawal{}, err
		} else if len(replay) > 0 {
			return c.withdrawTakes(ctx, name, replay, everyOrigin)
		}
		path = fmt.Sprintf("%s?live=%d", path, catalog.NewCutoff(time.Now()))
		saves = !claimants.unknown() // if none knows the name, each has been waited for already
	}
	var denials atomic.Int64
	try := func(path string) (Withdrawal, error) {
		return c.withdrawEverywhere(ctx, saves, func(ctx context.Context, o venue.Origin) (w Withdrawal, err error) {
			if err = c.callJSON(ctx, o, http.MethodDelete, path, nil, &w); isDenial(err) {
				denials.Add(1)
			}
			return w, err
		})
	}
	w, err := try(path)
	if n := int(denials.Load()); err != nil && media.ParseID(name).Take != 0 && 0 < n && n < len(c.origins()) { // another may have it
		return try(path + "?apart")
	}
	return w, err
}

func isDenial(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status == http.StatusNotFound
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
	return slices.ContainsFunc(ts, func(t Status) bool { return t.FullName == s.FullName || t.sameCut(s) })
}

func (s Status) sameCut(other Status) bool {
	return s.try().Same(other.try()) && media.ParseID(s.FullName).Feed == media.ParseID(other.FullName).Feed
}

func (s Status) try() media.Try {
	t := media.Try{Key: s.CutKey, Settled: s.Settled, Answered: s.Answered, From: s.CutFrom, To: s.CutTo}
	t.Length, t.Take = time.Duration(s.LengthMs)*time.Millisecond, media.ParseID(s.FullName).Take
	if s.Cleared {
		t.Hold = media.Cleared
	}
	return t
}

func (s Status) isKept() bool       { return !s.Removed }
func (s Status) isKeptReplay() bool { return !s.Removed && s.Length > 0 }
func (s Status) isCamera() bool     { return !s.Removed && s.Length == 0 }
func (s Status) isHeld() bool       { return !s.Removed && s.Held }
func (s Status) isSettled() bool    { return s.Settled }
func (s Status) hasShortName() bool { return s.Name != s.FullName }

// claimants lists the takes for which a short name may stand on one origin.
func (c *Client) claimants(ctx context.Context, o venue.Origin, name string) (all takes, _ error) {
	err := c.callJSON(ctx, o, http.MethodGet, "/v1/feeds?name="+url.QueryEscape(name), nil, &all)
	return all.where(func(s Status) bool { return media.ParseID(s.FullName).Feed == name }), err
}

// unknown tells whether a name's claimants leave open what it stands for.
func (ts takes) unknown() bool {
	return !slices.ContainsFunc(ts, Status.isKept) && !slices.ContainsFunc(ts, Status.isSettled)
}

// lookUp gives a short name's claimants on all origins. A withdrawal is urgent, so it does not wait long for the others once one knows the name.
func (c *Client) lookUp(ctx context.Context, name string) (_ takes, everyOrigin bool, _ error) {
	p := patience[takes]{limit: callTime, linger: grace / 2, saves: true, partial: takes.unknown}
	answers, err := askFor(ctx, c, p, func(ctx context.Context, o venue.Origin) (takes, error) { return c.claimants(ctx, o, name) })
	return slices.Concat(answers...), len(answers) == len(c.origins()), cmp.Or(err, ctx.Err())
}

// replay picks from a name's claimants the one replay for which it stands or stood, which has several takes if origins made it apart.
// There are none if the name is a camera's, or nobody's.
func (ts takes) replay(name string) (takes, error) {
	kept := ts.where(Status.isKeptReplay)
	named := slices.ContainsFunc(kept, Status.hasShortName)
	switch {
	case ts.unknown(), !named && slices.ContainsFunc(ts, Status.isCamera):
		return nil, nil
	case len(kept) == 0: // it is a repeat, which some origin may have missed
		return ts, nil
	case len(ts.where(Status.isHeld).fullNames()) == len(kept.fullNames()):
		return nil, Refuse(http.StatusConflict, "nothing more was withdrawn: %s has been. %s may be the same play, and is kept from fans: offer or withdraw it by its full name",
			name, strings.Join(kept.fullNames(), " or "))
	}
	first := ts.where(func(s Status) bool { return s.FullName == kept[0].FullName })
	switch names := ts.fullNames(); {
	case len(ts.where(first.include).fullNames()) < len(names):
		return nil, Refuse(http.StatusConflict, "nothing was withdrawn: %s stands for both %s, so use a full name. Still kept: %s",
			name, strings.Join(names, " and "), strings.Join(ts.where(Status.isKept).fullNames(), ", "))
	case !named && len(names) == 1:
		return nil, Refuse(http.StatusConflict, "nothing was withdrawn: %s does not stand for %s, so use a full name", name, names[0])
	case !kept[0].try().Exact(): // the origins hold its twins
		shown := slices.MaxFunc(kept, func(a, b Status) int { return a.try().Compare(b.try()) })
		return ts.where(func(s Status) bool { return s.Removed || s.FullName == shown.FullName && len(kept) == len(ts) }), nil
	}
	return ts, nil
}

// withdrawTakes removes one replay. Each origin is then asked for the name again, since it may have been too late to tell of its own take
// of the same cut, or of a rival.
func (c *Client) withdrawTakes(ctx context.Context, name string, replay takes, everyOrigin bool) (Withdrawal, error) {
	query := ""
	if !everyOrigin && !slices.ContainsFunc(replay, Status.isSettled) {
		query = "?unsure"
	}
	var rival atomic.Pointer[Status]
	all, err := c.withdrawEverywhere(ctx, true, func(ctx context.Context, o venue.Origin) (w Withdrawal, _ error) {
		if err := c.remove(ctx, o, replay, query, &w); err != nil {
			return w, err
		}
		left, err := c.claimants(ctx, o, name)
		left = left.where(func(s Status) bool {
			return s.Length > 0 && !s.Draft && !slices.Contains(replay.fullNames(), s.FullName)
		})
		meant := func(s Status) bool { return replay.include(s) && s.try().Exact() } // which the log may have removed already
		for _, s := range left {
			if s.isKept() && !meant(s) {
				rival.Store(&s)
			}
		}
		if err = cmp.Or(err, c.remove(ctx, o, left.where(meant), query, &w)); err == nil && w.SavedOn == nil {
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
func (c *Client) remove(ctx context.Context, o venue.Origin, ts takes, query string, w *Withdrawal) error {
	for _, fullName := range ts.fullNames() {
		var one Withdrawal
		err := c.callJSON(ctx, o, http.MethodDelete, feedURL(fullName)+query, nil, &one)
		if err == nil {
			w.Confirmed = one.Confirmed && (w.Confirmed || w.SavedOn == nil)
			w.FullNames, w.SavedOn, w.Held = append(w.FullNames, one.FullNames...), one.SavedOn, one.Held
		} else if !isDenial(err) {
			return err
		}
	}
	return nil
}

// withdrawEverywhere adds up the origins' answers. saves is as in patience.
func (c *Client) withdrawEverywhere(ctx context.Context, saves bool, call func(context.Context, venue.Origin) (Withdrawal, error)) (all Withdrawal, _ error) {
	answers, err := askFor(ctx, c, patience[Withdrawal]{limit: callTime, linger: grace, saves: saves}, call)
	for _, w := range answers {
		all.FullNames, all.SavedOn = append(all.FullNames, w.FullNames...), append(all.SavedOn, w.SavedOn...)
		if all.Held = append(all.Held, w.Held...); len(answers) < len(c.origins()) {
			all.Doubt = cmp.Or(all.Doubt, w.Doubt)
		}
	}
	all.FullNames, all.Confirmed = slices.Compact(slices.Sorted(slices.Values(all.FullNames))), confirmed(answers)
	all.Held = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(all.Held))), func(name string) bool { return slices.Contains(all.FullNames, name) })
	return all, err
}

// confirmed tells whether each take that any origin has withdrawn is confirmed by one of them.
func confirmed(answers []Withdrawal) bool {
	confirms := func(name string) bool {
		return slices.ContainsFunc(answers, func(w Withdrawal) bool { return w.Confirmed && slices.Contains(w.FullNames, name) })
	}
	for _, w := range answers {
		if slices.ContainsFunc(w.FullNames, func(name string) bool { return !confirms(name) }) {
			return false
		}
	}
	return slices.ContainsFunc(answers, func(w Withdrawal) bool { return w.Confirmed })
}

// Unknown follows a withdrawal by a full name, and fails if every origin has said that it never had such a take.
func (c *Client) Unknown(name string, w Withdrawal) error {
	if onlyHeld := media.ParseID(name).Take == 0 && len(w.Held) > 0; !onlyHeld && len(w.FullNames) == 0 && len(c.Absent(w.SavedOn)) == 0 {
		return Refuse(http.StatusNotFound, "nothing was withdrawn: no origin has %s", name)
	}
	return nil
}
