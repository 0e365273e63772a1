package locations

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Each edge keeps asking every other for what has changed. So one that restarts, or that the locator cannot reach, soon knows what they do.

const (
	askEvery   = plan.Slot
	sweepEvery = 10 * time.Minute
	// mostChanges ends an answer, give or take a page. A call that times out is lost whole, so a busy edge could never take in a stadium at once.
	mostChanges      = 1 << 13
	mostChangesBytes = mostChanges * 4 << 10
	// An answer that cannot have all keeps room for the newest, out of turn, so that a place does not wait behind a stadium's older ones.
	newestChanges = mostChanges / 8
	oldestChanges = mostChanges - newestChanges
)

// changes is an edge's answer to another.
type changes struct {
	cursor
	News []locator.News
}

// cursor is how much of another edge's table this one has.
type cursor struct {
	Life    string
	Version uint64
}

func (s *Server) serveChanges(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
	if r.FormValue("life") != s.life {
		after = 0
	}
	answer := changes{cursor: cursor{Life: s.life}}
	if answer.News, answer.Version = s.changesAfter(after, oldestChanges); len(answer.News) >= oldestChanges {
		s.mu.RLock()
		version := s.table.Version()
		s.mu.RUnlock()
		newest, _ := s.changesAfter(max(answer.Version, version-newestChanges), newestChanges)
		answer.News = append(answer.News, newest...)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// changesAfter returns at most so many, give or take a page, and the version up to which they go.
func (s *Server) changesAfter(after uint64, most int) ([]locator.News, uint64) {
	count := 0
	return locator.CatchUp(after, func(version uint64) ([]locator.News, uint64) {
		if count >= most {
			return nil, version
		}
		s.mu.RLock()
		defer s.mu.RUnlock()
		news, next := s.table.After(version)
		count += len(news)
		return news, next
	})
}

// peer is another edge.
type peer struct {
	asking sync.Mutex // guards cursor
	cursor cursor
}

// Run learns from the other edges until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	client, peers, sweepAt := clientOf(s.node), map[string]*peer{}, time.Now()
	for more := true; more; more = sleep.For(ctx, askEvery) {
		for _, e := range s.node.Venue().Edges {
			if peers[e.Address] == nil {
				peers[e.Address] = &peer{}
			}
			if p := peers[e.Address]; e.Name != s.node.Name && s.node.Topology().HasRadios() && p.asking.TryLock() {
				calls.Go(func() {
					defer p.asking.Unlock()
					p.cursor = s.catchUp(ctx, client, e.Address, p.cursor)
				})
			}
		}
		if now := time.Now(); now.After(sweepAt) {
			s.mu.Lock()
			s.table.Sweep(now)
			s.mu.Unlock()
			sweepAt = now.Add(sweepEvery)
		}
	}
}

func (s *Server) catchUp(ctx context.Context, client *http.Client, address string, at cursor) cursor {
	const mostAnswers = 2 * locator.Most / mostChanges // a whole table, so that no edge can keep another asking without a pause
	for i, more := 0, true; more && i < mostAnswers; i++ {
		at, more = s.ask(ctx, client, address, at)
	}
	return at
}

func (s *Server) ask(ctx context.Context, client *http.Client, address string, from cursor) (_ cursor, more bool) {
	var answer changes
	query := url.Values{"life": {from.Life}, "after": {fmt.Sprint(from.Version)}}
	if httpcall.Get(ctx, client, "https://"+address+URL+"?"+query.Encode(), mostChangesBytes, &answer) != nil {
		return from, false // the controllers tell of an edge that is away
	}
	now := time.Now()
	for _, news := range answer.News {
		bounded := len(news.Session) <= mostNameBytes && (news.Place == nil || len(news.Place.Name) <= mostNameBytes)
		if latest := now.Add(mostAhead); bounded && news.Since.Before(latest) && news.Seen.Before(latest) && len(news.Station) <= len("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff") {
			_ = s.tell(now, news) // the locator is told if the table is full
		}
	}
	return answer.cursor, len(answer.News) >= oldestChanges
}
