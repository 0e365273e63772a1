package judge

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// inShards is the run on edges with L0 in two shards, as an edge would record it. change may edit a shard's slot, or leave it out.
// Epoch 2 begins at 5.5 s.
func inShards(t *testing.T, change func(shard int, s *record.Slot) (written bool)) *Run {
	r := onEdges(t)
	edges := map[string]*record.Slots{"e0": {}, "e1": {}}
	for i, whole := range r.slots {
		if whole.Link != "L0" {
			continue
		}
		var text bytes.Buffer
		to := record.NewWriter(&text)
		for shard := range 2 {
			half := whole
			half.DeclaredKbps, half.GrantedKbps, half.SentBytes = whole.DeclaredKbps/2, whole.GrantedKbps/2, whole.SentBytes*2/3
			if change(shard, &half) {
				edges[whole.Edge].Write(to, topology.Link{Kbps: 475, Shard: topology.Shard{Index: shard, Count: 2}}, half)
			}
		}
		edges[whole.Edge].Passed(to, 0, 1, whole.T)
		r.slots[i] = record.Slot{}
		if err := json.Unmarshal(text.Bytes(), &r.slots[i]); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func TestAShardMayLagBehindOneThatIsIdle(t *testing.T) {
	r := inShards(t, func(shard int, s *record.Slot) bool {
		if shard == 1 && s.Epoch == 2 && s.T < 8 {
			s.Epoch, s.Slot = 1, 10
		}
		return shard == 1 || s.T < 6.5 || s.T > 7.5
	})
	if v := r.Judge(); !v.Held() {
		t.Errorf("%+v", v.Promises)
	}
}

func TestEachShardIsHeldToItsOwnEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		rule  string
		alone bool
		plan  plan.ID
	}{
		"beside one that is ahead": {"epoch never goes back", false, plan.ID{Epoch: 1, Slot: 9}},
		"beside one that is idle":  {"epoch never goes back", true, plan.ID{Epoch: 1, Slot: 9}},
		"on a plan of nobody's":    {"only acknowledged plans", false, plan.ID{Epoch: 2, Slot: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			r := inShards(t, func(shard int, s *record.Slot) bool {
				struck := s.T > 12 && s.T < 12.5
				if struck && shard == 1 {
					s.Epoch, s.Slot = c.plan.Epoch, c.plan.Slot
				}
				return !struck || shard == 1 || !c.alone
			})
			wantBreach(t, r.Judge(), capacity, c.rule)
		})
	}
}
