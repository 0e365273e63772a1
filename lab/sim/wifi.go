package sim

import (
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// association is a fan's place on the Wi-Fi. Its phone has one route, whatever the radio, and is told of no roam.
type association struct {
	radio plan.LinkID // the last that it was really on
	// crossed has the radio that brought each piece which is yet to play. The phone may have been told of another.
	crossed map[pieceName]plan.LinkID
	// told is what the locator last said, and roams counts the moves that it has told of.
	told  location
	roams int
	conns []*edgeConn // that have a path
}

type pieceName struct {
	ref    media.Ref
	index  int
	slices media.Slices
}

func (a *association) nameRadios(part phone.Part) {
	for i, piece := range part.Pieces {
		name := pieceName{part.Ref, part.Index, piece.Slices}
		radio, whole := a.crossed[name]
		if delete(a.crossed, name); !whole { // the phone kept only some of it
			radio = a.radio
		}
		part.Pieces[i].Link = radio
	}
}

// location is what the locator says of one phone.
type location struct {
	known bool
	radio plan.LinkID
	kbps  plan.Kbps // 0 if it gives no rate
}

func (w *world) disturbRadio(id plan.LinkID, e scenario.Event) (undo func()) {
	wire, given := w.links[id].wire, w.scenario.Links[id]
	wire.Kbps = w.scenario.RateAt(id, e.AtS)
	wire.SetAir(w.scenario.AirAt(id, e.AtS))
	return func() {
		wire.Kbps = given.Kbps
		wire.SetAir(given.Air)
	}
}

// joinWiFi gives a new fan its one route. That is named for any radio, which decides only which edge the phone dials first.
func (f *fan) joinWiFi() {
	id := f.ID
	for !f.scenario.Links[id%len(f.links)].IsRadio() {
		id++
	}
	first := f.links[id%len(f.links)]
	f.wifi, f.routes = &association{crossed: map[pieceName]plan.LinkID{}}, []*route{{link: first, path: first.wire.NewPath(0), conns: map[plan.EdgeID]*phoneConn{}}}
	f.roam(scenario.Event{Paths: f.Paths})
	f.Paths = scenario.Paths{first.name: 0}
}

func (f *fan) roam(e scenario.Event) {
	radio, ceiling, inReach := f.scenario.RadioOf(e.Paths)
	if inReach {
		f.wifi.radio = radio
	}
	path := f.routes[0].path
	if path.Roam(f.links[f.wifi.radio].wire, ceiling); e.NewAddress {
		path.Readdress()
		f.wifi.told = location{}
		f.wifi.roams++
	}
	if inReach && !f.Unlocated {
		f.After(min(f.Now, scenario.Duration(f.scenario.Locator.AfterS)), func() {
			f.wifi.roams++
			f.locate(f.wifi.roams, radio, ceiling)
		})
	}
}

// locate tells every edge where the fan is, and goes on giving its rate until it has told of another roam. An edge that restarts
// learns all this from the others, which takes no time here.
func (f *fan) locate(roam int, radio plan.LinkID, ceiling plan.Kbps) {
	if roam != f.wifi.roams {
		return
	}
	f.wifi.told = location{known: true, radio: radio}
	if l := f.scenario.Locator; l.RateEveryS > 0 {
		f.wifi.told.kbps = plan.Kbps(float64(ceiling) * math.Exp(l.RateError*f.random.NormFloat64()))
		f.After(scenario.Duration(l.RateEveryS), func() { f.locate(roam, radio, ceiling) })
	}
	f.wifi.conns = slices.DeleteFunc(f.wifi.conns, func(c *edgeConn) bool { return c.path.Closed() || c.life != c.node.life })
	for _, c := range f.wifi.conns {
		c.node.run(c.life, c.follow)
	}
}

// located is the link that the edge takes a connection from the Wi-Fi to cross.
func (c *edgeConn) located() plan.LinkID {
	if told := c.node.fans[c.viewer].wifi.told; told.known {
		return told.radio
	}
	return c.node.venue.Topology.Unlocated(c.viewer)
}

// follow has an edge act on what the locator last said.
func (c *edgeConn) follow() {
	if c.path.Closed() {
		return
	}
	if now, from := c.node.clock(), c.path.Link(); from.ID != c.located() {
		from.Release(c.path)
		c.node.worker.Link(now, c.located()).Adopt(now, c.path)
	}
	if told := c.node.fans[c.viewer].wifi.told; told.kbps > 0 {
		c.path.TellSolo(told.kbps)
	}
}
