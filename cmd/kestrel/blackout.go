package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func init() {
	program.Add("blackout", "Operate", "Take cameras off the fans' screens until that is lifted.", &blackoutCmd{})
}

type blackoutCmd struct {
	operatorFlags
	Cameras []string `arg:"" optional:"" help:"The cameras. With none, and no --all, it lists the blackouts that stand."`
	All     bool     `help:"Every camera, and any that comes later."`
	Lift    bool     `help:"Put them back on the screens."`
}

// Validate is called by the parser.
func (c *blackoutCmd) Validate() error {
	if named := len(c.Cameras) > 0; named && c.All || c.Lift && !named && !c.All {
		return errors.New("give either cameras or --all")
	}
	return nil
}

func (c *blackoutCmd) Run(ctx context.Context) error {
	run := func(client *ingest.Client) error {
		all, err := c.order(ctx, client)
		if err != nil {
			return err
		}
		for _, b := range all.Standing {
			camera, state := b.Camera, "confirmed"
			if camera == media.AllCameras {
				camera = "any new camera"
			}
			if b.Unconfirmed != "" {
				state = "not yet confirmed: " + b.Unconfirmed
			}
			fmt.Printf("%s: blacked out since %v, %s\n", camera, b.Since, state)
		}
		if len(all.Standing) == 0 {
			fmt.Println("No camera is blacked out.")
		}
		for _, name := range client.Unheard() {
			fmt.Fprintf(os.Stderr, "warning: %s has not answered: it will hear from the other nodes, and may know of other blackouts\n", name)
		}
		if all.Unconfirmed != "" {
			fmt.Fprintln(os.Stderr, "warning: it is in effect, but not yet confirmed:", all.Unconfirmed)
		}
		return nil
	}
	if !c.All && len(c.Cameras) == 0 {
		return c.callOrigins(run)
	}
	return c.act(ctx, run)
}

func (c *blackoutCmd) order(ctx context.Context, client *ingest.Client) (ingest.Blackouts, error) {
	if !c.Lift && (c.All || len(c.Cameras) > 0) {
		return client.BlackOut(ctx, ingest.BlackoutOrder{Cameras: c.Cameras})
	}
	all, err := client.Blackouts(ctx)
	if err != nil || !c.Lift {
		return all, err
	}
	order, err := all.LiftOf(c.Cameras...)
	if err != nil || len(order.FullNames) == 0 {
		return all, err
	}
	return client.Lift(ctx, order)
}
