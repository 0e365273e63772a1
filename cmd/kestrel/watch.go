package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/dropfolder"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

func init() {
	program.Add("watch", "Operate", "Publish each video file that is dropped in a folder, once and when it is whole.", &watchCmd{})
}

type watchCmd struct {
	operatorFlags
	Folder string        `arg:"" type:"existingdir"`
	Draft  bool          `help:"Keep each from fans until it is approved."`
	Quiet  time.Duration `default:"3s" help:"How long a file must not have changed."`
}

func (c *watchCmd) Run(ctx context.Context) error {
	if _, err := node.Open(c.Dir, ""); err != nil {
		return err
	}
	fmt.Println("Watching", c.Folder)
	return (&dropfolder.Watcher{Folder: c.Folder, Quiet: c.Quiet, Publish: c.publish}).Run(ctx)
}

// publish reads the venue file and the keys anew, since the watcher may run for a season.
func (c *watchCmd) publish(ctx context.Context, file dropfolder.File) error {
	n, err := node.Open(c.Dir, "")
	if err != nil {
		return err
	}
	_, title := camera.NameAndTitleOf(file.Path, time.Time{})
	clip := camera.Clip{File: file.Path, Name: "clip-" + file.Digest[:12], Title: title, Draft: c.Draft, Encoded: file.Unchanged}
	clip.Progress = func(string, time.Duration, time.Duration) {}
	return c.callOrigins(func(client *ingest.Client) error {
		found, err := client.Find(ctx, clip.Name)
		refusal, refused := errors.AsType[*ingest.Refusal](err)
		switch {
		case err == nil && !found.Draft, refused && (refusal.Status == http.StatusGone || refusal.Status == http.StatusConflict):
			fmt.Printf("%s: %q has been published before\n", clip.Name, title)
			return nil
		case err != nil && (!refused || refusal.Status != http.StatusNotFound):
			return err
		}
		replay, err := clip.Publish(ctx, client, n.Venue())
		if err != nil {
			return err
		}
		printReplay(client, replay, "it has no copy until it has caught up")
		return logAction(ctx, client, "publish "+clip.Name, file.Path, func() error { return nil })
	})
}
