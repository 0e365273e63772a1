package ingest

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// The list of replays is what the origins that answer would each have, if they had heard each other.

// Replays is AllReplays without those that are held.
func (c *Client) Replays(ctx context.Context) ([]Listed, error) {
	all, err := c.AllReplays(ctx)
	return slices.DeleteFunc(all, func(l Listed) bool { return l.Held }), err
}

// AllReplays lists them without their other angles, the newest first.
func (c *Client) AllReplays(ctx context.Context) ([]Listed, error) {
	lists, err := askVenue[takes](ctx, c, "/v1/feeds")
	for i, list := range lists {
		lists[i].value = list.value.where(func(s Status) bool { return s.Length > 0 || s.Fault != "" })
	}
	var removed takes
	if slices.ContainsFunc(lists, func(l said[takes]) bool { return !slices.Equal(l.value.fullNames(), lists[0].value.fullNames()) }) {
		removed = c.removed(ctx)
	}
	return mergeLists(lists, removed), err
}

// removed lists the replays that any origin has removed. One that does not say counts as unheard.
func (c *Client) removed(ctx context.Context) (all takes) {
	answers, _ := ask(ctx, c, grace/2, func(ctx context.Context, o venue.Origin) (said[takes], error) {
		list := said[takes]{origin: o.Name}
		err := c.callJSON(ctx, o, http.MethodGet, "/v1/feeds?removed", nil, &list.value)
		return list, err
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	var heard []string
	for _, answer := range answers {
		if all = append(all, answer.value...); !slices.Contains(c.unheard, answer.origin) {
			heard = append(heard, answer.origin)
		}
	}
	c.unheard = c.Absent(heard)
	return all.where(func(s Status) bool { return s.Removed })
}

// merged is a replay as several origins list it.
type merged struct {
	Listed
	try media.Try
}

func mergeLists(lists []said[takes], removed takes) []Listed {
	gone, withdrawnFeeds := map[string]bool{}, map[string]bool{}
	for _, s := range removed {
		if gone[s.FullName] = true; s.Withdrawn && !s.Draft {
			withdrawnFeeds[media.ParseID(s.FullName).Feed] = true
		}
	}
	var leads []*merged
	byName, anglesOf := map[string]*merged{}, map[string][]*merged{}
	for _, list := range lists {
		for _, s := range list.value.where(func(s Status) bool { return !gone[s.FullName] }) {
			m := byName[s.FullName]
			if m == nil {
				m = &merged{try: s.try()}
				byName[s.FullName], leads = m, append(leads, m)
			}
			if m.add(s, list.origin, s.Saved); s.AngleOf != "" {
				anglesOf[s.AngleOf] = append(anglesOf[s.AngleOf], m)
			}
			m.Held, m.try.Hold, m.try.Settled = m.Held || s.Held, max(m.try.Hold, s.try().Hold), m.try.Settled || s.Settled
		}
	}
	isAngle, claims := map[*merged]bool{}, map[string]int{}
	for name, angles := range anglesOf {
		for _, angle := range angles {
			lead := byName[name]
			isAngle[angle] = lead == nil || lead.Held || !angle.Held || angle.try.Hold == media.Cleared // or else it is held alone, and needs an operator's word
		}
	}
	leads = slices.DeleteFunc(leads, func(m *merged) bool { return isAngle[m] })
	for _, m := range leads {
		for _, angle := range anglesOf[m.FullName] {
			m.Angles, m.ThinMs = append(m.Angles, angle.FullName), max(m.ThinMs, angle.ThinMs)
			m.SavedOn = slices.DeleteFunc(m.SavedOn, func(origin string) bool { return !slices.Contains(angle.SavedOn, origin) })
		}
		m.Angles = slices.Compact(slices.Sorted(slices.Values(m.Angles)))
		m.Held = m.Held && m.try.Hold != media.Cleared || m.try.MayBeWithdrawn() && withdrawnFeeds[media.ParseID(m.FullName).Feed]
		claims[m.Name]++
	}
	all := []Listed{}
	for _, m := range foldTwins(leads) {
		if claims[m.Name] > 1 || m.Held { // the origins are apart, and each has given the name to its own
			m.Name = m.FullName
		}
		all = append(all, m.Listed)
	}
	slices.SortStableFunc(all, func(a, b Listed) int { return cmp.Compare(a.Created, b.Created) })
	slices.Reverse(all)
	return all
}

// foldTwins leaves one take of each cut: the one that fans are shown.
func foldTwins(all []*merged) []*merged {
	saved := func(m *merged) int { return min(1, len(m.SavedOn)) }
	shown, folded := map[string][]*merged{}, map[*merged]bool{}
	for _, m := range slices.SortedFunc(slices.Values(all), func(a, b *merged) int { return cmp.Or(saved(b)-saved(a), b.try.Compare(a.try)) }) {
		feed := media.ParseID(m.FullName).Feed
		switch i := slices.IndexFunc(shown[feed], func(other *merged) bool { return m.try.Same(other.try) }); {
		case m.Held:
		case i >= 0:
			shown[feed][i].Twins, folded[m] = append(shown[feed][i].Twins, m.FullName), true
		default:
			shown[feed] = append(shown[feed], m)
		}
	}
	return slices.DeleteFunc(all, func(m *merged) bool { return folded[m] })
}
