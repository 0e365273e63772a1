package venue

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// MaxTitleBytes bounds the title of a feed or a replay.
const MaxTitleBytes = 200

// checkRuns reports what would stop one node or one camera. A node does not check it, since that is no reason for all
// the others to refuse the file.
func (v *Venue) checkRuns() error {
	var m mistakes
	on, seen := machines{}, taken{}
	for i, c := range v.Controllers {
		key := fmt.Sprintf("controllers[%d].", i)
		if c.Peer == "" && len(v.Etcd.Endpoints) == 0 {
			m.add(key+"peer", "is missing, and the embedded store needs it")
		}
		m.checkPorts(on, seen, key, "address", c.Address, "peer", c.Peer, "console", c.Console, "ops", c.Ops)
	}
	for i, o := range v.Origins {
		m.checkPorts(on, seen, fmt.Sprintf("origins[%d].", i), "address", o.Address, "ops", o.Ops)
	}
	for i, e := range v.Edges {
		m.checkPorts(on, seen, fmt.Sprintf("edges[%d].", i), "address", e.Address, "public", e.Public, "ops", e.Ops)
	}
	for i, l := range v.Links {
		m.checkPorts(on, seen, fmt.Sprintf("links[%d].", i), "address", l.Address, "public", l.Public, "ops", l.Ops)
		if l.Kbps > 0 && len(v.Ladder) > 0 && l.Kbps.Payload() < v.Ladder[0] {
			m.add(fmt.Sprintf("links[%d].kbps", i), "is %d, which cannot carry the lowest rung, of %d and its headers: 300 Mbit/s is written 300000", l.Kbps, v.Ladder[0])
		} else if each := l.Kbps / plan.Kbps(max(1, l.Senders)); l.Kbps > 0 && len(v.Ladder) > 0 && each.Payload() < v.Ladder[0] {
			m.add(fmt.Sprintf("links[%d].senders", i), "is %d, which leaves each %d kbit/s, too little for the lowest rung: want fewer", l.Senders, each)
		}
	}
	waiting := taken{}
	for i, f := range v.Feeds {
		key := fmt.Sprintf("feeds[%d].", i)
		if len(f.Title) > MaxTitleBytes {
			m.add(key+"title", "has %d bytes, want at most %d", len(f.Title), MaxTitleBytes)
		}
		m.checkSource(key+"source", f, waiting)
		for j, source := range f.MoreSources {
			m.checkSource(fmt.Sprintf("%smore_sources[%d]", key, j), Feed{Host: f.Host, Source: source}, waiting)
		}
		for j, source := range f.StandbySources { // which are on another machine
			m.checkSource(fmt.Sprintf("%sstandby_sources[%d]", key, j), Feed{Host: f.Host + " standby", Source: source}, waiting)
		}
		m.checkHost(key+"host", f.Host)
	}
	doors, _, _ := net.SplitHostPort(v.Doors.Public())
	m.checkHost("doors.address", doors)
	m.checkDoorsPort(v)
	for i, endpoint := range v.Etcd.Endpoints {
		if !isEndpoint(endpoint) {
			m.add(fmt.Sprintf("etcd.endpoints[%d]", i), "is %q, want one URL, such as https://10.0.0.1:2379", endpoint)
		}
	}
	if (v.Etcd.Cert == "") != (v.Etcd.Key == "") {
		m.add("etcd", "has only one of cert and key, want both or neither")
	}
	return errors.Join(m...)
}

// isEndpoint also takes what etcd's client does: an address with no scheme, or a socket's path.
func isEndpoint(text string) bool {
	if strings.HasPrefix(text, "unix:") || strings.HasPrefix(text, "unixs:") {
		return true
	} else if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	u, err := url.Parse(text)
	if err != nil {
		return false
	}
	_, err = strconv.ParseUint(cmp.Or(u.Port(), "443"), 10, 16)
	return err == nil && u.Host != "" && !strings.HasSuffix(u.Host, ":") && !strings.ContainsAny(text, ", ")
}

// hostName is what DNS and a certificate can hold.
var hostName = regexp.MustCompile(`^[\w.-]+$`)

func (m *mistakes) checkHost(key, host string) {
	if ip, err := netip.ParseAddr(host); host != "" && (ip.IsUnspecified() || err != nil && (!hostName.MatchString(host) || mistyped.MatchString(host))) {
		m.add(key, "has the host %q, want only the name or the IP address by which other machines reach it", host)
	}
}

// mistyped finds a name with an empty label, or one that ends in a number and so was meant for an IP address.
var mistyped = regexp.MustCompile(`^\.|\.\.|(^|\.)\d+$`)

// machines has the ports that are claimed on each, by its host in lower case.
type machines map[string]taken

// checkPorts takes one node's keys and addresses in turn. The first that it has names its machine, on all of whose interfaces it may listen.
func (m *mistakes) checkPorts(on machines, seen taken, node string, keysAndAddresses ...string) {
	var machine string
	for pair := range slices.Chunk(keysAndAddresses, 2) {
		key, address := node+pair[0], pair[1]
		host, port, err := net.SplitHostPort(address)
		mayRepeat := pair[0] == "ops" && onEveryMachine(address)
		if err != nil || seen[address] != "" && !mayRepeat { // Validate reports it
			continue
		}
		if !mayRepeat {
			seen[address] = key
		}
		if machine = cmp.Or(machine, strings.ToLower(host)); on[machine] == nil {
			on[machine] = taken{}
		}
		if m.claim(key+"'s port", port, on[machine]); pair[0] != "ops" { // which no node dials
			m.checkHost(key, host)
		}
	}
}

// checkDoorsPort takes a port that is written out on trust, since something may forward it.
func (m *mistakes) checkDoorsPort(v *Venue) {
	written := strings.HasSuffix(strings.TrimSuffix(v.Doors.Address, "/"), ":443")
	if strings.HasSuffix(v.Doors.Public(), ":443") && !written && !slices.ContainsFunc(v.AllEdges(), func(e Edge) bool { return strings.HasSuffix(e.Public, ":443") }) {
		m.add("doors.address", "is %q, which means port 443, where no edge listens: add the port that phones should dial", v.Doors.Address)
	}
}
