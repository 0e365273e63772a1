package audience

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A tally is a phone's own word, so each ticket has allowances. They are more than a fan needs, and keep a liar's weight near a fan's.
const (
	// A ticket may account for twice the time that passes, as two screens would, and may save up savedTime.
	screens, savedTime = 2, time.Minute
	// It may begin a viewing each tapEvery, and save up savedTaps for a spell of scrubbing.
	tapEvery, savedTaps = 2 * time.Second, 120
	// maxSessions is how many players of one ticket are remembered, and maxPast how many viewings that they no longer tell.
	maxSessions, maxPast = 32, 512
	// goneAfter is when a silent phone is no longer taken to be watching. It allows for one tally that is lost.
	goneAfter = 2*proto.TallyEvery + 2*plan.Slot
	// retriesFor is how long a stock player is taken to go on asking for video that does not come.
	retriesFor = time.Minute
)

// fan is one ticket.
type fan struct {
	// SinceMs is from when any controller has known it in this event. CountedMs is all the time that it has in the sums.
	SinceMs, HeardMs, CountedMs int64
	// TimeMs and TapsMs are what is left of its allowances.
	TimeMs, TapsMs int64
	Links          []plan.LinkID
	// Feeds are those that it has played in this event.
	Feeds []plan.FeedKey
	// Sessions has the one that was heard last at its end.
	Sessions []session
	listed   bool // in Count.watching
}

type viewing struct {
	// These are the highest totals that have been told.
	PlayedMs          [plan.MaxRungs]int32
	WaitedMs, StartMs int32
	Ended, Sought     bool
	// Before, unless nil, is how much of it belongs to earlier events. Opens says that it came with its session's first tally of this
	// event, so that more of it may.
	Before *totals
	Opens  bool
	// Refused, unless nil, is how much of the rest was beyond the ticket's allowance.
	Refused *totals
	// CountedMs is how much of its playing and waiting is in this event's sums, and HeardMs is when it was last counted.
	CountedMs, HeardMs int64

	Feed plan.FeedKey
	// Counted says that its CountedWaitMs is among the waits of its Feed, its Links and the period in which it Began.
	// Viewed says that it is among the views too, if it ever will be.
	Counted, Viewed      bool
	CountedWaitMs, Began int64
	Links                []plan.LinkID
	// RunsOn says that its start-up was not counted here, so it is among the waits only once it has stalled.
	// HandedOver says that a viewing of another session has taken its place.
	RunsOn, HandedOver bool
}

func (v *viewing) hasWait() bool { return v.Counted && (!v.RunsOn || v.CountedWaitMs > 0) }

func newFan(now time.Time) *fan {
	return &fan{SinceMs: now.UnixMilli(), HeardMs: now.UnixMilli(), TimeMs: savedTime.Milliseconds(), TapsMs: savedTaps * tapEvery.Milliseconds()}
}

func (f *fan) hear(now time.Time) {
	passed := max(0, now.UnixMilli()-f.HeardMs)
	f.HeardMs, f.TimeMs = now.UnixMilli(), min(f.TimeMs, savedTime.Milliseconds())+screens*passed
	f.TapsMs = min(f.TapsMs+passed, savedTaps*tapEvery.Milliseconds())
}

// spend returns as much of some time as the allowance covers.
func (f *fan) spend(ms int64) int64 {
	ms = min(ms, f.TimeMs)
	f.TimeMs, f.CountedMs = f.TimeMs-ms, f.CountedMs+ms
	return ms
}

// creditMs is how much more one screen could have shown. An honest phone's time is refused if only other controllers have heard it for long.
func (f *fan) creditMs() int64 {
	if f.SinceMs == 0 {
		return 0
	}
	return max(0, savedTime.Milliseconds()+f.HeardMs-f.SinceMs-f.CountedMs)
}

func (f *fan) mayTap() bool {
	may := f.TapsMs >= tapEvery.Milliseconds()
	if may {
		f.TapsMs -= tapEvery.Milliseconds()
	}
	return may
}

