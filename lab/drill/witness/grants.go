package witness

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The rules on plans and grants. Each starts with the number of its promise.
const (
	ruleOrder    = "1 a path's plans never go back, also across a restart"
	ruleFence    = "1 once any phone has had an epoch from a link, no phone gets an older one from it"
	ruleAcked    = "1 a grant's plan was acknowledged before it arrived"
	ruleSame     = "1 a grant is the one that the leader wrote down"
	ruleCapacity = "1 the grants of one plan add up to no more than the link had lately declared"
	ruleDeclared = "1 a link declares no more than it was told"
	ruleSurvives = "3 a new leader found the newest plan that was acknowledged, or that any phone has seen"
	ruleLeader   = "3 an epoch has one leader"
	ruleDated    = "4 a grant is dated no later than its plan"
	ruleExpiry   = "4 a phone asks for more than the lowest rung only under a grant at most 4 slots old"
	ruleRefuses  = "4 with no plan in 4 slots, a link takes on only the lowest rung"
	ruleTicks    = "4 with no plan in 4 slots, a link says so"
)

const (
	lifeS  = 2.0 // of a grant
	graceS = 1.5 // for a change of capacity to reach the plan
	stampS = 0.002
)

// replay shows visit all of a phone's entries. It also tells a time before which the link cannot have sent each one:
// when the phone sent the last thing that the link has answered. So no rule needs to allow for delay.
func replay(entries []entry, visit func(e *entry, sentAfter float64)) {
	asked, answered := map[ask]float64{}, map[plan.LinkID]float64{}
	for i := range entries {
		e := &entries[i]
		switch key := (ask{e.Link, e.ID}); {
		case e.Kind == hello:
			answered[e.Link] = e.T
		case e.Kind == request && asked[key] == 0:
			asked[key] = e.T
		case e.Kind == queued:
			answered[e.Link] = max(answered[e.Link], asked[key])
		}
		visit(e, answered[e.Link])
	}
}

func (v *Evidence) each(k kind, visit func(*entry)) {
	for _, entries := range v.phones {
		for i := range entries {
			if entries[i].Kind == k {
				visit(&entries[i])
			}
		}
	}
}

func (v *Evidence) checkEpochs(f *Findings) {
	first := make([]map[plan.Epoch]float64, len(v.scenario.Links))
	for i := range first {
		first[i] = map[plan.Epoch]float64{}
	}
	v.each(granted, func(e *entry) {
		if t, ok := first[e.Link][e.Plan.Epoch]; !ok || e.T < t {
			first[e.Link][e.Plan.Epoch] = e.T
		}
	})
	for _, entries := range v.phones {
		last := map[plan.LinkID]plan.ID{}
		replay(entries, func(e *entry, sentAfter float64) {
			if e.Kind != granted {
				return
			}
			f.hold(ruleOrder, !e.Plan.Before(last[e.Link]), e, e.Plan, "after", last[e.Link])
			last[e.Link] = e.Plan
			fenced := false
			for epoch, t := range first[e.Link] {
				fenced = fenced || epoch > e.Plan.Epoch && t < sentAfter
			}
			f.hold(ruleFence, !fenced, e, e.Plan)
		})
	}
}

func (v *Evidence) checkGrants(f *Findings) {
	seen := map[plan.ID]map[int]*plan.Grant{}
	v.each(granted, func(e *entry) {
		made, acked := v.plans[e.Plan]
		f.hold(ruleAcked, acked && made.T <= e.T, e, e.Plan)
		f.hold(ruleDated, !acked || e.Born <= made.T+stampS, e, e.Plan, e.Born-made.T)
		if whole, ok := v.whole[e.Plan]; ok {
			written, ok := whole[e.Viewer]
			f.hold(ruleSame, ok && written.Rung == e.Grant.Rung && maps.Equal(written.SplitKbps, v.split(e.Grant)), e, e.Plan, e.Grant, written)
		}
		if seen[e.Plan] == nil {
			seen[e.Plan] = map[int]*plan.Grant{}
		}
		seen[e.Plan][e.Viewer] = e.Grant
	})
	fullest, shrunk := 0.0, 0
	for id, grants := range seen {
		for link, sum := range v.sums(id, grants) {
			t := v.plans[id].T
			lately, now := v.declared(link, t-graceS, t), v.declared(link, t, t)
			f.hold(ruleCapacity, sum <= lately, &entry{T: t}, link, id, sum, ">", lately)
			if fullest = max(fullest, float64(sum)/float64(lately)); sum > now {
				shrunk++
			}
		}
	}
	f.notef("the fullest link was granted %.1f%% of what it had lately declared; %d times it had by then declared less than its grants", 100*fullest, shrunk)
	for i, link := range v.scenario.Links {
		for _, slot := range v.slots[link.ID] {
			f.hold(ruleDeclared, slot.DeclaredKbps <= v.told(plan.LinkID(i), slot.T-v.zero), &entry{T: slot.T}, link.ID, slot.DeclaredKbps)
		}
	}
}

