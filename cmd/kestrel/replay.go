package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	program.Add("replay", "Operate", "Cut the last seconds of a camera into a replay.", &replayCmd{})
	program.Add("withdraw", "Operate", "Take a replay or a camera's feed off the fans' screens.", &withdrawCmd{})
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
		if err != nil {
			return err
		}
		fmt.Printf("%s: %d s of %s, saved on %s\n", replay.Name, replay.Seconds, c.Feed, strings.Join(replay.SavedOn, " and "))
		warnAbsent(client, replay.SavedOn, "it has no copy until it has caught up")
		if replay.Name != c.Name {
			fmt.Fprintf(os.Stderr, "warning: it plays as %s too, unless another origin turns out to have used that name\n", c.Name)
		}
		return nil
	})
}

type withdrawCmd struct {
	operatorFlags
	Name string `arg:"" help:"A replay is deleted for good. A live feed loses its footage, and returns with its camera's next segments."`
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	return c.callOrigins(func(client *ingest.Client) error {
		w, err := client.Withdraw(ctx, c.Name)
		if err != nil {
			return err
		}
		if len(w.FullNames) == 0 && len(client.Absent(w.SavedOn)) == 0 {
			return fmt.Errorf("nothing was withdrawn: no origin has %s", c.Name)
		}
		fmt.Printf("%s: withdrawn on %s\n", cmp.Or(strings.Join(w.FullNames, ", "), c.Name), strings.Join(w.SavedOn, " and "))
		warnAbsent(client, w.SavedOn, "it will hear of this from the other origins, or from any link that is running now")
		if w.Doubt != "" {
			fmt.Fprintln(os.Stderr, "warning:", w.Doubt)
		}
		return nil
	})
}

func warnAbsent(client *ingest.Client, savedOn []string, consequence string) {
	for _, name := range client.Absent(savedOn) {
		fmt.Fprintf(os.Stderr, "warning: %s has not confirmed: %s\n", name, consequence)
	}
}
