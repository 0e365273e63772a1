package audience

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// Gaps of one cause that are within gapsJoinMs are one. A Ledger keeps the last maxGaps.
	gapsJoinMs, maxGaps = 60_000, 256
	// sameGapMs is how much two tellings of one gap may differ, since each is dated by its way here.
	sameGapMs = 1000
)

// gap is a time of which viewings may be missing. The Ledger keeps it, and not a Count, so it is shown with events that have left too.
type gap struct {
	FromMs, UntilMs int64
	// Why ends a sentence about it.
	Why string
}

// NoteGap takes in that viewings of some time may never be counted.
func (l *Ledger) NoteGap(from, until time.Time, why string) {
	l.noteGap(gap{from.UnixMilli(), until.UnixMilli(), why})
}

func (l *Ledger) noteGap(g gap) {
	i := slices.IndexFunc(l.gaps, func(had gap) bool {
		return had.Why == g.Why && had.FromMs-gapsJoinMs <= g.UntilMs && g.FromMs <= had.UntilMs+gapsJoinMs
	})
	switch {
	case i >= 0 && l.gaps[i].FromMs-sameGapMs <= g.FromMs && g.UntilMs <= l.gaps[i].UntilMs+sameGapMs:
		return
	case i >= 0:
		l.gaps[i].FromMs, l.gaps[i].UntilMs = min(l.gaps[i].FromMs, g.FromMs), max(l.gaps[i].UntilMs, g.UntilMs)
	case len(l.gaps) == maxGaps && g.UntilMs <= l.gaps[0].UntilMs:
		return
	default:
		l.gaps = append(l.gaps, g)
		slices.SortStableFunc(l.gaps, func(a, b gap) int { return cmp.Compare(a.UntilMs, b.UntilMs) })
		l.gaps = l.gaps[max(0, len(l.gaps)-maxGaps):]
	}
	l.changes++
}

// StartEmpty says that it is a controller's with nothing on its disk. Merging any older Ledger undoes that.
func (l *Ledger) StartEmpty(now time.Time) { l.starts = []int64{now.UnixMilli()} }

// emptyMs is the time before which it knows nothing.
func (l *Ledger) emptyMs() int64 { return l.starts[0] }

// joinStarts takes in another Ledger's, and tells whether the two had nothing in common, as a backup and the count since a loss have not.
func (l *Ledger) joinStarts(other *Ledger) (separate bool) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.starts, other.starts))))
	if separate = len(all) == len(l.starts)+len(other.starts); len(all) > len(l.starts) {
		l.starts = all
		l.changes++
	}
	return separate
}

// beganUnseen tells whether an event was under way when all controllers lost their disks. A backup may yet bring the first of it.
func (l *Ledger) beganUnseen(c *Count) bool {
	return !c.Event.Started.IsZero() && c.BeganMs < l.emptyMs()-goneAfter.Milliseconds()
}

func (l *Ledger) unseen(c *Count) gap {
	return gap{c.BeganMs, l.emptyMs(), "the controllers then began on empty disks: restore their backup"}
}

// Doubts words the gaps in an event. next is the one after it, or nil.
func (l *Ledger) Doubts(c, next *Count) (doubts []string) {
	gaps := slices.Clip(l.gaps)
	if i, open := l.find(c.key()); open && l.beganUnseen(l.counts[i]) {
		gaps = append(gaps, l.unseen(l.counts[i]))
	}
	for _, g := range gaps {
		if c.During(time.UnixMilli(g.FromMs), time.UnixMilli(g.UntilMs), next) {
			doubts = append(doubts, fmt.Sprintf("viewings from %s to %s may be missing, since %s", Clock(time.UnixMilli(g.FromMs)), Clock(time.UnixMilli(g.UntilMs)), g.Why))
		}
	}
	return doubts
}

// Strays words what of an event is in the count of no event. Origins with empty disks name none, and a new event closes that count, so a
// backup that comes later finds it gone. next is the event after it, or nil.
func (c *Count) Strays(first, next *Count) []string {
	fromMs, untilMs, some := first.extent()
	from, until := time.UnixMilli(max(fromMs, c.BeganMs)), time.UnixMilli(untilMs)
	if last := until.Add(-first.Period - goneAfter); !some || first == c || !first.Event.Started.IsZero() || first.Overran || !c.During(last, last, next) {
		return nil
	}
	return []string{fmt.Sprintf("viewings from %s to %s may be in the report before the first event, since no origin then knew of this one", Clock(from), Clock(until))}
}

// During tells whether some of a time was in its event. next is the one after it, or nil.
func (c *Count) During(from, until time.Time, next *Count) bool {
	began := func(c *Count) int64 { return cmp.Or(c.BeganMs, c.key()) }
	return until.UnixMilli() > began(c) && (next == nil || from.UnixMilli() < began(next))
}

// Clock words a time for a doubt.
func Clock(t time.Time) string { return t.Format("2 Jan 15:04:05 MST") }
