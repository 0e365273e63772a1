package controller_test

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/witness"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// layout has the names of the nodes on each machine.
type layout [][]string

var (
	ownMachines  = layout{{"c0"}, {"c1"}, {"c2"}, {"o0"}, {"o1"}}
	threeServers = layout{{"c0", "o0"}, {"c1", "o1"}, {"c2"}, {venue.EncoderName}}
)

func isController(name string) bool { return name[0] == 'c' }

// hall gives each machine a loopback address of its own, and starts all nodes but the controllers.
func (l layout) hall(t testing.TB, links, viewers int, edits ...func(*venue.Venue)) *hall {
	nodes := slices.Concat(l...)
	others := slices.DeleteFunc(slices.Clone(nodes), isController)
	place := func(v *venue.Venue) {
		v.Origins, v.WitnessPort = nil, int(netip.MustParseAddrPort(freeport.Address(t)).Port())
		for i, machine := range l {
			host := fmt.Sprint("127.0.0.", 10+i)
			for _, name := range machine {
				switch address := host + venue.PortOf(freeport.Address(t)); {
				case isController(name):
					v.Controllers[name[1]-'0'].Address = address
				case name == venue.EncoderName:
					v.Feeds = []venue.Feed{{Name: "main", Host: host, Source: "pattern"}}
				default:
					v.Origins = append(v.Origins, venue.Origin{Name: name, Address: address})
				}
			}
		}
	}
	h := newHall(t, len(nodes)-len(others), links, viewers, append(edits, withConsoles(t), place)...)
	h.switchOn(others...)
	return h
}

// switchOn runs origins and encoders in this process. An encoder films nothing.
func (h *hall) switchOn(names ...string) {
	for _, name := range names {
		if isController(name) {
			h.start(name)
			continue
		}
		role := origin.Run
		if name == venue.EncoderName {
			role = func(ctx context.Context, _ *node.Node) error { <-ctx.Done(); return nil }
		}
		n, err := node.Open(filepath.Join(h.dir, name), "")
		h.must(err)
		ctx, cancel := context.WithCancel(h.t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = n.Run(ctx, witness.Beside(role)) })
		h.embedded[name] = func() { cancel(); running.Wait() }
		h.t.Cleanup(h.embedded[name])
	}
}

func (h *hall) switchOff(names ...string) {
	for _, name := range names {
		if isController(name) {
			h.kill(name)
		} else {
			h.embedded[name]()
		}
	}
}

func TestADrainIsTakenWithAnyOneMachineDown(t *testing.T) {
	t.Parallel()
	for name, machines := range map[string]layout{
		"a machine each":   ownMachines,
		"three servers":    threeServers,
		"and no fourth":    threeServers[:3],
		"one origin":       ownMachines[:4],
		"five controllers": {{"c0", "o0"}, {"c1", "o1"}, {"c2"}, {"c3"}, {"c4"}},
		"external etcd":    threeServers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := machines.hall(t, 3, 30)
			if name == "external etcd" {
				h.useExternalEtcd()
			}
			h.open()
			for i, machine := range machines {
				h.switchOff(machine...)
				confirmDrain(h, "L1", i%2 == 0)
				h.await("a plan has the wish", func() bool { return h.links[1].state().draining == (i%2 == 0) })
				h.switchOn(machine...)
				h.awaitReady(h.names()...)
			}
		})
	}
}

// One link is drained and another used again while c2 is down. Then c1's server fails for good, and c0's is put back with its origin.
// Only the encoder's machine still knows of either wish.
func TestARestoredServerLosesNoDrainAndNoUndo(t *testing.T) {
	t.Parallel()
	h := threeServers.hall(t, 3, 30).open()
	confirmDrain(h, "L2", true)
	putBack(h, func() {
		confirmDrain(h, "L1", true)
		confirmDrain(h, "L2", false)
		h.switchOff("o0", "o1")
		h.wipe("o0")
		h.switchOn("o0")
	}, sameClocks)
	h.await("plans have both wishes", func() bool { return h.links[1].state().draining && !h.links[2].state().draining })
	newConsoleAPI(h).wantDrains(h.names(awayOne), "L1")

	h.switchOff(venue.EncoderName)
	if s, _ := newConsoleAPI(h).status(oldOne); len(s.drains) > 0 {
		t.Errorf("with two of four witnesses, the status gives the drains %v", s.drains)
	}
	if err := newOperator(h).Drain(t.Context(), "L0", true); !strings.Contains(fmt.Sprint(err), "the witness encoder") {
		t.Errorf("with two of four witnesses, a drain ends with %v", err)
	}
	h.awaitPlans()
}

// With o0 down and a standby paused, no write quorum answers, so every plan must wait its 100 ms. The last plan of all must reach the other
// witnesses too, with no later one to stand in for it. Slowness breaks neither.
func TestEachPlanIsToldToTheWitnessesBeforeItIsSent(t *testing.T) {
	t.Parallel()
	h := ownMachines.hall(t, 3, 30).open()
	h.switchOff("o0")
	h.pause(h.names(h.leader())[0])
	since := record.Seconds(time.Now())
	for range 4 {
		h.awaitPlans()
	}
	for _, l := range h.links {
		l.stop()
	}
	plans := slices.DeleteFunc(records[record.Plan](h), func(p record.Plan) bool { return p.T-p.CommitMs/1000 < since })
	if len(plans) == 0 || slices.ContainsFunc(plans, func(p record.Plan) bool { return p.CommitMs < 100 }) {
		t.Errorf("some plan did not wait for the witnesses: %+v", plans)
	}
	asker, err := node.Open(h.Dir("c0"), "")
	h.must(err)
	panel := witness.NewPanel(asker)
	defer panel.Close()
	h.await("o1 has every plan that was sent", func() bool {
		kept := panel.NewestPlans(t.Context())["o1"]
		return !slices.ContainsFunc(records[record.Plan](h), func(p record.Plan) bool { return kept.Before(plan.ID{Epoch: p.Epoch, Slot: p.Slot}) })
	})
}

// The time of `kestrel drain`, which reads the version and then writes.
func BenchmarkDrain(b *testing.B) {
	for name, machines := range map[string]layout{"no witness": threeServers[:3], "four": threeServers, "five": ownMachines} {
		b.Run(name, func(b *testing.B) {
			h := machines.hall(b, 3, 30).open()
			client := newOperator(h)
			for b.Loop() {
				h.must(client.Drain(b.Context(), "L1", true))
			}
		})
	}
}
