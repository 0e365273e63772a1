package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// strikeAll applies the faults of the nodes that run here, each on time, and undoes them.
func (h *Hall) strikeAll(ctx context.Context, clock cue.Clock) {
	var striking sync.WaitGroup
	defer striking.Wait()
	lastFault := map[string]chan struct{}{} // closed once it has been undone
	strickenUntil, cameBackS := map[string]float64{}, time.Since(clock.Zero).Seconds()
	for _, i := range h.Scenario.Faults() {
		e := h.Scenario.Events[i]
		missed := h.late && e.AtS < cameBackS
		if missed || h.Scenario.IsController(e.Node) && !h.runsAController() {
			continue
		}
		if h.isPowerCut(e) {
			name, _ := h.awaitVictim(ctx, clock, e)
			strickenUntil[name] = e.EndS()
			continue
		}
		if !clock.Reach(ctx, e.AtS) {
			return
		}
		name, ok := h.resolve(ctx, e.Node, func(name string) bool { return strickenUntil[name] <= e.AtS })
		if !ok {
			h.fail(fmt.Errorf("event %d: no healthy controller could be the %s", i, e.Node))
			continue
		}
		strickenUntil[name] = e.EndS()
		if _, isLink := h.Scenario.LinkID(name); isLink && h.Scenario.Edges > 0 || h.nodes[name] != nil {
			earlier, over := lastFault[name], make(chan struct{})
			lastFault[name] = over
			striking.Go(func() {
				defer close(over)
				if earlier != nil {
					<-earlier
				}
				if err := h.strike(ctx, clock, i, name); err != nil {
					h.fail(fmt.Errorf("event %d, %s of %s: %w", i, e.Do, name, err))
				}
			})
		}
	}
}

func (h *Hall) runsAController() bool {
	return slices.ContainsFunc(h.everyActor(), func(a *actor) bool { return a.role == string(trust.Controller) })
}

// resolve finds the node that an event names. In an election it waits a moment for the winner, and then takes any
// healthy controller.
func (h *Hall) resolve(ctx context.Context, name string, healthy func(string) bool) (string, bool) {
	if name != scenario.Leader && name != scenario.Follower {
		return name, true
	}
	leader, led := h.Leader()
	for began := time.Now(); name == scenario.Leader && time.Since(began) < 800*time.Millisecond; leader, led = h.Leader() {
		if led && healthy(leader) {
			return leader, true
		}
		if !sleep.For(ctx, 20*time.Millisecond) {
			break
		}
	}
	for _, c := range h.Venue.Controllers {
		if healthy(c.Name) && !(led && c.Name == leader) {
			return c.Name, true
		}
	}
	return "", false
}

func (h *Hall) strike(ctx context.Context, clock cue.Clock, index int, name string) error {
	e := h.Scenario.Events[index]
	began := time.Now()
	undo, err := h.apply(ctx, e, name)
	if err != nil {
		return err
	}
	h.records.Write(record.Fault{T: h.records.Seconds(began), Event: index, Node: name})
	fmt.Fprintf(h.Progress, "%6.1f s  %s %s\n", e.AtS, e.Do, name)
	if e.EndS() >= h.Scenario.DurationS || !clock.Reach(ctx, e.EndS()) {
		return nil
	}
	return undo()
}

func (h *Hall) apply(ctx context.Context, e scenario.Event, name string) (undo func() error, err error) {
	switch a := h.nodes[name]; e.Do {
	case scenario.Kill:
		a.kill()
		return a.start, h.swapDisk(a.name, e.Disk)
	case scenario.Pause:
		a.signal(syscall.SIGSTOP)
		return func() error { a.signal(syscall.SIGCONT); return nil }, nil
	case scenario.Starve:
		return starve(ctx, e.Percent, a.signal), nil
	case scenario.Corrupt:
		if h.Rival != nil { // its players would not notice; it is spared that, and only loses the edge
			return h.cutFromPhones(name)
		}
		return func() error { return nil }, nil // the crowd does it: see corruptEvents
	case scenario.Cut:
		return h.cut(a.name, e.From)
	case scenario.Busy:
		return h.disturbRadio(e), nil
	default:
		return h.changeRate(name, e)
	}
}

