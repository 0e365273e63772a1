// Package walk is the walk test: somebody carries a phone through the venue, and the console ticks off each link on which it has played.
//
// The page (web/walk) gives each result to an edge, which passes it to the origins. Edges also tell those which radios the Wi-Fi has
// named. The console joins the origins' Notes into a Sheet.
package walk

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// slowestStartMs is several times what a tap takes in a full house.
const slowestStartMs = 2000

// Figures are what a phone has measured in one test.
type Figures struct {
	// Kbps is the bitrate that it played in the end, and 0 if it had no picture.
	Kbps      plan.Kbps `json:"kbps"`
	StartMs   int       `json:"start_ms"`
	StalledMs int       `json:"stalled_ms"`
	// BehindMs is how long before it was shown the picture reached an origin, or 0 if that is not known.
	BehindMs int `json:"behind_ms"`
}

// Fault is empty for a pass.
func (f Figures) Fault() string {
	switch {
	case f.Kbps <= 0:
		return "no picture came"
	case f.StartMs > slowestStartMs:
		return fmt.Sprintf("the picture took %.1f s to start", float64(f.StartMs)/1000)
	case f.StalledMs > 0:
		return fmt.Sprintf("the picture stood still for %.1f s", float64(f.StalledMs)/1000)
	}
	return ""
}

// Test is one result.
type Test struct {
	At   media.Instant `json:"at"`
	Link string        `json:"link"`
	Edge string        `json:"edge"`
	// Who is the subject of the walker's ticket.
	Who string `json:"who"`
	Figures
}

// Latest leaves each link's.
func Latest(tests []Test) []Test {
	slices.SortFunc(tests, func(a, b Test) int { return cmp.Or(cmp.Compare(a.Link, b.Link), cmp.Compare(b.At, a.At)) })
	return slices.CompactFunc(tests, func(a, b Test) bool { return a.Link == b.Link })
}

// Heard has when a phone was last known to be on each radio, by the venue.RadioKey of what the Wi-Fi called that.
type Heard map[string]media.Instant

// Ear collects that. It is safe for concurrent use.
type Ear struct {
	mu       sync.Mutex // guards the rest
	heard    Heard
	unlisted int
}

// mostUnlisted bounds the names that the venue file lacks. A few show what is wrong.
const mostUnlisted = 100

// Hear notes one sighting.
func (e *Ear) Hear(radio string, at media.Instant, listed venue.Radios) {
	e.mu.Lock()
	defer e.mu.Unlock()
	last, known := e.heard[radio]
	if _, is := listed[radio]; !known && !is {
		if e.unlisted++; e.unlisted > mostUnlisted {
			return
		}
	}
	if e.heard == nil {
		e.heard = Heard{}
	}
	e.heard[radio] = max(last, at)
}

// All is a copy.
func (e *Ear) All() Heard {
	e.mu.Lock()
	defer e.mu.Unlock()
	return maps.Clone(e.heard)
}

// Notes are one origin's.
type Notes struct {
	Tests []Test `json:"tests"`
	Heard Heard  `json:"heard"`
}

// Sheet is the answer to the console's GET /api/v1/walk.
type Sheet struct {
	// Links are those of the venue file, in its order.
	Links []Row `json:"links"`
	// Unlisted are names that the Wi-Fi has given, and that are no radio's.
	Unlisted []string `json:"unlisted,omitempty"`
}

// Row is one link.
type Row struct {
	Name  string `json:"name"`
	Radio bool   `json:"radio,omitempty"`
	// Heard is when the Wi-Fi last put a phone on that radio.
	Heard media.Instant `json:"heard,omitempty"`
	// Test is the latest, and Fault says why that is no pass.
	Test  *Test  `json:"test,omitempty"`
	Fault string `json:"fault,omitempty"`
}

// Join makes the sheet.
func Join(v *venue.Venue, all []Notes) Sheet {
	var sheet Sheet
	radios, heard, tests := v.Addresses().Radios, map[plan.LinkID]media.Instant{}, map[string]*Test{}
	for _, notes := range all {
		for name, at := range notes.Heard {
			if id, listed := radios[name]; listed {
				heard[id] = max(heard[id], at)
			} else if !slices.Contains(sheet.Unlisted, name) {
				sheet.Unlisted = append(sheet.Unlisted, name)
			}
		}
		for _, t := range notes.Tests {
			if tests[t.Link] == nil || tests[t.Link].At < t.At {
				tests[t.Link] = &t
			}
		}
	}
	slices.Sort(sheet.Unlisted)
	for _, l := range v.Links {
		row := Row{Name: l.Name, Radio: l.IsRadio(), Heard: heard[l.ID], Test: tests[l.Name]}
		if row.Test != nil {
			if row.Fault = row.Test.Fault(); row.Radio {
				row.Heard = max(row.Heard, row.Test.At)
			}
		}
		sheet.Links = append(sheet.Links, row)
	}
	return sheet
}
