package rejoin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// A snapshot of a running machine has its memory too, so the restored replica's proof holds for a disk that is old. What is left is on
// other machines: the leader has the witnesses of package register sync each plan's name after the store has the plan, and before it is sent.
// So replicas that have lost their majority go on without the absent only once enough witnesses have answered, and none knows a plan that
// the best log lacks. Witnesses can only forbid that. They never stand in for a proof, since plans go on while they are down.
//
// Whoever goes on without a replica may lack entries that it has. If it still runs it is fenced: a resumption leaps to a far later term,
// and a replica that sees such a leap must stop and copy.

// Testimony is what the witnesses say.
type Testimony struct {
	// Witnesses is how many the venue has.
	Witnesses int
	// Newest is the newest plan for which each has shown a controller's signature, by the name of its node. One that has shown none is left out.
	Newest map[string]plan.ID
}

func (t Testimony) newest() (newest plan.ID) {
	for _, id := range t.Newest {
		if newest.Before(id) {
			newest = id
		}
	}
	return newest
}

const (
	// fenceTerms is more than elections ever add while a replica is away. Terms start at the date, so it is also 10 s.
	fenceTerms = 10_000
	// fenceAfter spares a replica that has only just lost its majority, and with whose log another has resumed. One that holds entries
	// which the others lack has committed nothing since before their silentTime began.
	fenceAfter = silentTime / 2
)

// Fenced tells whether a replica that runs in one term, and is sent a message of another, has missed a resumption. It must then
// stop without taking that message in. outOfTouch is how long it has committed nothing.
func Fenced(own, sent uint64, outOfTouch time.Duration) bool {
	return Leapt(own, sent) && outOfTouch > fenceAfter
}

// fencing has a resumption fence the absent even if the clocks have gone back, as they may in a power cut.
func (d Decision) fencing() Decision {
	d.Term = max(d.Term, d.End.Term+2*fenceTerms)
	return d
}

// NeedsTestimony tells whether the witnesses' word could change the decision.
func (s Survey) NeedsTestimony() bool {
	return !slices.ContainsFunc(s.Present, func(r Replica) bool { return r.Led }) && (len(s.missing()) > 0 || s.disputed())
}

// lacking is empty unless a link or a witness knows of a plan that the best log lacks.
func (s Survey) lacking() string {
	best := s.best().Plan
	if newest := s.links().Newest; best.Before(newest) {
		return fmt.Sprintf("a link has accepted plan %v, but the best log here ends at plan %v", newest, best)
	}
	for _, witness := range slices.Sorted(maps.Keys(s.Testimony.Newest)) {
		if newest := s.Testimony.Newest[witness]; best.Before(newest) {
			return fmt.Sprintf("the witness %s knows of plan %v, but the best log here ends at plan %v", witness, newest, best)
		}
	}
	return ""
}

// unheard is empty if so many witnesses have answered that one which was not restored knows of each plan that a write quorum has synced.
func (s Survey) unheard() string {
	_, told := register.Quorums(s.Testimony.Witnesses)
	mayForget := max(1, (len(s.Controllers)-1)/2)
	needed := s.Testimony.Witnesses - told + mayForget + 1
	if s.Testimony.Witnesses < register.AmpleMachines { // so that any one machine may be away
		needed = min(needed, s.Testimony.Witnesses-1)
	}
	if s.Testimony.Witnesses > 0 && len(s.Testimony.Newest) < needed {
		return fmt.Sprintf("only %d of the %d witnesses say which plan was the newest, where %d must", len(s.Testimony.Newest), s.Testimony.Witnesses, needed)
	}
	return ""
}

// unbroken tells whether Self and others were a majority a moment ago, and one of them still runs, as when a process restarts. They
// need no witness then, any more than replicas that keep running through a short cut do.
func (s Survey) unbroken(proven []string) bool {
	inTouch := func(r Replica) bool { return r.InTouch && slices.Contains(proven, r.Name) }
	names := s.names(inTouch)
	return s.majority(names) && slices.Contains(names, s.Self) && slices.ContainsFunc(s.Present, func(r Replica) bool { return inTouch(r) && r.Running })
}

// partedTogether tells whether Self and others have been a majority, and have all run since they lost each other, for the same time. A machine
// that was put back meanwhile has either lost the time since its snapshot, or has had a long stop. So they too need no witness.
func (s Survey) partedTogether(proven []string) bool {
	const within = LongStop / 3 // they commit about once a second
	self := s.Present[slices.IndexFunc(s.Present, func(r Replica) bool { return r.Name == s.Self })]
	names := s.names(func(r Replica) bool {
		own, theirs := self.Log.Committed, r.Log.Committed
		lastMet := own.Epoch == theirs.Epoch && max(own.Slot, theirs.Slot)-min(own.Slot, theirs.Slot) <= uint64(within/plan.Slot)
		return r.Apart > 0 && !r.LongStopped && slices.Contains(proven, r.Name) && lastMet && (r.Apart-self.Apart).Abs() <= within
	})
	return s.majority(names) && slices.Contains(names, s.Self)
}
