package audience

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	forever = math.MaxInt64
	// passedOnMs is how late a viewing's end can be told. One that ends only so long after an event's start is not taken to cross it.
	passedOnMs = int64(2 * plan.Slot / time.Millisecond)
	// unnamedMarks is for how long a viewing waits for its feed's name: a fan may ask for a camera before any origin knows of it.
	unnamedMarks = 64
)

// Counts has each of its events with all that is known by now, and no fans.
func (l *Ledger) Counts(now time.Time) []*Count {
	read := &Ledger{venue: l.venue}
	for _, c := range l.counts {
		sums := newCount(c.Event)
		sums.BeganMs, read.counts = c.BeganMs, append(read.counts, sums)
		sums.addSums(c)
	}
	fo := folder{Ledger: read, crowds: crowds{}, now: now}
	for id, f := range l.newest().Fans {
		if len(fo.due(f, forever)) == 0 {
			continue
		}
		for i, c := range l.counts {
			if played := c.Fans[id]; played != nil {
				read.counts[i].Fans[id] = played.clone()
			}
		}
		fo.foldFan(id, read.newest().Fans[id], forever)
		for _, c := range read.counts {
			delete(c.Fans, id)
		}
	}
	fo.end(forever)
	return read.counts
}

// fold moves the marks before some time into the sums.
func (l *Ledger) fold(beforeMs int64) {
	fo := folder{Ledger: l, crowds: crowds{}}
	for id, f := range l.newest().Fans {
		fo.foldFan(id, f, beforeMs)
	}
	fo.end(beforeMs)
}

// folder folds one fan after another.
type folder struct {
	*Ledger
	crowds crowds
	now    time.Time // zero unless a report is being read

	// These are of the fan that is being folded.
	id    plan.ViewerID
	fan   *fan
	steps []step
	spans []span
}

// step is a mark, and whose it is.
type step struct {
	*mark
	session *session
	number  int
	of      *viewing
}

// due has a fan's marks before some time, in order.
func (fo *folder) due(f *fan, beforeMs int64) []step {
	fo.steps = fo.steps[:0]
	for i := range f.Sessions {
		for number, v := range f.Sessions[i].all() {
			if n := len(v.Marks); n == 0 || n < unnamedMarks && v.lastMs() >= beforeMs && fo.feed(v) == Other {
				continue
			}
			for j := 0; j < len(v.Marks) && v.Marks[j].AtMs < beforeMs; j++ {
				fo.steps = append(fo.steps, step{&v.Marks[j], &f.Sessions[i], number, v})
			}
		}
	}
	slices.SortStableFunc(fo.steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.AtMs, b.AtMs), cmp.Compare(a.session.ID, b.session.ID))
	})
	return fo.steps
}

func (fo *folder) feed(v *viewing) plan.FeedKey {
	if fo.venue.Feeds[v.Told].Name == "" {
		return Other
	}
	return v.Told
}

func (fo *folder) foldFan(id plan.ViewerID, f *fan, beforeMs int64) {
	fo.id, fo.fan, fo.spans = id, f, fo.spans[:0]
	for _, s := range fo.due(f, beforeMs) {
		if v := s.of; v.HeardMs == 0 && !v.RunsOn {
			v.Event = fo.counts[0].key()
			v.GoesOn = s.session.Nameless && f.goesOn(s.session, v.Told, s.mark, fo.venue.Feeds[v.Told].Kind == "camera")
			if s.number == 0 && (v.Sought || v.GoesOn) {
				f.handOver(v)
			}
		}
		mostMs := f.hear(s.AtMs)
		if s.Ended { // it may be told long after the ticket was heard again, and no later mark makes up for what is refused
			mostMs = max(mostMs, f.creditMs())
		}
		fo.foldMark(s.of, *s.mark, mostMs)
	}
	fo.seeOpenViewings()
	fo.crowds.add(fo.spans)
}

