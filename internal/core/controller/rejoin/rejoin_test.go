package rejoin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var three = []string{"a", "b", "c"}

// holding is a replica whose log ends with the plan of this slot. Slot 0 is an empty disk.
func holding(name string, slot uint64) Standing {
	if slot == 0 {
		return Standing{Name: name}
	}
	return Standing{Name: name, Log: Log{Cluster: "x", Term: 2 + slot/100, Index: 10 + slot, Plan: plan.ID{Epoch: 1, Slot: slot}}}
}

func vouching(slot uint64) Witness {
	return Witness{Accepted: holding("", slot).Log.Plan, Heard: 60, Listed: 60}
}

func TestDecisions(t *testing.T) {
	marked := func(name string, mark Mark) Standing { return Standing{Name: name, Mark: mark} }
	founder := Standing{Name: "a", Mark: First, Log: Log{Cluster: "x", Term: 1, Index: 3}}
	lost := Standing{Name: "a", Log: Log{Cluster: "lost", Term: 99, Index: 9999, Plan: plan.ID{Epoch: 1, Slot: 5}}}
	for _, c := range []struct {
		name    string
		present []Standing // the first decides
		links   Witness
		want    string
	}{
		{"a kept disk beside a running majority", []Standing{holding("a", 9), {Name: "b", Led: true}, {Name: "c", Led: true, Leads: true}}, vouching(9), "rejoin c"},
		{"a leader out of reach", []Standing{holding("a", 9), {Name: "b", Led: true}}, vouching(9), "wait b follows"},
		{"alone", []Standing{holding("a", 9)}, vouching(9), "wait only 1 of 3"},
		{"the best of a majority", []Standing{holding("a", 9), holding("b", 8)}, vouching(9), "resume []"},
		{"the other of a majority", []Standing{holding("b", 8), holding("a", 9)}, vouching(9), "resume [a]"},
		{"a majority that lacks a plan", []Standing{holding("a", 1), holding("b", 8)}, vouching(9), "wait a link has accepted plan 1.9"},
		{"a majority with no links to vouch", []Standing{holding("a", 9), holding("b", 9)}, Witness{Listed: 60, Patient: true}, "wait there is no answer from c"},
		{"all present, with no links", []Standing{holding("a", 1), holding("b", 8), holding("c", 9)}, Witness{Listed: 60, Patient: true}, "resume [c]"},
		{"all present, and all old", []Standing{holding("a", 1), holding("b", 1), holding("c", 1)}, vouching(9), "wait a link has accepted"},
		{"an empty disk", []Standing{holding("a", 0), holding("b", 9), holding("c", 9)}, vouching(9), "wait this disk has no log"},
		{"a disk of a lost cluster", []Standing{lost, holding("b", 9), holding("c", 9)}, vouching(9), "wait this disk has no log"},
		{"beside a disk of a lost cluster", []Standing{holding("b", 9), lost, holding("c", 9)}, vouching(9), "resume []"},
		{"all empty", []Standing{holding("a", 0), holding("b", 0), holding("c", 0)}, vouching(0), "wait no controller"},
		{"a new venue", []Standing{marked("a", First), marked("b", First), marked("c", First)}, vouching(0), "found "},
		{"its second controller", []Standing{marked("b", First), marked("a", First), marked("c", First)}, vouching(0), "wait waiting for a"},
		{"once the first has begun", []Standing{marked("b", First), founder, marked("c", First)}, vouching(0), "found x"},
		{"marks on a majority only", []Standing{marked("a", First), marked("b", First)}, vouching(0), "wait founding the cluster needs every"},
		{"an old mark beside a log", []Standing{marked("a", First), marked("b", First), holding("c", 9)}, vouching(0), "wait this disk has no log"},
		{"old marks on all", []Standing{marked("a", First), marked("b", First), marked("c", First)}, vouching(9), "wait a link has accepted"},
		{"the operator's word", []Standing{marked("a", Again), marked("b", Again), marked("c", Again)}, vouching(9), "found "},
	} {
		d := Decide(c.present[0], three, c.present, c.links)
		got := []string{Wait: "wait " + d.Why, Rejoin: "rejoin " + d.Through, Resume: fmt.Sprint("resume ", d.Trusted), Found: "found " + d.Cluster}[d.Action]
		if !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

// Each replica may see any of the others, so they need not agree on who is present. Whatever their disks hold, one
// that lacks the plan that a link accepted must talk only to replicas that have it, which will not vote for it.
func TestNoReplicaWithoutThePlanCanBeElected(t *testing.T) {
	five, slots := []string{"a", "b", "c", "d", "e"}, []uint64{0, 1, 150, 151}
	const accepted = 150
	resumed := 0
	for disks := range 4 * 4 * 4 * 4 * 4 {
		slotOf := func(name string) uint64 { return slots[disks>>(2*slices.Index(five, name))&3] }
		for seen := 1; seen < 1<<5; seen += 2 {
			var present []Standing
			for i, name := range five {
				if seen>>i&1 == 1 {
					present = append(present, holding(name, slotOf(name)))
				}
			}
			d := Decide(present[0], five, present, vouching(accepted))
			if d.Action == Wait {
				continue
			}
			resumed++
			lacking := func(name string) bool { return slotOf(name) < accepted }
			if d.Action != Resume || lacking("a") && (len(d.Trusted) == 0 || slices.ContainsFunc(d.Trusted, lacking)) {
				t.Fatalf("%+v decides %+v", present, d)
			}
		}
	}
	if resumed == 0 {
		t.Error("nobody ever resumes")
	}
}
