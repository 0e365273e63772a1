package crowd

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/drill/receiver"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

type pathKey struct{}

// Over is how a Phone that is no viewer.Viewer tells Config.DialContext which path it dials.
func Over(ctx context.Context, path viewer.Path) context.Context {
	return context.WithValue(ctx, pathKey{}, path)
}

func pathOf(ctx context.Context) viewer.Path {
	if path, ok := ctx.Value(pathKey{}).(viewer.Path); ok {
		return path
	}
	return viewer.PathOf(ctx)
}

// dialer makes the fan's connections, and has the crowd's receiver read them.
func (f *fan) dialer() dialFunc {
	c, dialOwn := f.crowd, viewer.Path{LocalAddress: f.Phone.Address}.DialContext
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		link, dial := c.names[address], dialOwn
		if path := pathOf(ctx); link == "" && f.Stays == nil {
			link, dial = c.Links[path.Link].Name, path.DialContext
		}
		ceiling := f.ceilings.of(link).get
		if f.Stays != nil { // a radio lets no train go before it has had its time
			dial, ceiling = viewer.Path{LocalAddress: f.address()}.DialContext, func() plan.Kbps { return math.MaxInt32 }
		}
		tcp, err := dial(ctx, network, address)
		if err != nil || c.Emulation == nil {
			return tcp, err
		}
		conn, err := c.receiver.Adopt(tcp.(*net.TCPConn), receiver.Path{
			Ceiling: ceiling, Lossy: c.Emulation.Lossy[link], Framed: c.Emulation.Framed, Writes: &f.writes.unsampled,
		})
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
}

// ceilings has the true rate of each of a fan's paths, whatever its radio says. A path that is gone keeps its last one,
// for the bytes that had already left.
type ceilings struct {
	mu     sync.Mutex
	byLink map[string]*ceiling
}

type ceiling struct{ kbps atomic.Int64 }

func (c *ceiling) get() plan.Kbps { return plan.Kbps(c.kbps.Load()) }

func (c *ceilings) of(link string) *ceiling {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byLink == nil {
		c.byLink = map[string]*ceiling{}
	}
	if c.byLink[link] == nil {
		c.byLink[link] = &ceiling{}
	}
	return c.byLink[link]
}

func (c *ceilings) set(paths scenario.Paths) {
	for link, kbps := range paths {
		c.of(link).kbps.Store(int64(kbps))
	}
}
