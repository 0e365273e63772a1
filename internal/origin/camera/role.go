package camera

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// Role runs one feed from the encoder's folder. An empty source means the feed's own in the venue file.
func Role(name, source string) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error {
		v := n.Venue()
		feed, _ := v.Feed(name)
		if feed.Source = cmp.Or(source, feed.Source); feed.Source == "" {
			return fmt.Errorf("the venue file gives no source for the feed %q: add one, or use --source", name)
		}
		client := ingest.New(v, n.Keys.ClientTLS(trust.Origin))
		defer client.Close()
		n.ReadyWhen(func() error { return nil }) // a camera may arrive at any time
		return Run(ctx, client, v.Ladder, ingest.Feed{Name: name, Title: feed.Title}, feed.Source)
	}
}
