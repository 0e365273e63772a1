package sim

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The store is Raft as seen from outside. The voter with the best log that reaches a majority wins an election, and its
// state is then the store's. A write takes effect on a majority's disks at once, or not at all. Which replicas vote after
// a start is for the real package rejoin to decide, so if it let an old disk in, a plan would be lost here too. Real etcd
// on real disks is tested in package controller.

const (
	// An election is held between one and two times electionTime after the leader was last in touch with a majority.
	electionTime = 200 * ms
	// syncTime is what the disks add to a write, and learnTime what a learner takes to be added, catch up and be promoted.
	syncTime, learnTime = 2 * ms, 500 * ms
	// askEvery is how often a replica that does not vote asks the others where they stand.
	askEvery = 100 * ms
)

// state is what a log adds up to.
type state struct {
	log  rejoin.Log
	head leadership.Head
	plan plan.Plan
}

type store struct {
	*world
	leader  *controller // nil if there is none
	term    uint64
	electAt time.Duration
	newest  state // as of the last write
}

// replica is one controller's part in the store.
type replica struct {
	disk, oldDisk state
	mark          rejoin.Mark
	voting        bool
	learner       bool          // the cluster has taken its vote away, and does not count it towards a majority
	trusted       []string      // the only ones that it votes for, if there are any
	inTouch       time.Duration // until when it believes that it has a leader
	glimpsed      state         // what its controller has seen
}

func newReplica() replica { return replica{mark: rejoin.First} }

func (c *controller) ready() bool { return c.voting && c.Now < c.inTouch }

func (c *controller) reaches(other *controller) bool {
	return c.running() && other.running() && (c == other || !c.cut(scenario.FromControllers) && !other.cut(scenario.FromControllers))
}

// following lists the voters that would follow a controller, if they are a majority.
func (s *store) following(c *controller) (voters []*controller) {
	for _, v := range s.controllers {
		if c != nil && c.voting && !c.learner && v.voting && !v.learner && c.reaches(v) && (v == c || v.trusted == nil || slices.Contains(v.trusted, c.name)) {
			voters = append(voters, v)
		}
	}
	if !s.majority(voters) {
		return nil
	}
	return voters
}

func (s *store) majority(some []*controller) bool {
	members := 0
	for _, c := range s.controllers {
		if !c.learner {
			members++
		}
	}
	return 2*len(some) > members
}

func (s *store) tick() {
	s.After(tickEvery, s.tick)
	if s.Now <= zero {
		for _, c := range s.controllers {
			c.oldDisk = c.disk
		}
	}
	if s.leader != nil && (!s.leader.voting || s.mishap(0.001)) {
		s.leader = nil
	}
	if !s.replicate() && s.Now >= s.electAt {
		s.elect()
	}
}

// replicate copies the leader's log to its followers, and tells whether they are a majority.
func (s *store) replicate() bool {
	voters := s.following(s.leader)
	for _, v := range voters {
		v.disk, v.trusted, v.inTouch = s.leader.disk, nil, s.Now+2*electionTime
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
		mine := c.disk.log
		ahead := func(v *controller) bool {
			return v.disk.log.Term > mine.Term || v.disk.log.Term == mine.Term && v.disk.log.Index > mine.Index
		}
		if s.majority(slices.DeleteFunc(s.following(c), ahead)) {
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
	s.leader, s.term = c, max(s.term, c.disk.log.Term)+1
	c.disk.log.Term, c.disk.log.Index = s.term, c.disk.log.Index+1
	s.replicate()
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

// rejoin asks the others where they stand until the replica may vote.
func (c *controller) rejoin() {
	var self rejoin.Standing
	var all []string
	var present []rejoin.Standing
	for _, other := range c.controllers {
		s := rejoin.Standing{Name: other.name, Mark: other.mark, Led: other.ready(), Leads: other.ready() && c.store.leader == other}
		if !s.Led {
			s.Log = other.disk.log
		}
		if all = append(all, other.name); other == c {
			self = s
		}
		if c.reaches(other) {
			present = append(present, s)
		}
	}
	links := rejoin.Witness{Accepted: c.intake.NewestPlan(), Heard: c.intake.Witnesses(), Listed: len(c.links), Patient: c.clock() > 2*plan.Slot}
	switch d := rejoin.Decide(self, all, present, links); d.Action {
	case rejoin.Wait:
		c.later(askEvery, c.rejoin)
	case rejoin.Rejoin:
		if c.store.following(c.store.leader) == nil { // a change of members needs a majority
			c.later(askEvery, c.rejoin)
			return
		}
		c.disk, c.mark, c.learner = state{}, rejoin.Unmarked, true
		c.later(learnTime, func() {
			if leader := c.store.leader; c.store.following(leader) != nil && c.reaches(leader) {
				c.disk, c.voting, c.learner = leader.disk, true, false
			} else {
				c.rejoin()
			}
		})
	case rejoin.Found:
		c.disk, c.mark, c.voting = state{log: rejoin.Log{Cluster: "the cluster", Term: 1}}, rejoin.Unmarked, true
	case rejoin.Resume:
		c.voting, c.trusted = true, d.Trusted
		c.later(3*time.Second, func() { // a member that has not caught up by then is stopped
			if c.inTouch == 0 {
				c.voting = false
				c.rejoin()
			}
		})
	}
}

// call runs a conditional write in the store some time, maybe twice, maybe long after the caller has given up on it.
func (c *controller) call(write func(*state) bool, done func(leadership.Outcome, state)) {
	s, life, answered := &c.store, c.life, false
	answer := func(outcome leadership.Outcome, after state) {
		if !answered {
			if answered = true; after.log.Index > c.glimpsed.log.Index {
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
				outcome, disk.log.Index, disk.log.Plan = leadership.Acknowledged, disk.log.Index+1, disk.plan.ID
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
