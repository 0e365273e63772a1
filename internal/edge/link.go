package edge

import (
	"hash/crc32"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
)

// link is the way in to one of an edge's links. It lasts from that link's first use until the edge stops. What it lets strangers
// take goes by the link's wire, so a rush on one link costs the others nothing.
type link struct {
	*edge
	id        plan.LinkID
	admission *admission
	pages     *pageAllowance
	door      door
	// worker changes only while both the old and the new one are locked. It is nil for the addresses that are on no link.
	worker atomic.Pointer[worker]
	change atomic.Pointer[hlsserver.SenderChange] // may be nil
	took   atomic.Int64                           // the time of its ticks since the links were last dealt

	mounted sync.Once
	handler http.Handler

	// The worker's lock guards these. The worker may drop a link that is idle, so core is good only within tell.
	core    *core.Link
	players *stock.Players
	writes  int // to phones' sockets in this slot
}

// links has those of one edge.
type links struct {
	unplaced *link

	mu   sync.Mutex // guards the rest, and is never held with a worker's lock outside it
	byID map[plan.LinkID]*link
}

func newLink(e *edge, id plan.LinkID, w *worker) *link {
	l := &link{edge: e, id: id, admission: newAdmission(e.refusals), players: stock.New(0)}
	l.worker.Store(w)
	l.pages = newPageAllowance(l.told())
	l.settle()
	return l
}

// link finds one, or makes it.
func (e *edge) link(id plan.LinkID) *link {
	all := &e.links
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byID == nil {
		all.byID = map[plan.LinkID]*link{}
	}
	if all.byID[id] == nil {
		all.byID[id] = newLink(e, id, e.workerFor(id))
	}
	return all.byID[id]
}

// ownLink is the only link of an edge that is a link's own.
func (e *edge) ownLink() (*link, bool) {
	if len(e.node.Topology().SharedBy(e.id)) > 0 {
		return nil, false
	}
	return e.link(plan.LinkID(e.id)), true
}

// linkOf is the one that a phone's packets cross. No ticket has been seen yet, so its address stands for that.
func (e *edge) linkOf(phone netip.Addr) *link {
	if own, has := e.ownLink(); has {
		return own
	}
	if at, placed := e.locate(phone, plan.ViewerID(crc32.ChecksumIEEE(phone.Unmap().AsSlice()))); placed {
		return e.link(at.Radio)
	}
	return e.links.unplaced
}

// anyShard is one of the link's shards, by a connection's port. The allowances for handshakes and pages are each shard's, and one
// address may bring all of a link's phones.
func (l *link) anyShard(port uint16) *link {
	if !l.placed() {
		return l
	}
	return l.shardOf(plan.ViewerID(port))
}

// shardOf is the one that serves a viewer.
func (l *link) shardOf(viewer plan.ViewerID) *link {
	network := l.node.Topology()
	if id := network.ShardOf(network.Whole(l.id), viewer); id != l.id {
		return l.link(id)
	}
	return l
}

func (l *link) placed() bool { return l.worker.Load() != nil }

// told is the link's rate in the venue file.
func (l *link) told() plan.Kbps {
	if !l.placed() {
		return 0
	}
	return l.node.Topology().Link(l.id).Kbps
}

// settle applies the venue file to admission.
func (l *link) settle() { l.admission.expect(int(l.told() / l.node.Venue().Ladder[0])) }

// tell gives the link's core an event.
func (l *link) tell(event func(now time.Duration)) {
	for told := false; !told; {
		w := l.worker.Load()
		w.tell(func(now time.Duration) { told = l.hear(now, w, event) })
	}
}

// post is tell for an event that can wait for the start of the next tick. Thousands of phones arrive in a second when an edge fails, and a tick
// that queued among them for its own lock would be late.
func (l *link) post(event func(now time.Duration)) {
	w := l.worker.Load()
	w.inbox.add(func(now time.Duration) {
		if !l.hear(now, w, event) {
			l.post(event)
		}
	})
	w.rouse()
}

// hear needs a worker's lock, and is false if the link has gone to another.
func (l *link) hear(now time.Duration, w *worker, event func(now time.Duration)) bool {
	if l.worker.Load() != w {
		return false
	}
	l.core, w.links[l.id] = w.core.Link(now, l.id), l
	event(now)
	return true
}

// wake makes the link's core, if the worker has none.
func (l *link) wake() { l.tell(func(time.Duration) {}) }

// ask is tell for a call that has an answer.
func ask[T any](l *link, question func(now time.Duration) T) (answer T) {
	l.tell(func(now time.Duration) { answer = question(now) })
	return answer
}
