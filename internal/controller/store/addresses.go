package store

import (
	"context"
	"maps"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
)

// asListed has the same members, at the addresses of the newest venue file.
func (c cluster) asListed(peers *peer.Peers) cluster {
	c.urls = maps.Clone(c.urls)
	for name := range c.urls {
		if address := peers.Address(name); address != "" {
			c.urls[name] = peer.URLOf(address)
		}
	}
	return c
}

// followAddresses has Raft hang up on a controller that a reload moves, and dial it anew, until stop returns.
func (m *member) followAddresses(ctx context.Context, peers *peer.Peers) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	for name, dialled := range m.cluster.urls {
		if name == m.cluster.self {
			continue
		}
		following.Go(func() {
			peers.Follow(ctx, name, func(_ context.Context, address string) {
				if url := peer.URLOf(address); address != "" && url != dialled {
					dialled = url
					m.transport.RemovePeer(types.ID(idOf(name)))
					m.transport.AddPeer(types.ID(idOf(name)), []string{url})
				}
			})
		})
	}
	return func() { cancel(); following.Wait() }
}
