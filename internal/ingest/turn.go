package ingest

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A caller goes on once one origin has a part, so its next call to a slower origin would overtake the last. That origin would
// refuse it, and be sent the whole segment again, which makes it slower still. So the calls to each origin take turns, and those
// that are waiting become one. An origin that is behind then has fewer calls to answer, and not more.

// turn is one call's first try at one origin.
type turn struct {
	over <-chan struct{}
	end  func()

	// The client's lock guards the rest.
	after *turn // the one that it waits for
	seq   int
	// first is the part that it starts from, and revised says that a declaration goes before it.
	first   int
	revised bool
	// unattended says that its caller has gone on, and merged that a later call has its parts.
	begun, unattended, merged bool
	// lingers is nil unless it waits for the rest of its seq (spare.go). hurry ends that.
	lingers context.Context
	hurry   func()
	spared  bool // it, or an earlier one of its seq, has lingered
}

func (t *turn) wasSpared(seq int) bool { return t != nil && t.seq == seq && t.spared }

// turns has one for each origin, by name.
type turns map[string]*turn

var errMerged = Refuse(http.StatusAlreadyReported, "a later call has these parts")

// takeTurns queues a parcel's calls. With open, more of its seq is to come.
func (c *Client) takeTurns(p Parcel, open bool) turns {
	c.mu.Lock()
	defer c.mu.Unlock()
	mine, before := turns{}, c.newest[p.Feed.Name]
	for _, o := range c.origins() {
		over := make(chan struct{})
		t := &turn{over: over, end: sync.OnceFunc(func() { close(over) }), seq: p.Seq, first: p.Sent, revised: p.Feed.Revised}
		if p.Sent > 0 {
			t.after = before[o.Name]
		}
		if last := t.after; last != nil && last.seq == t.seq && (last.first > 0 || last.lingers != nil) && last.unattended && !last.begun {
			last.merged, t.after, t.first, t.revised = true, last.after, min(t.first, last.first), t.revised || last.revised
		}
		if last := before[o.Name]; last != nil && last.lingers != nil {
			last.hurry()
		}
		t.spared = before[o.Name].wasSpared(t.seq)
		// One origin gets all of a seq as it is filmed.
		if ahead, follows := c.spares.follows(o.Name, p.Feed.Name); open && follows && !before[ahead].wasSpared(t.seq) {
			t.spared = true
			t.lingers, t.hurry = context.WithTimeout(c.life, partTime) // in case that origin, or the camera, has stopped
		}
		mine[o.Name] = t
	}
	if p.Feed.Length == 0 {
		c.newest[p.Feed.Name] = mine
	}
	return mine
}

// leave says that a call's caller has its answer.
func (c *Client) leave(mine turns) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range mine {
		t.unattended = true
	}
}

// await returns when it is a call's turn.
func (c *Client) await(ctx context.Context, t *turn) (first int, revised bool, _ error) {
	c.mu.Lock()
	after := t.after
	c.mu.Unlock()
	if t.lingers != nil {
		<-t.lingers.Done()
	}
	if after != nil {
		select {
		case <-after.over:
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.begun, t.after = true, nil; t.merged {
		return 0, false, errMerged
	}
	return t.first, t.revised, nil
}

// whileReceived lets one try at a call outlast its limit, up to callTime, for as long as the origin's machine receives it. To give up a call
// ends its connection. A handshake costs an origin more than a part does, so one that is only slow would never catch up.
func (c *Client) whileReceived(ctx context.Context) (_ context.Context, watch, cancel func()) {
	ctx, end := context.WithTimeout(context.WithoutCancel(ctx), callTime)
	forget := context.AfterFunc(c.life, end)
	var conn atomic.Pointer[tls.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		secure, _ := got.Conn.(*tls.Conn)
		conn.Store(secure)
	}})
	watch = func() {
		for sleep.For(ctx, partTime) {
			if secure := conn.Load(); secure == nil || !backhaul.Received(secure.NetConn(), partTime) {
				end()
			}
		}
	}
	return ctx, watch, func() { forget(); end() }
}
