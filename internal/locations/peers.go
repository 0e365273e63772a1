package locations

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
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
//
// Each table has nearly all of every other's, so an edge that is far behind catches up with one at a time. Having done so, it has all that this one
// had of the others, and goes on with them from that one's cursors.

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
	// Cursors are its own, by the other edges' addresses. Only an answer that has all its changes has them, and only if they were asked for.
	Cursors map[string]cursor `json:",omitempty"`
}

// cursor is how much of another edge's table this one has.
type cursor struct {
	Life    string
	Version uint64
}

func (s *Server) serveChanges(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
	answer := changes{cursor: cursor{Life: s.life}}
	s.mu.RLock()
	if r.FormValue("life") != s.life || after > s.table.Version() {
		after = 0
	}
	if r.FormValue("cursors") != "" { // first, so that the changes have all that they stand for
		answer.Cursors = maps.Clone(s.cursors)
	}
	s.mu.RUnlock()
	if answer.News, answer.Version = s.changesAfter(after, oldestChanges); len(answer.News) >= oldestChanges {
		s.mu.RLock()
		version := s.table.Version()
		s.mu.RUnlock()
		newest, _ := s.changesAfter(max(answer.Version, version-newestChanges), newestChanges)
		answer.News, answer.Cursors = append(answer.News, newest...), nil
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

// Run learns from the other edges until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	client, asking, sweepAt := clientOf(s.node), map[string]*sync.Mutex{}, time.Now()
	for more := true; more; more = sleep.For(ctx, askEvery) {
		for _, e := range s.node.Venue().Edges {
			if asking[e.Address] == nil {
				asking[e.Address] = &sync.Mutex{}
			}
			if turn := asking[e.Address]; e.Name != s.node.Name && s.node.Topology().HasRadios() && turn.TryLock() {
				calls.Go(func() {
					defer turn.Unlock()
					s.catchUp(ctx, client, e.Address)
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

// catchUp must not be called twice at once with one address.
func (s *Server) catchUp(ctx context.Context, client *http.Client, address string) {
	const mostAnswers = 2 * locator.Most / mostChanges // a whole table, so that no edge can keep another asking without a pause
	s.mu.RLock()
	behind := s.behind[address]
	s.mu.RUnlock()
	if !behind && !s.ask(ctx, client, address) || !s.catchingUp.TryLock() {
		return
	}
	defer s.catchingUp.Unlock()
	for i := 0; i < mostAnswers && s.ask(ctx, client, address); i++ {
	}
}

// ask takes in one answer, and tells whether there is more.
func (s *Server) ask(ctx context.Context, client *http.Client, address string) (more bool) {
	s.mu.RLock()
	from, behind := s.cursors[address], s.behind[address]
	s.mu.RUnlock()
	var answer changes
	query := url.Values{"life": {from.Life}, "after": {fmt.Sprint(from.Version)}}
	if behind {
		query.Set("cursors", "1")
	}
	if httpcall.Get(ctx, client, "https://"+address+URL+"?"+query.Encode(), mostChangesBytes, &answer) != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.behind, address) // or an edge that hangs would hold up every catching up
		return false              // the controllers tell of an edge that is away
	}
	now := time.Now()
	for _, news := range answer.News {
		bounded := len(news.Session) <= mostNameBytes && (news.Place == nil || len(news.Place.Name) <= mostNameBytes)
		if latest := now.Add(mostAhead); bounded && news.Since.Before(latest) && news.Seen.Before(latest) && len(news.Station) <= len("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff") {
			_ = s.tell(now, news) // the locator is told if the table is full
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cursors[address], s.behind[address] = answer.cursor, len(answer.News) >= oldestChanges
	for other, theirs := range answer.Cursors {
		if own := s.cursors[other]; s.behind[other] && own.Life == theirs.Life && own.Version < theirs.Version {
			s.cursors[other] = theirs
		}
	}
	return s.behind[address]
}
