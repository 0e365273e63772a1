package fans

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// fansHop carries one node's connections to another.
type fansHop struct {
	address string
	behind  atomic.Pointer[string]       // where its next connection leads
	shut    atomic.Bool                  // nothing moves, and nothing closes
	limit   atomic.Pointer[rate.Limiter] // on what is sent back to the node that dialled
	carried atomic.Int64                 // the same bytes
}

func (h *fansHall) newHop(behind string) *fansHop {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(h.t, err)
	e := &fansHop{address: listener.Addr().String()}
	e.behind.Store(&behind)
	context.AfterFunc(h.ctx, func() { listener.Close() })
	// With loopback's huge packets and buffers, a slow hop would hold seconds of video that no real wire does.
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460)
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10)
		})
	}}
	go func() {
		for {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer front.Close()
				if back, err := dialer.DialContext(h.ctx, "tcp", *e.behind.Load()); err == nil {
					go e.carry(h.ctx, back, front, false)
					e.carry(h.ctx, front, back, true)
				}
			}()
		}
	}()
	return e
}

func (e *fansHop) carry(ctx context.Context, to, from net.Conn, limited bool) {
	defer to.Close()
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		for e.shut.Load() && sleep.For(ctx, 5*time.Millisecond) {
		}
		for rest := buffer[:n]; len(rest) > 0; {
			some := rest
			if limit := e.limit.Load(); limited && limit != nil {
				some = rest[:min(len(rest), 4<<10)]
				_ = limit.WaitN(ctx, len(some))
			}
			if _, err := to.Write(some); err != nil {
				return
			}
			if rest = rest[len(some):]; limited {
				e.carried.Add(int64(len(some)))
			}
		}
		if err != nil {
			return
		}
	}
}

func (h *fansHall) between(dialling, dialled []string) (hops []*fansHop) {
	for _, a := range dialling {
		for _, b := range dialled {
			if e := h.hops[[2]string{a, b}]; e != nil {
				hops = append(hops, e)
			}
		}
	}
	return hops
}

// cut stops all that passes between some nodes and others that they dial, and returns what mends it.
func (h *fansHall) cut(dialling, dialled []string) (mend func()) {
	set := func(shut bool) {
		for _, e := range h.between(dialling, dialled) {
			e.shut.Store(shut)
		}
	}
	set(true)
	return func() { set(false) }
}

// narrow has all that some nodes fetch from others share one wire of a given rate.
func (h *fansHall) narrow(dialling, dialled []string, kbps plan.Kbps) (mend func()) {
	set := func(limit *rate.Limiter) {
		for _, e := range h.between(dialling, dialled) {
			e.limit.Store(limit)
		}
	}
	set(rate.NewLimiter(rate.Limit(kbps.Bytes(time.Second)), max(4<<10, kbps.Bytes(10*time.Millisecond))))
	return func() { set(nil) }
}

// originKbps waits for so many seconds, and tells the rate at which the origins sent to the links meanwhile.
func (h *fansHall) originKbps(seconds float64) plan.Kbps {
	sum := func() (bytes int) {
		for _, e := range h.between(h.names('L'), h.names('o')) {
			bytes += int(e.carried.Load())
		}
		return bytes
	}
	before := sum()
	h.wait(seconds)
	return plan.Kbps(float64(sum()-before) / 125 / seconds)
}
