// Package leadership decides when a controller claims the next epoch, and when it may solve, commit and send a plan.
// It is pure: times and outcomes go in, and steps come out.
//
// Safety rests on two rules and on no clock. Every write to the store is conditional on the Head, so an epoch has one
// leader, who finds every plan acknowledged before it. And a plan is sent only after the store has acknowledged it.
// The times below only decide how soon a fault is noticed.
package leadership

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// CallTime is the longest wait for the store, unless the controller itself is slow: see Machine.CallTime.
	CallTime = 2 * plan.Slot
	// lateAfter is how long the Head may stand still before a standby claims.
	lateAfter = plan.Slot + 350*time.Millisecond
	// resumeTime is the least that a leader, or the winner of the store's election, is given once the store works again.
	resumeTime = 200 * time.Millisecond
	// deferFor is how much longer a standby waits if it hears fewer links than the leader did.
	deferFor = 250 * time.Millisecond
	// trialTime is how long a new epoch has for its plans to reach the links, and their word of it to come back.
	trialTime = 3 * plan.Slot
	// loneAfter is how long a controller that has claimed on the word of one link waits before it does so again. The wait
	// doubles every time, so a liar that turns to each standby gets about ten elections from each in four hours.
	loneAfter = 15 * time.Second
	// restAfter is how long a controller that was tired as the leader keeps from replacing another that is. Leading may be
	// what tires it, as when all have the same small quota of processor time, and they would take turns for ever. So the
	// wait doubles every time, until it has led for provenAfter without tiring.
	restAfter, provenAfter = 10 * time.Second, time.Minute
	// A solve that takes over longSolve begins as soon as the slot's batches have been taken in, which is up to plan.BatchLead before the beat
	// or after it. A shorter one would gain less than that by it, and begins on the beat, as does one that fills the slot.
	longSolve, gatherEvery = 10 * time.Millisecond, time.Millisecond
	// retryAfter is the pause after a call whose outcome is unknown.
	retryAfter = 50 * time.Millisecond
	// forgottenEpochs is ample for the claims that an old disk can hide from a store that resumes.
	forgottenEpochs = 1000
	// termsPerEpoch follows from that, since two leaps are at least 10,000 terms apart (rejoin.Leapt).
	termsPerEpoch = 10
)

// EpochOfDate is above every epoch that was claimed before a Unix time, unless the clocks have gone back.
func EpochOfDate(ms uint64) plan.Epoch { return plan.Epoch(ms / termsPerEpoch) }

// Head is the one value in the store that says who leads and which plan is the newest.
type Head struct {
	Epoch  plan.Epoch
	Leader string
	Plan   plan.ID
	// Links is how many links the leader was hearing when it wrote this.
	Links int
	// Vacant says that the leader has resigned.
	Vacant bool
	// Tired says that the leader is short of processor time. It goes on planning until a standby that is not replaces it.
	Tired bool
}

// Links is what a controller hears of the links.
type Links struct {
	// Settled says that batches have been arriving for long enough to plan from.
	Settled bool
	// Heard links have sent a batch within the last slot or so. Starved ones among them say that plans are overdue.
	Heard, Starved int
	// Awaited counts those that are alive, and of which no batch of the last half slot has been taken in, reports and all.
	Awaited int
	// Listed is the number in the venue file.
	Listed int
	// Many says that the venue has so many links that its slot is Prompt.
	Many bool
	// Newest is the newest plan, or the start of the newest epoch, for which any of them has shown a controller's signature.
	Newest plan.ID
}

// View is all that a controller knows at one moment.
type View struct {
	// StoreReady says that the store is worth calling. Without it, Head and WonTerm mean nothing.
	StoreReady bool
	// Head may be out of date.
	Head Head
	// Pulse changes whenever the leader says that it is still at work.
	Pulse int64
	// WonTerm is the Raft term in which this controller's own replica leads the store, and otherwise 0.
	WonTerm uint64
	// ResumedIn is the store's term if it has resumed since the last claim (package rejoin), and otherwise 0.
	ResumedIn uint64
	Links     Links
	// Tired says that this process is short of processor time.
	Tired bool
}

// Outcome is how a call to the store ended.
type Outcome uint8

