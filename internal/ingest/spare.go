package ingest

import (
	"reflect"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/shed"
)

// An origin that is short of processor time pays by the call, and not by the byte. So it is spared the calls that no fan is waiting for:
//
//   - A seq's declaration, if that says the same as the last.
//   - All but one of a seq's calls, if another origin is ahead with that camera, gets all the same tracks, and is slow too. Edges take the parts from that one.
//
// The origin that is ahead is the one that answered the last call first. Each gets a seq's last call at once, so one that has more time
// takes cameras over, and no whole seq is on a single origin for longer than it would be.

// redeclareEvery leaves out two declarations in three, so that a camera's Signal does not go stale.
const redeclareEvery = 5 * plan.SegmentTime / 2

// spares is safe for concurrent use.
type spares struct {
	mu    sync.Mutex
	tired map[string]bool           // by origin, as of its last answer to a part
	told  map[[2]string]declaration // by origin and short name
	ahead map[string]lead           // by short name
	// brought has the tracks of the last call with a base, by origin and short name.
	brought map[[2]string]media.Tracks
}

type declaration struct {
	at    time.Time
	id    media.ID
	feed  Feed
	rank  rank
	marks string
}

// lead is the first answer to a call.
type lead struct {
	origin string
	began  time.Time
	took   time.Duration
}

func newSpares() *spares {
	return &spares{tired: map[string]bool{}, told: map[[2]string]declaration{}, ahead: map[string]lead{}, brought: map[[2]string]media.Tracks{}}
}

func (c *Client) declarationOf(id media.ID, f Feed) declaration {
	c.mu.Lock()
	defer c.mu.Unlock()
	f.Began, f.Revised, f.Signal = time.Time{}, false, nil
	return declaration{time.Now(), id, f, c.ranks[id], c.marks.query(id.Feed)}
}

func (s *spares) heard(origin, feed string, some media.Tracks, tired bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tired[origin] = tired; some.Has(0) {
		s.brought[[2]string{origin, feed}] = some
	}
}

func (s *spares) isTired(origin string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tired[origin]
}

func (s *spares) declared(origin string, d declaration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.told[[2]string{origin, d.id.Feed}] = d
}

// answered follows each call that an origin has taken, for a parcel that was handed in at some time.
func (s *spares) answered(origin, feed string, began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began.After(s.ahead[feed].began) {
		s.ahead[feed] = lead{origin, began, time.Since(began)}
	}
}

// knows tells whether an origin is spared a declaration.
func (s *spares) knows(origin string, next declaration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.told[[2]string{origin, next.id.Feed}]
	recent := next.at.Sub(last.at) < redeclareEvery
	last.at = next.at
	return s.tired[origin] && recent && reflect.DeepEqual(last, next)
}

// follows tells whether an origin is spared a camera's parts until their seq is whole.
func (s *spares) follows(origin, feed string) (ahead string, _ bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.ahead[feed]
	return l.origin, s.tired[origin] && l.origin != origin && s.tired[l.origin] && l.took > shed.Step &&
		s.brought[[2]string{origin, feed}]&^s.brought[[2]string{l.origin, feed}] == 0
}
