package origins

import (
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// The model knows what operators asked for, and in which order things truly happened. It knows nothing of keys, stamps or lineages.

// request is one cut, however often it is repeated, or one clip.
type request struct {
	name string
	// exact says that it names its play's end. key gives that of each try.
	exact bool
	key   func() string
	tries []*try
}

// try is one take that was made for a request.
type try struct {
	*request
	id            media.ID
	number        int // in the true order of making
	length, bytes int
	// named says that an operator has withdrawn this very take, and gone that an origin has removed it.
	finished, named, gone bool
}

func (s *season) newTry(r *request, length int) *try {
	t := &try{request: r, id: media.ID{Feed: r.name, Take: s.newTake()}, number: len(s.tries), length: length}
	r.tries, s.tries[t.id] = append(r.tries, t), t
	return t
}

// checkRemovals follows every step.
func (s *season) checkRemovals() {
	for _, o := range s.origins {
		if o.catalog == nil {
			continue
		}
		removed := o.catalog.Removed()
		slices.SortFunc(removed, func(a, b catalog.Status) int { return compareIDs(a.ID(), b.ID()) })
		for _, d := range removed {
			t := s.tries[d.ID()]
			meant := t.named || t.exact && slices.ContainsFunc(t.tries, func(twin *try) bool { return twin.named })
			if d.Removal == media.Withdrawn && !meant {
				s.judge.breach("lost: %s has withdrawn %v, which nobody named", o.name, t.id)
			} else if d.Removal == media.Expired && !t.gone {
				s.checkExpiry(o, t)
			}
			t.gone = true
		}
	}
}

func (s *season) checkExpiry(o *origin, t *try) {
	s.expired++
	newer, bytes := 0, 0
	for _, r := range s.requests {
		if r != t.request && !slices.ContainsFunc(r.tries, func(other *try) bool { return other.finished && other.number > t.number }) {
			continue
		} else if r != t.request {
			newer++
		}
		for _, other := range r.tries {
			bytes += other.bytes
		}
	}
	if newer == 0 || newer < s.limits.Replays && bytes <= s.limits.ReplayBytes {
		s.judge.breach("lost: %v has expired on %s, though %d replays are newer, and take %d bytes with it", t.id, o.name, newer, bytes)
	}
}

// checkRoom follows a seq of a clip that an origin has taken.
func (s *season) checkRoom(o *origin, clip *try) {
	free := s.limits.ReplayBytes
	for f, saved := range o.disk.sets {
		if t := s.tries[f.id]; t != clip && !t.gone {
			free -= len(saved.bytes)
		}
	}
	if clip.bytes > max(free, s.limits.ReplayBytes/2) {
		s.judge.breach("unbounded: %s has taken %d bytes of %v, with %d free", o.name, clip.bytes, clip.id, free)
	}
}

// onDisks tells whether every seq of a take is on some origin's disk.
func (s *season) onDisks(t *try, origins ...*origin) bool {
	for seq := range t.length {
		if !slices.ContainsFunc(origins, func(o *origin) bool { return o.disk.has(file{t.id, seq}) }) {
			return false
		}
	}
	return true
}

// atRest follows the calm. A withdrawal then holds if any node has remembered it.
func (s *season) atRest() {
	withdrawn := func(t *try) bool { return s.origins[0].catalog.Withdrawn(t.id) }
	for _, r := range s.requests {
		kept := slices.DeleteFunc(slices.Clone(r.tries), func(t *try) bool { return !s.onDisks(t, s.origins...) })
		doubted := slices.ContainsFunc(s.requests, func(other *request) bool { return other.name == r.name && slices.ContainsFunc(other.tries, withdrawn) })
		if len(kept) > 1 {
			s.twins++
		}
		for _, k := range s.links {
			shown := slices.DeleteFunc(slices.Clone(k.directory.Shown()), func(t *directory.Take) bool { return t.Broken || s.tries[t.ID()].request != r })
			if len(shown) > 1 || len(shown) == 0 && len(kept) > 0 && !doubted {
				s.judge.breach("listed %d times: %s on %s", len(shown), r.name, k.name)
			}
			for _, t := range kept {
				if slices.ContainsFunc(r.tries, withdrawn) && k.directory.Take(t.id) != nil {
					s.judge.breach("withdrawn, and back: %v on %s", t.id, k.name)
				} else if k.directory.Take(t.id) == nil {
					s.held++
				}
			}
		}
		for _, o := range s.origins {
			if i := slices.IndexFunc(kept, func(t *try) bool { return !s.onDisks(t, o) }); i >= 0 {
				s.judge.breach("lost: %s has no copy of %v", o.name, kept[i].id)
			}
		}
	}
}

// wantOnly checks that later replays have pushed out all others, of whatever history.
func (s *season) wantOnly(newest []*request) {
	for _, o := range s.origins {
		for _, d := range o.catalog.Statuses() {
			if !slices.Contains(newest, s.tries[d.ID()].request) {
				s.judge.breach("unbounded: %s still has %v", o.name, d.ID())
			}
		}
	}
}

func (s *season) wantReported(lost media.ID) {
	for _, o := range s.origins {
		if err := o.catalog.Ready(); err == nil || !strings.Contains(err.Error(), lost.String()) {
			s.judge.breach("lost, in silence: %v on %s, which says %v", lost, o.name, err)
		}
	}
}

func (s *season) wait(d time.Duration) { s.pass(d, false, s.checkRemovals) }
