package relay

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// lateAfter is the longest that a source may owe a part before it is late, probeEvery how often it is then probed, and leastStay how long
	// an origin is first stayed with when all are late.
	lateAfter, probeEvery, leastStay = 200 * time.Millisecond, 200 * time.Millisecond, 200 * time.Millisecond
	// leastPatience is how long a source may keep a part that exists. Nodes are a fraction of a millisecond apart, and a
	// fan who has tapped may be waiting.
	leastPatience = 20 * time.Millisecond
	// mostPatience is how long a link may keep a part while it says that it is working.
	mostPatience = time.Second
	// benchTime is how long a source that has failed is asked only if all others have too.
	benchTime = 2 * plan.SegmentTime
)

// Source is a node that parts can be had from: an origin or a link, by its place among its kind.
type Source struct {
	Origin bool
	Place  int
}

// sources knows which of them have failed lately.
type sources struct {
	config  Config
	benched map[Source]time.Duration // until when
	answers map[Source]answers
	// stay is the patience with an origin when the others have failed. It is not lowered before stayUntil.
	stay, stayUntil time.Duration
}

// answers is how a source has lately done.
type answers struct {
	last    time.Duration // when it last sent a good part
	heardAt time.Duration // or anything at all, if it is an origin
	// longest is the most that it has kept a part waiting, which is remembered until then.
	longest, until time.Duration

	probed  time.Duration // when it was last asked whether it is working
	working bool          // it has said so since
	// doubted says that it was left for being late, and has not made up for that. From hopelessAt on, it is not expected to.
	doubted    bool
	hopelessAt time.Duration
	gone       bool // it has sent no part since it refused a segment, or there was no connection to it
}

// best is the first of a segment's parent and the origins that is not benched, or else the one that was benched first.
// A link never turns to a link other than its parent, so no two links can wait for each other.
func (s *sources) best(now time.Duration, ref media.Ref, except []Source) (best Source, ok bool) {
	consider := func(source Source) {
		if !slices.Contains(except, source) && (!ok || max(now, s.benched[source]) < s.benched[best]) {
			best, ok = source, true
		}
	}
	first := stripeOf(ref)
	if parent, has := s.config.parent(ref); has {
		consider(parent)
		first += s.config.Place // so that the links below one that has failed share the origins
	}
	for i := range s.config.Origins {
		consider(Source{Origin: true, Place: (first + i) % s.config.Origins})
	}
	return best, ok
}

func (s *sources) bench(now time.Duration, source Source) { s.benched[source] = now + benchTime }

func (s *sources) isBenched(now time.Duration, source Source) bool { return now < s.benched[source] }

// restore is for a source that has brought a part sooner than the origin that was waited for, or a link that has brought a whole segment in good time.
func (s *sources) restore(source Source) {
	delete(s.benched, source)
	a := s.answers[source]
	a.doubted = false
	s.answers[source] = a
}

func (s *sources) doubt(now time.Duration, link Source) {
	if a := s.answers[link]; !a.doubted {
		a.doubted, a.hopelessAt = true, now+benchTime
		s.answers[link] = a
	}
}

func (s *sources) isGone(source Source) {
	a := s.answers[source]
	a.gone = true
	s.answers[source] = a
}

func (s *sources) heard(now time.Duration, origin Source) {
	a := s.answers[origin]
	a.heardAt = now
	s.answers[origin] = a
}

// orphaned tells whether a parent is gone or refuses, or has long been late.
func (s *sources) orphaned(now time.Duration, parent Source) bool {
	a := s.answers[parent]
	return a.gone || a.doubted && now >= a.hopelessAt
}

// answered notes a good part, which the source kept waiting so long.
func (s *sources) answered(now time.Duration, source Source, waited time.Duration) {
	a := s.answers[source]
	a.last, a.gone = now, false
	if waited >= a.longest || now > a.until {
		a.longest, a.until = waited, now+benchTime
	}
	s.answers[source] = a
}