func (v *Evidence) split(g *plan.Grant) map[string]plan.Kbps {
	split := map[string]plan.Kbps{}
	for _, share := range g.Split {
		split[v.scenario.Links[share.Link].ID] += share.Kbps
	}
	return split
}

// sums adds up a plan by link. Not every phone is told of every plan, so the leader's record fills in where there is one.
func (v *Evidence) sums(id plan.ID, seen map[int]*plan.Grant) map[string]plan.Kbps {
	sums := map[string]plan.Kbps{}
	add := func(split map[string]plan.Kbps) {
		for link, kbps := range split {
			sums[link] += kbps
		}
	}
	for _, g := range seen {
		add(v.split(g))
	}
	for viewer, g := range v.whole[id] {
		if seen[viewer] == nil {
			add(g.SplitKbps)
		}
	}
	return sums
}

// declared is the most that a link declared between two times. Its last word stands while it is silent.
func (v *Evidence) declared(link string, from, to float64) (most plan.Kbps) {
	for _, slot := range v.slots[link] {
		switch {
		case slot.T <= from:
			most = slot.DeclaredKbps
		case slot.T-plan.Slot.Seconds() <= to:
			most = max(most, slot.DeclaredKbps)
		}
	}
	return most
}

func (v *Evidence) told(link plan.LinkID, t float64) plan.Kbps {
	for _, i := range v.scenario.FaultsOf(link) {
		if e := v.scenario.Events[i]; e.Do == scenario.Rate && !e.Silent && e.InForce(t) && e.InForce(t-graceS) {
			return e.Kbps
		}
	}
	return v.scenario.Links[link].Kbps
}

func (v *Evidence) checkTakeovers(f *Findings) {
	known := maps.Clone(v.plans)
	v.each(granted, func(e *entry) { known[e.Plan] = v.plans[e.Plan] })
	leaders := map[plan.Epoch]string{}
	for _, t := range v.takeovers {
		at, found, newest := &entry{T: t.T}, plan.ID{Epoch: t.FromEpoch, Slot: t.FromSlot}, plan.ID{}
		for id := range known {
			if id.Epoch < t.Epoch && newest.Before(id) {
				newest = id
			}
		}
		f.hold(ruleSurvives, newest.Before(found) || found == newest && t.FromDigest == known[newest].Digest, at, t, newest)
		f.hold(ruleLeader, leaders[t.Epoch] == "", at, t)
		leaders[t.Epoch] = t.Node
	}
	for _, p := range v.plans {
		f.hold(ruleLeader, leaders[p.Epoch] == p.Node, &entry{T: p.T}, p)
	}
}

func (v *Evidence) checkExpiry(f *Findings) {
	var acked []float64
	for _, p := range v.plans {
		acked = append(acked, p.T)
	}
	slices.Sort(acked)
	planned := func(from, to float64) bool {
		i, _ := slices.BinarySearch(acked, from-lifeS)
		return i < len(acked) && acked[i] <= to
	}
	oldest, unplanned := 0.0, 0
	for _, entries := range v.phones {
		oldest = max(oldest, checkRequests(f, entries, v.plans))
		asked := map[ask]*entry{}
		replay(entries, func(e *entry, sentAfter float64) {
			switch key := (ask{e.Link, e.ID}); {
			case e.Kind == request && asked[key] == nil:
				asked[key] = e
			case e.Kind == queued && asked[key] != nil && !planned(asked[key].T, e.T):
				f.hold(ruleRefuses, asked[key].Ref.Rung == 0, e, asked[key].Ref)
			case e.Kind == tick && !planned(sentAfter, e.T):
				f.hold(ruleTicks, !e.Good, e)
			case e.Kind == handed && !planned(e.T, e.T):
				unplanned++
			}
		})
	}
	f.notef("the oldest grant used was %.3f s old; %d segments came while there was no plan", oldest, unplanned)
}

// checkRequests looks at the first request for each segment: one that is under way may be finished. It returns the age
// of the oldest grant that was used.
func checkRequests(f *Findings, entries []entry, plans map[plan.ID]record.Plan) (oldest float64) {
	type fetch struct {
		viewing int
		ref     media.Ref
	}
	begun := map[fetch]bool{}
	var allowed [plan.MaxRungs]float64 // when the newest plan that allows each rung was acknowledged
	for i := range entries {
		switch e := &entries[i]; {
		case e.Kind == granted:
			for rung := range e.Grant.Rung + 1 {
				allowed[rung] = max(allowed[rung], plans[e.Plan].T)
			}
		case e.Kind == request && e.Ref.Rung > 0 && !begun[fetch{e.Viewing, e.Ref}]:
			begun[fetch{e.Viewing, e.Ref}] = true
			age := e.T - allowed[e.Ref.Rung]
			f.hold(ruleExpiry, age <= lifeS, e, e.Ref, age)
			oldest = max(oldest, age)
		}
	}
	return oldest
}
