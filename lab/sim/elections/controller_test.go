package elections

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
)

// store is what etcd promises, and no more.
type store struct {
	head leadership.Head
	plan plan.Plan
	// revision counts writes. term counts elections, the last of which winner won.
	revision, term uint64
	winner         *controller
}

// controller does with the real machine what package controller does, a step at a time, so a fault can fall between any two.
type controller struct {
	process
	controllerMemory
}

type controllerMemory struct {
	machine  *leadership.Machine
	intake   intake.Intake
	sessions [3]session
	solver   *solver.Solver
	busy     bool
	glimpsed store // its replica's copy
	last     plan.Plan
	draft    plan.Plan
}

type session struct {
	life  int // of the link
	clock intake.Clock
}

func (c *controller) start() {
	c.controllerMemory = controllerMemory{machine: leadership.New(c.name, c.clock())}
	c.every(c.between(40*ms, 60*ms), c.tick)
}

func (c *controller) inStore() bool {
	return c.running() && c.now >= c.offStoreUntil && c.now >= c.pausedUntil
}

func (w *world) majority() bool {
	n := 0
	for _, c := range w.controllers {
		if c.inStore() {
			n++
		}
	}
	return 2*n > len(w.controllers)
}

func (c *controller) tick() {
	if s := &c.store; c.inStore() && c.majority() {
		if elect := s.winner == nil || !s.winner.inStore(); elect && c.random.IntN(8) == 0 || c.mishap(0.002) {
			s.term, s.winner = s.term+1, c
		}
		if !c.mishap(c.weather.delay) {
			c.glimpsed = *s
		}
	}
	if c.busy {
		return
	}
	// A replica that has lost its majority may take a while to notice, so it is often taken to be ready.
	view := leadership.View{StoreReady: c.inStore() || c.random.IntN(2) == 0, Head: c.glimpsed.head, Links: c.intake.Summary(c.clock(), len(c.links))}
	if c.glimpsed.winner == c {
		view.WonTerm = c.glimpsed.term
	}
	c.do(c.machine.Tick(c.clock(), view))
}

func (c *controller) do(step leadership.Step) {
	switch c.busy = step.Action != leadership.Wait; step.Action {
	case leadership.Claim:
		c.claim(step)
	case leadership.Solve:
		now := c.clock()
		c.draft = c.solver.Next(step.Head.Plan, c.intake.Reports(now), c.intake.Statuses(now), c.last)
		c.judge.solved(c.draft)
		c.later(c.between(0, 30*ms), func() { c.do(c.machine.Solved()) })
	case leadership.Commit:
		c.commit(step)
	case leadership.Send:
		if c.mishap(0.03) {
			c.ambush()
		}
		c.later(0, func() { c.later(c.between(0, 20*ms), func() { c.sendParts(step.Born) }) })
	}
}

// ambush is an order that chance alone seldom finds: the leader sleeps with an acknowledged plan in hand, and wakes
// to find that a link has just started again and remembers nothing.
func (c *controller) ambush() {
	lasts, l := c.between(3*plan.Slot, plan.GrantLife), c.links[c.random.IntN(len(c.links))]
	c.tell("%s: pause for %v with plan %v in hand, and %s restarts just before it wakes", c.name, lasts, c.draft.ID, l.name)
	c.pausedUntil = c.now + lasts
	c.after(lasts-c.between(plan.Slot, plan.Slot*3/2), func() { l.kill(10 * ms) })
}

// call runs a conditional write in the store some time, maybe twice, maybe long after the caller has given up on it.
func (c *controller) call(write func(*store) bool, done func(leadership.Outcome, store)) {
	life, answered := c.life, false
	answer := func(outcome leadership.Outcome, after store) {
		if !answered {
			answered = true
			done(outcome, after)
		}
	}
	c.later(leadership.CallTime, func() { answer(leadership.Unknown, store{}) })
	if !c.inStore() {
		return
	}
	there, _ := c.transit()
	for _, d := range there {
		c.after(d, func() {
			if !c.majority() {
				return
			}
			outcome := leadership.Refused
			if write(&c.store) {
				outcome = leadership.Acknowledged
				c.store.revision++
			}
			after := c.store
			back, _ := c.transit()
			for _, d := range back {
				c.inLife(life, d, func() {
					if after.revision > c.glimpsed.revision {
						c.glimpsed = after
					}
					answer(outcome, after)
				})
			}
		})
	}
}

func (c *controller) claim(step leadership.Step) {
	c.call(func(s *store) bool {
		if s.head != step.Over {
			return false
		}
		s.head = step.Head
		return true
	}, func(outcome leadership.Outcome, after store) {
		if outcome == leadership.Acknowledged {
			c.tell("%s leads epoch %d from plan %v: %s", c.name, step.Head.Epoch, after.plan.ID, step.Why)
			c.last, c.solver = after.plan, solver.New(ladder)
			c.judge.tookOver(c.name, step.Head.Epoch, after.plan.ID)
		}
		c.machine.Claimed(c.clock(), outcome)
		c.busy = false
	})
}

func (c *controller) commit(step leadership.Step) {
	draft := c.draft
	c.call(func(s *store) bool {
		if s.head.Epoch != step.Head.Epoch || !s.head.Plan.Before(step.Head.Plan) {
			return false
		}
		s.head, s.plan = step.Head, draft
		return true
	}, func(outcome leadership.Outcome, _ store) {
		if outcome == leadership.Acknowledged {
			c.last = draft
			c.judge.acknowledged(c.name, draft.ID)
		}
		c.do(c.machine.Committed(c.clock(), outcome))
	})
}

func (c *controller) sendParts(born time.Duration) {
	c.busy = false
	for i, l := range c.links {
		if s := c.sessions[i]; s.life != 0 {
			part := &proto.Part{ID: c.draft.ID, Born: s.clock.OnLink(born), Grants: c.draft.Grants}
			c.send(&l.process, s.life, func() { l.offer(part) })
		}
	}
}

// take takes in a batch from one life of a link, which stands for one connection.
func (c *controller) take(l *link, life int, b *proto.Batch, connected []plan.ViewerID) {
	s, now := &c.sessions[l.id], c.clock()
	if life < s.life {
		return
	} else if life > s.life {
		*s = session{life: life}
	}
	c.intake.Verify = func(plan.ViewerID, string) bool { return true } // these links show only what they were shown
	c.intake.ForgetTickets(l.id)
	for _, viewer := range connected {
		c.intake.Show(l.id, viewer, "ticket", len(connected))
	}
	reports := slices.Clone(b.Reports) // the intake keeps and changes their paths, and all controllers get this batch
	for i := range reports {
		reports[i].Paths = slices.Clone(reports[i].Paths)
	}
	c.intake.Take(now, intake.Link{Status: b.Status, Sent: s.clock.Observe(now, b.Clock), Starved: b.Starved}, reports)
	c.intake.Repeat(plan.ID{Epoch: b.Epoch, Slot: b.Slot}, func() bool { return true }) // these links repeat only what they were sent
	if b.Epoch == 0 {
		c.call(func(*store) bool { return false }, func(outcome leadership.Outcome, read store) {
			if outcome != leadership.Unknown && read.head.Epoch > 0 {
				c.send(&l.process, life, func() { l.fence(read.head.Epoch) })
			}
		})
	}
}
