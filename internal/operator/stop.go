package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Handover is what would follow if a node stopped. Nothing in it is older than the question.
type Handover struct {
	Status Status  `json:"status"`
	Doubts []Doubt `json:"doubts"`
}

// Doubt is a part of a node's work that no other has shown it can do.
type Doubt struct {
	// Nodes are those that it is about. It falls away if any is known to be lost.
	Nodes []string `json:"nodes"`
	Why   string   `json:"why"`
	// OfHeir says that the first of Nodes would take over, and does not hear the second.
	OfHeir bool `json:"of_heir,omitempty"`
}

// CanStop is nil if the venue can spare the named node now. Every other node must be in service, but for those that
// are known to be away. However many are, there must remain a majority of the controllers, an origin that is ready and has every replay,
// and an edge. That majority is also what lets a controller return by itself when its machine has restarted.
//
// A node's word that it is well is not enough. Those that would take over must have been heard doing the work since the call began.
func (c *Client) CanStop(ctx context.Context, name string, away []string) error {
	return c.CanStopAll(ctx, []string{name}, away)
}

// handover is the word of the first controller that hears the node. One that does not cannot tell a dead node from one that is at work
// out of its reach, so its word stands only once all the others have said the same. A controller's own handover allows for that.
func (c *Client) handover(ctx context.Context, name string, away []string) (Handover, error) {
	var missing *Handover
	var unsure []error            // why the node may be at work
	unasked := map[string]error{} // by console
	var h Handover
	err := c.any(func(console string) error {
		h = Handover{}
		if err := c.callWithin(ctx, patientTime, console, http.MethodGet, "/api/v1/nodes/"+url.PathEscape(name)+"/handover", nil, &h); err != nil {
			unasked[console] = err
			return err
		}
		switch s := h.Status; {
		case s.HallUnknown != "":
			if !s.misses(name) {
				unsure = append(unsure, fmt.Errorf("only %s hears %s, and cannot answer: %s", s.Via, name, s.HallUnknown))
			}
			return errors.New(s.HallUnknown)
		case s.misses(name):
			missing = cmp.Or(missing, new(h))
			return errors.New("it does not hear " + name)
		}
		return nil
	})
	if err == nil || missing == nil {
		return h, err
	}
	for _, other := range missing.Status.Controllers {
		if err := unasked[other.Console]; err != nil && other.Healthy && !slices.Contains(away, other.Name) {
			unsure = append(unsure, fmt.Errorf("%s may hear %s, and could not be asked: %w", other.Name, name, err))
		}
	}
	return *missing, errors.Join(unsure...)
}

// misses tells whether the node is an origin, an edge or a link that Via does not hear.
func (s Status) misses(name string) bool {
	return slices.ContainsFunc(s.Origins, func(o Origin) bool { return o.Name == name && !o.Answers() }) ||
		slices.ContainsFunc(s.services(), func(service Service) bool { return service.Name == name && service.State == Down })
}

// canStopAmong is about one of some nodes that stop together.
func (c *Client) canStopAmong(ctx context.Context, name string, stopping, lost []string) error {
	h, err := c.handover(ctx, name, lost)
	if err != nil {
		return err
	}
	away := slices.DeleteFunc(slices.Concat(lost, stopping), func(other string) bool { return other == name })
	if err := h.Status.canStop(c.node.Venue(), name, away); err != nil {
		return err
	}
	if _, isOrigin := c.node.Venue().Origin(name); isOrigin && h.Status.misses(name) && !slices.Contains(lost, name) {
		return fmt.Errorf("no controller hears %s, which may have the only copy of a replay: bring it back, or accept that with --without=%[1]s", name)
	}
	err = h.Status.witnessesRemain(c.node.Venue(), stopping, lost)
	for _, node := range lost {
		if witness := witnessOf(c.node.Venue(), node); witness != node {
			away = append(away, witness)
		}
	}
	return errors.Join(err, h.doubts(c.node.Venue(), name, away))
}

// doubts has those that stand if a node stops. An edge that still runs, though it has left the venue file, is not meant to take over from another.
func (h Handover) doubts(v *venue.Venue, name string, away []string) (err error) {
	_, isEdge := v.Edge(name)
	for _, other := range h.Status.Edges {
		if _, listed := v.Edge(other.Name); isEdge && !listed {
			away = append(away, other.Name)
		}
	}
	standing := slices.DeleteFunc(slices.Clone(h.Doubts), func(d Doubt) bool { return d.concerns(away...) })
	if _, isOrigin := v.Origin(name); isOrigin {
		standing = withoutSpareOrigins(standing, h.Status.Origins, append(away, name))
	}
	for _, doubt := range standing {
		err = errors.Join(err, errors.New(doubt.Why))
	}
	return err
}

func (d Doubt) concerns(nodes ...string) bool {
	return slices.ContainsFunc(d.Nodes, func(node string) bool { return slices.Contains(nodes, node) })
}

// withoutSpareOrigins drops the doubts of heirs if one origin that stays hears every edge and camera. That one does all the work, and
// edges and cameras learn of a new origin only after the others have restarted.
func withoutSpareOrigins(doubts []Doubt, asked []Origin, gone []string) []Doubt {
	for _, heir := range asked {
		if heir.Healthy && !slices.Contains(gone, heir.Name) && !slices.ContainsFunc(doubts, func(d Doubt) bool { return d.concerns(heir.Name) }) {
			return slices.DeleteFunc(doubts, func(d Doubt) bool { return d.OfHeir })
		}
	}
	return doubts
}

