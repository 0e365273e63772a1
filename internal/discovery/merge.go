package discovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const allFeeds = "/v1/feeds?all"

// othersWithin is how long the other links have to answer, once one has given a partial list. Most likely a server is dead.
const othersWithin = 500 * time.Millisecond

// Programme asks for all the feeds. If no link hears every origin, it has whatever any lists and none has withdrawn. It is stale only if every link
// that answers says so of its own.
func (c Client) Programme(ctx context.Context) (Programme, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var partial []Programme
	whole, err := first(ctx, c, allFeeds, func(p Programme) error {
		if !p.Stale && !p.Partial {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		if partial = append(partial, p); !p.Stale {
			time.AfterFunc(othersWithin, cancel)
		}
		return errors.New("it misses an origin")
	})
	mu.Lock()
	defer mu.Unlock()
	if err == nil || partial == nil {
		return whole, err
	}
	return merge(partial), nil
}

func merge(lists []Programme) Programme {
	merged := lists[max(0, slices.IndexFunc(lists, func(p Programme) bool { return !p.Stale }))]
	seen := map[media.ID]bool{}
	for _, p := range lists {
		for _, signed := range p.Withdrawn {
			if s := media.ReadStatement(signed); s != nil {
				seen[s.ID] = true
			}
		}
	}
	gather := func(of func(Programme) []Feed) (all []Feed) {
		for _, p := range lists {
			at := 0 // what only this list has goes after the feed that it follows there
			for _, f := range of(p) {
				id := media.ID{Feed: media.ParseID(f.Name).Feed, Take: f.Take}
				if i := slices.IndexFunc(all, func(o Feed) bool { return o.Name == f.Name && (o.Take == f.Take || f.Length == 0) }); i >= 0 {
					at = i + 1
				} else if p.Stale == merged.Stale && !seen[id] {
					all, at, seen[id] = slices.Insert(all, at, f), at+1, true
				}
			}
		}
		slices.SortStableFunc(all, func(a, b Feed) int { return cmp.Compare(min(a.Length, 1), min(b.Length, 1)) })
		return all
	}
	merged.Earlier = gather(func(p Programme) []Feed { return p.Earlier })
	merged.Feeds = append([]Feed{}, gather(func(p Programme) []Feed { return p.Feeds })...)
	return merged
}