const (
	// Unknown calls timed out. They may have taken effect, or may yet.
	Unknown Outcome = iota
	// Refused calls found another Head than they required.
	Refused
	// Acknowledged calls are on the disks of a majority.
	Acknowledged
)

// Action is a kind of Step.
type Action uint8

const (
	// Wait asks for nothing but another Tick.
	Wait Action = iota
	// Claim replaces Over with Head, if Over is still there, and reads the newest plan. Claimed takes the outcome.
	Claim
	// Solve makes the plan Head.Plan. Solved follows.
	Solve
	// Commit stores that plan and Head, if the store has the same epoch and an older plan. Committed takes the outcome.
	Commit
	// Send gives the links their parts of that plan.
	Send
	// Campaign asks Raft to make this controller's own replica its leader, and does not wait. Every commit passes through
	// that leader, so a tired standby that held the place would slow them all.
	Campaign
)

// Step is what the controller must do next.
type Step struct {
	Action     Action
	Over, Head Head
	// Born is the plan's beat. Its Solve may begin before that, but not its Commit. Dated, for Send, is when its grants count from.
	Born, Dated time.Duration
	// Prompt, for Send, says that the beat is that of the batches, so that the plan has waited for nothing else. Otherwise they lead it by plan.BatchLead.
	Prompt bool
	// Why is the reason for a Claim, and ResumedIn is as in its View.
	Why       string
	ResumedIn uint64
}

// Machine is one life of one controller. It has one step under way at a time. Times are on a monotonic clock.
type Machine struct {
	name string
	// It claims only every turns-th epoch, starting with first. So even a store that has lost a claim cannot give that
	// epoch to another controller.
	first, turns plan.Epoch

	leading bool
	mine    Head          // what it last tried to write
	born    time.Duration // see Step.Born
	began   time.Duration // when mine.Plan's solve did
	long    bool          // see longSolve
	prompt  bool          // see Step.Prompt
	dated   time.Duration // see Step.Dated
	slow    bool          // its last solve took over a slot
	due     time.Duration // the next beat, or the end of a pause
	askAt   time.Duration // when to look again whether the slot's batches are in

	progress progress

	seen       Head
	headMoved  time.Duration // when seen last changed
	epochMoved time.Duration // when seen.Epoch last changed
	term       uint64        // the newest WonTerm
	wonUntil   time.Duration // until then, having won that term is a reason to claim
	// silent says that all links have been so since seen last changed, and allowed that they have spoken again.
	silent, allowed bool

	// It has heard so many links since heardAt. One that had been away may reach the leader as late as returnsUntil.
	heard                 int
	heardAt, returnsUntil time.Duration

	loneClaims int           // how many it has made on the word of one link
	loneUntil  time.Duration // it makes no other before this

	// tiredUntil is a while after the process was last tired. If all recover at once, the leader's word of it so comes first.
	tiredUntil time.Duration
	freshSince time.Duration // since when it has led without tiring
	rests      int           // how many times in a row it has tired as the leader
	restUntil  time.Duration // the end of the last one's wait
	sent       bool          // it has sent a plan since the last Tick
	campaignAt time.Duration // it starts no Campaign before this
}

// New starts as a standby. controllers is the names of all, its own among them.
func New(name string, controllers []string, now time.Duration) *Machine {
	place := slices.Index(slices.Sorted(slices.Values(controllers)), name)
	return &Machine{name: name, first: plan.Epoch(place + 1), turns: plan.Epoch(len(controllers)), headMoved: now, epochMoved: now}
}

// epochAfter is the first of this controller's epochs that is above a given one.
func (m *Machine) epochAfter(epoch plan.Epoch) plan.Epoch {
	if epoch < m.first {
		return m.first
	}
	return epoch + m.turns - (epoch-m.first)%m.turns
}

// Leading is the Head that the controller last tried to write, and whether it believes that it leads.
func (m *Machine) Leading() (Head, bool) { return m.mine, m.leading }

// Due is the earliest time at which Tick can start anything.
func (m *Machine) Due() time.Duration {
	if m.leading && m.prompt {
		return max(m.due, m.askAt)
	} else if m.leading && m.long {
		return max(m.due-plan.BatchLead, m.askAt)
	}
	return m.due
}