// CanStopAll is CanStop for the nodes of one machine or room. A room's name stands for all its nodes, also among those that are away.
func (c *Client) CanStopAll(ctx context.Context, names, away []string) error {
	names, away = nodesOf(c.node.Venue(), names), nodesOf(c.node.Venue(), away)
	if err := checkTogether(c.node.Venue(), names); err != nil {
		return err
	}
	refusals := make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() { refusals[i] = c.canStopAmong(ctx, name, names, away) })
	}
	asking.Wait()
	return errors.Join(slices.CompactFunc(refusals, func(a, b error) bool { return fmt.Sprint(a) == fmt.Sprint(b) })...)
}

func nodesOf(v *venue.Venue, names []string) (nodes []string) {
	for _, name := range names {
		if room, isRoom := v.Room(name); isRoom {
			nodes = append(nodes, room.Nodes...)
		} else {
			nodes = append(nodes, name)
		}
	}
	return nodes
}

// checkTogether refuses two of a kind, since each might be spared only thanks to the other. But a room's controllers and shared edges
// are judged by those outside it alone. Two origins never are: the status does not tell of a replay that only they have.
func checkTogether(v *venue.Venue, names []string) error {
	byKind := map[[2]bool]string{}
	for _, name := range names {
		_, isController := v.Controller(name)
		_, isOrigin := v.Origin(name)
		_, isLink := v.Link(name)
		kind := [2]bool{isController, isOrigin}
		if other, taken := byKind[kind]; taken && (isOrigin || isLink || !v.RoomOf(name).Has(other)) {
			return fmt.Errorf("ask about %s and %s one at a time: only a controller, an origin and an edge can be spared together", other, name)
		}
		byKind[kind] = name
	}
	return nil
}

func (s Status) canStop(v *venue.Venue, name string, away []string) error {
	var reasons []error
	refuse := func(format string, args ...any) { reasons = append(reasons, fmt.Errorf(format, args...)) }
	// remains is 1 for a node that would go on serving.
	remains := func(other string, serves bool, state string) int {
		switch {
		case other == name || slices.Contains(away, other):
			return 0
		case !serves:
			refuse("%s is out of service: %s", other, state)
			return 0
		}
		return 1
	}
	_, isOrigin := v.Origin(name)
	var controllers, origins, edges, links int
	for _, c := range s.Controllers {
		controllers += remains(c.Name, c.Healthy, c.State)
	}
	for _, o := range s.Origins {
		o.Healthy = o.Answers() // its readiness matters only if it must take over
		if isOrigin && o.Unready != "" {
			o.Healthy, o.State = false, "it is not ready to take over: "+o.Unready
		}
		origins += remains(o.Name, o.Healthy, o.State)
		if o.Name == name && o.SoleCopies > 0 {
			refuse("%s has the only copy of %d of the replays", name, o.SoleCopies)
		}
	}
	states := map[string]State{}
	for _, service := range s.services() {
		states[service.Name] = service.State
		switch {
		case service.Name != name || service.State == Down:
		case service.Dependents > 0 && (service.isDrained() || service.Drain == nil):
			refuse("%s", service.stillNeeded())
		case service.isDrained() && !service.SafeToStop:
			refuse("%s is not safe to stop: its drain has not finished", name)
		}
	}
	// These go by the operator's venue file. Controllers remember a node that has left it, and may not know of one that is new.
	serving := func(other string) int {
		state := cmp.Or(states[other], "the controllers do not know it by that name")
		return remains(other, state.IsWell() || state == Degraded, string(state))
	}
	for _, e := range v.Edges {
		edges += serving(e.Name)
	}
	var sent plan.Kbps
	for _, e := range s.Edges {
		sent += e.SentKbps
	}
	left, known := v.KbpsWithout(append(slices.Clone(away), name))
	for _, l := range v.Links {
		if !l.Shared() && l.Kbps > 0 {
			links += serving(l.Name)
		}
	}

	_, isController := v.Controller(name)
	_, isEdge := v.Edge(name)
	_, isLink := v.Link(name)
	switch {
	case !isController && !isOrigin && !isEdge && !isLink:
		return fmt.Errorf("the venue has no edge, controller, origin or link %q", name)
	case isController && controllers <= len(s.Controllers)/2:
		refuse("without %s, %d of %d controllers would be left, which is no majority; and if %[1]s's machine restarted, "+
			"plans might not resume until every controller is back or an operator runs `kestrel resume`", name, controllers, len(s.Controllers))
	case isOrigin && origins == 0:
		refuse("%s is the last origin", name)
	case isEdge && isLink && links == 0:
		refuse("%s is the last link", name)
	case isEdge && !isLink && edges == 0:
		refuse("%s is the last edge", name)
	case isEdge && !isLink && known && left < sent:
		refuse("fans are being sent %s Mbit/s, and the edges that would be left can send %s", mbps(sent), mbps(left))
	}
	return errors.Join(reasons...)
}
