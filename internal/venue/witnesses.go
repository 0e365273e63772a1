package venue

import (
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// EncoderName is the name that all encoders have in their certificate.
const EncoderName = "encoder"

// EncoderOf is what operators call one feed's encoder.
func EncoderOf(feed string) string { return "camera@" + feed }

// Witness is the node that keeps its machine's copy of the records of package register.
type Witness struct {
	Node, Address string
	// OwnPort says that it listens on WitnessPort. The others answer on a port that controllers dial anyway.
	OwnPort bool
	// Machine is its host's name, in lower case.
	Machine string
}

// Witnesses has one for each host of a controller or an origin, since a machine is restored with all its nodes. If that is too few to
// confirm a write without one of them, an encoder's host or else an edge's is added. Under three machines there are none, but beside an outside etcd.
func (v *Venue) Witnesses() (all []Witness) {
	hosts := map[string]bool{"": true}
	add := func(node, host, address string) {
		if machine := strings.ToLower(host); !hosts[machine] && !slices.Contains(v.Revoked, node) {
			hosts[machine] = true
			w := Witness{node, address, address == "", machine}
			if w.OwnPort {
				w.Address = net.JoinHostPort(host, v.witnessPortOf(node))
			}
			all = append(all, w)
		}
	}
	host := func(address string) string { name, _, _ := net.SplitHostPort(address); return name }
	for _, c := range v.Controllers {
		add(c.Name, host(c.Address), c.Peer)
		hosts[strings.ToLower(host(c.Peer))] = true
	}
	for _, o := range v.Origins {
		add(o.Name, host(o.Address), o.Address)
	}
	if len(all) < register.LeastMachines {
		return v.controllersAsWitnesses()
	}
	for _, f := range v.Feeds {
		if len(all) < register.AmpleMachines {
			add(EncoderName, f.Host, "")
		}
	}
	for _, e := range v.AllEdges() {
		// An edge may have a public name of its own on a machine that is already counted.
		if len(all) < register.AmpleMachines && !hosts[strings.ToLower(host(e.Public))] {
			add(e.Name, host(e.dialled()), "")
		}
	}
	return all
}

// controllersAsWitnesses keep what an outside etcd may lose. The embedded store is on their disks already.
func (v *Venue) controllersAsWitnesses() (all []Witness) {
	for _, c := range v.Controllers {
		if host, _, _ := net.SplitHostPort(c.Address); len(v.Etcd.Endpoints) > 0 && c.Peer != "" && !slices.Contains(v.Revoked, c.Name) {
			all = append(all, Witness{Node: c.Name, Address: c.Peer, Machine: strings.ToLower(host)})
		}
	}
	return all
}

// witnessPortOf is WitnessPort or, if the node uses that for something else, the next that it does not.
func (v *Venue) witnessPortOf(node string) string {
	c, _ := v.Controller(node)
	e, _ := v.Edge(node)
	own := []string{c.Address, c.Console, c.Ops, e.Public, e.Address, e.Ops}
	for number := v.WitnessPort; ; number++ {
		if port := strconv.Itoa(number); !slices.ContainsFunc(own, func(address string) bool { return PortOf(address) == ":"+port }) {
			return port
		}
	}
}
