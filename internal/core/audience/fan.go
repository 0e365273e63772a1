package audience

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A tally is a phone's own word, so each ticket has allowances. They are more than a fan needs, and keep a liar's weight near a fan's.
const (
	// A ticket may account for twice the time that passes, as two screens would, and may save up savedTime.
	screens, savedTime = 2, time.Minute
	// It may begin a viewing each tapEvery, and save up savedTaps for a spell of scrubbing.
	tapEvery, savedTaps = 2 * time.Second, 120
	// maxSessions is how many players of one ticket are remembered, and maxPast how many viewings that they no longer tell.
	maxSessions, maxPast = 32, 512
	// retriesFor is how long a stock player is taken to go on asking for video that does not come.
	retriesFor = time.Minute
)

// fan is one ticket. All but its Sessions is as of the marks that have been folded.
type fan struct {
	// SinceMs and HeardMs are the times of the first and the last. CountedMs is all the time that it has in the sums.
	SinceMs, HeardMs, CountedMs int64
	// TimeMs and TapsMs are what is left of its allowances.
	TimeMs, TapsMs int64
	// Feeds are those that it has played in one event.
	Feeds []plan.FeedKey
	// Sessions has the one that was heard last at its end.
	Sessions []session
	// ForgottenMs is after the last mark of every session that has been forgotten.
	ForgottenMs int64
}

type viewing struct {
	// These are what its phone has said. Marks has those that are not yet folded, in order.
	Told   plan.FeedKey
	Sought bool
	Marks  []mark

	// These are the last mark that was folded.
	PlayedMs          [plan.MaxRungs]int32
	WaitedMs, StartMs int32
	Ended             bool
	HeardMs           int64
	// Refused, unless nil, is how much of that was beyond the ticket's allowance.
	Refused *totals

	// Counted says that its CountedWaitMs is among the waits of an Event: of a Feed, some Links and the period in which it Began.
	// Viewed says that it is among the views too, if it ever will be.
	Counted, Viewed             bool
	Event, CountedWaitMs, Began int64
	Feed                        plan.FeedKey
	Links                       []plan.LinkID
	// RunsOn says that its start-up was not counted there, so it is among the waits only once it has stalled.
	// HandedOver says that a viewing of another session has taken its place. GoesOn is what the method of that name has said.
	RunsOn, HandedOver, GoesOn bool
}

func (v *viewing) folded() mark {
	m := mark{AtMs: v.HeardMs, Ended: v.Ended, Links: v.Links}
	copy(m.Totals[:], v.PlayedMs[:])
	m.Totals[waited], m.Totals[startUp] = v.WaitedMs, v.StartMs
	return m
}

// pass takes in that it has been folded as far as a mark.
func (v *viewing) pass(m mark) {
	m.Totals, m.Ended = m.Totals.max(v.folded().Totals), m.Ended || v.Ended
	copy(v.PlayedMs[:], m.Totals[:])
	v.WaitedMs, v.StartMs, v.Ended, v.HeardMs = m.Totals[waited], m.Totals[startUp], m.Ended, max(v.HeardMs, m.AtMs)
	for len(v.Marks) > 0 && !v.Marks[0].adds(&m) {
		v.Marks = v.Marks[1:]
	}
	if len(v.Marks) == 0 {
		v.Marks = nil
	}
}

func (v *viewing) lastMs() int64 { return v.before(len(v.Marks)).AtMs }

func (f *fan) viewings(yield func(*viewing) bool) {
	for i := range f.Sessions {
		for _, v := range f.Sessions[i].all() {
			if !yield(v) {
				return
			}
		}
	}
}

// hear takes in the time of a mark, and returns how much time that may bring.
func (f *fan) hear(atMs int64) int64 {
	if f.SinceMs = min(cmp.Or(f.SinceMs, atMs), atMs); f.HeardMs == 0 {
		f.HeardMs, f.TimeMs, f.TapsMs = f.SinceMs, savedTime.Milliseconds(), savedTaps*tapEvery.Milliseconds()
	}
	passed := atMs - f.HeardMs
	if passed < 0 {
		return max(f.TimeMs, f.creditMs())
	} else if passed > 0 {
		f.HeardMs, f.TimeMs = atMs, min(f.TimeMs, savedTime.Milliseconds())+screens*passed
		f.TapsMs = min(f.TapsMs+passed, savedTaps*tapEvery.Milliseconds())
	}
	return f.TimeMs
}

// creditMs is how much more one screen could have shown. It is for time that is merged after later time was folded.
func (f *fan) creditMs() int64 {
	return max(0, savedTime.Milliseconds()+f.HeardMs-f.SinceMs-f.CountedMs)
}

func (f *fan) mayTap() bool {
	may := f.TapsMs >= tapEvery.Milliseconds()
	if may {
		f.TapsMs -= tapEvery.Milliseconds()
	}
	return may
}

// session finds one or begins it, and makes it the last.
func (f *fan) session(id uint32) *session {
	s := session{ID: id}
	if i := slices.IndexFunc(f.Sessions, func(s session) bool { return s.ID == id }); i >= 0 {
		s = f.Sessions[i]
		f.Sessions = slices.Delete(f.Sessions, i, i+1)
	}
	f.Sessions = append(f.Sessions, s)
	return &f.Sessions[len(f.Sessions)-1]
}

// clone shares its marks, which folding does not change.
func (f *fan) clone() *fan {
	c := *f
	c.Feeds, c.Sessions = slices.Clip(f.Feeds), slices.Clone(f.Sessions)
	for i, s := range c.Sessions {
		c.Sessions[i].Viewings, c.Sessions[i].Past = slices.Clone(s.Viewings), slices.Clone(s.Past)
	}
	return &c
}

// goesOn estimates whether a viewing of a player with no name goes on from another session. It does if the ticket has just had such
// a viewing of the same feed and link, and its edge died without telling its end. An edge also takes a player that stalls
// to have gone. So a camera's viewing goes on even from one that has ended, unless another feed has come between.
func (f *fan) goesOn(own *session, feed plan.FeedKey, first *mark, isCamera bool) bool {
	var last *viewing
	fits := false
	for i := range f.Sessions {
		s := &f.Sessions[i]
		for _, from := range s.all() {
			if !s.Nameless || !from.Counted || !slices.Equal(from.Links, first.Links) {
				continue
			}
			same := s != own && from.Told == feed && first.AtMs-from.lastMs() < retriesFor.Milliseconds()
			if same && !from.Ended {
				return true
			} else if last == nil || from.HeardMs >= last.HeardMs {
				last, fits = from, same
			}
		}
	}
	return fits && isCamera
}

// handOver is for a session's first viewing that goes on from another: that of a stock player which has come from another edge.
func (f *fan) handOver(to *viewing) {
	var from *viewing
	for v := range f.viewings {
		if v.Counted && v.Told == to.Told && (from == nil || v.HeardMs >= from.HeardMs) {
			from = v
		}
	}
	if to.RunsOn = true; from != nil {
		to.Event, to.Feed, to.Counted, to.Viewed, to.RunsOn = from.Event, from.Feed, true, from.Viewed, from.RunsOn
		to.CountedWaitMs, to.Began, to.Links = from.CountedWaitMs, from.Began, from.Links
		from.Counted, from.HandedOver = false, true
	}
}