// late tells whether a source that has owed a part since some time should be left. A link gets twice an origin's time,
// of which the second half is for its probe. One that is sending other parts is only busy, and one that is benched already
// was the last resort, so both get as long as a part lasts.
//
// Nor is a source left while the next would be no quicker. When all nodes are slow, links that turned to the origins would
// make them slower still. A source that alone is slow earns nothing by this.
func (s *sources) late(now time.Duration, ref media.Ref, source Source, since time.Duration) bool {
	if now <= since+leastPatience {
		return false
	}
	patience := max(leastPatience, 2*s.nextTakes(now, ref, source))
	if !source.Origin {
		patience *= 2
	}
	if s.isBenched(now, source) || now < s.answers[source].last+patience {
		patience = lateAfter
	}
	return now > since+min(patience, lateAfter)
}

// When a part is held up near the top of the tree, it is late for every link below. If they all turned to the origins, the
// few that need to would wait for their turns among the rest. So a link first probes its parent.
// One that answers is left to deal with its own source, and only the links next to the fault go round it.

// probes tells whether a source that has owed a part since some time should now be probed, and notes that it is.
func (s *sources) probes(now time.Duration, source Source, since time.Duration) bool {
	a := s.answers[source]
	if source.Origin || now <= since+leastPatience || now < a.probed+probeEvery {
		return false
	}
	a.probed, a.working = now, false
	s.answers[source] = a
	return true
}

func (s *sources) isWorking(source Source) {
	a := s.answers[source]
	a.working = true
	s.answers[source] = a
}

// excused tells whether a late link is waited for, though the segment has been falling behind since some time: it has answered its
// probe, or has yet time to. One that answers and is slower than the video plays is left all the same, unless the origins have
// lately been as slow.
func (s *sources) excused(now time.Duration, ref media.Ref, source Source, since time.Duration) bool {
	a := s.answers[source]
	if source.Origin {
		return s.allFailing(now) && now < min(a.last, since)+s.stay && !s.hangs(source)
	}
	patience := max(mostPatience, 2*s.nextTakes(now, ref, source))
	if a.doubted { // or every return to a slow link would cost its fans as much again
		patience = lateAfter
	}
	return (a.working || now <= a.probed+leastPatience) && now <= since+patience
}

// To change origins has the parts that are on their way sent twice, which origins that are all behind cannot afford. So each time
// that a link finds them all late, it stays four times as long with the next, provided that it sends anything.

// allFailing tells whether some origin is benched, and at most one is not.
func (s *sources) allFailing(now time.Duration) bool {
	benched := 0
	for place := range s.config.Origins {
		if s.isBenched(now, Source{Origin: true, Place: place}) {
			benched++
		}
	}
	return benched >= max(1, s.config.Origins-1)
}

// hangs tells whether an origin has missed a pulse, and another has spoken since. One that is only behind goes on sending something.
func (s *sources) hangs(origin Source) bool {
	for place := range s.config.Origins {
		if s.answers[Source{Origin: true, Place: place}].heardAt > s.answers[origin].heardAt+deafAfter/2 {
			return true
		}
	}
	return false
}

// left benches a source that is late.
func (s *sources) left(now time.Duration, source Source) {
	switch {
	case !source.Origin:
		s.doubt(now, source)
	case s.allFailing(now):
		s.stay, s.stayUntil = min(4*max(s.stay, leastStay), benchTime), now+2*benchTime
	case now > s.stayUntil:
		s.stay = leastStay
	}
	s.bench(now, source)
}

// nextTakes is the longest that the source after this one has lately kept a part waiting.
func (s *sources) nextTakes(now time.Duration, ref media.Ref, source Source) time.Duration {
	if next, ok := s.best(now, ref, []Source{source}); ok && now <= s.answers[next].until {
		return s.answers[next].longest
	}
	return 0
}
