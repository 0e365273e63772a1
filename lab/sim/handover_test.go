package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

// Two or three edges share the links, so every fault of an edge, and many of the controllers', has links change hands.
//
//suite:test full
func TestNoHandoverBooksALinkTwice(t *testing.T) {
	sum := seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (tally, error) {
		p := runStormOn(2+int(seed%2), seed, story)
		return p.tally, p.broken
	}, tally.plus)
	if *count >= 10 && (sum.handovers < 2**count || sum.granted*10 < sum.segments) {
		t.Errorf("too little happened for the checks to mean much: %+v", sum)
	}
}

// Operators drain one edge after another, and most final plans meet a fault of the leader, the old sender or the new.
//
//suite:test full
func TestNoHandoverThatIsStruckHalfwayBooksALinkTwice(t *testing.T) {
	struck := seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (struck int, _ error) {
		p := runStormOn(2+int(seed%2), seed, story, func(w *world) { w.strikeMoves(plan.ID{}, &struck) })
		return struck, p.broken
	}, func(a, b int) int { return a + b })
	if t.Logf("%d final plans were struck", struck); *count >= 10 && struck < *count {
		t.Error("that is too few for the checks to mean much")
	}
}

func (w *world) strikeMoves(seen plan.ID, struck *int) {
	leader, newest, stormy := w.processes[w.store.newest.head.Leader], w.store.newest.plan, w.Now+plan.Slot < w.storm.until
	for _, c := range w.controllers {
		if c.placer != nil {
			if c.placer.Drained = nil; stormy {
				c.placer.Drained = []plan.EdgeID{plan.EdgeID(int(w.Now/(2*time.Second)) % len(w.edges))}
			}
		}
	}
	if !stormy {
		return
	}
	if i := slices.IndexFunc(newest.Senders, func(s plan.Sender) bool { return s.Stage == plan.Final }); i >= 0 && newest.ID != seen && w.mishap(0.7) {
		victim := []*process{leader, &w.edges[newest.Senders[i].Edge].process, &w.edges[newest.Senders[i].Backup].process}[w.random.IntN(3)]
		fault := []scenario.Event{{Do: scenario.Kill}, {Do: scenario.Pause}, {Do: scenario.Cut, From: scenario.FromControllers}}[w.random.IntN(3)]
		w.After(w.between(0, plan.Slot), func() {
			lasts := min(w.between(10*ms, plan.GrantLife), w.storm.until-w.Now)
			fault.ForS = lasts.Seconds()
			w.After(lasts, w.apply(fault, victim))
			*struck++
		})
	}
	w.After(10*ms, func() { w.strikeMoves(newest.ID, struck) })
}

func TestEveryMutantOfTheHandoverIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	const core = "../../internal/core/"
	const handover = core + "controller/placement/handover.go"
	for _, m := range []struct{ name, file, rule, without string }{
		{"no wait", handover, "!h.over(now, next.Edge, in.Edges)", "false"},
		{"a wait that is a slot short", handover, "hs.datedBy + expiry(plan.Steady)", "hs.datedBy + expiry(plan.Steady) - plan.Slot"},
		{"a silent edge is taken for dead", handover, "edge != to &&", "edge != to && edges[edge].Alive &&"},
		{"any plan counts as a release", handover, "edges[edge].Accepted.Before(h.since)", "edges[edge].Accepted.Epoch == 0"},
		{"a new leader ends a handover at once", handover, "onAnyClock(cmp.Or(", "0 * onAnyClock(cmp.Or("},
		{"a new leader is told of too short a wait", handover, "h.expiresAt - now", "(h.expiresAt - now) / 4"},
		{"final grants need not be accepted", handover, "in.Edges[last.Edge].Accepted == in.LastPlan", "true"},
		{"final grants need not have ended", handover, "now >= hs.datedBy+expiry(plan.Final)", "now > 0"},
		{"final grants last as long as others", core + "link/admission/handover.go", "sender.Stage.GrantLife()", "plan.Steady.GrantLife()"},
		{"grants are dated from the claim", core + "controller/placement/placement.go", "max(p.handovers.datedBy, dated)", "min(p.handovers.datedBy, dated)"},
		{"an edge that lets a link go keeps its grants", core + "link/control.go", "	l.Turn(now)\n	l.admission.Follow(", "	if table.Withheld { return }; l.Turn(now)\n	l.admission.Follow("},
	} {
		t.Run(m.name, func(t *testing.T) {
			mutant.MustFail(t, m.file, m.rule, m.without, "promise 1: booked twice", "NoHandover", 500)
		})
	}
}