// CallTime is the longest wait for the store. If the controller itself is slow, that is for as long as a plan could still be of use.
func (m *Machine) CallTime() time.Duration {
	if m.mine.Tired {
		return plan.GrantLife
	}
	return CallTime
}

// Tick is called often, whenever no step is under way.
func (m *Machine) Tick(now time.Duration, v View) Step {
	sent := m.sent
	if m.sent = false; v.Tired {
		m.tiredUntil = now + trialTime
	}
	if !v.StoreReady {
		m.headMoved = max(m.headMoved, now+resumeTime-lateAfter)
		return Step{}
	}
	m.observe(now, v)
	m.allowForSilence(now, v.Links.Settled)
	switch {
	// Raft drops writes while its lead moves, so the time for that is just after a plan.
	case sent && m.leading && !m.mine.Tired && now >= m.campaignAt:
		return Step{Action: Campaign}
	case now < m.Due() || !v.Links.Settled:
		return Step{}
	case m.leading:
		return m.solve(now, v)
	}
	why := m.reasonToClaim(now, v.Links)
	if why == "" {
		return Step{}
	}
	// The links' epoch is the higher one if the Head is out of date, or the store has lost plans.
	used := max(m.seen.Epoch, v.Links.Newest.Epoch)
	if v.ResumedIn > 0 && used > 0 {
		// The store may have forgotten earlier leaps too. Its term is the date, which keeps ahead of them unless the clocks have gone back.
		used = max(used+forgottenEpochs, EpochOfDate(v.ResumedIn))
	}
	m.mine = Head{Epoch: m.epochAfter(used), Leader: m.name, Plan: m.seen.Plan, Links: v.Links.Heard, Tired: v.Tired}
	return Step{Action: Claim, Over: m.seen, Head: m.mine, Why: why, ResumedIn: v.ResumedIn}
}

// allowForSilence gives the leader a slot from the end of a silence of all links: it may have been waiting for batches too, and its wait
// may end a batch later. It does so once for each Head, or links that stutter would keep a dead leader in place.
func (m *Machine) allowForSilence(now time.Duration, settled bool) {
	switch {
	case m.allowed:
	case !settled:
		m.headMoved, m.silent = max(m.headMoved, now+plan.Slot-lateAfter), true
	case m.silent:
		m.allowed = true
	}
}

func (m *Machine) observe(now time.Duration, v View) {
	m.progress.observe(now, v, m.seen, now-m.headMoved)
	if v.Head != m.seen {
		m.headMoved, m.silent, m.allowed = now, false, false
	}
	if v.Head.Epoch != m.seen.Epoch {
		m.epochMoved, m.wonUntil = now, 0
	}
	m.seen = v.Head
	if v.Links.Heard > m.heard && now-m.heardAt > trialTime {
		m.returnsUntil = now + trialTime
	}
	if v.Links.Heard != m.heard {
		m.heard, m.heardAt = v.Links.Heard, now
	}
	if v.WonTerm > m.term {
		m.term, m.wonUntil = v.WonTerm, now+lateAfter
	}
	if v.WonTerm > 0 { // whoever wins the next term may claim with that reason, and a Campaign would give it back to this one
		m.campaignAt = now + lateAfter
	}
	outrun := v.Links.Newest.Epoch >= m.mine.Epoch && v.Links.Newest.Slot > m.mine.Plan.Slot
	if m.leading && (max(m.seen.Epoch, v.Links.Newest.Epoch) > m.mine.Epoch || outrun) {
		m.leading, m.due = false, now
	}
}

