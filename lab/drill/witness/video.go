package witness

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The rules on video.
const (
	ruleCounted  = "1 phones get no more from a link than it counted against its budget"
	ruleManifest = "2 a manifest is signed, and is that of the segment asked for"
	ruleChunk    = "2 a chunk is the camera's bytes, unless its link was made to alter them"
	ruleAsked    = "2 a link sends no more of a piece than was asked for"
	ruleSegment  = "2 a segment is the camera's bytes, at its length"
	ruleJoined   = "2 a segment is made of sound chunks of its own rung, each byte kept once"
	ruleOnce     = "2 a viewing has no seq twice, and a replay has all in order"
	ruleStall    = "5 no steady viewer with a live path waits over 1 s"
)

const (
	segmentS = 2.0
	steadyS  = 10.0
	lateS    = 0.5 // the runner may end a fault this late
)

func (v *Evidence) checkBytes(f *Findings) {
	got := map[plan.LinkID]int{}
	altered, all, kept := 0, 0, 0
	v.each(chunk, func(e *entry) {
		got[e.Link] += e.Bytes
		if all += e.Bytes; !e.Good {
			altered++
		}
	})
	v.each(manifest, func(e *entry) { f.hold(ruleManifest, e.Good && e.Bytes == v.length(e.Ref), e, e.Ref) })
	v.each(handed, func(e *entry) {
		f.hold(ruleSegment, e.Good && e.Bytes == v.length(e.Ref), e, e.Ref)
		kept += e.Bytes
	})
	for _, entries := range v.phones {
		v.checkAsked(f, entries)
		checkJoined(f, entries)
	}
	for link, bytes := range got {
		f.hold(ruleCounted, bytes <= v.counted(link), &entry{T: v.zero, Link: link}, bytes, ">", v.counted(link))
	}
	f.notef("%d MB came in chunks and %d MB were handed over; %d chunks came altered", all/1e6, kept/1e6, altered)
}

func (v *Evidence) length(ref media.Ref) int { return v.scenario.SegmentBytes(ref.Seq, ref.Rung) }

// corrupt tells whether a link was altering bytes at any time between a request and its answer.
func (v *Evidence) corrupt(link plan.LinkID, asked, answered float64) bool {
	return slices.ContainsFunc(v.scenario.FaultsOf(link), func(i int) bool {
		e := v.scenario.Events[i]
		return e.Do == scenario.Corrupt && e.AtS <= answered-v.zero && asked-v.zero <= e.EndS()+lateS
	})
}

// counted is all that a link says it sent, and a whole budget for each slot that a kill kept it from writing down.
func (v *Evidence) counted(id plan.LinkID) (bytes int) {
	link := v.scenario.Links[id]
	for _, slot := range v.slots[link.ID] {
		bytes += slot.SentBytes
	}
	for _, i := range v.scenario.FaultsOf(id) {
		if v.scenario.Events[i].Do == scenario.Kill {
			bytes += link.Kbps.Bytes(plan.Slot)
		}
	}
	return bytes
}

func (v *Evidence) checkAsked(f *Findings, entries []entry) {
	type piece struct {
		ask
		index int
	}
	owed, asked := map[piece]int{}, map[ask]float64{}
	for i := range entries {
		e := &entries[i]
		if e.Kind != request && e.Kind != chunk {
			continue
		}
		cut, within := media.Layout(v.length(e.Ref)), e.Offset+e.Bytes <= v.length(e.Ref)
		for index := range cut.Count() {
			key := piece{ask{e.Link, e.ID}, index}
			from, to := cut.Span(index)
			if run := min(to, e.Offset+e.Bytes) - max(from, e.Offset); run > 0 {
				owed[key] -= run
				within = within && owed[key] >= 0
			} else if e.Pieces.Has(index) {
				owed[key] += to - from
			}
		}
		if key := (ask{e.Link, e.ID}); e.Kind == chunk {
			f.hold(ruleAsked, within, e, e.Ref, e.Offset, e.Bytes)
			f.hold(ruleChunk, e.Good || v.corrupt(e.Link, asked[key], e.T), e, e.Ref, e.Offset)
		} else if asked[key] == 0 {
			asked[key] = e.T
		}
	}
}

