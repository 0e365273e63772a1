package controller_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Operators drain links and use them again, and read every controller's status, while the controllers meet the faults of
// TestRandomFaults that promise 3 covers. All that was done and seen is recorded, and then held against docs/api.md.
// It takes the same flags:
//
//	go test ./internal/controller -run DrainsHoldUnderRandomFaults/3 -first 17 -halls 1 -rounds 25 -v
//
//suite:test cores=4 takes=150s -test.parallel=1
func TestDrainsHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for _, controllers := range []int{3, 5} {
		for seed := *firstSeed; seed < *firstSeed+*halls; seed++ {
			t.Run(fmt.Sprintf("%d/seed-%d", controllers, seed), func(t *testing.T) {
				t.Parallel()
				history := playHistory(t, newHall(t, controllers, 7, 1400, withConsoles(t)), seed)
				t.Run("every plan has the drains that were confirmed", func(t *testing.T) { history.check(t, history.plans) })
				t.Run("no status is stale", func(t *testing.T) { history.check(t, history.statuses) })
			})
		}
	}
}

// The same with five witnesses, three of which meet the faults.
//
//suite:test cores=4 takes=60s -test.parallel=1
func TestDrainsHoldWithWitnesses(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*halls; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			history := playHistory(t, ownMachines.hall(t, 7, 1400), seed)
			history.check(t, history.plans)
			history.check(t, history.statuses)
		})
	}
}

// statusAge is "about a second".
const statusAge = 1500 * time.Millisecond

// drainEvent is a change, from its first try until it was confirmed, or something seen that must have been true at some moment
// between two times.
type drainEvent struct {
	link       string
	drain      bool
	from, till time.Time
	note       string
}

type drainHistory struct {
	mu                       sync.Mutex // guards the rest
	changes, plans, statuses []drainEvent
}

func (h *drainHistory) add(to *[]drainEvent, e drainEvent) {
	h.mu.Lock()
	defer h.mu.Unlock()
	*to = append(*to, e)
}

func playHistory(t *testing.T, h *hall, seed uint64) *drainHistory {
	s := newSiege(h, seed, uint64(len(h.names())))
	history, api, names := &drainHistory{}, newConsoleAPI(s.hall), s.names()
	watched := s.links[4:] // the siege restarts only the others
	s.links = s.links[:4:4]

	var operators, watchers sync.WaitGroup
	operating, stopOperating := context.WithCancel(t.Context())
	watching, stopWatching := context.WithCancel(t.Context())
	defer watchers.Wait()
	defer stopWatching()
	defer operators.Wait()
	defer stopOperating()
	for _, l := range watched {
		name, random := s.venue.Links[l.id].Name, rand.New(rand.NewPCG(seed, uint64(100+l.id)))
		history.add(&history.changes, drainEvent{link: name, note: "as at the start"})
		operators.Go(func() { history.operate(operating, api, names, name, random) })
		watchers.Go(func() { history.watchLink(watching, l, name) })
	}
	for _, name := range names {
		watchers.Go(func() { history.watchStatus(watching, api, name) })
	}

	for round := 1; round <= *rounds && !t.Failed(); round++ {
		s.tell("round %d", round)
		s.keepAMajority()
		s.check()
	}
	stopOperating()
	operators.Wait()
	s.cutPower(names, false)
	s.mendAll()
	return history
}

// operate is one link's operator, who tries one controller after another until the change is confirmed.
func (h *drainHistory) operate(ctx context.Context, api consoleAPI, names []string, link string, random *rand.Rand) {
	for drain := true; sleep.For(ctx, time.Duration(random.ExpFloat64()*float64(1500*time.Millisecond))); drain = !drain {
		change, tries := drainEvent{link: link, drain: drain, from: time.Now()}, 0
		for confirmed := false; !confirmed; tries++ {
			name := names[random.IntN(len(names))]
			if confirmed = api.drain(name, link, drain); confirmed {
				change.till, change.note = time.Now(), fmt.Sprintf("confirmed by %s after %d tries that were not", name, tries)
			} else if !sleep.For(ctx, 50*time.Millisecond) {
				change.till, change.note, confirmed = time.Now().Add(time.Hour), "never confirmed", true
			}
		}
		h.add(&h.changes, change)
	}
}

// watchLink notes what each plan tells a link. The leader reads the drains after it has begun to solve.
func (h *drainHistory) watchLink(ctx context.Context, l *syntheticLink, name string) {
	for last := l.state().table.ID; sleep.For(ctx, 20*time.Millisecond); {
		if s := l.state(); s.table.ID != last {
			last = s.table.ID
			h.add(&h.plans, drainEvent{name, s.draining, s.born, time.Now(), fmt.Sprint("plan ", last)})
		}
	}
}

func (h *drainHistory) watchStatus(ctx context.Context, api consoleAPI, name string) {
	for sleep.For(ctx, 150*time.Millisecond) {
		asked := time.Now()
		s, _ := api.status(name)
		for link, drain := range s.drains {
			note := fmt.Sprintf("the status of %s (healthy=%v, leader=%q)", name, s.healthy, s.leader)
			h.add(&h.statuses, drainEvent{link, drain, asked.Add(-statusAge), time.Now(), note})
		}
	}
}

// check fails for whatever was seen and cannot have been true then. A link has one operator, so its changes are in order. One may
// have stood at any time from its first try until the next was confirmed.
func (h *drainHistory) check(t *testing.T, seen []drainEvent) {
	const clock = "15:04:05.000"
	changesOf := map[string][]drainEvent{}
	for _, w := range h.changes {
		changesOf[w.link] = append(changesOf[w.link], w)
	}
	judged, wrong := 0, map[string]int{}
	for _, e := range seen {
		changes := changesOf[e.link]
		if len(changes) == 0 {
			continue
		}
		judged++
		first := len(changes) - 1
		for first > 0 && changes[first].till.After(e.from) {
			first--
		}
		if slices.ContainsFunc(changes[first:], func(w drainEvent) bool { return w.drain == e.drain && w.from.Before(e.till) }) {
			continue
		}
		if wrong[e.note]++; wrong[e.note] == 1 && len(wrong) <= 12 {
			w := changes[first]
			t.Errorf("%s: %s has drain=%v for %s, but since %s it is %v, %s (the change before it was %s)",
				e.till.Format(clock), e.note, e.drain, e.link, w.till.Format(clock), w.drain, w.note, changes[max(first-1, 0)].note)
		}
	}
	total := 0
	for _, n := range wrong {
		total += n
	}
	t.Logf("%d changes; %d of %d sightings were wrong", len(h.changes), total, judged)
}