// reasonToClaim is empty while the leader should be left alone.
func (m *Machine) reasonToClaim(now time.Duration, links Links) string {
	patience, wellPlaced := lateAfter, links.Heard*10 >= m.seen.Links*9
	if !wellPlaced {
		patience += deferFor
	}
	resting, tired := now < max(m.restUntil, m.progress.backOffUntil), now < m.tiredUntil
	silence, slow := now-m.headMoved, m.seen.Tired || now < m.progress.slowUntil
	if tired || resting || m.progress.onTrial(m.seen) { // its own next plan would come no sooner
		silence = min(silence, now-m.progress.pulsedAt)
	}
	bothSlow := slow && (tired || resting)
	if bothSlow { // pulses may be late too, so it replaces only a leader that has stopped
		patience = plan.GrantLife
	}
	atWork := bothSlow && silence <= 2*PulseEvery
	tried := now-m.epochMoved > trialTime
	switch {
	case links.Heard == 0:
		return ""
	case m.seen.Epoch == 0:
		return "nobody has led yet"
	case silence > patience:
		return "plans are late"
	case !wellPlaced:
		return ""
	case m.seen.Vacant:
		return "the leader resigned"
	case m.seen.Leader == m.name:
		return "the epoch is this controller's, from an earlier life or a claim that timed out"
	// Replicas that are short of processor time hold elections all the time.
	case now < m.wonUntil && (!bothSlow || silence > lateAfter):
		return "its replica won the store's election"
	case resting && (tired || slow):
		return ""
	case m.seen.Tired && !tired:
		return "the leader is short of processor time"
	// Two leaders cannot take turns under the rules that follow: majorities of links overlap, and the count only rises.
	case tried && !atWork && links.Starved*2 > max(links.Listed, links.Heard):
		return "most links get no plans"
	case !tried || now < m.returnsUntil || links.Starved*10 <= links.Heard || links.Heard*10 <= m.seen.Links*11:
		return ""
	case links.Starved > 1:
		return "it hears links that the leader does not"
	case now >= m.loneUntil:
		m.loneUntil = now + loneAfter<<m.loneClaims
		m.loneClaims++
		return "it hears a link that the leader does not"
	}
	return ""
}

func (m *Machine) solve(now time.Duration, v View) Step {
	// Keep the beat, to which the links time their batches, but never catch up on missed slots.
	switch late := now - m.due; {
	case m.prompt && v.Links.Awaited > 0 && late < 2*plan.BatchLead, m.long && v.Links.Awaited > 0 && late < plan.BatchLead:
		m.askAt = now + gatherEvery
		return Step{}
	case m.prompt && late <= 3*plan.BatchLead, m.long && late <= 2*plan.BatchLead:
		m.born = m.due
	case late > plan.Slot/10:
		m.born, m.due = now, now
	default:
		m.born = now
	}
	m.began, m.due, m.prompt = now, m.due+plan.Slot, v.Links.Many
	m.mine.Plan, m.mine.Links, m.mine.Tired = plan.ID{Epoch: m.mine.Epoch, Slot: m.mine.Plan.Slot + 1}, v.Links.Heard, v.Tired
	return Step{Action: Solve, Head: m.mine, Born: m.born}
}

// Claimed ends a Claim. A new leader plans at its next Tick.
func (m *Machine) Claimed(now time.Duration, outcome Outcome) {
	m.leading, m.long, m.prompt, m.due, m.freshSince = outcome == Acknowledged, false, false, now, now
	if outcome == Unknown {
		m.due += retryAfter
	}
}

// Solved ends a Solve. A leader that needed more than a slot for it is tired, however promptly it is woken.
//
// Grants count from the beat, so a pause does not lengthen their life. But if one solve after another is slow they
// would be spent before they left. They then count from its end, which is still before the store acknowledges them.
func (m *Machine) Solved(now time.Duration) Step {
	slowBefore := m.slow
	took := now - m.began
	m.slow, m.long, m.dated = took > plan.Slot, longSolve < took && took < plan.Slot-plan.BatchLead, m.born
	if m.slow && slowBefore {
		m.dated = now
	}
	if m.mine.Tired = m.mine.Tired || m.slow; m.mine.Tired {
		if now-m.freshSince > provenAfter {
			m.rests = 0
		}
		if now >= m.restUntil {
			m.rests++
		}
		m.freshSince, m.restUntil = now, now+restAfter<<max(m.rests-1, 0)
	}
	return Step{Action: Commit, Head: m.mine}
}

// Committed ends a Commit. A slot's number is never used twice, since a commit that timed out may still take effect.
func (m *Machine) Committed(now time.Duration, outcome Outcome) Step {
	switch {
	case outcome == Refused:
		m.leading, m.due = false, now+retryAfter
	case outcome == Unknown || now-m.dated >= plan.GrantLife:
		m.due = now + retryAfter
	default:
		m.sent = true
		return Step{Action: Send, Head: m.mine, Born: m.born, Dated: m.dated, Prompt: m.prompt}
	}
	return Step{}
}
