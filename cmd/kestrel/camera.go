package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func init() {
	program.Add("camera", "Nodes", "Encode cameras and feed the origins.", &cameraCmd{})
	program.Add("camera-key", "Operate", "Print the key with which one camera pushes.", &cameraKeyCmd{})
}

type cameraCmd struct {
	nodeFlags
	Feed    string `arg:"" optional:"" help:"The feed's name. Default: every feed that has a source in the venue file."`
	Source  string `help:"An srt, rtmp, rtsp or whip URL (host 0.0.0.0 waits for a push), a file, or 'pattern'. Default: the feed's source in the venue file."`
	Standby bool   `help:"Be the standby encoder, of the feeds that have standby_sources."`
	Ops     string `placeholder:"HOST:PORT" help:"Serve /metrics, /healthz and /readyz there."`
}

func (c *cameraCmd) Run(ctx context.Context) error {
	c.ops = c.Ops
	return c.run(ctx, trust.Encoder, camera.Role(c.Feed, c.Source, c.Standby))
}

type cameraKeyCmd struct {
	Dir  string `required:"" type:"existingdir" help:"The encoder's folder, as made by kestrel init."`
	Feed string `arg:"" help:"The feed's name."`
}

func (c *cameraKeyCmd) Run() error {
	keys, err := trust.Load(filepath.Join(c.Dir, node.KeysFolder))
	if err != nil {
		return err
	} else if role := keys.Identity().Role; role != trust.Encoder {
		return fmt.Errorf("%s is the folder of a %s, not of the encoder", c.Dir, role)
	}
	v, err := venue.Load(filepath.Join(c.Dir, node.VenueFile))
	if err != nil {
		return err
	}
	if _, listed := v.Feed(c.Feed); !listed { // it may yet be run with --source
		fmt.Fprintf(os.Stderr, "Warning: the venue file has no feed %q.\n", c.Feed)
	}
	_, err = fmt.Println(trust.CameraKeys(keys.CameraKey(), c.Feed)[0])
	return err
}