// starve lets a process run for a percentage of each period, until it is undone or ctx ends.
func starve(ctx context.Context, percent float64, signal func(syscall.Signal)) (undo func() error) {
	ctx, end := context.WithCancel(ctx)
	runs := time.Duration(float64(scenario.StarvePeriod) * percent / 100)
	var starving sync.WaitGroup
	starving.Go(func() {
		periods := time.NewTicker(scenario.StarvePeriod)
		defer periods.Stop()
		for sleep.For(ctx, runs) {
			signal(syscall.SIGSTOP)
			select {
			case <-periods.C:
			case <-ctx.Done():
			}
			signal(syscall.SIGCONT)
		}
	})
	return func() error {
		end()
		starving.Wait()
		return nil
	}
}

var errUnshaped = errors.New("a hall on loopback has no wires")

func (h *Hall) changeRate(name string, e scenario.Event) (undo func() error, err error) {
	link, _ := h.Venue.Link(name)
	var restore func() error
	switch wire := h.site.wires[name]; {
	case h.site.radios[name] != nil:
		restore = h.disturbRadio(e)
	case wire == nil:
		err = errUnshaped
	case e.Kbps == 0:
		restore, err = wire.Silence()
	default:
		restore, err = func() error { return wire.SetRate(link.Kbps) }, wire.SetRate(e.Kbps)
	}
	if err != nil || e.Silent || h.Rival != nil {
		return restore, err
	}
	return func() error { return errors.Join(restore(), h.tellRate(link.ID, link.Kbps)) }, h.tellRate(link.ID, e.Kbps)
}

// tellRate does what an operator would: it edits the venue file of each edge that may send on the link, and has it read again.
func (h *Hall) tellRate(link plan.LinkID, kbps plan.Kbps) error {
	h.telling.Lock()
	defer h.telling.Unlock()
	if h.told == nil {
		h.told = slices.Clone(h.Venue.Links)
	}
	told := *h.Venue
	told.Links, h.told[link].Kbps = h.told, kbps
	for _, edge := range told.Topology().Link(link).Edges {
		name := h.Scenario.EdgeNames()[edge]
		if err := told.Save(filepath.Join(h.Folder(name), node.VenueFile)); err != nil {
			return err
		}
		h.nodes[name].signal(syscall.SIGHUP)
	}
	return nil
}

func (h *Hall) cut(name, from string) (undo func() error, err error) {
	p := h.site.places[name]
	if p.uplink == nil {
		return nil, errUnshaped
	}
	restore, err := p.uplink.Drop(h.trafficBetween(name, from))
	if err != nil || from != scenario.FromAll {
		return restore, err
	}
	restoreWire, err := h.cutFromPhones(name)
	return func() error { return errors.Join(restore(), restoreWire()) }, err
}

// cutFromPhones does nothing to a node that has none.
func (h *Hall) cutFromPhones(name string) (undo func() error, err error) {
	switch p, wire := h.site.places[name], h.site.wires[name]; {
	case wire != nil:
		return wire.Cut()
	case p.emulated != nil:
		return p.emulated.CutFromPhones(p.ports.front)
	}
	return func() error { return nil }, nil
}

func (h *Hall) trafficBetween(name, from string) (t emulate.Traffic) {
	if p := h.site.places[name]; p.shared {
		h.note(fmt.Sprintf("%s shared its machine, so cutting it from %s left the connections that it had opened itself", name, from))
		if from == scenario.FromAll || from == scenario.FromLinks {
			t.Ports = append(t.Ports, p.ports.main)
		}
		if from == scenario.FromAll || from == scenario.FromControllers {
			t.Ports = append(t.Ports, p.ports.peer)
		}
		return t
	}
	for _, m := range members(h.Scenario) {
		if m.name != name && (from == scenario.FromAll || from == string(m.role)+"s") {
			t.Peers = append(t.Peers, h.site.places[m.name].host)
		}
	}
	if from == scenario.FromAll {
		t.Peers = append(t.Peers, h.site.studioAddress)
	}
	return t
}
