package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func init() {
	program.Add("replays", "Operate", "List the replays, the newest first.", &replaysCmd{})
	program.Add("retitle", "Operate", "Change the title of a replay.", &retitleCmd{})
}

const hearsLater = "it will hear of this from the other origins"

type replaysCmd struct{ operatorFlags }

func (c *replaysCmd) Run(ctx context.Context) error {
	return c.callOrigins(func(client *ingest.Client) error {
		replays, err := client.Replays(ctx)
		if err != nil {
			return err
		}
		for _, name := range client.Unheard() {
			fmt.Fprintf(os.Stderr, "warning: %s has not answered: this list lacks any change that only it has saved\n", name)
		}
		table := "NAME\tTITLE\tMADE\tLENGTH\tEVENT\tSAVED ON\n"
		for _, r := range replays {
			event := "this"
			if r.Earlier {
				event = "earlier"
			}
			made, length := time.UnixMilli(int64(r.Created)).Format(time.DateTime), time.Duration(r.LengthMs)*time.Millisecond
			table += fmt.Sprintf("%s\t%q\t%s\t%v\t%s\t%s\n", r.Name, r.Title, made, length, event, strings.Join(r.SavedOn, ", "))
		}
		w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		_, _ = w.Write([]byte(table)) // Flush reports it
		return w.Flush()
	})
}

type retitleCmd struct {
	operatorFlags
	Name  string `arg:"" help:"The replay's short or full name."`
	Title string `arg:"" help:"What fans see."`
}

func (c *retitleCmd) Run(ctx context.Context) error {
	return c.callOrigins(func(client *ingest.Client) error {
		replay, err := client.Retitle(ctx, c.Name, c.Title)
		if err == nil {
			printReplay(client, replay, hearsLater)
		}
		return err
	})
}
