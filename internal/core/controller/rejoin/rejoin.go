// Package rejoin decides how a replica that is not running comes back into the store. It is pure.
//
// Raft is safe only if no replica forgets an entry or a vote, and an old disk looks like a kept one from inside. So a
// returning replica stays silent until it holds a log that makes up for whatever it may have forgotten, as in Viewstamped
// Replication. It stays a member meanwhile: the members are always the venue's controllers, so every majority is one of
// them. Its disk stays as it is until the log that it takes is on that disk, whole.
//
// There are three ways to such a log.
//
//  1. Another replica has a leader. It commits an entry, and the returning replica copies its log. The entry was made after
//     the replica stopped and is on a majority without it. So the copy holds all that the replica ever acknowledged, and any
//     candidate that it ever voted for lacks that entry and can no longer win. It does not matter what the disk held.
//  2. There is no leader, and every controller answers. The replica takes the best of all logs, the one that Raft would
//     elect. An acknowledged entry is on a majority of disks, so unless a majority was lost, that log has it. If a majority was
//     lost there is nothing better to wait for, so this is also how a cluster is founded, and founded again.
//  3. There is no leader, and some do not answer. They may hold the only copy of a plan, so the replica takes the best log only
//     if a majority can prove that their disks have all that they ever acknowledged (Replica.Proven). One of any such majority has
//     each acknowledged entry. The disks alone cannot show that: an old one beside a replica that was behind looks just like
//     two kept ones, and links know nothing of drains or claims.
//     A snapshot of a whole machine brings its proof back too, so the witnesses must also be heard (witnesses.go).
//
// With no such proof, as after a power cut, only an operator can let it go on without the absent. Disks and witnesses that were all
// copied at one moment look exactly as if the power had failed at that moment, so nothing that they say can stand in for a proof.
//
// Taking a better log never harms Raft. If the replica's own log held a committed entry, the better one is either longer in
// the same term or comes from a later leader, and has that entry too. The replica then starts in a term that no replica that
// answered has passed, and counts its vote in that term as spent.
//
// incarnations.go says when a proof is believed.
package rejoin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Position is a place in a Raft log.
type Position struct{ Term, Index uint64 }

// Compare orders the ends of logs as an election does.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index))
}

// Before tells whether a log that ends at p is worse than one that ends at o.
func (p Position) Before(o Position) bool { return p.Compare(o) < 0 }

// Log sums up a replica's disk. The zero Log is an empty or unreadable one.
type Log struct {
	End Position
	// Commit is the last entry that the replica's log marks as committed. Unlike Committed, it is synced with each entry that follows it.
	Commit Position
	// Terms is where the log begins, and then the first entry of each later term.
	Terms []Position
	// Term is the highest that the replica has heard of.
	Term uint64
	// Plan is the newest on the disk, committed or not. Committed is the newest that the replica has applied.
	Plan, Committed plan.ID
	// Resumed is the last such note.
	Resumed Resumption
	// Held is, by name, a committed entry that each replica has had on its own disk. Each writes it to the store before it is
	// first ready, and after every plan.
	// HeldCommitted is the same, but only from the entries that the replica has applied.
	Held, HeldCommitted map[string]Position
}

func (l Log) empty() bool { return l.End == Position{} }

// replaced tells whether the log has another term's entry in the place of p. It cannot tell of a place before its beginning.
func (l Log) replaced(p Position) bool {
	for _, first := range slices.Backward(l.Terms) {
		if first.Index <= p.Index {
			return first.Term != p.Term && (p.Index <= l.End.Index || p.Term < first.Term)
		}
	}
	return false
}

// Links is what the links have told one controller.
type Links struct {
	// Newest is the newest plan for which any of them has shown a controller's signature.
	Newest plan.ID
}

// Replica is a replica's word on itself.
type Replica struct {
	Name string
	// Led says that it is running and has a Raft leader, which may be itself. It then leaves out the rest.
	Led bool
	Log Log
	// Proven says that this disk has all that the replica ever acknowledged: it is running on it, or its machine remembers how much that was.
	Proven bool
	// Running says that it takes part in Raft, and InTouch that it has committed an entry of its own within LongStop.
	Running, InTouch bool
	// Apart is the time since that entry by its machine's own count, if one process has run throughout. Otherwise it is 0.
	Apart time.Duration
	// Incarnations is the newest that it knows of each controller, and its own. It is given even if Led.
	Incarnations Incarnations
	// FirstStart says that its own has never taken part in Raft.
	FirstStart bool
	// LongStopped says that its process has been stopped for over LongStop since it last committed an entry.
	LongStopped bool
	// New says that the disk is as `kestrel init` left it, so being empty is no loss.
	New bool
	// Overruled says that an operator has told it to go on without the controllers that do not answer.
	Overruled bool
	Links     Links
}

