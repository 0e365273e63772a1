package node

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// A node listens and dials where its newest venue file says. If that took a restart, a node that had moved and one that dials it would
// be apart until both had restarted, and neither could be spared meanwhile.

// Address finds one address in a venue file. It is empty if the file has none.
type Address func(*venue.Venue) string

type socket struct {
	*inbound.Socket
	address Address
}

// Listen opens a port that follows each reload, with its address and with whom it trusts.
func (n *Node) Listen(port inbound.Port, listed Address) (*inbound.Listener, error) {
	tcp, err := n.ListenBy(func(v *venue.Venue) string { return venue.ListenOn(listed(v)) },
		func(address string) (net.Listener, error) { return net.Listen("tcp", address) })
	if err != nil {
		return nil, err
	}
	listener := port.On(tcp)
	listener.Follow(n.Keys)
	return listener, nil
}

// ListenBy opens a bare socket that moves with each reload.
func (n *Node) ListenBy(address Address, open func(address string) (net.Listener, error)) (net.Listener, error) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	s := socket{inbound.NewSocket(open), address}
	if err := s.Move(address(n.Venue())); err != nil {
		return nil, err
	}
	n.sockets = append(n.sockets, s)
	return s.Socket, nil
}

// moveSockets moves all whose addresses differ, or none. It needs n.reloading.
func (n *Node) moveSockets(from, to *venue.Venue) error {
	var moving []socket
	for _, s := range n.sockets {
		if s.address(from) != s.address(to) {
			moving = append(moving, s)
		}
	}
	move := func(v *venue.Venue) (err error) {
		for _, s := range moving {
			_ = s.Move("") // one may take another's port
		}
		for _, s := range moving {
			err = errors.Join(err, s.Move(s.address(v)))
		}
		return err
	}
	if err := move(to); err != nil {
		return errors.Join(err, move(from))
	}
	return nil
}

// Follow runs use with an address until ctx ends. Whenever a reload changes the address, it ends that run and begins another.
func (n *Node) Follow(ctx context.Context, address Address, use func(ctx context.Context, address string)) {
	for ctx.Err() == nil {
		current := address(n.Venue())
		run, end := context.WithCancel(ctx)
		var using sync.WaitGroup
		using.Go(func() { use(run, current) })
		for reloaded := n.Keys.Changed(); ctx.Err() == nil && address(n.Venue()) == current; reloaded = n.Keys.Changed() {
			select {
			case <-reloaded:
			case <-ctx.Done():
			}
		}
		end()
		using.Wait()
	}
}
