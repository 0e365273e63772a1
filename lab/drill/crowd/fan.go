package crowd

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// fan works one phone. A phone hands over a part up to some seconds before it plays, and the fan may tap in between, so
// segments wait here until it is known whether they played.
type fan struct {
	Fan
	crowd    *crowd
	phone    Phone // nil until launch is called, which for a cold viewer is at its first tap
	launch   func() error
	clock    cue.Clock // set before the first tap
	ceilings ceilings
	writes   writes

	reachesCorrupt bool // at some time in the evening

	// acting is held across a tap and its entry in viewings, so that no segment is judged in between.
	acting   sync.Mutex
	viewings map[int]*viewing // by the phone's number for each
	open     *viewing
	feed     string      // that it is watching, or was
	paused   *viewer.Cue // where it left off, while it is not watching
	actedAt  time.Time   // of the last event
	wasted   int         // told with segments that never played

	// mu guards buffered alone, since the phone may hand over a part while it is being tapped.
	mu       sync.Mutex
	buffered []*segment
}

type viewing struct {
	event int
	ended time.Time // zero while it is open
}

func (f *fan) act(ctx context.Context, clock cue.Clock) error {
	f.clock = clock
	for _, index := range slices.Sorted(maps.Keys(f.Events)) {
		e := f.Events[index]
		if !f.crowd.reach(ctx, clock, e.AtS) {
			break
		}
		f.acting.Lock()
		f.actedAt = time.Now()
		f.acting.Unlock()
		if e.Do == scenario.Move {
			f.ceilings.set(e.Paths)
			e.Silent = e.Silent || f.Stays != nil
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
	showing := f.paused
	if showing == nil && e.Do != scenario.Watch {
		showing = new(f.phone.Showing()) // this may have to wait, and the viewing plays on meanwhile
		f.crowd.records.Write(record.Acted{T: f.crowd.records.Seconds(time.Now()), Event: index})
	}
	if f.open != nil {
		f.open.ended, f.open = time.Now(), nil
	}
	if e.Do == scenario.Leave {
		f.paused, showing.Live = showing, false
		f.phone.Leave()
		return
	}
	f.open, f.paused = &viewing{event: index}, nil
	if e.Do == scenario.Watch {
		f.feed, f.viewings[f.phone.Watch(e.Feed)] = e.Feed, f.open
		return
	}
	feed, cue := f.crowd.programme.Cue(e, f.feed, *showing)
	f.feed, f.viewings[f.phone.Seek(feed, cue)] = feed, f.open
}

// afreshOneIn is how many segments go by for each that is hashed afresh. Where a link is corrupt, all are.
const afreshOneIn = 16

func (f *fan) received(p *viewer.Part) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.buffered) == 0 || !f.buffered[len(f.buffered)-1].continuedBy(p) {
		f.buffered = append(f.buffered, newSegment(p, f.reachesCorrupt || rand.N(afreshOneIn) == 0))
	}
	s := f.buffered[len(f.buffered)-1]
	if s.add(p); f.Stays != nil {
		s.lastCrossed(f.radioOf(p.Done))
	}
}

// writePlayed writes down the segments that have played all that they will by now, and forgets the parts that never will.
func (f *fan) writePlayed(now time.Time, eveningOver bool) {
	for _, line := range f.played(now, eveningOver) {
		f.crowd.write(line)
	}
}

func (f *fan) played(now time.Time, eveningOver bool) (lines []record.Segment) {
	f.acting.Lock()
	defer f.acting.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writes.sample(now, f.actedAt, f.open != nil && len(f.buffered) > 0)
	for ; len(f.buffered) > 0; f.buffered = slices.Delete(f.buffered, 0, 1) {
		s := f.buffered[0]
		v, n := f.viewings[s.first.Viewing], s.playedBefore(now)
		if v != f.open && !v.ended.After(now) {
			n = s.playedBefore(v.ended)
		} else if mayGrow := len(s.parts) < media.Parts && len(f.buffered) == 1; !eveningOver && (n < len(s.parts) || mayGrow) {
			break
		}
		f.wasted += s.wasted()
		if n > 0 && s.parts[n-1].skip < s.first.Cadence.PartTime() {
			line := s.line(n, f.crowd.records.Seconds, f.crowd.Links)
			line.Viewer, line.Watch, line.Wasted, f.wasted = plan.ViewerID(f.ID), v.event, f.wasted, 0
			lines = append(lines, line)
		}
	}
	return lines
}