// Survey is all that a returning replica knows.
type Survey struct {
	Self string
	// Controllers is the venue's. Present is those that answered, Self among them.
	Controllers []string
	Present     []Replica
	// Faulty has the controllers that are running but cannot say what they hold, each with its reason. They count as not present.
	Faulty map[string]string
	// Testimony may be left out unless NeedsTestimony.
	Testimony Testimony
	// Uptime is the age of the process, and Date is by the wall clock.
	Uptime time.Duration
	Date   time.Time
	// Telling is how long this process has been telling the others of its incarnation.
	Telling time.Duration
}

// Action is a kind of Decision.
type Action uint8

const (
	// Wait and ask again.
	Wait Action = iota
	// Follow has any one of From commit an entry, and then copies its log.
	Follow
	// Resume copies the log of any one of From, which may be the replica itself, if it still reaches End. With no From, it
	// begins with a blank log.
	Resume
)

// Decision is what a replica does next.
type Decision struct {
	Action Action
	From   []string

	// End and Term are for Resume, which starts in that term.
	End  Position
	Term uint64
	// Loss is empty unless resuming may lose acknowledged plans, and then says why.
	Loss string

	// Why is for Wait. Missing is the controllers that it waits for.
	Why     string
	Missing []string
}

const (
	// electionTime is ample for a running majority to elect a leader. A replica that resumed meanwhile would spoil the election.
	electionTime = time.Second
	// hearingTime is ample for links that are running to reach a controller that has just started.
	hearingTime = 3 * time.Second
)

// Decide is called again and again, until its decision has been carried out.
func Decide(s Survey) Decision {
	d := s.chooseLog()
	if untold := s.untold(); d.Action != Wait && len(untold) > 0 {
		why := fmt.Sprintf("%s must first hear that this controller has started with no proof of its disk", list(untold))
		if s.overruled() {
			why += fmt.Sprintf(", or be silent for %v", silentTime)
		}
		return Decision{Why: why}
	}
	return d
}

func (s Survey) chooseLog() Decision {
	if led := s.names(func(r Replica) bool { return r.Led }); len(led) > 0 {
		return Decision{Action: Follow, From: led}
	}
	if s.Uptime < electionTime && s.majority(s.names(func(r Replica) bool { return r.Proven && r.Name != s.Self })) {
		return Decision{Why: "the other controllers are electing a leader, or have just started"}
	}
	if s.Uptime < hearingTime && s.links().Newest == (plan.ID{}) && s.disputed() {
		return Decision{Why: "the best log lacks the newest plan, and the links may know whether that was acknowledged"}
	}
	d, missing := s.resume(), s.missing()
	if len(missing) == 0 {
		if lost := s.names(s.lost); s.majority(lost) {
			d.Loss = "the disks of " + list(lost) + " were empty or old"
		}
		return d
	}
	doubt := s.doubt()
	switch {
	case doubt == "":
		return d
	case !s.majority(s.names(func(Replica) bool { return true })):
		return Decision{Missing: missing, Why: s.advice("the rest are no majority")}
	case s.overruled():
		d.Loss = "an operator went on without " + list(missing)
		return d.fencing()
	}
	return Decision{Missing: missing, Why: s.advice(doubt) +
		fmt.Sprintf(". Failing that, switch %s off and run `kestrel resume` here, which may lose the newest plans", list(missing))}
}

// advice tells the operator whom the replica waits for, and why. It never suggests an empty disk: a replica waits only when a
// missing disk may hold the only copy of something, and it cannot know which disks have been emptied already.
func (s Survey) advice(why string) string {
	var facts, silent []string
	for _, name := range s.missing() {
		if fault, running := s.Faulty[name]; running {
			facts = append(facts, fmt.Sprintf("%s runs but cannot say what it holds (%s)", name, fault))
		} else {
			silent = append(silent, name)
		}
	}
	if len(silent) > 0 {
		facts = append(facts, "no answer from "+list(silent))
	}
	return fmt.Sprintf("%s, and %s: bring %s back and erase no disk, since one may hold the only copy of a plan", list(facts), why, list(s.missing()))
}

