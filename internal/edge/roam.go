package edge

import (
	"math"
	"net/netip"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// locateEvery is how often a worker looks up its phones. That is far cheaper than for each piece of news to wait for a worker's lock.
const locateEvery = plan.Slot / 4

// locate finds the shared link of a viewer's connection from some address, whether or not that is a radio.
func (e *edge) locate(phone netip.Addr, viewer plan.ViewerID) (at locator.Place, placed bool) {
	network, placed := e.node.Addresses().NetworkOf(phone)
	venue := e.node.Topology()
	if !network.WiFi {
		return locator.Place{Radio: venue.ShardOf(network.Link, viewer)}, placed
	}
	if at = e.locations.Find(phone); !at.Known || venue.Link(at.Radio).Air == 0 {
		at = locator.Place{Radio: venue.Unlocated(viewer)}
	}
	return at, true
}

// ratedRadios lists those that the edge sends on, or would if their senders failed. With no fresh plan that may be any, and it is nil.
func (e *edge) ratedRadios() []plan.LinkID {
	orders := e.orders.Load()
	if orders == nil || e.now() >= orders.Born+plan.GrantLife {
		return nil
	}
	return orders.Senders.Involving(e.id)
}

// followRoams comes between two ticks.
func (w *worker) followRoams(now time.Duration) {
	venue := w.node.Topology()
	if now < w.locateAt || len(venue.SharedBy(w.id)) == 0 {
		return
	}
	if w.locateAt = now + locateEvery; !venue.HasRadios() {
		w.locateAt = math.MaxInt64 // only a new venue file can move a phone
	}
	for fd, phone := range w.phones {
		switch at, placed := w.locate(phone.from, phone.pass.Viewer); {
		case !placed || phone.path.Closed():
			phone.core.Closed(phone.path)
		case at.Radio == phone.link.id:
			phone.rate(at)
		default:
			w.unwatch(fd)
			phone.core.Release(phone.path)
			go w.adopt(phone, at) // no worker waits for another
		}
	}
}

// adopt puts a phone that is on no link on its new one.
func (e *edge) adopt(phone *webSocket, at locator.Place) {
	l := e.link(at.Radio)
	l.tell(func(now time.Duration) {
		phone.link, phone.core, phone.writes = l, l.core, &l.writes
		l.core.Adopt(now, phone.path)
		if phone.rate(at); l.worker.Load().watch(phone) != nil {
			l.core.Closed(phone.path)
		}
	})
}

// rate passes on a solo rate that is news.
func (w *webSocket) rate(at locator.Place) {
	if at.Kbps > 0 && at.Rating != w.rating {
		w.rating = at.Rating
		w.path.TellSolo(at.Kbps)
	}
}
