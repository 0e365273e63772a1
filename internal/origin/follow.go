package origin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/supply"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// follow hears a peer's news, and copies from it whatever this origin lacks, until ctx ends.
func (o *origin) follow(ctx context.Context, index int, other venue.Origin) {
	peer := &supply.Peer{
		Name: other.Name, Address: other.Address, TLS: o.node.Keys.ClientTLS(trust.Origin), ManifestKeys: o.node.Keys.ManifestKeys,
		Subscribe: func() (segment.Subscriber, []segment.Description) {
			o.update(func(time.Time) { o.catalog.Connected(index) })
			return &follower{o, index, other.Name, map[segment.ID]bool{}}, nil
		},
		Lost: func() { o.update(func(now time.Time) { o.catalog.Lost(now, index) }) },
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { peer.Run(ctx) })
	var a segment.Announcement
	for o.await(ctx, func(now time.Time) (ok bool, _ error) { a, ok = o.catalog.NextCopy(now, index); return ok, nil }) == nil {
		o.copy(ctx, index, peer, a)
	}
}

// follower hears one connection's news.
type follower struct {
	origin *origin
	index  int
	name   string
	misfit map[segment.ID]bool // the takes whose segments would not fit here
}

func (f *follower) Describe(d segment.Description, saved bool) {
	o := f.origin
	var err error
	if o.look(func(time.Time) { _, err = o.catalog.Description(d.ID()) }); err != nil { // it is new here
		err = o.signRenditions(&d)
	}
	if err == nil {
		o.update(func(now time.Time) { err = o.catalog.Described(now, f.index, d, saved) })
	}
	if err != nil {
		slog.Error("another origin has a take that does not fit here", "origin", f.name, "take", d.ID().String(), "error", err)
		f.misfit[d.ID()] = true
	}
}

func (f *follower) Announce(a segment.Announcement) {
	if f.misfit[a.ID] {
		return
	}
	var err error
	if f.origin.look(func(now time.Time) { err = f.origin.catalog.Announced(now, f.index, a) }); err != nil {
		slog.Error("the origins were sent different bytes: do two encoders share one take?", "origin", f.name, "error", err)
	}
}

func (f *follower) CaughtUp(whole bool) {
	f.origin.update(func(now time.Time) { f.origin.catalog.CaughtUp(now, f.index, whole) })
}

// copy fetches a seq and publishes it. If that fails, the catalog asks for it again later.
func (o *origin) copy(ctx context.Context, index int, peer *supply.Peer, a segment.Announcement) {
	wholes, errs := make([]*segment.Whole, len(a.Sizes)), make([]error, len(a.Sizes))
	var fetches sync.WaitGroup
	for rung := range a.Sizes {
		want := supply.WantOf(a, plan.Rung(rung))
		want.Bytes = a.Bytes() // they share one connection
		fetches.Go(func() { wholes[rung], _, errs[rung] = supply.Fetch(ctx, want, []*supply.Peer{peer}) })
	}
	fetches.Wait()
	o.update(func(now time.Time) {
		if !slices.Contains(wholes, nil) {
			_ = o.catalog.Publish(now, wholes)
		} else if errors.Is(errors.Join(errs...), supply.ErrMissing) {
			o.catalog.Missing(index, a)
		}
	})
}
