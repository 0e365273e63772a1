package controller_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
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

// awaitConfirmed returns once the status shows no change and no plan that is not.
func (h *hall) awaitConfirmed() {
	h.t.Helper()
	client := newOperator(h)
	var said string
	h.await("all is confirmed", func() bool {
		s, err := client.Status(h.t.Context())
		if now := fmt.Sprintf("leader %q, drains %q, changes %q, plans %v: %v", s.Leader, s.DrainsUnknown, s.Unconfirmed, s.Slot.Unconfirmed, err); now != said {
			said = now
			h.t.Log("unconfirmed?", now)
		}
		return err == nil && s.Leader != "" && s.DrainsUnknown == "" && s.Unconfirmed == "" && !s.Slot.Unconfirmed
	})
}

//suite:test cores=4 takes=90s -test.parallel=1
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
				if len(machines) < register.AmpleMachines {
					storeDrain(h, "L1", i%2 == 0)
				} else {
					confirmDrain(h, "L1", i%2 == 0)
				}
				h.await("a plan has it", func() bool { return h.links[1].state().draining == (i%2 == 0) })
				h.switchOn(machine...)
				h.awaitReady(h.names()...)
				h.awaitConfirmed()
			}
		})
	}
}

// One link is drained and another used again while c2 is down. Then c1's server fails for good, and c0's is put back with its origin.
// Only the encoder's machine still knows of either change.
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
	h.await("plans have both changes", func() bool { return h.links[1].state().draining && !h.links[2].state().draining })
	newConsoleAPI(h).wantDrains(h.names(awayOne), "L1")

	h.switchOff(venue.EncoderName)
	if s, _ := newConsoleAPI(h).status(oldOne); len(s.drains) > 0 {
		t.Errorf("with two of four witnesses, the status gives the drains %v", s.drains)
	}
	if why := storeDrain(h, "L0", true); !strings.Contains(why, "not yet confirmed") || !strings.Contains(why, "the witness encoder") {
		t.Errorf("with two of four witnesses, a drain is %s", why)
	}
	h.await("a plan has it", func() bool { return h.links[0].state().draining })
}

// c2's machine is away, so the drain is on the other two alone. Then c1's fails, and c0's is put back with its memory.
func TestThreeMachinesConfirmOnlyWhatASnapshotCannotLose(t *testing.T) {
	t.Parallel()
	h := threeServers[:3].hall(t, 3, 30).open()
	confirmDrain(h, "L2", true)
	putBack(h, func() {
		storeDrain(h, "L1", true)
		client := newOperator(h)
		h.await("the revocation is stored", func() bool {
			_, stored := errors.AsType[*operator.Unconfirmed](client.Revoke(t.Context(), 7, true))
			return stored
		})
		h.awaitTrouble("changes not yet confirmed", "the latest drains and revocations")
	}, sameClocks)
	h.awaitPlans()
	storeDrain(h, "L0", true)
	h.start(awayOne)
	h.awaitReady(h.names()...)
	h.awaitConfirmed()
	newConsoleAPI(h).wantDrains(h.names(), "L0", "L1", "L2")
	if all, err := newOperator(h).Revocations(t.Context()); len(all.List) != 1 || all.Unconfirmed != "" {
		t.Errorf("the revocations are %+v: %v", all, err)
	}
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
	for name, machines := range map[string]layout{"three": threeServers[:3], "four": threeServers, "five": ownMachines} {
		b.Run(name, func(b *testing.B) {
			h := machines.hall(b, 3, 30).open()
			client := newOperator(h)
			for b.Loop() {
				h.must(client.Drain(b.Context(), "L1", true))
			}
		})
	}
}
