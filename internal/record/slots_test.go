package record

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

func TestAnEdgeWritesOneSlotForItsShardsOnceEveryWorkerHasEndedIt(t *testing.T) {
	var text bytes.Buffer
	var slots Slots
	to := NewWriter(&text)
	shard := func(i int) topology.Link { return topology.Link{Kbps: 1000, Shard: topology.Shard{Index: i, Count: 3}} }
	slots.Write(to, shard(0), Slot{T: 1, Link: "cellular", Epoch: 2, Slot: 9, DeclaredKbps: 900, GrantedKbps: 800, SentBytes: 5})
	slots.Passed(to, "quick", 2, 1)
	slots.Passed(to, "late", 2, 0.5)
	slots.Write(to, shard(0), Slot{T: 1.5, Link: "cellular", SentBytes: 100})
	slots.Passed(to, "quick", 2, 1.5)
	if text.Len() > 0 {
		t.Fatalf("written too soon: %s", &text)
	}
	slots.Write(to, shard(2), Slot{T: 1, Link: "cellular", Epoch: 2, Slot: 8, DeclaredKbps: 400, GrantedKbps: 300, SentBytes: 7})
	slots.Passed(to, "late", 2, 1)
	var sum Slot
	if err := json.Unmarshal(text.Bytes(), &sum); err != nil {
		t.Fatalf("%v: %s", err, &text)
	}
	if sum.T != 1 || sum.Slot != 9 || sum.DeclaredKbps != 900+1000+400 || sum.GrantedKbps != 1100 || sum.SentBytes != 12 || len(sum.Shards) != 2 || sum.Shards[1].Slot.Slot != 8 {
		t.Errorf("got %s", &text)
	}
}

func TestTheSlotInWhichARateFallsDeclaresTheOldOneForAllShards(t *testing.T) {
	var text bytes.Buffer
	var slots Slots
	to := NewWriter(&text)
	for i, c := range []struct{ told, declared, want plan.Kbps }{{1000, 900, 2900}, {500, 900, 2900}, {500, 450, 1450}} {
		end := float64(1+i) / 2
		slots.Write(to, topology.Link{Kbps: c.told, Shard: topology.Shard{Count: 3}}, Slot{T: end, DeclaredKbps: c.declared})
		slots.Passed(to, 0, 1, end)
		var sum Slot
		if err := json.NewDecoder(&text).Decode(&sum); err != nil || sum.DeclaredKbps != c.want {
			t.Errorf("slot %d declares %d, want %d: %v", i, sum.DeclaredKbps, c.want, err)
		}
	}
}

func TestASumGoesBackOnlyIfItsNewestShardDoes(t *testing.T) {
	var text bytes.Buffer
	var slots Slots
	to := NewWriter(&text)
	for i, c := range []struct {
		shard       int
		epoch, want plan.Epoch
	}{{0, 5, 5}, {1, 3, 5}, {0, 4, 4}} {
		end := float64(1+i) / 2
		slots.Write(to, topology.Link{Shard: topology.Shard{Index: c.shard, Count: 2}}, Slot{T: end, Epoch: c.epoch})
		slots.Passed(to, 0, 1, end)
		var sum Slot
		if err := json.NewDecoder(&text).Decode(&sum); err != nil || sum.Epoch != c.want {
			t.Errorf("slot %d has the epoch %d, want %d: %v", i, sum.Epoch, c.want, err)
		}
	}
}
