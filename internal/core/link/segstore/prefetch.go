package segstore

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// demandLife is how long a request counts as a sign that the same rung will be wanted again.
	demandLife = plan.SegmentTime + 3*plan.Slot
	// newReplay is how long a replay counts as one that the whole house may tap.
	newReplay = time.Minute
	// readyShare is the part of the cache that may be held ready: one in this many bytes.
	readyShare = 3
	// startRungs is how many of the lowest rungs are held ready where a viewing can start.
	startRungs = 2
)

// demand is when phones last asked for each rung.
type demand [plan.MaxRungs]time.Time

func (d *demand) has(rung plan.Rung, now time.Time) bool {
	return d != nil && now.Sub(d[rung]) < demandLife
}

// noteDemand remembers that a phone asked for a segment, and fetches the one that it will want next, if that exists.
func (s *Store) noteDemand(ref media.Ref, now time.Time) {
	if _, announced := s.want(ref); !announced {
		return
	}
	if s.asked[ref.Feed] == nil {
		s.asked[ref.Feed] = new(demand)
	}
	s.asked[ref.Feed][ref.Rung] = now
	next := ref.ID().Ref(ref.Seq+1, ref.Rung)
	if _, announced := s.want(next); announced {
		s.Fetch(next)
	}
}

// wantedNow lists what to fetch when a seq is announced: whatever is now to be held ready and, of a live feed's newest
// seq, the rungs that its viewers on this link are playing.
func (s *Store) wantedNow(a media.Announcement, now time.Time) []media.Ref {
	if now.Sub(a.Born) > demandLife {
		return nil // old news, as on connecting: the next Tidy sees to it
	}
	refs := s.chooseReady(now)
	if f := s.Find(a.Feed); f != nil && f.ID() == a.ID && f.Kind == media.Live && a.Seq == f.Entries[len(f.Entries)-1].Seq {
		for rung := range plan.Rung(len(s.ladder)) {
			if s.asked[a.Feed].has(rung, now) {
				refs = append(refs, a.Ref(a.Seq, rung))
			}
		}
	}
	return refs
}

// chooseReady picks the segments that a tap would ask for first, the likeliest first, as many as fit their share.
func (s *Store) chooseReady(now time.Time) (refs []media.Ref) {
	s.ready = map[media.Ref]bool{}
	room := s.MaxBytes / readyShare
	hold := func(f *directory.Take, seq int, rung plan.Rung) {
		ref := f.ID().Ref(seq, rung)
		if want, announced := s.want(ref); announced && want.Bytes <= room && !s.ready[ref] {
			refs, room, s.ready[ref] = append(refs, ref), room-want.Bytes, true
		}
	}
	var live, fresh, old []*directory.Take
	for _, f := range s.Shown() {
		switch {
		case len(f.Entries) == 0:
		case f.Kind == media.Live:
			live = append(live, f)
		case now.Sub(f.Entries[0].Born) < newReplay:
			fresh = append(fresh, f)
		default:
			old = append(old, f)
		}
	}
	for rung := range plan.Rung(startRungs) {
		for _, f := range fresh {
			hold(f, 0, rung)
			hold(f, 1, rung)
		}
		for back := 1; back <= 2; back++ {
			for _, f := range live {
				hold(f, f.Entries[max(0, len(f.Entries)-back)].Seq, rung)
			}
		}
	}
	// Those who tap a new replay bring their grants with them, so it starts at the rungs that are playing here.
	for rung := plan.Rung(startRungs); rung <= s.ladder.Top() && len(fresh) > 0; rung++ {
		if s.playing(rung, now) {
			hold(fresh[0], 0, rung)
		}
	}
	for _, f := range old[:min(len(old), 8)] {
		hold(f, 0, 0)
	}
	return refs
}

// playing tells whether a phone has lately asked for a rung of any feed.
func (s *Store) playing(rung plan.Rung, now time.Time) bool {
	for _, d := range s.asked {
		if d.has(rung, now) {
			return true
		}
	}
	return false
}
