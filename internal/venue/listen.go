package venue

import (
	"cmp"
	"net"
	"slices"
	"strings"
)

// PortOf is an address without its host, such as ":7100".
func PortOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return ":" + port
}

// ListenOn is where a node listens for an address in the file, at a port that asks for a certificate, a password or a ticket.
// A host that is one of the machine's addresses is the only one. A name, or an address that is forwarded to the machine, does not
// tell by which interface callers come, and so stands for all.
func ListenOn(address string) string {
	host, _, _ := net.SplitHostPort(address)
	own, _ := net.InterfaceAddrs() // without them no address is known to be the machine's
	isHost := func(a net.Addr) bool { n, ok := a.(*net.IPNet); return ok && n.IP.Equal(net.ParseIP(host)) }
	if address == "" || isLoopback(host) || slices.ContainsFunc(own, isHost) {
		return address
	}
	return PortOf(address)
}

// ListenForFans is ListenOn for an edge's public address. A doors' address that is no edge's own may lead to any other interface, unless
// the edge is on loopback.
func (v *Venue) ListenForFans(e Edge) string {
	host, _, _ := net.SplitHostPort(e.Public)
	doors := v.Doors.Public()
	if doors != "" && !isLoopback(host) && !slices.ContainsFunc(v.AllEdges(), func(e Edge) bool { return e.Public == doors }) {
		return PortOf(e.Public)
	}
	return ListenOn(e.Public)
}

// dialled is an address that names the edge's machine to others, or is empty if it has only a public one.
func (e Edge) dialled() string {
	if host, _, _ := net.SplitHostPort(e.Ops); e.Address == "" && net.ParseIP(host).IsUnspecified() {
		return e.Public
	}
	return cmp.Or(e.Address, e.Ops)
}

func isLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// onEveryMachine tells whether each machine has an address of its own that is written so.
func onEveryMachine(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return isLoopback(host) || net.ParseIP(host).IsUnspecified()
}

func (m *mistakes) checkOps(key, address string, addresses taken) {
	if onEveryMachine(address) { // checkPorts finds two on one machine
		addresses = taken{}
	}
	m.checkOptionalAddress(key, address, addresses)
}
