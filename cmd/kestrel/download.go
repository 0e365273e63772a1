package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func init() { program.Add("download", "Operate", "Save a replay as an MP4.", &downloadCmd{}) }

type downloadCmd struct {
	operatorFlags
	Name string `arg:"" help:"The replay's short or full name, or an angle's, such as goal-1.net."`
	File string `arg:"" optional:"" type:"path" help:"Where to save it. It must not exist. Default: NAME.mp4."`
}

func (c *downloadCmd) Run(ctx context.Context) error {
	return c.act(ctx, func(client *ingest.Client) error {
		replay, err := client.Find(ctx, c.Name)
		if err != nil {
			return err
		}
		path := cmp.Or(c.File, media.ParseID(replay.FullName).Feed+".mp4")
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists already", path)
		}
		part, err := os.CreateTemp(filepath.Dir(path), ".kestrel-*.part") // so that nothing takes a part of it for the whole
		if err != nil {
			return err
		}
		defer os.Remove(part.Name())
		if err := errors.Join(client.Download(ctx, part, replay, false), part.Chmod(0o644), part.Close()); err != nil {
			return err
		} else if err := os.Rename(part.Name(), path); err != nil {
			return err
		}
		fmt.Printf("%s: %q, %v\n", path, replay.Title, time.Duration(replay.LengthMs)*time.Millisecond)
		return nil
	})
}