// foldMark counts what a viewing has gained by a mark, and what was refused before, up to some time in all.
func (fo *folder) foldMark(v *viewing, m mark, mostMs int64) {
	before := v.folded()
	if v.Refused != nil {
		before.Totals = before.Totals.minus(*v.Refused)
	}
	v.pass(m)
	claimed := v.folded().Totals.minus(before.Totals)
	gain := claimed.share(mostMs, claimed.ms())
	if v.Refused = nil; gain != claimed {
		v.Refused = new(claimed.minus(gain))
	}
	fo.fan.TimeMs, fo.fan.CountedMs = max(0, fo.fan.TimeMs-gain.ms()), fo.fan.CountedMs+gain.ms()

	fromMs := m.AtMs - gain.ms()
	if before.AtMs != 0 && fromMs < before.AtMs+goneAfter.Milliseconds() && before.AtMs < m.AtMs {
		fromMs = before.AtMs
	} else if before.AtMs != 0 && m.Ended && before.AtMs < fromMs { // its end was told late
		fromMs, m.AtMs = before.AtMs, before.AtMs+gain.ms()
	}
	if before.AtMs != 0 && gain.ms() == 0 { // its end begins nothing in a new event
		return
	} else if v.GoesOn {
		gain[waited], gain[startUp] = max(0, gain[waited]-gain[startUp]), 0
	}
	first, _ := fo.find(v.Event)
	last := len(fo.counts) - 1
	if before.AtMs == 0 {
		first = max(first, fo.eventAt(fromMs))
	}
	if m.Ended {
		last = fo.eventAt(m.AtMs - passedOnMs)
	}
	for more := true; more; more = fromMs < m.AtMs {
		event, periodMs := fo.eventAt(fromMs), firstPeriod.Milliseconds()
		untilMs := min(m.AtMs, (fromMs/periodMs+1)*periodMs)
		if event+1 < len(fo.counts) {
			untilMs = min(untilMs, fo.counts[event+1].BeganMs)
		}
		part := gain.share(untilMs-fromMs, m.AtMs-fromMs)
		in := span{fo.counts[max(first, min(event, last))], fo.feed(v), m.Links, fromMs, untilMs}
		if fo.count(v, part, in, v.HeardMs < fo.fan.HeardMs); before.AtMs != 0 || !m.Ended { // or nothing says when it was open
			fo.see(in, false)
		}
		gain, fromMs = gain.minus(part), untilMs
	}
}

// eventAt is the place of a time's Count.
func (l *Ledger) eventAt(atMs int64) int {
	i := len(l.counts) - 1
	for i > 0 && atMs < l.counts[i].BeganMs {
		i--
	}
	return i
}

// count adds what a viewing has gained in a span. late says that later marks have been folded already.
func (fo *folder) count(v *viewing, gained totals, in span, late bool) {
	c := in.count
	if v.Event != c.key() {
		v.Event, v.RunsOn, v.Counted, v.Viewed, v.CountedWaitMs = c.key(), v.RunsOn || v.Counted, false, false, 0
	}
	gain := sums{WaitedMs: int64(gained[waited]), StartMs: int64(min(gained[startUp], gained[waited]))}
	for rung, kbps := range fo.venue.Ladder {
		if ms := int64(gained[rung]); ms > 0 {
			gain.PlayedMs, gain.Bits = gain.PlayedMs+ms, gain.Bits+ms*int64(kbps)
			c.MsByKbps[kbps] += ms
		}
	}
	if gain.WaitedMs > 0 {
		c.countWait(v, -1)
		v.CountedWaitMs += gain.WaitedMs
		c.countWait(v, 1)
	}
	if !v.Counted && !v.HandedOver && (late || fo.fan.mayTap()) {
		v.Counted, v.Began, v.Feed, v.Links, gain.Viewings = true, in.fromMs/1000, in.feed, in.links, 1
		c.countWait(v, 1)
	}
	if gain.PlayedMs > 0 {
		if first := c.notePlayed(fo.id, in.feed); v.Counted && !v.Viewed && (first || !v.Sought && !v.GoesOn) {
			gain.Views = 1
		}
		v.Viewed = v.Counted
	}
	for s := range c.rows(in.feed, in.fromMs, in.links) {
		s.add(&gain)
	}
}

// countWait puts a viewing among the waits, or with -1 takes it out.
func (c *Count) countWait(v *viewing, sign int64) {
	if v.Counted && (!v.RunsOn || v.CountedWaitMs > 0) {
		for s := range c.rows(v.Feed, 1000*v.Began, v.Links) {
			s.Waits.add(v.CountedWaitMs, sign)
		}
	}
}

// end follows the last fan.
func (fo *folder) end(beforeMs int64) {
	fo.crowds.raisePeaks(fo.counts, beforeMs)
	for _, c := range fo.counts {
		for key, s := range c.Feeds {
			if s.Name == "" || c == fo.newest() {
				s.Label = cmp.Or(fo.venue.Feeds[key], s.Label)
			}
		}
		for id, s := range c.Links {
			s.Name = cmp.Or(fo.venue.Links[id], s.Name)
		}
		c.Retitle(fo.venue.Feeds)
		c.joinPeriods(0)
	}
}
