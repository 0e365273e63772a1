package origin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// majorityTime is the longest that a call waits for the controllers. A caller that has one origin's answer waits a second for the other's.
const majorityTime = 750 * time.Millisecond

// serveLog answers a controller's keeper of the log, as soon as there is news for it.
func (o *origin) serveLog(r *http.Request) (int, any, error) {
	var request originlog.Request
	if err := json.NewDecoder(io.LimitReader(r.Body, ingest.MaxLogBytes)).Decode(&request); err != nil {
		return 0, nil, ingest.Refuse(http.StatusBadRequest, "the body is not the JSON of this call: %v", err)
	}
	controller, _ := trust.PeerOf(*r.TLS) // the handshake has checked it
	o.update(func(now time.Time) { o.catalog.Logged(now, controller.Name, request) })
	if request.Filled {
		o.founded.LoadOrStore(controller.Name, false)
	}
	hold := originlog.HoldFor
	if o.lag.Strained() { // these are a third of its calls
		hold = originlog.LongHold
	}
	ctx, cancel := context.WithTimeout(r.Context(), hold)
	defer cancel()
	var reply originlog.Reply
	answer := func(now time.Time) (news bool, _ error) {
		reply, news = o.catalog.LogReply(now, request)
		return news, nil
	}
	if o.await(ctx, answer) != nil {
		o.look(func(now time.Time) { _, _ = answer(now) })
	}
	return http.StatusOK, reply, nil
}

// awaitMajority tells whether something that needs the controllers has come to hold. It gives up soon, and at once if they are away.
func (o *origin) awaitMajority(ctx context.Context, holds func(now time.Time) bool) (held bool) {
	ctx, cancel := context.WithTimeout(ctx, majorityTime)
	defer cancel()
	_ = o.await(ctx, func(now time.Time) (bool, error) {
		held = holds(now)
		return held || !o.catalog.ReachesMajority(now), nil
	})
	return held
}

// awaitClaim comes before a replay's maker is answered.
func (o *origin) awaitClaim(ctx context.Context, id media.ID) {
	o.awaitMajority(ctx, func(time.Time) bool { return o.catalog.Claimed(id) })
}

// foundedMark is the file by which an origin remembers that a node, or itself, has had a complete disk.
func foundedMark(name string) string { return name + ".founded" }

// restoreFounding tells the catalog what the disk's marks say, and whether it has the origin's own.
func (o *origin) restoreFounding() (complete bool) {
	for _, c := range o.node.Venue().Controllers {
		if saved, _ := o.founded.Load(c.Name); saved != true && o.replays.Marked(foundedMark(c.Name)) {
			o.founded.Store(c.Name, true)
			o.look(func(time.Time) { o.catalog.Founded(c.Name) })
		}
	}
	if o.replays.Marked(node.CompleteMark) {
		o.look(func(time.Time) { o.catalog.MarkedNew() })
	}
	return o.replays.Marked(foundedMark(o.node.Name))
}

// saveFounding marks the controllers that have been founded, for when all of those lose their disks. One that fails is tried again.
func (o *origin) saveFounding() {
	for name, saved := range o.founded.Range {
		if saved == false {
			o.founded.Store(name, o.replays.Mark(foundedMark(name.(string))) == nil)
		}
	}
}
