package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The store is Raft as seen from outside. The voter with the best log that reaches a majority wins an election, and its
// state is then the store's. A write takes effect on a majority's disks at once, or not at all. When a replica votes again
// after a start, and with whose log, is for the real package rejoin to decide, so if it let an old disk in, a plan would be
// lost here too. Real etcd on real disks is tested in package controller.

const (
	// An election is held between one and two times electionTime after the leader was last in touch with a majority.
	electionTime = 200 * ms
	// syncTime is what the disks add to a write, and copyTime what a replica takes to copy a log and start on it.
	syncTime, copyTime = 2 * ms, 100 * ms
	// askEvery is how often a replica that does not vote asks the others what they hold.
	askEvery = 100 * ms
	// stopAfter is how long a replica runs without a leader before it comes back as after a restart.
	stopAfter = 8 * time.Second
)

// state is what a log adds up to.
type state struct {
	log   rejoin.Log
	head  leadership.Head
	plan  plan.Plan
	pulse int64
	// entries counts all that were ever added, in whatever term.
	entries uint64
}

// grow adds an entry to the leader's log.
func (s *state) grow() {
	s.log.End, s.entries = rejoin.Position{Term: s.log.Term, Index: s.log.End.Index + 1}, s.entries+1
}

type store struct {
	*world
	leader  *controller // nil if there is none
	term    uint64      // the leader's
	electAt time.Duration
	newest  state // as of the last write
	// forgiven says that a replica has started without an entry, and has reported the loss. Plans must survive all the same.
	forgiven  bool
	witnesses []*witness // only a test of power cuts has any
}

// replica is one controller's part in the store.
type replica struct {
	disk, oldDisk state
	used          bool // its disk is no longer a new venue's
	voting        bool
	checkedIn     time.Duration // when the replica started, or last committed an entry of its own
	starts        int           // of the replica
	// forked says that it has entries that a later leader lacks. Raft cannot mend that.
	forked   bool
	note     note
	inTouch  time.Duration // until when it believes that it has a leader
	glimpsed state         // what its controller has seen
	// These are as in package store.
	telling, surveyed time.Duration
	overruled         bool
}

func (c *controller) ready() bool { return c.voting && c.Now < c.inTouch }

// stopVoting ends a life of the replica.
func (c *controller) stopVoting() {
	if c.voting {
		c.note.log = c.disk.log
	}
	c.voting, c.inTouch, c.forked = false, 0, false
}

func (c *controller) reaches(other *controller) bool {
	return c.running() && other.running() && (c == other || !c.cut(scenario.FromControllers) && !other.cut(scenario.FromControllers))
}

// following lists the voters that would follow a controller, if they are a majority.
func (s *store) following(c *controller) (voters []*controller) {
	for _, v := range s.controllers {
		if c != nil && c.voting && v.voting && c.reaches(v) && !v.fencedBy(c) && !c.fencedBy(v) {
			voters = append(voters, v)
		}
	}
	if !s.majority(voters) || c == s.leader && highestTerm(voters) > s.term {
		return nil
	}
	return voters
}

func (s *store) majority(some []*controller) bool { return 2*len(some) > len(s.controllers) }

func highestTerm(some []*controller) (term uint64) {
	for _, c := range some {
		term = max(term, c.disk.log.Term)
	}
	return term
}

func (s *store) tick() {
	s.After(tickEvery, s.tick)
	if s.Now <= zero {
		for _, c := range s.controllers {
			c.oldDisk = c.disk
		}
	}
	s.fence()
	if s.leader != nil && (!s.leader.voting || s.mishap(0.001)) {
		s.leader = nil
	}
	if !s.replicate() && s.Now >= s.electAt {
		s.elect()
	}
}

// fence stops the voters that hear of a resumption that they have missed.
func (s *store) fence() {
	for _, c := range s.controllers {
		if c.voting && slices.ContainsFunc(s.controllers, c.fencedBy) {
			c.tell("%s's replica is fenced", c.name)
			c.stopVoting()
			c.later(askEvery, c.rejoin)
		}
	}
}

func (c *controller) fencedBy(o *controller) bool {
	return o.voting && c.reaches(o) && rejoin.Fenced(c.disk.log.Term, o.disk.log.Term, c.Now-c.checkedIn)
}

// replicate copies the leader's log to its followers, and tells whether they are a majority.
func (s *store) replicate() bool {
	voters := s.following(s.leader)
	for _, v := range voters {
		if v.forked {
			s.promises.fail("promise 3: %s follows a leader that lacks entries that it has committed", v.name)
		}
		v.disk, v.inTouch = s.leader.disk, s.Now+2*electionTime
		if !s.mishap(s.storm.delay) {
			v.glimpsed = v.disk
		}
	}
	if voters != nil {
		s.newest, s.electAt = s.leader.disk, s.Now+s.between(electionTime, electionTime*3/2)
	}
	return voters != nil
}

func (s *store) elect() {
	s.leader = nil
	for _, i := range s.random.Perm(len(s.controllers)) {
		c := s.controllers[i]
		if s.majority(slices.DeleteFunc(s.following(c), func(v *controller) bool { return c.disk.log.End.Before(v.disk.log.End) })) {
			s.seat(c)
			return
		}
	}
}

// transfer passes the lead to a voter that follows the leader, once that has brought it up to date.
func (s *store) transfer(c *controller) {
	if slices.Contains(s.following(s.leader), c) && s.replicate() {
		s.seat(c)
	}
}

