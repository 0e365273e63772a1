package drill

import (
	"context"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/kestrel-fabric/kestrel/internal/link"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

const corruptOn, corruptOff = syscall.SIGUSR1, syscall.SIGUSR2

// CorruptibleLink is a link that alters all that it serves between one signal of the runner's and the next.
func CorruptibleLink(ctx context.Context, n *node.Node) error {
	var corrupt atomic.Bool
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, corruptOn, corruptOff)
	go func() {
		for s := range signals {
			corrupt.Store(s == corruptOn)
		}
	}()
	return link.RunWith(ctx, n, link.Options{Alter: func(chunk []byte) {
		if corrupt.Load() {
			for i := range chunk {
				chunk[i]++
			}
		}
	}})
}
