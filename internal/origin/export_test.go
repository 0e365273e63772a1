package origin

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin/replaystore"
)

// On is the role of an origin on another disk than the real one.
func On(disk replaystore.Disk) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error { return run(ctx, n, n, disk) }
}

// Tired is the role of an origin that finds itself short of processor time.
func Tired(ctx context.Context, n *node.Node) error {
	return run(ctx, n, alwaysTired{}, replaystore.OS{})
}

type alwaysTired struct{}

func (alwaysTired) Strained() bool { return true }
func (alwaysTired) Tired() bool    { return true }
