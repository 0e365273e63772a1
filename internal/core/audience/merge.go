package audience

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Merge takes in another Ledger's facts, and uses that up. Sums that two have folded overlap, so only one's are kept: see settle.go.
// It returns the events that one of the two had and that the result does not cover.
func (l *Ledger) Merge(other *Ledger) (over []*Count) {
	if len(l.venue.Ladder) > 0 {
		other.useLadder(l.venue.Ladder)
	}
	l.learnFrom(other)
	other.learnFrom(l)
	if other.beats(l) {
		l.counts, l.rounds, other.counts, other.rounds = other.counts, other.rounds, l.counts, l.rounds
		l.changes++
	}
	l.rounds = max(l.rounds, other.rounds)
	separate := l.joinStarts(other)
	m := merger{Ledger: l}
	if !l.Covers(other.counts[0].Event) {
		m.closedMs = l.counts[0].BeganMs
		over = slices.DeleteFunc(other.Counts(time.Time{}), func(c *Count) bool { return l.Covers(c.Event) })
	} else if !other.Covers(l.counts[0].Event) {
		m.closedThereMs = other.counts[0].BeganMs
	}
	if m.added = l.isApartFrom(other); m.added {
		for own, theirs := range l.beside(other) {
			own.add(theirs)
		}
		l.changes++
	} else if separate {
		for _, theirs := range l.beside(other) {
			if fromMs, untilMs, some := theirs.extent(); some {
				l.noteGap(gap{fromMs, untilMs, "a backup and a later count overlap there, and only one's sums could be kept"})
			}
		}
	}
	for id, theirs := range other.newest().Fans {
		if m.closedMs == 0 || !l.hasOutlived(theirs) {
			m.mergeFan(id, theirs)
		}
	}
	return over
}

// learnFrom takes in another Ledger's events, gaps and names.
func (l *Ledger) learnFrom(other *Ledger) {
	for _, c := range other.counts {
		l.Begin(c.Event, time.UnixMilli(c.BeganMs), time.UnixMilli(c.HeardMs))
	}
	for _, g := range other.gaps {
		l.noteGap(g)
	}
	for key, label := range other.venue.Feeds {
		l.venue.Feeds[key] = cmp.Or(l.venue.Feeds[key], label)
	}
	for id, name := range other.venue.Links {
		l.venue.Links[id] = cmp.Or(l.venue.Links[id], name)
	}
	if len(l.venue.Ladder) == 0 {
		l.venue.Ladder = other.venue.Ladder
	}
}

// beside pairs the Counts of the events that both have.
func (l *Ledger) beside(other *Ledger) map[*Count]*Count {
	pairs := map[*Count]*Count{}
	for _, own := range l.counts {
		if i, found := other.find(own.key()); found {
			pairs[own] = other.counts[i]
		}
	}
	return pairs
}

// beats tells whether it may have folded what the other lacks, or else has folded more.
func (l *Ledger) beats(other *Ledger) bool {
	if own, theirs := l.emptyMs(), other.emptyMs(); own < theirs && other.foldedNothing() || theirs < own && l.foldedNothing() {
		return own < theirs // rounds since a loss say nothing of a backup's
	}
	if lead := l.rounds - other.rounds; max(lead, -lead) >= staleRounds {
		return lead > 0
	}
	var leadMs int64
	for own, theirs := range l.beside(other) {
		leadMs += own.Ms() - theirs.Ms()
	}
	return cmp.Or(l.counts[0].key()-other.counts[0].key(), leadMs) > 0
}

func (l *Ledger) foldedNothing() bool {
	return !slices.ContainsFunc(l.counts, func(c *Count) bool { return c.Ms() > 0 })
}