func checkJoined(f *Findings, entries []entry) {
	sound := map[media.Ref][]*entry{}
	for i := range entries {
		switch e := &entries[i]; {
		case e.Kind == chunk && e.Good:
			sound[e.Ref] = append(sound[e.Ref], e)
		case e.Kind == handed:
			chunks := sound[e.Ref]
			slices.SortFunc(chunks, func(a, b *entry) int { return cmp.Compare(a.Offset, b.Offset) })
			covered, kept, from := 0, 0, map[plan.LinkID]int{}
			for _, c := range chunks {
				if from[c.Link] += c.Bytes; c.Offset <= covered {
					covered = max(covered, c.Offset+c.Bytes)
				}
			}
			for link, bytes := range e.Kept {
				kept += bytes
				if bytes > from[link] {
					covered = -1
				}
			}
			f.hold(ruleJoined, covered == e.Bytes && kept == e.Bytes, e, e.Ref, e.Kept, from)
		}
	}
}

// checkWaits plays each viewing again from the times at which its segments were handed over.
func (v *Evidence) checkWaits(f *Findings) {
	var waits []float64
	longest, long := 0.0, 0
	for _, entries := range v.phones {
		taps := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return e.Kind != tap })
		for i, t := range taps {
			end := v.zero + v.scenario.DurationS
			if i+1 < len(taps) {
				end = taps[i+1].T
			}
			if t.Ref.Feed == "" {
				continue
			}
			wait := 0.0
			v.play(f, entries, &t, end, func(from, to float64) {
				wait += to - from
				f.hold(ruleStall, to-from <= 1 || !v.steady(t.Viewer, to-v.zero), &entry{T: to, Viewer: t.Viewer}, t.Ref.Feed, to-from)
				if from > t.T {
					if longest = max(longest, to-from); to-from > 1 {
						long++
					}
				}
			})
			waits = append(waits, wait)
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		f.notef("of %d viewings the slowest 1%% waited %.2f s and the slowest %.2f s; steady or not, %d stalls were over 1 s, the longest %.2f s",
			len(waits), waits[len(waits)*99/100], waits[len(waits)-1], long, longest)
	}
}

// play tells waited of the wait before each segment of a viewing, and after the last.
func (v *Evidence) play(f *Findings, entries []entry, tapped *entry, end float64, waited func(from, to float64)) {
	feed, _ := v.scenario.Feed(tapped.Ref.Feed)
	dry, next := tapped.T, 0 // when the screen runs dry, and the lowest seq that may come
	for i := range entries {
		e := &entries[i]
		if e.Kind != handed || e.Viewing != tapped.Viewing || e.T > end {
			continue
		}
		f.hold(ruleOnce, e.Ref.Feed == feed.ID && (e.Ref.Seq == next || e.Ref.Seq > next && feed.Kind == scenario.Live), e, e.Ref, next)
		waited(dry, max(dry, e.T))
		dry, next = max(dry, e.T)+segmentS, e.Ref.Seq+1
	}
	if dry < end && (feed.Kind == scenario.Live || next < feed.Segments) {
		waited(dry, end)
	}
}

// steady tells whether a viewer has a live path, and for 10 s has done nothing and had no link fail or recover.
func (v *Evidence) steady(viewer int, t float64) bool {
	s := v.scenario
	recent := func(at float64) bool { return t-steadyS < at && at <= t }
	if slices.ContainsFunc(s.EventsOf(viewer), func(i int) bool { return recent(s.Events[i].AtS) }) {
		return false
	}
	live := false
	for name, ceiling := range s.PathsAt(viewer, t) {
		link, _ := s.LinkID(name)
		if slices.ContainsFunc(s.FaultsOf(link), func(i int) bool { return recent(s.Events[i].AtS) || recent(s.Events[i].EndS()) }) {
			return false
		}
		live = live || min(ceiling, s.RateAt(link, t)).Payload() > s.Ladder[0]
	}
	return live
}