// best is the log that Raft would elect. That one has every acknowledged plan, unless it is from before a loss and the clocks have
// since gone back. So a log never wins if it lacks the links' or the witnesses' signed plan, or one that a majority has applied, and another log has that.
func (s Survey) best() Log {
	logs := s.Present
	for _, known := range []plan.ID{s.applied(), s.links().Newest, s.Testimony.newest()} {
		if having := slices.DeleteFunc(slices.Clone(logs), func(r Replica) bool { return r.Log.Plan.Before(known) }); len(having) > 0 {
			logs = having
		}
	}
	return slices.MaxFunc(logs, func(a, b Replica) int { return a.Log.End.Compare(b.Log.End) }).Log
}

// applied is the newest plan that a majority of the controllers are known to have applied.
func (s Survey) applied() (newest plan.ID) {
	for _, r := range s.Present {
		if id := r.Log.Committed; newest.Before(id) && s.majority(s.names(func(o Replica) bool { return !o.Log.Committed.Before(id) })) {
			newest = id
		}
	}
	return newest
}

// disputed tells whether the links' word could change which log is the best.
func (s Survey) disputed() bool {
	best := s.best()
	return slices.ContainsFunc(s.Present, func(r Replica) bool { return best.Plan.Before(r.Log.Plan) })
}

func (s Survey) resume() Decision {
	// Terms rise far more slowly than milliseconds. So the date is above any term that only an absent controller or a lost
	// disk knows, and a log from before a loss never outranks one from after it. That is all that ways 1 and 2 need of
	// the clock.
	d := Decision{Action: Resume, End: s.best().End, Term: uint64(max(s.Date.UnixMilli(), 0))}
	for _, r := range s.Present {
		d.Term = max(d.Term, r.Log.Term, r.Log.End.Term)
	}
	d.From = s.names(func(r Replica) bool { return !r.Log.empty() && r.Log.End == d.End })
	if slices.Contains(d.From, s.Self) {
		d.From = []string{s.Self}
	}
	return d
}

// doubt is empty if the controllers that answer may go on without the others by their proofs. Evidence can
// overturn one, as of a controller that has run on another machine meanwhile.
func (s Survey) doubt() string {
	proven, longStopped := s.proven()
	switch {
	case s.lacking() != "":
		return s.lacking()
	case !s.majority(proven):
		doubt := fmt.Sprintf("only %d of the %d controllers can prove that their disks are not old", len(proven), len(s.Controllers))
		if longStopped {
			doubt += fmt.Sprintf(", since all were stopped for over %v", LongStop)
		}
		return doubt
	case !slices.Contains(proven, s.Self):
		return "this disk may be old, and the others have no leader yet"
	case s.unbroken(proven), s.partedTogether(proven):
		return ""
	}
	return s.unheard()
}

// links pools what the controllers have heard, since one may be cut off from the links.
func (s Survey) links() (all Links) {
	for _, r := range s.Present {
		if all.Newest.Before(r.Links.Newest) {
			all.Newest = r.Links.Newest
		}
	}
	return all
}

// contradicted tells whether a replica's disk holds less than it is known to have held, or is from before a loss.
func (s Survey) contradicted(r Replica) bool {
	best := s.best().End
	return best.Before(r.Log.End) || slices.ContainsFunc(s.Present, func(o Replica) bool {
		return !best.Before(o.Log.End) && r.Log.End.Before(o.Log.Held[r.Name])
	})
}

// lost tells whether a replica's disk is known to have been lost. An empty one was not if the controller has only now been added,
// which shows in a store that has heard from others and never from it.
func (s Survey) lost(r Replica) bool {
	heardOf := func(o Replica) bool { _, heard := o.Log.Held[r.Name]; return heard }
	added := slices.ContainsFunc(s.Present, func(o Replica) bool { return len(o.Log.Held) > 0 }) && !slices.ContainsFunc(s.Present, heardOf)
	return !r.Proven && s.contradicted(r) || r.Log.empty() && !r.New && !added
}

func (s Survey) overruled() bool {
	return slices.ContainsFunc(s.Present, func(r Replica) bool { return r.Overruled })
}

func (s Survey) majority(names []string) bool { return 2*len(names) > len(s.Controllers) }

// names lists, in order, the present replicas of which something holds.
func (s Survey) names(holds func(Replica) bool) (names []string) {
	for _, r := range s.Present {
		if holds(r) {
			names = append(names, r.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (s Survey) missing() []string {
	return slices.DeleteFunc(slices.Clone(s.Controllers), func(name string) bool {
		return slices.ContainsFunc(s.Present, func(r Replica) bool { return r.Name == name })
	})
}

func list(names []string) string { return strings.Join(names, ", ") }
