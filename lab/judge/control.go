package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

func idOf(p *record.Plan) plan.ID      { return plan.ID{Epoch: p.Epoch, Slot: p.Slot} }
func acceptedIn(s record.Slot) plan.ID { return plan.ID{Epoch: s.Epoch, Slot: s.Slot} }

func (v *Verdict) checkDurability() {
	leaders := map[plan.Epoch]string{}
	for _, t := range v.run.takeovers {
		_, taken := leaders[t.Epoch]
		v.require(!taken && t.Epoch > t.FromEpoch, durability, "an epoch is new and has one leader",
			func() string { return fmt.Sprintf("%s took epoch %d at %.2f s", t.Node, t.Epoch, t.T) })
		leaders[t.Epoch] = t.Node
	}
	v.Measures["epochs"] = float64(len(leaders))

	v.acked = map[plan.ID]*record.Plan{}
	for i := range v.run.plans {
		p := &v.run.plans[i]
		v.require(leaders[p.Epoch] == p.Node && v.acked[idOf(p)] == nil && p.Digest != "", durability, "a slot has one plan, by the epoch's leader",
			func() string { return fmt.Sprintf("%s made plan %v at %.2f s", p.Node, idOf(p), p.T) })
		v.acked[idOf(p)] = p
	}
	for _, t := range v.run.takeovers {
		found := plan.ID{Epoch: t.FromEpoch, Slot: t.FromSlot}
		for i := range v.run.plans {
			p := &v.run.plans[i]
			say := func() string {
				return fmt.Sprintf("%s began epoch %d at %.2f s from plan %v (%.8s), but %v (%.8s) was acknowledged", t.Node, t.Epoch, t.T, found, t.FromDigest, idOf(p), p.Digest)
			}
			v.require(p.Epoch >= t.Epoch || !found.Before(idOf(p)), durability, "an acknowledged plan survives", say)
			v.require(idOf(p) != found || p.Digest == t.FromDigest, durability, "a plan is read back as it was written", say)
		}
	}
}

func (v *Verdict) checkExpiry() {
	var ungranted tally
	for w, g := range v.played {
		if v.steady(w.Viewer, g.Requested) && v.majorityThrough(g.Requested-settleS, g.Requested) {
			ungranted.add(g.Epoch == 0)
		}
		if g.Rung == 0 {
			continue
		}
		say := g.String
		p := v.acked[g.grant()]
		v.require(p != nil && g.Rung <= g.GrantedRung, expiry, "a segment is within its grant", say)
		v.require(p == nil || g.Requested >= p.T-skewS && g.Requested <= p.T+4*slotS+skewS, expiry, "a grant holds for 4 slots from its plan", say)
	}
	v.Measures["ungranted"] = ungranted.share()
}

// wholePlan is one of the plans that the leader and the edges wrote out in full. A viewer who is between two edges may have a grant from each.
type wholePlan struct {
	grants map[plan.ViewerID][]record.Grant
	load   map[string]plan.Kbps
}

func total(g record.Grant) (sum plan.Kbps) {
	for _, kbps := range g.SplitKbps {
		sum += kbps
	}
	return sum
}

