package rig

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
)

// The copy of the socket stands for that of a process which another test has forked, and which has yet to run its program.
func TestANodeListensAgainThoughACopyOfItsSocketLingers(t *testing.T) {
	r := New(t, 1, nil)
	for range 2 {
		listening := make(chan error)
		r.Launch("o0", func(ctx context.Context, n *node.Node) error {
			listener, err := net.Listen("tcp", n.Venue().Origins[0].Address)
			if listening <- err; err != nil {
				return nil
			}
			defer listener.Close()
			lingering, err := listener.(*net.TCPListener).File()
			<-ctx.Done()
			time.AfterFunc(200*time.Millisecond, func() { lingering.Close() })
			return err
		})
		Must(t, <-listening)
		r.Stop("o0")
	}
}
