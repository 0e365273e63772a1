package venue

import (
	"errors"
	"fmt"
	"net"
	"slices"
)

// MaxTitleBytes bounds the title of a feed or a replay.
const MaxTitleBytes = 200

// checkRuns reports what would stop one node or one camera. A node does not check it, since that is no reason for all
// the others to refuse the file.
func (v *Venue) checkRuns() error {
	var m mistakes
	for i, c := range v.Controllers {
		key := fmt.Sprintf("controllers[%d].", i)
		if c.Peer == "" && len(v.Etcd.Endpoints) == 0 {
			m.add(key+"peer", "is missing, and the embedded store needs it")
		}
		m.checkPorts(key, "address", c.Address, "peer", c.Peer, "console", c.Console, "ops", c.Ops)
	}
	for i, o := range v.Origins {
		m.checkPorts(fmt.Sprintf("origins[%d].", i), "address", o.Address, "ops", o.Ops)
	}
	for i, e := range v.Edges {
		m.checkPorts(fmt.Sprintf("edges[%d].", i), "public", e.Public, "address", e.Address, "ops", e.Ops)
	}
	for i, l := range v.Links {
		m.checkPorts(fmt.Sprintf("links[%d].", i), "public", l.Public, "address", l.Address, "ops", l.Ops)
		if l.Kbps > 0 && len(v.Ladder) > 0 && l.Kbps.Payload() < v.Ladder[0] {
			m.add(fmt.Sprintf("links[%d].kbps", i), "is %d, which cannot carry the lowest rung, of %d and its headers: 300 Mbit/s is written 300000", l.Kbps, v.Ladder[0])
		}
	}
	waiting := taken{}
	for i, f := range v.Feeds {
		key := fmt.Sprintf("feeds[%d].", i)
		if len(f.Title) > MaxTitleBytes {
			m.add(key+"title", "has %d bytes, want at most %d", len(f.Title), MaxTitleBytes)
		}
		m.checkSource(key+"source", f, waiting)
	}
	if (v.Etcd.Cert == "") != (v.Etcd.Key == "") {
		m.add("etcd", "has only one of cert and key, want both or neither")
	}
	return errors.Join(m...)
}

// checkPorts takes one node's keys and addresses in turn. A node listens on all interfaces, whatever the host.
func (m *mistakes) checkPorts(node string, keysAndAddresses ...string) {
	ports, addresses := taken{}, map[string]bool{}
	for pair := range slices.Chunk(keysAndAddresses, 2) {
		if _, port, err := net.SplitHostPort(pair[1]); err == nil && !addresses[pair[1]] { // Validate reports the rest
			addresses[pair[1]] = true
			m.claim(node+pair[0]+"'s port", port, ports)
		}
	}
}
