package camera

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// RunAs is Run for either encoder of a feed whose camera needs no key.
func RunAs(ctx context.Context, client *ingest.Client, v *venue.Venue, feed venue.Feed, standby bool) error {
	return run(ctx, client, v, feed, func() string { return testKey }, new(node.Loop), "", newMeter(feed.Name, 1), standby)
}