// checkWholePlans holds what links and viewers said of their grants against what the leader and the edges wrote.
func (v *Verdict) checkWholePlans() {
	whole, lines := map[plan.ID]wholePlan{}, map[plan.ID][]record.Grants{}
	for _, line := range v.run.grants {
		id := plan.ID{Epoch: line.Epoch, Slot: line.Slot}
		lines[id] = append(lines[id], line)
	}
	for _, line := range v.run.grants {
		if id := (plan.ID{Epoch: line.Epoch, Slot: line.Slot}); whole[id].load == nil {
			whole[id] = v.checkWholePlan(id, lines[id])
		}
	}
	v.require(len(v.acked) > 0 && len(whole) >= len(v.acked)/20, fairPlay, "one plan in ten is written out whole",
		func() string { return fmt.Sprintf("%d of %d were", len(whole), len(v.acked)) })

	// Edges that share a link each count their own grants, so its load is owed once for them all: for as long as any stayed on the plan.
	type booking struct {
		plan       plan.ID
		link, edge string
		shard      int
	}
	stayed, owed := map[booking]int{}, map[booking]int{}
	var planned, counted plan.Kbps
	for _, s := range v.run.slots {
		// A link that no plan can reach goes on naming its last, and rightly counts none of its grants once they have expired.
		acked := v.acked[acceptedIn(s)]
		if p, ok := whole[acceptedIn(s)]; ok && (acked == nil || s.T <= acked.T+4*slotS || v.plansReach(s.Link, s.T)) {
			shards := s.Shards // the edges of a link with several may stay on a plan for different times
			if shards == nil {
				shards = []record.ShardSlot{{Of: 1}}
			}
			for _, shard := range shards {
				own, all := booking{acceptedIn(s), s.Link, s.Edge, shard.Shard}, booking{acceptedIn(s), s.Link, "", shard.Shard}
				if stayed[own]++; stayed[own] > owed[all] {
					owed[all]++
					planned += p.load[s.Link] / plan.Kbps(max(1, shard.Of))
				}
			}
			counted += s.GrantedKbps
		}
	}
	v.require(counted*5 >= planned*4, capacity, "links count the grants of the plans that they accept",
		func() string { return fmt.Sprintf("they counted %d of %d kbit/s", counted, planned) })

	var followed, bytes float64
	for _, g := range v.played {
		p, ok := whole[g.grant()]
		if !ok {
			continue
		}
		var grant record.Grant
		if own := p.grants[g.Viewer]; len(own) > 0 {
			grant = own[max(0, slices.IndexFunc(own, func(grant record.Grant) bool { return grant.Rung == g.GrantedRung }))]
		}
		v.require(g.GrantedRung == grant.Rung, expiry, "the grant in hand is the plan's",
			func() string { return fmt.Sprintf("%v; the plan gave rung %d", g, grant.Rung) })
		bytes += float64(g.Bytes)
		for link, kept := range g.Links {
			followed += min(float64(kept), float64(g.Bytes)*over(int(grant.SplitKbps[link]), int(total(grant))))
		}
	}
	v.Measures["split_followed"] = over(followed, bytes)
}

func (v *Verdict) checkWholePlan(id plan.ID, lines []record.Grants) wholePlan {
	acked := v.acked[id]
	p := wholePlan{map[plan.ViewerID][]record.Grant{}, map[string]plan.Kbps{}}
	for _, line := range lines {
		for _, g := range line.Grants {
			p.grants[g.Viewer] = append(p.grants[g.Viewer], g)
			for link, kbps := range g.SplitKbps {
				p.load[link] += kbps
			}
			v.checkSplit(id, cmp.Or(acked, &record.Plan{}).T, g)
		}
	}
	for link, kbps := range p.load {
		if link == unlocated && v.s.HasRadios() {
			continue
		}
		v.require(acked != nil && kbps <= v.peakRate(link, acked.T-4*slotS, acked.T, true) && kbps <= v.latelyDeclared(link, acked.T),
			capacity, "a plan fits its links",
			func() string { return fmt.Sprintf("plan %v puts %d kbit/s on %s", id, kbps, link) })
	}
	return p
}

func (v *Verdict) measurePlans() {
	reached := map[plan.ID]bool{}
	for _, s := range v.run.slots {
		reached[acceptedIn(s)] = true
	}
	lastMs := map[plan.ID]float64{} // from the start of a plan's solve until the last link that got it had its grants
	for _, a := range v.run.accepted {
		id := plan.ID{Epoch: a.Epoch, Slot: a.Slot}
		lastMs[id] = max(lastMs[id], a.AgeMs)
	}
	var solves, deliveries []float64
	reports, marks := 0, []float64{0}
	for _, p := range v.run.plans {
		if p.T < 0 || p.T > v.s.DurationS {
			continue
		}
		solves, reports = append(solves, p.SolveMs), reports+p.Reports
		if reached[idOf(&p)] {
			marks = append(marks, p.T)
		}
		if ms, known := lastMs[idOf(&p)]; known {
			deliveries = append(deliveries, ms)
		}
	}
	marks = append(marks, v.s.DurationS)
	gap := 0.0
	for i, to := range marks[1:] {
		if v.majorityThrough(marks[i], to) {
			gap = max(gap, to-marks[i])
		}
	}
	v.Measures["plan_gap_max_s"] = gap
	v.Measures["last_link_p99_ms"] = quantile(deliveries, 0.99)
	v.Measures["solve_p99_ms"] = quantile(solves, 0.99)
	v.Measures["reports_per_slot"] = over(float64(reports)*slotS, v.viewedS)
}
