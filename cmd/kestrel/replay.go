package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	command("replay", "Operate", "Cut the last seconds of a camera into a replay.", &replayCmd{})
	command("withdraw", "Operate", "Take a replay or a camera's feed off the fans' screens.", &withdrawCmd{})
}

func (f *operatorFlags) callOrigins(do func(*ingest.Client) error) error {
	n, err := node.Open(f.Dir, "")
	if err != nil {
		return err
	}
	client := ingest.New(n.Venue(), n.Keys.ClientTLS(trust.Origin))
	defer client.Close()
	return do(client)
}

type replayCmd struct {
	operatorFlags
	Feed    string `arg:"" help:"The camera's feed."`
	Name    string `arg:"" help:"The replay's name, which no other feed has had."`
	Seconds int    `default:"16" help:"How far back it starts, in whole segments of 2 s."`
	Title   string `help:"What fans see. Default: the name."`
}

func (c *replayCmd) Run(ctx context.Context) error {
	return c.callOrigins(func(client *ingest.Client) error {
		replay, err := client.Cut(ctx, ingest.Cut{Name: c.Name, Title: c.Title, Feed: c.Feed, Seconds: c.Seconds})
		if err == nil {
			fmt.Printf("%s: %d s of %s, saved on %s\n", replay.Name, replay.Seconds, c.Feed, strings.Join(replay.SavedOn, " and "))
		}
		return err
	})
}

type withdrawCmd struct {
	operatorFlags
	Name string `arg:"" help:"A replay is deleted for good. A live feed returns with its camera's next segment."`
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	return c.callOrigins(func(client *ingest.Client) error { return client.Withdraw(ctx, c.Name) })
}
