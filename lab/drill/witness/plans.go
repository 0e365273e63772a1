package witness

import (
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The rules on plans and grants. Each begins with the number of its promise.
const (
	pathGoesForward   = "1. The plans on one path never go back"
	linkGoesForward   = "1. A link that has shown one phone an epoch sends no phone an older one"
	grantAcknowledged = "1. A grant is of a plan that has been acknowledged"
	grantAgreed       = "1. A plan gives a viewer one grant, whoever tells of it"
	planFits          = "1. A plan's grants add up to no more than a link declared in the last 3 slots"
	slotFits          = "1. A link sends no more in a slot than it declares, and owns up to all that phones got"
	oneLeader         = "3. An epoch has one leader"
	planSurvives      = "3. A new leader finds the newest plan that was acknowledged, or that a phone saw"
	wishGranted       = "4. A phone first wishes for a rung above the lowest only under a grant of the last 4 slots"
	grantDated        = "4. A link dates a grant no later than its plan"
	linkHasPlan       = "4. With no plan of the last 4 slots, a link claims none and begins only the lowest rung"
)

const (
	slotS      = 0.5
	grantLifeS = 4 * slotS
)

// granted yields the statuses that carry a grant.
func (v *Evidence) granted(yield func(*entry) bool) {
	for e := range v.all {
		if e.Status != nil && e.Status.Granted.Plan.Epoch != 0 && !yield(e) {
			return
		}
	}
}

func (v *Evidence) checkEpochs(f *Findings) {
	type path struct {
		viewer int
		link   plan.LinkID
	}
	newest := map[path]plan.ID{}
	firstShown := map[plan.LinkID]map[plan.Epoch]float64{}
	for _, e := range slices.SortedStableFunc(v.granted, byTime) {
		id, on := e.Status.Granted.Plan, path{e.Viewer, e.Link}
		f.require(pathGoesForward, !id.Before(newest[on]), e.T, e, id, "after", newest[on])
		newest[on] = id

		if firstShown[e.Link] == nil {
			firstShown[e.Link] = map[plan.Epoch]float64{}
		}
		shown, deposed := firstShown[e.Link], false
		for epoch, t := range shown {
			deposed = deposed || epoch > id.Epoch && t < max(e.sentAfter, v.acknowledged[id].T)
		}
		f.require(linkGoesForward, !deposed, e.T, e, id)
		if _, known := shown[id.Epoch]; !known {
			shown[id.Epoch] = e.T
		}
	}
}

// checkGrants puts each plan together from the grants on the tapes, and from the leader's record where it has the whole plan.
func (v *Evidence) checkGrants(f *Findings) {
	plans := map[plan.ID]map[int]record.Grant{}
	for id := range v.acknowledged {
		plans[id] = map[int]record.Grant{}
	}
	for _, whole := range v.grants {
		for _, g := range whole.Grants {
			plans[plan.ID{Epoch: whole.Epoch, Slot: whole.Slot}][int(g.Viewer)] = g
		}
	}
	grantIn := func(e *entry) record.Grant {
		g := record.Grant{Rung: e.Status.Granted.Grant.Rung, SplitKbps: map[string]plan.Kbps{}}
		for _, share := range e.Status.Granted.Grant.Split {
			g.SplitKbps[v.scenario.Links[share.Link].ID] += share.Kbps
		}
		return g
	}
	recorded := map[plan.ID]bool{}
	for _, whole := range v.grants {
		recorded[plan.ID{Epoch: whole.Epoch, Slot: whole.Slot}] = true
	}
	for e := range v.granted { // a share may be told shrunk, so with no record the plan's is the most that any link has told
		id, g := e.Status.Granted.Plan, grantIn(e)
		made, acknowledged := v.acknowledged[id]
		f.require(grantAcknowledged, acknowledged && made.T <= e.T, e.T, e, id)
		if whole, known := plans[id][e.Viewer]; !known && acknowledged {
			plans[id][e.Viewer] = g
		} else if known && !recorded[id] {
			for link, kbps := range g.SplitKbps {
				whole.SplitKbps[link] = max(whole.SplitKbps[link], kbps)
			}
		}
	}
	for e := range v.granted {
		id, g, teller := e.Status.Granted.Plan, grantIn(e), v.scenario.Links[e.Link].ID
		if whole, known := plans[id][e.Viewer]; known {
			told := maps.Clone(g.SplitKbps)
			if share := whole.SplitKbps[teller]; told[teller] < share && told[teller] >= v.leastShare(e, share) {
				told[teller] = share
			}
			f.require(grantAgreed, g.Rung == whole.Rung && maps.Equal(told, whole.SplitKbps), e.T, e, id, g, "and", whole)
		}
	}
	for _, made := range v.plans {
		id, sums := plan.ID{Epoch: made.Epoch, Slot: made.Slot}, map[string]plan.Kbps{}
		for _, g := range plans[id] {
			for link, kbps := range g.SplitKbps {
				sums[link] += kbps
			}
		}
		for link, sum := range sums {
			declared := v.declared(link, made.T-3*slotS, made.T)
			f.require(planFits, sum <= declared, made.T, "plan", id, "grants", link, sum, "of", declared)
		}
	}
}

// leastShare is the least that a status may give for its own link's share of a plan. That is all of it, unless the link's record shows
// that it shrank every share while that plan was in force. A kill loses the record of a slot, in which it may have.
func (v *Evidence) leastShare(e *entry, share plan.Kbps) plan.Kbps {
	name, made := v.scenario.Links[e.Link].ID, v.acknowledged[e.Status.Granted.Plan].T
	mostGranted, least, recorded := max(1, v.declared(name, made-3*slotS, made)), share, false
	for _, slot := range v.slots {
		if slot.Link != name || slot.T < made || slot.T-slotS > e.T {
			continue
		}
		recorded = recorded || slot.T >= e.T
		if slot.ShrunkToKbps > 0 {
			least = min(least, share*slot.ShrunkToKbps/mostGranted)
		}
	}
	if !recorded && v.struck(e.Link, scenario.Kill, made, e.T+slotS) {
		return 0
	}
	return least
}

// declared is the most that a link declared between two times. Its last word stands while it is silent. A kill loses the
// record of a slot, in which it may have declared its whole wire.
func (v *Evidence) declared(name string, from, to float64) (most plan.Kbps) {
	link, _ := v.scenario.LinkID(name)
	var lastEnd float64
	for _, slot := range v.slots {
		if slot.Link != name || slot.T-slotS > to {
			continue
		}
		if lastEnd < from {
			most = 0
		}
		most, lastEnd = max(most, slot.DeclaredKbps), slot.T
	}
	if lastEnd < to && v.struck(link, scenario.Kill, from, to+slotS) && lastEnd+slotS >= from {
		return v.scenario.Links[link].Kbps
	}
	return most
}

// checkBudgets holds each link's count of its bytes against what it declared, and against the running total on the tapes.
func (v *Evidence) checkBudgets(f *Findings) {
	pieces := map[plan.LinkID][]*entry{}
	for e := range v.all {
		if e.Piece != nil {
			pieces[e.Link] = append(pieces[e.Link], e)
		}
	}
	for link, coming := range pieces {
		slices.SortFunc(coming, byTime)
		wire := v.scenario.Links[link]
		var got, counted int
		for _, slot := range v.slots {
			if slot.Link != wire.ID {
				continue
			}
			for ; len(coming) > 0 && coming[0].T < slot.T-slotS; coming = coming[1:] {
				got += coming[0].Piece.Video.Bytes
			}
			counted += slot.SentBytes
			unrecorded := v.kills(link, slot.T) * wire.Kbps.Bytes(plan.Slot)
			fits := slot.DeclaredKbps <= wire.Kbps && slot.SentBytes <= slot.DeclaredKbps.Bytes(plan.Slot)
			f.require(slotFits, fits && got <= counted+unrecorded, slot.T, slot, "phones had got", got, "of", counted)
		}
	}
}

// kills counts the times that a link was killed before t.
func (v *Evidence) kills(link plan.LinkID, t float64) (n int) {
	for _, i := range v.scenario.FaultsOf(link) {
		if fault := v.scenario.Events[i]; fault.Do == scenario.Kill && fault.AtS < t-v.start.T {
			n++
		}
	}
	return n
}

func (v *Evidence) checkTakeovers(f *Findings) {
	known := maps.Clone(v.acknowledged)
	for e := range v.granted {
		known[e.Status.Granted.Plan] = v.acknowledged[e.Status.Granted.Plan]
	}
	leaders := map[plan.Epoch]string{}
	for _, t := range v.takeovers {
		f.require(oneLeader, leaders[t.Epoch] == "", t.T, t, "and", leaders[t.Epoch])
		leaders[t.Epoch] = t.Node

		var newest plan.ID
		for id := range known {
			if id.Epoch < t.Epoch && newest.Before(id) {
				newest = id
			}
		}
		// A leader may die between storing a plan and writing its record, so the next may find a newer plan than any known.
		found := plan.ID{Epoch: t.FromEpoch, Slot: t.FromSlot}
		f.require(planSurvives, newest.Before(found) || found == newest && t.FromDigest == known[newest].Digest, t.T, t, "missed", newest)
	}
	for _, p := range v.plans {
		f.require(oneLeader, leaders[p.Epoch] == p.Node, p.T, p)
	}
}

// checkWishes looks at a phone's first wish for each segment, since one that is under way may be finished at its rung.
func (v *Evidence) checkWishes(f *Findings) {
	type segment struct {
		viewing, seq int
		rung         plan.Rung
		fromStart    bool // a tap counts seqs from a start that it does not yet know
	}
	var oldestS float64
	for _, tape := range v.tapes {
		var newestAllowing [plan.MaxRungs]float64 // by rung: when the newest plan that granted so much was acknowledged
		wished, starts, zero := map[segment]bool{}, map[int]int{}, math.Inf(1)
		for _, e := range tape {
			if s := e.Status; s != nil {
				for rung := range s.Granted.Grant.Rung + 1 {
					newestAllowing[rung] = max(newestAllowing[rung], v.acknowledged[s.Granted.Plan].T)
				}
				if _, known := starts[s.Viewing]; !known && s.Feed.Take != 0 {
					starts[s.Viewing] = s.Feed.Start
				}
			}
			if e.Subscription == nil {
				continue
			}
			zero = min(zero, e.T-e.Subscription.Stamp.Seconds())
			for _, w := range e.Subscription.Wishes {
				this := segment{e.Subscription.Viewing, w.Seq, w.Rung, e.Subscription.Take == 0}
				old := wished[this] || wished[segment{this.viewing, w.Seq - starts[this.viewing], w.Rung, true}]
				wished[this] = true
				if !old && w.Rung > 0 {
					age := e.T - newestAllowing[w.Rung]
					f.require(wishGranted, age <= grantLifeS, e.T, e, "seq", w.Seq, "rung", w.Rung, "under a grant aged", age,
						"and held in the phone for", e.T-zero-e.Subscription.Stamp.Seconds())
					oldestS = max(oldestS, age)
				}
			}
		}
	}
	f.notef("The oldest grant that was used was %.3f s old.", oldestS)
}

// checkDates learns each phone's clock from its stamps, which were all taken before they were taped.
func (v *Evidence) checkDates(f *Findings) {
	const roundingS = 0.002 // a stamp and a date are both whole milliseconds
	zeros := map[int]float64{}
	for viewer, tape := range v.tapes {
		zeros[viewer] = math.Inf(1)
		for _, e := range tape {
			if e.Subscription != nil {
				zeros[viewer] = min(zeros[viewer], e.T-e.Subscription.Stamp.Seconds())
			}
		}
	}
	for e := range v.granted {
		g := e.Status.Granted
		if zero := zeros[e.Viewer]; !math.IsInf(zero, 1) {
			late := zero + g.Born.Seconds() - v.acknowledged[g.Plan].T
			f.require(grantDated, late <= roundingS, e.T, e, g.Plan, "is dated late by", late)
		}
	}
}

func (v *Evidence) checkLinksWithoutPlans(f *Findings) {
	var lingeredS float64
	for e := range v.all {
		if h := e.Handed; h != nil && h.Part.Rung > 0 {
			lingeredS = max(lingeredS, h.Plays-v.newestPlanAt(h.Plays))
		}
		claims := e.Status != nil && e.Status.Planned
		begins := e.Piece != nil && e.Piece.Part.Index == 0 && e.Piece.Part.Rung > 0
		if claims || begins {
			made := v.newestPlanAt(e.T)
			f.require(linkHasPlan, e.sentAfter <= made+grantLifeS, e.T, e, "sent after a plan aged", e.sentAfter-made, e.Piece)
		}
	}
	f.notef("A rung above the lowest was due to play at most %.1f s after the newest plan.", lingeredS)
}

// newestPlanAt is when the last plan before t was acknowledged, and zero if none was.
func (v *Evidence) newestPlanAt(t float64) float64 {
	if n := sort.Search(len(v.plans), func(i int) bool { return v.plans[i].T > t }); n > 0 {
		return v.plans[n-1].T
	}
	return 0
}