// watch notes that the fan has played a feed. Each answer is 1 or 0.
func (f *fan) watch(feed plan.FeedKey) (firstOfAll, firstOfFeed int64) {
	if len(f.Feeds) == 0 {
		firstOfAll = 1
	}
	if !slices.Contains(f.Feeds, feed) {
		f.Feeds, firstOfFeed = append(f.Feeds, feed), 1
	}
	return firstOfAll, firstOfFeed
}

// watches tells whether the fan has had a picture in this event, and has a viewing open.
func (f *fan) watches(now time.Time) (plan.FeedKey, bool) {
	if len(f.Feeds) == 0 || now.Sub(time.UnixMilli(f.HeardMs)).Abs() > goneAfter {
		return 0, false
	}
	for _, v := range slices.Backward(f.Sessions[len(f.Sessions)-1].Viewings) {
		if !v.Ended { // a stock player's second screen may have come and gone since
			return v.Feed, true
		}
	}
	return 0, false
}

// session finds one or begins it, and makes it the last.
func (f *fan) session(id uint32) *session {
	s := session{ID: id}
	if i := slices.IndexFunc(f.Sessions, func(s session) bool { return s.ID == id }); i >= 0 {
		s = f.Sessions[i]
		f.Sessions = slices.Delete(f.Sessions, i, i+1)
	} else if len(f.Sessions) == maxSessions {
		f.Sessions = slices.Delete(f.Sessions, 0, 1)
	}
	f.Sessions = append(f.Sessions, s)
	return &f.Sessions[len(f.Sessions)-1]
}

// boundPast forgets the oldest viewings beyond maxPast.
func (f *fan) boundPast() {
	room := maxPast
	for i := range slices.Backward(f.Sessions) {
		s := &f.Sessions[i]
		if len(s.Past) > room {
			s.Past = slices.Clone(s.Past[len(s.Past)-room*7/8:]) // with room to spare, so that this is seldom done
		}
		room -= len(s.Past)
	}
}

// goesOn tells whether a viewing of the last session, whose player has no name, goes on from an earlier session. It does if the ticket has
// just had such a viewing of the same feed and link, and its edge died without telling its end. An edge also takes a player that stalls
// to have gone. So a camera's viewing goes on even from one that has ended, unless another feed has come between.
func (f *fan) goesOn(now time.Time, to *viewing, feed plan.FeedKey, isCamera bool) bool {
	if to.HeardMs != 0 || to.RunsOn {
		return to.Sought
	}
	mayHaveStalled := isCamera
	for i, s := range slices.Backward(f.Sessions) {
		for _, from := range slices.Backward(s.Viewings) {
			if !s.Nameless || !from.Counted || !slices.Equal(from.Links, f.Links) {
				continue
			}
			recent := i < len(f.Sessions)-1 && now.Sub(time.UnixMilli(from.HeardMs)) < retriesFor
			if recent && from.Feed == feed && (!from.Ended || mayHaveStalled) {
				return true
			}
			mayHaveStalled = false
		}
	}
	return false
}

// handOver is for a session whose first viewing goes on from another: that of a stock player which has come from another edge.
// It does nothing for any other.
func (f *fan) handOver(to *viewing, number int, told plan.Viewing) {
	if number > 0 || !told.Sought || to.Began != 0 || to.RunsOn {
		return
	}
	to.RunsOn = true
	for _, s := range slices.Backward(f.Sessions) {
		for i := range slices.Backward(s.Viewings) {
			if from := &s.Viewings[i]; from.Counted && from.Feed == told.Feed {
				to.Feed, to.Counted, to.Viewed, to.RunsOn = told.Feed, true, from.Viewed, from.RunsOn
				to.CountedWaitMs, to.Began, to.Links = from.CountedWaitMs, from.Began, from.Links
				from.Counted, from.HandedOver = false, true
				return
			}
		}
	}
}
