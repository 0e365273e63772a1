package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Role runs feeds from the encoder's folder: the named one, or else all that have a source in the venue file. A
// source, unless empty, stands in for the named feed's own.
func Role(name, source string) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error {
		v := n.Venue()
		feeds, err := choose(v, name, source)
		if err != nil {
			return err
		}
		client := ingest.New(v, n.Keys.ClientTLS(trust.Origin))
		defer client.Close()
		n.ReadyWhen(func() error { return nil }) // a camera may arrive at any time
		group, ctx := errgroup.WithContext(ctx)
		for _, f := range feeds {
			f.Preset = cmp.Or(f.Preset, presetFor(len(feeds)))
			group.Go(func() error { return Run(ctx, client, v.Ladder, f, n.Keys.CameraKey, n.Loop("the feed "+f.Name)) })
		}
		return group.Wait()
	}
}

func choose(v *venue.Venue, name, source string) ([]venue.Feed, error) {
	if name != "" {
		f, _ := v.Feed(name)
		if f.Name, f.Source = name, cmp.Or(source, f.Source); f.Source == "" {
			return nil, fmt.Errorf("the venue file gives no source for the feed %q: add one, or use --source", name)
		}
		return []venue.Feed{f}, nil
	}
	feeds := slices.DeleteFunc(slices.Clone(v.Feeds), func(f venue.Feed) bool { return f.Source == "" })
	switch {
	case source != "":
		return nil, errors.New("--source needs the name of a feed")
	case len(feeds) == 0:
		return nil, errors.New("no feed in the venue file has a source")
	}
	return feeds, nil
}
