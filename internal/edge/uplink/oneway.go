package uplink

import (
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A leader that no longer hears an edge gives its links away as soon as if the cut were both ways. If the edge went on taking that leader's plans, its phones
// would stay a second longer, and both senders would fill the link. So it takes no orders from a controller that has left two batches unanswered.

// oneWay holds those back on one connection. Only its reader calls pass.
type oneWay struct {
	unanswered atomic.Int32
	held       *proto.Orders
}

// pass hands on a message, and the orders that it shows to be good after all.
func (o *oneWay) pass(m proto.Message, receive func(proto.Message)) {
	switch m := m.(type) {
	case *proto.Heard:
		if o.unanswered.Store(0); o.held != nil {
			receive(o.held)
			o.held = nil
		}
	case *proto.Orders:
		if o.unanswered.Load() >= 2 {
			o.held = m
			return
		}
	}
	receive(m)
}
