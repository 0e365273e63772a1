package ingest

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Lanes sends one camera's tracks by two outboxes, so that the base never waits for the higher rungs, which have most of the bytes.
//
// The base alone decides which take a part is of. Its higher rungs follow once an origin has it, under that take's full name. So however far
// they fall behind, they can neither begin a take nor bring footage that was withdrawn.
type Lanes struct{ base, higher *Outbox }

// NewLanes starts them. They work until ctx ends, or Close.
func (c *Client) NewLanes(ctx context.Context) *Lanes {
	l := &Lanes{higher: NewOutbox(ctx, c.PutParcel, c.Window())}
	l.base = NewOutbox(ctx, func(ctx context.Context, p Parcel) error {
		all := p.declared()
		take, err := c.putParcel(ctx, p.only(all, all.Base()))
		if rest := all &^ all.Base(); err == nil && rest != 0 {
			p.Feed.Name, p.Feed.Revised = take.String(), false
			l.higher.Post(p.only(all, rest))
		}
		return err
	}, c.Window())
	return l
}

// Post is Outbox.Post, for a parcel that has all of its feed's tracks.
func (l *Lanes) Post(p Parcel) { l.base.Post(p) }

// OnAir is Outbox.OnAir, of the base.
func (l *Lanes) OnAir() <-chan struct{} { return l.base.OnAir() }

// Close is Outbox.Close.
func (l *Lanes) Close() {
	l.base.Close()
	l.higher.Close()
}

// declared is the tracks of a parcel that has all of its feed's.
func (p Parcel) declared() (all media.Tracks) {
	f := p.Feed
	if f.Inits == nil {
		return 1<<len(p.Parts[0]) - 1
	}
	for rung, init := range f.Inits {
		if len(init) > 0 {
			all |= 1 << rung
		}
	}
	return all | (1<<len(f.Sound)-1)<<media.FirstSound | (1<<len(f.Captions)-1)<<media.FirstCaptions
}

// only keeps some of all the tracks that a parcel has.
func (p Parcel) only(all, some media.Tracks) Parcel {
	parts := make([]Part, len(p.Parts))
	for i, part := range p.Parts {
		for t := range some.All() {
			parts[i] = append(parts[i], part[all.Place(t)])
		}
	}
	p.Tracks, p.Parts = some, parts
	return p
}

// followsBase tells whether a parcel has only higher rungs. Its take has then been declared already.
func (p Parcel) followsBase() bool { return p.Tracks != 0 && !p.Tracks.Has(0) }