func (s *store) seat(c *controller) {
	if c.disk.entries < s.newest.entries && !s.forgiven {
		s.promises.fail("promise 3: %s leads the store with %d of its %d entries", c.name, c.disk.entries, s.newest.entries)
	}
	for _, v := range s.controllers {
		v.forked = v.voting && (v.forked || v.disk.entries > c.disk.entries && s.forgiven)
	}
	s.leader, s.term = c, highestTerm(s.following(c))+1
	c.disk.log.Term = s.term
	c.disk.grow()
	s.replicate()
}

// commitFor commits an entry at once, if a replica follows a leader that has a majority.
func (s *store) commitFor(c *controller, write func(*state)) bool {
	if !slices.Contains(s.following(s.leader), c) {
		return false
	}
	write(&s.leader.disk)
	s.leader.disk.grow()
	return s.replicate()
}

func (s *store) swapDisk(name, disk string) {
	for _, c := range s.controllers {
		if c.name == name && disk == scenario.DiskOld {
			c.disk = c.oldDisk
		} else if c.name == name && disk == scenario.DiskEmpty {
			c.disk = state{}
		}
	}
}

func (c *controller) survey() rejoin.Survey {
	c.exchangeIncarnations()
	s := rejoin.Survey{Self: c.name, Controllers: c.controllerNames(), Uptime: c.clock(), Date: c.date(), Telling: c.telling, Testimony: c.testimony()}
	for _, o := range c.controllers {
		if c.reaches(o) {
			s.Present = append(s.Present, rejoin.Replica{
				Name: o.name, Led: o.ready(), Log: o.disk.log, Proven: o.proven(), New: !o.used, Overruled: o.overruled,
				Incarnations: o.note.incarnations, FirstStart: !o.note.tookPart, LongStopped: o.longStopped(),
				Running: o.voting, InTouch: o.note.committed > 0 && o.Now-o.note.committed <= rejoin.LongStop,
				Links: rejoin.Links{Newest: o.intake.NewestPlan()},
			})
		}
	}
	return s
}

func (w *world) controllerNames() (names []string) {
	for _, c := range w.controllers {
		names = append(names, c.name)
	}
	return names
}

// rejoin asks the others what they hold until the replica may vote.
func (c *controller) rejoin() {
	d := rejoin.Decide(c.survey())
	copied, ok := state{log: rejoin.Log{End: rejoin.Position{Term: 1, Index: 1}}}, d.Action != rejoin.Wait
	if len(d.From) > 0 {
		from := c.controllers[slices.Index(c.controllerNames(), d.From[c.random.IntN(len(d.From))])]
		ok = d.Action == rejoin.Resume || c.store.commitFor(from, func(*state) {})
		copied = from.disk
	}
	if !ok {
		c.later(askEvery, c.rejoin)
		return
	}
	c.later(copyTime, func() {
		c.tell("%s's replica starts on a log of %v, which ends at plan %v. %s", c.name, d.From, copied.log.Plan, d.Loss)
		copied.log.Term = max(d.Term, copied.log.End.Term)
		c.disk, c.used, c.voting, c.note.tookPart = copied, true, true, true
		c.starts, c.checkedIn = c.starts+1, c.Now
		c.store.forgiven = c.store.forgiven || d.Loss != "" && copied.entries < c.store.newest.entries
		c.checkIn(leadership.Head{})
	})
}

// checkIn tells the store, once a slot if the Head has moved, how much the disk holds.
func (c *controller) checkIn(checked leadership.Head) {
	start := c.starts
	c.later(plan.Slot, func() {
		if !c.voting || c.starts != start {
			return
		}
		head, held := c.disk.head, c.disk.log.End
		if c.store.commitFor(c, func(s *state) {
			if head != checked {
				all := map[string]rejoin.Position{} // other disks share the old map
				maps.Copy(all, s.log.Held)
				all[c.name], s.log.Held = held, all
			}
		}) {
			checked, c.checkedIn, c.note.committed, c.overruled = head, c.Now, c.Now, false
			c.noteRunning(false)
		}
		if c.Now-c.checkedIn < stopAfter {
			c.checkIn(checked)
			return
		}
		c.stopVoting()
		c.rejoin()
	})
}

// call runs a conditional write in the store some time, maybe twice, maybe long after the caller has given up on it.
func (c *controller) call(write func(*state) bool, done func(leadership.Outcome, state)) {
	s, life, answered := &c.store, c.life, false
	answer := func(outcome leadership.Outcome, after state) {
		if !answered {
			if answered = true; c.glimpsed.log.End.Before(after.log.End) {
				c.glimpsed = after
			}
			done(outcome, after)
		}
	}
	c.later(leadership.CallTime, func() { answer(leadership.Unknown, state{}) })
	// A leader of the store that is only paused finds the call in its socket when it runs again.
	leader := s.leader
	held := leader != nil && leader.pauses > 0 && c.ready() && !c.cut(scenario.FromControllers)
	if !held && !slices.Contains(s.following(leader), c) {
		c.later(electionTime, func() { answer(leadership.Unknown, state{}) })
		return
	}
	there, _ := c.transit()
	for _, d := range there {
		carryOut := func() {
			if s.following(s.leader) == nil {
				return
			}
			outcome, disk := leadership.Refused, &s.leader.disk
			if write(disk) {
				outcome, disk.log.Plan = leadership.Acknowledged, disk.plan.ID
				disk.grow()
			}
			s.replicate()
			after := *disk
			back, _ := c.transit()
			for _, d := range back {
				c.After(d, func() { c.run(life, func() { answer(outcome, after) }) })
			}
		}
		c.After(d+syncTime, func() {
			if leader.alive() {
				leader.run(leader.life, carryOut)
			} else { // it may have passed the write on before it died
				carryOut()
			}
		})
	}
}