// isApartFrom tells whether the other has sums, and of other times than this one's, as a backup has beside a venue that was installed anew.
func (l *Ledger) isApartFrom(other *Ledger) (apart bool) {
	for own, theirs := range l.beside(other) {
		fromMs, untilMs, some := theirs.extent()
		if !some {
			continue
		} else if ownFromMs, ownUntilMs, some := own.extent(); some && ownFromMs <= untilMs && fromMs <= ownUntilMs || l.hasMarks(fromMs, untilMs) {
			return false
		}
		apart = true
	}
	return apart
}

func (l *Ledger) hasMarks(fromMs, untilMs int64) bool {
	for _, f := range l.newest().Fans {
		for v := range f.viewings {
			if len(v.Marks) > 0 && v.Marks[0].AtMs <= untilMs && fromMs <= v.lastMs() {
				return true
			}
		}
	}
	return false
}

// merger takes the fans of a Ledger that is given up.
type merger struct {
	*Ledger
	closedMs      int64 // unless 0, their marks before this are of events that have left
	closedThereMs int64 // the same for events that have left only their Ledger
	added         bool  // their sums have been taken too
}

func (m merger) mergeFan(id plan.ViewerID, theirs *fan) {
	f := m.fan(id)
	if f == nil {
		return
	}
	sinceMs := cmp.Or(theirs.SinceMs, forever)
	for _, from := range theirs.Sessions {
		i := slices.IndexFunc(f.Sessions, func(s session) bool { return s.ID == from.ID })
		if i < 0 && from.lastMs() < f.ForgottenMs { // it may have been counted and forgotten
			continue
		} else if i < 0 {
			i, f.Sessions = len(f.Sessions), append(f.Sessions, session{ID: from.ID, Nameless: from.Nameless})
		}
		for number, told := range from.all() {
			if seen := f.Sessions[i].find(from.First, number); seen != nil {
				m.mergeViewing(seen, told)
			}
			if len(told.Marks) > 0 {
				sinceMs = min(sinceMs, told.Marks[0].AtMs)
			}
		}
	}
	if sinceMs < cmp.Or(f.SinceMs, forever) {
		m.believe(id, f, sinceMs)
	}
	slices.SortStableFunc(f.Sessions, func(a, b session) int { return cmp.Compare(a.lastMs(), b.lastMs()) })
	m.bound(id, f)
}

func (m merger) mergeViewing(seen, told *viewing) {
	seen.Told, seen.Sought = cmp.Or(seen.Told, told.Told), seen.Sought || told.Sought
	closedMs := m.closedMs
	if seen.lastMs() == 0 {
		closedMs = max(closedMs, m.closedThereMs)
	}
	for i := range 1 + len(told.Marks) {
		fact := told.before(i)
		switch fact.Round = m.rounds; {
		case fact.AtMs == 0 && fact.Totals.ms() == 0:
		case i == 0 && m.added && seen.HeardMs == 0:
			marks := seen.Marks
			*seen = *told
			seen.Marks = marks
			seen.pass(fact)
		case i == 0 && (m.added || fact.AtMs < m.counts[0].BeganMs), fact.AtMs < max(1, closedMs): // it is in sums that are kept, or have left
			seen.RunsOn = seen.RunsOn || seen.HeardMs == 0
			if seen.pass(fact); seen.Refused != nil && (i == 0 && m.added || fact.AtMs < m.closedMs) { // or it would be believed, twice or in the wrong event
				seen.Refused = new(seen.Refused.max(fact.Totals).minus(fact.Totals))
			}
		case seen.note(fact):
			m.changes++
			if c := m.counts[m.eventAt(fact.AtMs)]; i > 0 && fact.AtMs < c.FoldedMs {
				c.Late = true
			}
		}
	}
}

// believe takes in that another controller has known a fan for longer. So time that was refused may be true.
func (l *Ledger) believe(id plan.ViewerID, f *fan, sinceMs int64) {
	f.SinceMs = sinceMs
	fo := folder{Ledger: l, id: id, fan: f}
	for v := range f.viewings {
		if v.Refused != nil {
			fo.foldMark(v, v.folded(), f.creditMs())
		}
	}
}
