package crowd

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// fan works one phone. A phone hands over a segment some seconds before it plays, and the fan may tap in between, so
// segments wait here until it is known whether they played.
type fan struct {
	Fan
	crowd    *crowd
	phone    Phone // nil until launch is called, which for a cold viewer is at its first tap
	launch   func() error
	clock    cue.Clock // set before the first tap
	ceilings ceilings

	// acting is held across a tap and its entry in viewings, so that no segment is judged in between.
	acting   sync.Mutex
	viewings map[int]*viewing // by the phone's number for each
	open     *viewing
	wasted   int // told with segments that never played

	// mu guards buffered alone, since the phone may hand over a segment while it is being tapped.
	mu       sync.Mutex
	buffered []buffered
}

type viewing struct {
	event int
	ended time.Time // zero while it is open
}

type buffered struct {
	viewing int
	plays   time.Time
	line    record.Segment
}

func (f *fan) act(ctx context.Context, clock cue.Clock) error {
	f.clock = clock
	for _, index := range slices.Sorted(maps.Keys(f.Events)) {
		e := f.Events[index]
		if !f.crowd.reach(ctx, clock, e.AtS) {
			break
		}
		if e.Do == scenario.Move {
			f.ceilings.set(e.Paths)
		}
		if e.Do == scenario.Move && !e.Silent {
			f.Paths = e.Paths
		}
		if e.Do == scenario.Watch && f.phone == nil {
			if err := f.launch(); err != nil {
				return err
			}
		}
		switch {
		case f.phone == nil:
		case e.Do != scenario.Move:
			f.tap(index, e)
		case !e.Silent:
			f.phone.Move(f.paths())
		}
	}
	return nil
}

func (f *fan) tap(index int, e scenario.Event) {
	f.acting.Lock()
	defer f.acting.Unlock()
	if f.open != nil {
		f.open.ended, f.open = time.Now(), nil
	}
	if e.Do == scenario.Leave {
		f.phone.Leave()
		return
	}
	f.open = &viewing{event: index}
	f.viewings[f.phone.Watch(e.Feed)] = f.open
}

func (f *fan) received(s *viewer.Segment) {
	for link := range f.crowd.Corrupt {
		if s.Links[link] > 0 {
			s.Digest = sha256.Sum256(s.Bytes)
			break
		}
	}
	seconds := func(t time.Time) float64 { return record.Seconds(f.clock.Wall(t)) }
	line := record.Segment{
		Viewer: plan.ViewerID(f.ID), Feed: s.Feed, Seq: s.Seq, Rung: s.Rung,
		Bytes: len(s.Bytes), SHA256: hex.EncodeToString(s.Digest[:]),
		Requested: seconds(s.Requested), Done: seconds(s.Done), Played: seconds(s.Plays),
		Epoch: s.Plan.Epoch, Slot: s.Plan.Slot, GrantedRung: s.GrantedRung,
		Links: make(map[string]int, len(s.Links)), Wasted: s.Wasted,
	}
	for link, bytes := range s.Links {
		line.Links[f.crowd.Links[link].Name] = bytes
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.buffered = append(f.buffered, buffered{s.Viewing, s.Plays, line})
}

// writePlayed writes down the segments that have begun to play by now, and forgets those that never will.
func (f *fan) writePlayed(now time.Time) {
	for _, line := range f.played(now) {
		f.crowd.write(line)
	}
}

func (f *fan) played(now time.Time) (lines []record.Segment) {
	f.acting.Lock()
	defer f.acting.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; len(f.buffered) > 0; f.buffered = f.buffered[1:] {
		b := f.buffered[0]
		v := f.viewings[b.viewing]
		switch {
		case v != f.open && !b.plays.Before(v.ended):
			f.wasted += b.line.Wasted
		case b.plays.After(now):
			return lines
		default:
			b.line.Watch, b.line.Wasted, f.wasted = v.event, b.line.Wasted+f.wasted, 0
			lines = append(lines, b.line)
		}
	}
	return lines
}
