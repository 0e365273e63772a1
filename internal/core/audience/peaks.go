package audience

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// goneAfter is when a silent phone is no longer taken to be watching. It allows for one tally that is lost.
	goneAfter = 2*proto.TallyEvery + 2*plan.Slot
	slotMs    = int64(plan.Slot / time.Millisecond)
)

// span is a time in which a fan has a viewing open.
type span struct {
	count           *Count
	feed            plan.FeedKey
	links           []plan.LinkID
	fromMs, untilMs int64
}

// see takes in a span of the fan, who counts for peaks once it has had a picture in the event.
func (fo *folder) see(s span, plays bool) bool {
	if f := s.count.Fans[fo.id]; !plays && (f == nil || len(f.Feeds) == 0) {
		return false
	}
	if n := len(fo.spans); n > 0 {
		if last := &fo.spans[n-1]; last.untilMs == s.fromMs && last.count == s.count && last.feed == s.feed && slices.Equal(last.links, s.links) {
			last.untilMs = s.untilMs
			return true
		}
	}
	fo.spans = append(fo.spans, s)
	return true
}

// seeOpenViewings takes in that they go on from what has been folded: to their next marks, or else until now.
func (fo *folder) seeOpenViewings() {
	var watched *span
	for v := range fo.fan.viewings {
		if v.Ended || v.HeardMs == 0 || v.HandedOver && len(v.Marks) == 0 {
			continue
		}
		event, _ := fo.find(v.Event)
		s := span{fo.counts[event], fo.feed(v), v.Links, v.HeardMs, fo.now.UnixMilli()}
		for _, last := range fo.spans {
			if last.untilMs == v.HeardMs {
				s.links = last.links
			}
		}
		plays := false
		if len(v.Marks) > 0 {
			next := &v.Marks[0]
			gain := next.Totals.minus(v.folded().Totals)
			s.fromMs = max(s.fromMs, next.AtMs-gain.ms()-goneAfter.Milliseconds())
			s.links, s.untilMs, plays = next.Links, next.AtMs, gain.playedMs() > 0
		} else if fo.now.Sub(time.UnixMilli(v.HeardMs)).Abs() > goneAfter {
			continue
		}
		if event+1 < len(fo.counts) {
			s.untilMs = min(s.untilMs, fo.counts[event+1].BeganMs)
		}
		if fo.see(s, plays) && len(v.Marks) == 0 && s.count == fo.newest() {
			watched = &s
		}
	}
	if watched != nil {
		for s := range watched.rows {
			s.watching++
		}
	}
}

// rows yields the sums that have a peak of their own.
func (s *span) rows(yield func(*sums) bool) {
	more := yield(&s.count.All)
	if feed := s.count.Feeds[s.feed]; feed != nil && feed.Fans > 0 {
		more = more && yield(feed)
	}
	for _, id := range s.links {
		more = more && yield(row(s.count.Links, id))
	}
}

// crowds has, for each row, by how many fans its crowd grows at each slot.
type crowds map[*sums]map[int64]int64

// add takes in one fan's spans. Two screens count once.
func (cs crowds) add(spans []span) {
	slices.SortStableFunc(spans, func(a, b span) int { return cmp.Compare(a.fromMs, b.fromMs) })
	var seenUntil int64
	for _, s := range spans {
		from, until := max(seenUntil, s.fromMs/slotMs), s.untilMs/slotMs
		if from >= until {
			continue
		}
		for row := range s.rows {
			if cs[row] == nil {
				cs[row] = map[int64]int64{}
			}
			cs[row][from]++
			cs[row][until]--
		}
		seenUntil = until
	}
}

// raisePeaks goes by the slots before some time.
func (cs crowds) raisePeaks(counts []*Count, beforeMs int64) {
	for row, growth := range cs {
		whole := slices.IndexFunc(counts, func(c *Count) bool { return row == &c.All })
		slots := slices.Sorted(maps.Keys(growth))
		var fans int64
		for i, slot := range slots {
			if fans += growth[slot]; fans == 0 || slot*slotMs >= beforeMs {
				continue
			}
			if whole >= 0 {
				counts[whole].seeCrowd(fans, slot*slotMs, min(beforeMs, slots[i+1]*slotMs))
			}
			row.Peak = max(row.Peak, min(fans, cmp.Or(row.Fans, fans))) // a feed's fans may still wait for its picture
		}
	}
}

func (c *Count) seeCrowd(fans, fromMs, untilMs int64) {
	if c.FoldedMs = max(c.FoldedMs, untilMs); fans > c.All.Peak {
		c.PeakAt = time.UnixMilli(fromMs).Truncate(time.Second)
	}
	for at := time.UnixMilli(fromMs).Truncate(c.Period); at.UnixMilli() < untilMs; at = at.Add(c.Period) {
		c.period(at.UnixMilli()).add(&sums{Peak: fans})
	}
}
