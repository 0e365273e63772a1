package sim

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

// Four edges stand in two rooms, and each link has two or three senders. Besides a storm's other faults, a room fails as one.
//
//suite:test full
func TestSeveralSendersKeepToOneLinksRate(t *testing.T) {
	sum := seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (tally, error) {
		p := runStormIn(func(hall *scenario.Scenario) {
			hall.Edges, hall.Rooms = 4, [][]string{{"e0", "e1", "c0", "o0"}, {"e2", "e3", "c1", "o1"}}
			for i := range hall.Links {
				hall.Links[i].Senders = 2 + int(seed%2)
			}
		}, seed, story, (*world).strikeRoom)
		return p.tally, p.broken
	}, tally.plus)
	if *count >= 10 && (sum.handovers < 6**count || sum.sideBySide < 20**count || sum.granted*10 < sum.segments) {
		t.Errorf("too little happened for the checks to mean much: %+v", sum)
	}
}

func (w *world) strikeRoom() {
	w.After(w.between(w.storm.from, w.storm.until-time.Second), func() {
		lasts := min(w.between(100*ms, 6*time.Second), w.storm.until-w.Now)
		fault := []scenario.Event{{Do: scenario.Kill}, {Do: scenario.Pause}, {Do: scenario.Cut, From: scenario.FromAll}}[w.random.IntN(3)]
		fault.ForS = lasts.Seconds()
		for _, node := range w.scenario.Rooms[w.random.IntN(2)] {
			w.After(lasts, w.apply(fault, w.processes[node]))
		}
	})
}

func TestEveryMutantOfTheShardsIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	const core = "../../internal/core/"
	const shards, handover = core + "topology/shards.go", core + "controller/placement/handover.go"
	for _, m := range []struct{ name, file, rule, without, breach string }{
		{"each shard has the whole rate", shards, "l.Kbps/plan.Kbps(l.Senders)", "l.Kbps", "over the whole link"},
		{"a shard has a quarter too much", shards, "l.Kbps/plan.Kbps(l.Senders)", "l.Kbps*5/4/plan.Kbps(l.Senders)", "over the whole link"},
		{"an edge takes a shard for its link", core + "edge/worker.go", "s.Topology.Link(id)", "s.Topology.Link(id); listed.Kbps *= plan.Kbps(max(1, listed.Shard.Count))", "over the whole link"},
		{"only a link's first shard is fenced", handover, "!h.over(now, next.Edge, in.Edges)", "link.Shard.Index == 0 && !h.over(now, next.Edge, in.Edges)", "booked twice"},
		{"a shard goes by the first one's last sender", handover, "in.Last.Of(link.ID)", "in.Last.Of(link.Shard.Of)", "booked twice"},
		{"a room's grants end with its silence", handover, "edge != to &&", "edge != to && edges[edge].Alive &&", "booked twice"},
	} {
		t.Run(m.name, func(t *testing.T) {
			mutant.MustFail(t, m.file, m.rule, m.without, "promise 1: "+m.breach, "SeveralSenders", 300)
		})
	}
}
