package audience

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A round is a time in which a controller has exchanged Ledgers with a majority. A mark is kept for at least keepRounds. So a controller
// that is cut off folds nothing, and a Ledger that is under staleRounds behind another has had all that the other has folded.
const keepRounds, staleRounds = 4, 2

// A controller that is away may have heard other fans, or of a new event. Peaks and events come out right only if those marks meet the others
// unfolded, so all are kept for it: for awaitedFor, and up to maxMarks. Up to maxOver events that are over wait for it too.
const awaitedFor, maxMarks, maxOver = 3 * time.Hour, 400_000, 4

// Rounds counts them, from event to event.
func (l *Ledger) Rounds() int64 { return l.rounds }

// EndRound folds what the others have had time to merge, and returns the events that leave the Ledger.
// whole says that it has just merged every other controller's, and that no edge has tallies to repeat. A backup is waited for as they are.
func (l *Ledger) EndRound(now time.Time, whole bool) (over []*Count) {
	l.rounds++
	whole = whole && !slices.ContainsFunc(l.counts, l.beganUnseen)
	ripeMs := now.Add(-time.Minute).UnixMilli() // until then a mark may yet be thinned
	var times []int64
	for _, f := range l.newest().Fans {
		for v := range f.viewings {
			for i := range v.Marks {
				if times = append(times, v.Marks[i].AtMs); l.rounds-v.Marks[i].Round < keepRounds {
					ripeMs = min(ripeMs, v.Marks[i].AtMs)
				}
			}
		}
	}
	if !whole {
		awaitedMs := now.Add(-awaitedFor).UnixMilli()
		if slices.Sort(times); len(times) > maxMarks {
			awaitedMs = max(awaitedMs, times[len(times)-maxMarks])
		}
		if len(l.counts) > 1+maxOver {
			awaitedMs = max(awaitedMs, l.counts[len(l.counts)-1-maxOver].settledMs())
		}
		ripeMs = min(ripeMs, awaitedMs)
	}
	l.fold(ripeMs)
	for _, f := range l.newest().Fans {
		for i := range f.Sessions {
			f.Sessions[i].forget()
		}
	}
	for len(l.counts) > 1 && l.counts[1].settledMs() <= ripeMs && (whole || len(l.counts) > 1+maxOver) {
		c := l.counts[0]
		if l.beganUnseen(c) {
			l.noteGap(l.unseen(c))
		}
		c.Closed, c.Fans, l.counts, over = whole, nil, l.counts[1:], append(over, c)
		maps.DeleteFunc(l.newest().Fans, func(_ plan.ViewerID, f *fan) bool { return l.hasOutlived(f) })
		l.changes++
	}
	return over
}

// settledMs is after every mark that has some of the event before.
func (c *Count) settledMs() int64 { return c.BeganMs + (time.Minute + goneAfter).Milliseconds() }

// hasOutlived tells whether a fan was last heard long before all of its events.
func (l *Ledger) hasOutlived(f *fan) bool {
	lastMs := f.HeardMs
	for v := range f.viewings {
		lastMs = max(lastMs, v.lastMs())
	}
	return len(f.Feeds) == 0 && lastMs < l.counts[0].BeganMs-time.Hour.Milliseconds()
}

// bound folds and forgets a fan's oldest sessions beyond maxSessions, and its oldest viewings beyond maxPast.
func (l *Ledger) bound(id plan.ViewerID, f *fan) {
	first, room, untilMs := max(0, len(f.Sessions)-maxSessions), maxPast, int64(0)
	excess := func(i int) int { // of a session's Past
		n := max(0, len(f.Sessions[i].Past)-room)
		room -= len(f.Sessions[i].Past) - n
		return n
	}
	for i := range slices.Backward(f.Sessions) {
		n := excess(i)
		for _, v := range f.Sessions[i].all() {
			if n--; n < 0 && i >= first {
				break
			}
			untilMs = max(untilMs, v.lastMs()+1)
		}
	}
	if untilMs == 0 && first == 0 {
		return
	}
	for _, s := range f.Sessions[:first] {
		f.ForgottenMs = max(f.ForgottenMs, s.lastMs()+passedOnMs)
	}
	fo := folder{Ledger: l, crowds: crowds{}}
	fo.foldFan(id, f, untilMs)
	f.Sessions, room = slices.Delete(f.Sessions, 0, first), maxPast
	for i := range slices.Backward(f.Sessions) {
		n := excess(i)
		f.Sessions[i].Past = f.Sessions[i].Past[n:]
	}
}
