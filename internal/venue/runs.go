package venue

import (
	"errors"
	"fmt"
	"net"
	"net/url"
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

// checkSource looks at a source that waits for its camera. It quotes no other, whose URL may hold a password.
func (m *mistakes) checkSource(key string, f Feed, waiting taken) {
	source, err := url.Parse(f.Source)
	switch {
	case err != nil || source.Hostname() != "0.0.0.0":
	case !slices.Contains([]string{"srt", "rtmp", "rtsp"}, source.Scheme):
		m.add(key, "waits for a camera by %s, and only srt, rtmp and rtsp can", source.Scheme)
	case source.Scheme == "srt" && source.Port() == "":
		m.add(key, "has no port, which srt needs")
	case f.Host != "": // or else it is not known which feeds share a machine
		m.claim(key, fmt.Sprintf("%s on %s:%s", source.Scheme, f.Host, source.Port()), waiting)
	}
}
