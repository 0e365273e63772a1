// Package rights decides which footage a ticket opens. It does no I/O.
//
// A ticket that names nothing opens every feed but the cameras that the venue file restricts. One that names feeds opens only those. A cut
// is its camera's footage, so each angle of a replay goes by the camera that filmed it, unless the ticket names that very replay.
package rights

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The Feed of a grant may be one of these. Neither covers a restricted camera, or its cuts.
const (
	All     = "*"
	Replays = "*replays"
)

// Grant opens one feed, or many.
type Grant struct {
	Feed string `json:"feed"`
	// From and Until are in seconds of Unix time, or 0. They bound both when the feed is watched, and when a camera's footage was filmed.
	From  int64 `json:"from,omitempty"`
	Until int64 `json:"until,omitempty"`
}

// Check says what is wrong with a grant.
func (g Grant) Check() error {
	const latest = 1 << 34 // a time in milliseconds is later
	switch {
	case g.Feed != All && g.Feed != Replays && !plan.ValidName(g.Feed):
		return fmt.Errorf("the feed %.70q must be %s, %s, or %s", g.Feed, All, Replays, plan.NameRule)
	case min(g.From, g.Until) < 0 || max(g.From, g.Until) > latest:
		return fmt.Errorf("the times of %s must be in seconds of Unix time", g.Feed)
	case g.Until != 0 && g.Until <= g.From:
		return fmt.Errorf("the time of %s ends before it begins", g.Feed)
	}
	return nil
}

// MarshalJSON writes only the name of one that has no times.
func (g Grant) MarshalJSON() ([]byte, error) {
	type plain Grant
	if g.From == 0 && g.Until == 0 {
		return json.Marshal(g.Feed)
	}
	return json.Marshal(plain(g))
}

// UnmarshalJSON refuses a field that it does not know, since a mistyped bound would be no bound.
func (g *Grant) UnmarshalJSON(text []byte) error {
	type plain Grant
	if json.Unmarshal(text, &g.Feed) != nil {
		decoder := json.NewDecoder(bytes.NewReader(text))
		if decoder.DisallowUnknownFields(); decoder.Decode((*plain)(g)) != nil {
			return fmt.Errorf(`%.70s must be a feed's name, or have only "feed", "from" and "until"`, text)
		}
	}
	return g.Check()
}

// Set is a ticket's. Nil stands for All, and an empty one opens nothing.
type Set []Grant

// UnmarshalJSON refuses null, which is how many programs write a list with nothing in it.
func (s *Set) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		return errors.New("its feeds are null: give a list, or leave the claim out")
	}
	return json.Unmarshal(text, (*[]Grant)(s))
}

// Footage is what a viewer asks for.
type Footage struct {
	// Feed is its short name, and Lead that of the replay whose angle it is.
	Feed, Lead string
	// Camera has filmed it. An upload has none.
	Camera string
	Replay bool
	// From and To are when it was filmed, or zero if that is not known, or for a camera as a whole.
	From, To media.Instant
}

// Of is a take as a whole.
func Of(d media.Description) Footage {
	if d.Kind != media.Replay {
		return Footage{Feed: d.Feed, Camera: d.Feed}
	}
	f := Footage{Feed: d.Feed, Lead: d.Shot.Lead.Feed, Camera: d.Shot.Source, Replay: true}
	f.From, f.To = d.Dates.During(0, d.Duration())
	return f
}

// OfSegment is one seq of a take. A replay is open whole, or not at all.
func OfSegment(d media.Description, seq int) Footage {
	f := Of(d)
	if !f.Replay {
		f.From, f.To = d.Dates.During(time.Duration(seq)*plan.SegmentTime, time.Duration(seq+1)*plan.SegmentTime)
	}
	return f
}

// Opens tells whether footage may be watched now. restricted says that its camera is.
func (s Set) Opens(now time.Time, f Footage, restricted bool) bool {
	if s == nil {
		return !restricted
	}
	return slices.ContainsFunc(s, func(g Grant) bool {
		switch at := media.InstantOf(now); {
		case !g.spans(at, at+1):
			return false
		case f.Replay && (g.Feed == f.Feed || g.Feed == f.Lead && !restricted):
			return true
		case f.From != 0 && f.Camera != "" && !g.spans(f.From, f.To):
			return false
		}
		return g.Feed == f.Camera || !restricted && (g.Feed == All || g.Feed == Replays && f.Replay)
	})
}

func (g Grant) spans(from, to media.Instant) bool {
	return media.Instant(1000*g.From) <= from && (g.Until == 0 || to <= media.Instant(1000*g.Until))
}

// OpenedAt is from when on the footage of a camera that is open now may be watched. A grant that names it goes before All, since it may be restricted.
func (s Set) OpenedAt(now time.Time, camera string) media.Instant {
	for _, feed := range []string{camera, All} {
		var starts []int64
		for _, g := range s {
			if at := media.InstantOf(now); g.Feed == feed && g.spans(at, at+1) {
				starts = append(starts, g.From)
			}
		}
		if starts != nil {
			return media.Instant(1000 * slices.Min(starts))
		}
	}
	return 0
}

// NextChange is the first time after now at which a grant begins or ends. It is zero if there is none.
func (s Set) NextChange(now time.Time) (next time.Time) {
	for _, g := range s {
		for _, at := range []time.Time{time.Unix(g.From, 0), time.Unix(g.Until, 0)} {
			if at.After(now) && (next.IsZero() || at.Before(next)) {
				next = at
			}
		}
	}
	return next
}
