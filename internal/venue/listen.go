package venue

import (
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
	if isLoopback(host) || slices.ContainsFunc(own, isHost) {
		return address
	}
	return PortOf(address)
}

// ListenForFans is ListenOn for an edge's public address. The doors' address may lead to any other interface of an edge that is on a network.
func (v *Venue) ListenForFans(e Edge) string {
	host, _, _ := net.SplitHostPort(e.Public)
	if doors, _, _ := net.SplitHostPort(v.Doors.Public()); doors != "" && doors != host && !isLoopback(host) {
		return PortOf(e.Public)
	}
	return ListenOn(e.Public)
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
