package main

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() { program.Add("camera", "Nodes", "Encode cameras and feed the origins.", &cameraCmd{}) }

type cameraCmd struct {
	nodeFlags
	Feed   string `arg:"" optional:"" help:"The feed's name. Default: every feed that has a source in the venue file."`
	Source string `help:"An srt, rtmp or rtsp URL (host 0.0.0.0 waits for a push), a file, or 'pattern'. Default: the feed's source in the venue file."`
}

func (c *cameraCmd) Run(ctx context.Context) error {
	return c.run(ctx, trust.Encoder, camera.Role(c.Feed, c.Source))
}
