package locations

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Every edge needs each phone's place, since a phone may dial any. Rates are nearly all of the news, and only a radio's sender and its backup
// need them fresh. So a station that has only a new rate goes to the edges that ask for its radio's, and what an edge reads does not grow
// with the venue (journal/rates-to-senders.md).

// toAllEvery is about how often such a station goes to every edge all the same. That keeps it from expiring there, and gives a guest a rate to begin with.
const toAllEvery = 30 * time.Second

// told has the stations that the edges have lately taken. It is safe for concurrent use.
type told struct {
	mu      sync.Mutex
	until   map[Station]time.Time // with no Kbps
	sweepAt time.Time
}

// entry is one station of a request.
type entry struct {
	Station
	text     []byte
	radio    plan.LinkID
	onlyRate bool
}

func (s Station) withoutRate() Station {
	s.Kbps = 0
	return s
}

// dated tells whether the station has a rate, and is otherwise no news when it is told again.
func (s Station) dated() bool { return s.Kbps > 0 && !s.Since.IsZero() }

func (t *told) encode(now time.Time, stations []Station, radios venue.Radios) (entries []entry, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	entries = make([]entry, len(stations))
	for i, s := range stations {
		e := entry{Station: s}
		if s.dated() && now.Before(t.until[s.withoutRate()]) {
			e.radio, e.onlyRate = radios.Find(s.Radio)
		}
		if e.text, err = json.Marshal(s); err != nil {
			return nil, err
		}
		entries[i] = e
	}
	return entries, nil
}

// note follows an edge's answer.
func (t *told) note(now time.Time, entries []entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.until == nil {
		t.until = map[Station]time.Time{}
	}
	for _, e := range entries {
		if e.dated() && !e.onlyRate { // at random, or a house that came at once would be repeated at once
			t.until[e.withoutRate()] = now.Add(toAllEvery/2 + rand.N(toAllEvery))
		}
	}
	if now.After(t.sweepAt) {
		maps.DeleteFunc(t.until, func(_ Station, until time.Time) bool { return now.After(until) })
		t.sweepAt = now.Add(toAllEvery)
	}
}

// requestFor is the Request for an edge whose last Answer had some Rated.
func requestFor(rated []plan.LinkID, entries []entry) []byte {
	var texts [][]byte
	for _, e := range entries {
		if _, asks := slices.BinarySearch(rated, e.radio); !e.onlyRate || rated == nil || asks {
			texts = append(texts, e.text)
		}
	}
	return slices.Concat([]byte(`{"stations":[`), bytes.Join(texts, []byte(",")), []byte("]}"))
}
