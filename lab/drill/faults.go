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

// strikeAll applies the faults of the nodes and links that are here, each on time, and undoes them.
func (h *Hall) strikeAll(ctx context.Context, clock cue.Clock) {
	var striking sync.WaitGroup
	defer striking.Wait()
	lastFault := map[string]chan struct{}{} // closed once it has been undone
	strickenUntil := map[string]float64{}
	for _, i := range h.Scenario.Faults() {
		e := h.Scenario.Events[i]
		if h.missed(e) && !h.stillTold(e) || h.Scenario.IsController(e.Node) && !h.runsAController() {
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

// missed tells whether a fault began while this machine was down.
func (h *Hall) missed(e scenario.Event) bool { return h.late && e.AtS < h.cameBackS }

// stillTold tells whether a fault changed a shared link's rate for the edges, and had not ended when this machine came back.
func (h *Hall) stillTold(e scenario.Event) bool {
	return h.Scenario.Edges > 0 && isTold(e) && e.InForce(h.cameBackS)
}

func isTold(e scenario.Event) bool { return e.Do == scenario.Rate && !e.Silent }

// tellMissedRates brings the venue files up to date before the edges of a machine that has come back read them.
func (h *Hall) tellMissedRates() (err error) {
	for _, i := range h.Scenario.Faults() {
		if e := h.Scenario.Events[i]; h.missed(e) && h.stillTold(e) {
			link, _ := h.Scenario.LinkID(e.Node)
			err = errors.Join(err, h.tellRate(link, e.Kbps))
		}
	}
	return err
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
	if h.nodes[name] != nil || h.site.has(name) { // the other machines only tell their edges
		h.records.Write(record.Fault{T: h.records.Seconds(began), Event: index, Node: name})
		fmt.Fprintf(h.Progress, "%6.1f s  %s %s\n", e.AtS, e.Do, name)
	}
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
	restore, wires := func() error { return nil }, h.site.seats.split.wires(name)
	for _, wire := range wires {
		one, err := h.reshape(wire, link.Kbps/plan.Kbps(len(wires)), (e.Kbps+plan.Kbps(len(wires)-1))/plan.Kbps(len(wires)), e)
		if err != nil {
			return nil, err
		}
		rest := restore
		restore = func() error { return errors.Join(rest(), one()) }
	}
	if e.Silent || h.Rival != nil {
		return restore, err
	}
	if !h.missed(e) {
		err = h.tellRate(link.ID, e.Kbps)
	}
	return func() error { return errors.Join(restore(), h.tellRate(link.ID, link.Kbps)) }, err
}

// reshape applies a change of rate to one wire or radio, if that is here.
func (h *Hall) reshape(name string, from, to plan.Kbps, e scenario.Event) (restore func() error, err error) {
	switch wire := h.site.wires[name]; {
	case !h.site.has(name):
		return func() error { return nil }, nil
	case h.site.radios[name] != nil:
		return h.disturbRadio(e), nil
	case wire == nil:
		return nil, errUnshaped
	case to == 0:
		return wire.Silence()
	default:
		return func() error { return wire.SetRate(from) }, wire.SetRate(to)
	}
}

// tellRate does what an operator would: it edits the venue file of each edge here that may send on the link, and has it read again.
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
		if h.site.places[name].space == nil {
			continue
		}
		if err := told.Save(filepath.Join(h.Folder(name), node.VenueFile)); err != nil {
			return err
		}
		if a := h.nodes[name]; a != nil { // or else it has yet to start
			a.signal(syscall.SIGHUP)
		}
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
