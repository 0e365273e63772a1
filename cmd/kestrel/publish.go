package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/cli"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func init() {
	program.Add("publish", "Operate", "Make a replay of any video file that ffmpeg reads.", &publishCmd{})
}

type publishCmd struct {
	operatorFlags
	File          string         `arg:"" type:"existingfile"`
	Name          string         `arg:"" optional:"" help:"The replay's name, which no other feed has had. Default: the file's, and the time."`
	Title         string         `help:"What fans see. Default: the file's name."`
	Draft         bool           `help:"Keep it from fans until kestrel approve."`
	Poster        *time.Duration `placeholder:"TIME" help:"About where to take its small picture, such as 1m30s. Default: the middle."`
	SoundTrack    uint8          `placeholder:"N" help:"The track of sound to take. Default: 1."`
	SoundChannels []int          `placeholder:"N" help:"Its left and right channel, such as 3,4, one for both, or the six of 5.1. Default: the first two, or stated surround sound mixed down."`
}

func (c *publishCmd) Run(ctx context.Context) error {
	n, err := node.Open(c.Dir, "")
	if err != nil {
		return err
	} else if !venue.ValidChannels(c.SoundChannels) {
		return fmt.Errorf("--sound-channels: is %v, want %s", c.SoundChannels, venue.ChannelsRule)
	}
	name, title := camera.NameAndTitleOf(c.File, time.Now())
	progress := cli.NewProgress(os.Stderr)
	clip := camera.Clip{
		File: c.File, Name: cmp.Or(c.Name, name), Title: cmp.Or(strings.TrimSpace(c.Title), title), PosterAt: c.Poster, Draft: c.Draft,
		Sound: decode.Choice{Track: int(c.SoundTrack), Channels: c.SoundChannels}, Progress: progress.Show,
	}
	return c.act(ctx, func(client *ingest.Client) error {
		replay, err := clip.Publish(ctx, client, n.Venue())
		if progress.End(); err != nil {
			return err
		}
		printReplay(client, replay, "it has no copy until it has caught up")
		return nil
	})
}

func printReplay(client *ingest.Client, replay ingest.Listed, ifAbsent string) {
	name := replay.Name
	if len(client.Absent(replay.SavedOn)) > 0 {
		name = replay.FullName
	}
	fmt.Printf("%s: %q, %v, saved on %s\n", name, replay.Title, time.Duration(replay.LengthMs)*time.Millisecond, strings.Join(replay.SavedOn, " and "))
	if replay.Unapproved {
		fmt.Println(awaitsApproval)
	}
	warnAbsent(client, replay.SavedOn, ifAbsent)
}
