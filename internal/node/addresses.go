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
	bound   string // an Address may also depend on the machine's interfaces, which change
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
	s := &socket{inbound.NewSocket(open), address, address(n.Venue())}
	if err := s.Move(s.bound); err != nil {
		return nil, err
	}
	n.sockets = append(n.sockets, s)
	return s.Socket, nil
}

var errCannotListen = errors.New("cannot listen where the venue file says")

// moveSockets moves all whose addresses differ, or none. It needs n.reloading.
func (n *Node) moveSockets(v *venue.Venue) error {
	from, to := map[*socket]string{}, map[*socket]string{}
	for _, s := range n.sockets {
		if address := s.address(v); address != s.bound {
			from[s], to[s] = s.bound, address
		}
	}
	if err := move(to); err != nil {
		return errors.Join(errCannotListen, err, move(from))
	}
	return nil
}

func move(to map[*socket]string) (err error) {
	for s := range to {
		_, s.bound = s.Move(""), "" // one may take another's port
	}
	for s, address := range to {
		if failure := s.Move(address); failure != nil {
			err = errors.Join(err, failure)
		} else {
			s.bound = address
		}
	}
	return err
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
