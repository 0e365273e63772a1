// Package inbound bounds what callers can make a node hold, in the same way on every port.
//
// A caller can cost a node three things before any handler runs: a connection, a handshake, and a request's header.
//   - Connections are counted in Places. A full port closes a connection of whoever has the most, and never makes the next
//     caller wait, so nobody can keep others out by holding on.
//   - A Listener gives strangers a place by their address and nodes by their name, bounds the handshake, and hangs up on
//     nodes that are no longer trusted.
//   - Serve bounds each header in fields as well as in bytes, before it is parsed.
package inbound

import (
	"net"
	"slices"
)

// Places is the connections of many holders. Its zero value is empty. It is not safe for concurrent use.
type Places[Holder comparable] struct {
	held  map[Holder][]net.Conn // the oldest first, and never empty
	taken map[net.Conn]place[Holder]
	ever  uint64 // how many places have been taken
}

type place[Holder any] struct {
	holder Holder
	order  uint64
}

// Take gives a place to a connection that has none.
func (p *Places[Holder]) Take(holder Holder, conn net.Conn) {
	if p.held == nil {
		p.held, p.taken = map[Holder][]net.Conn{}, map[net.Conn]place[Holder]{}
	}
	p.ever++
	p.held[holder], p.taken[conn] = append(p.held[holder], conn), place[Holder]{holder, p.ever}
}

// Leave frees a connection's place, and tells whether it had one.
func (p *Places[Holder]) Leave(conn net.Conn) bool {
	place, ok := p.taken[conn]
	if !ok {
		return false
	}
	delete(p.taken, conn)
	if rest := slices.DeleteFunc(p.held[place.holder], func(other net.Conn) bool { return other == conn }); len(rest) > 0 {
		p.held[place.holder] = rest
	} else {
		delete(p.held, place.holder)
	}
	return true
}

// Len is how many places are taken.
func (p *Places[Holder]) Len() int { return len(p.taken) }

// Of is a holder's connections, the oldest first. It is good until the next change.
func (p *Places[Holder]) Of(holder Holder) []net.Conn { return p.held[holder] }

// Surplus is the connection to close when all places are taken: the oldest of those whose holders have the most.
func (p *Places[Holder]) Surplus() net.Conn {
	var most []net.Conn
	for _, conns := range p.held {
		if len(conns) > len(most) || len(conns) == len(most) && p.taken[conns[0]].order < p.taken[most[0]].order {
			most = conns
		}
	}
	return most[0]
}
