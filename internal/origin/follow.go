package origin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// follow hears a peer's news, and copies from it whatever this origin lacks, until ctx ends.
func (o *origin) follow(ctx context.Context, index int, other venue.Origin) {
	peer := &relay.Peer{
		Name: other.Name, Address: other.Address, TLS: o.node.Keys.ClientTLS(trust.Origin), ManifestKeys: o.node.Keys.ManifestKeys,
		Subscribe: func() (media.Subscriber, []media.Description) {
			o.update(func(time.Time) { o.catalog.Connected(index) })
			return &follower{o, index, other.Name, map[media.ID]bool{}}, nil
		},
		Lost: func() { o.update(func(now time.Time) { o.catalog.Lost(now, index) }) },
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { peer.Run(ctx) })
	var a media.Announcement
	for o.await(ctx, func(now time.Time) (ok bool, _ error) { a, ok = o.catalog.NextCopy(now, index); return ok, nil }) == nil {
		o.copy(ctx, index, peer, a)
	}
}

// follower hears one connection's news.
type follower struct {
	origin *origin
	index  int
	name   string
	misfit map[media.ID]bool // the takes whose segments would not fit here
}

func (f *follower) Describe(d media.Description, saved bool) {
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

func (f *follower) Announce(a media.Announcement) {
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
func (o *origin) copy(ctx context.Context, index int, peer *relay.Peer, a media.Announcement) {
	wholes, errs := make([]*media.Whole, len(a.Sizes)), make([]error, len(a.Sizes))
	var fetches sync.WaitGroup
	for rung := range a.Sizes {
		want := a.Want(plan.Rung(rung))
		want.Bytes = a.Bytes() // they share one connection
		fetches.Go(func() { wholes[rung], _, errs[rung] = relay.Fetch(ctx, want, []*relay.Peer{peer}) })
	}
	fetches.Wait()
	o.update(func(now time.Time) {
		if !slices.Contains(wholes, nil) {
			_ = o.catalog.Publish(now, wholes)
		} else if errors.Is(errors.Join(errs...), relay.ErrMissing) {
			o.catalog.Missing(index, a)
		}
	})
}
