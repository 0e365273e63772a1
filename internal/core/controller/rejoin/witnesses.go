package rejoin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// A power cut ends every proof. What is left is on other machines' disks: the witnesses of package register. The leader has a write quorum of
// them sync each plan's name after the store has the plan, and before anyone else hears of it. So enough of them know of every acknowledged plan,
// even if a minority of the controllers' machines were put back, and a log that has the newest plan that they name lacks none. Drains need nothing
// more, since the same witnesses hold them.
//
// Plans go on without a write quorum, and one backup may put back a controller and a witness together. So the disks must also bear each other out: a
// majority of them must end at the same plan, as they do when the power fails. A copy from while another controller was behind does not. Only a
// copy from the moment at which that one stopped looks like a power cut at that moment, and then only if no witness that answers knows better.
//
// Witnesses know nothing of the other entries, such as claims and pulses. To lose those harms nobody (resumption.go), unless an absent replica
// still runs on a log that has them. That one is fenced: a resumption leaps to a far later term, and a replica that sees such a leap must stop and copy.

// Testimony is what the witnesses say.
type Testimony struct {
	// Witnesses is how many the venue has. With none, nobody vouches for anything.
	Witnesses int
	// Newest is the newest plan for which each has shown a controller's signature, by the name of its node. One that has shown none is left out.
	Newest map[string]plan.ID
}

const (
	// lastSlots is by how many plans the disks of controllers may differ that ran until the power failed. Machines go one after the other.
	lastSlots = uint64(plan.GrantLife / plan.Slot)
	// planEntries is ample for all that is logged from one plan to the next.
	planEntries = 16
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
	return len(s.missing()) > 0 && !slices.ContainsFunc(s.Present, func(r Replica) bool { return r.Led })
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

// unvouched is empty if a majority of disks are vouched for, Self's among them. Otherwise it says what is missing.
func (s Survey) unvouched() string {
	_, told := register.Quorums(s.Testimony.Witnesses)
	mayForget := max(1, (len(s.Controllers)-1)/2)
	if needed := s.Testimony.Witnesses - told + mayForget + 1; len(s.Testimony.Newest) < needed {
		return fmt.Sprintf("only %d of the %d witnesses say which plan was the newest, where %d must", len(s.Testimony.Newest), s.Testimony.Witnesses, needed)
	}
	if current := s.names(s.current); !s.majority(current) || !slices.Contains(current, s.Self) {
		return "nothing vouches for the disk of " + list(s.names(func(r Replica) bool { return !s.current(r) })) + ", which is a copy or was behind"
	}
	return ""
}

// current tells whether a disk took plans to the end, and nothing shows it to be old. It may be ahead of the best log: a leader that is
// cut off logs a plan that nobody acknowledges, and the others go on in a later term.
func (s Survey) current(r Replica) bool {
	best := s.best().Plan
	return !r.Log.empty() && !r.Copied && !s.contradicted(r) && s.endsWithBest(r.Log) && r.Log.Plan.Slot <= best.Slot+lastSlots && best.Slot <= r.Log.Plan.Slot+lastSlots
}

// endsWithBest tells whether a log lacks no more entries than the last slots add. Plans alone cannot show that, since none is made while no
// edge runs. But each controller still checks in once a slot.
func (s Survey) endsWithBest(l Log) bool {
	best := s.best()
	plansBehind := best.Plan.Slot - min(best.Plan.Slot, l.Plan.Slot)
	return best.End.Index <= l.End.Index+lastSlots*uint64(len(s.Controllers)+1)+plansBehind*planEntries
}
