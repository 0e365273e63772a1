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
	program.Add("offer", "Operate", "Offer fans a replay that is held, or is of an earlier event.", &offerCmd{})
	program.Add("approve", "Operate", "Offer fans a replay that was made as a draft.", &approveCmd{})
}

const (
	hearsLater     = "it will hear of this from the other origins"
	awaitsApproval = "It is a draft, and is kept from fans until kestrel approve."
)

type replaysCmd struct{ operatorFlags }

func (c *replaysCmd) Run(ctx context.Context) error {
	return c.callOrigins(func(client *ingest.Client) error {
		replays, err := client.AllReplays(ctx)
		if err != nil {
			return err
		}
		for _, name := range client.Unheard() {
			fmt.Fprintf(os.Stderr, "warning: %s has not answered: this list lacks any change that only it has saved\n", name)
		}
		table := "NAME\tTITLE\tMADE\tLENGTH\tEVENT\tSAVED ON\n"
		for _, r := range replays {
			if r.Held {
				warnHeld(r.FullName)
				continue
			} else if r.Fault != "" {
				fmt.Fprintf(os.Stderr, "warning: fans cannot get %s: %s\n", r.FullName, r.Fault)
			}
			if r.ThinMs > 0 {
				fmt.Fprintf(os.Stderr, "warning: %v of %s lacks its top rungs, which it gains only if the camera's encoder still has them\n", time.Duration(r.ThinMs)*time.Millisecond, r.FullName)
			}
			for _, twin := range r.Twins {
				fmt.Fprintf(os.Stderr, "note: %s was cut twice. Its other take is %s\n", r.FullName, twin)
			}
			event := "this"
			if r.Earlier {
				event = "earlier"
			}
			if r.Unapproved {
				event += ", draft"
			}
			made, length := time.UnixMilli(int64(r.Created)).Format(time.DateTime), time.Duration(r.LengthMs)*time.Millisecond
			table += fmt.Sprintf("%s\t%q\t%s\t%v\t%s\t%s\n", r.Name, r.Title, made, length, event, strings.Join(r.SavedOn, ", "))
		}
		w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		_, _ = w.Write([]byte(table)) // Flush reports it
		return w.Flush()
	})
}

func warnHeld(fullName string) {
	fmt.Fprintf(os.Stderr, "warning: %s is kept from fans, since it may be a play that was withdrawn: kestrel withdraw deletes it, and kestrel offer shows it\n", fullName)
}

type offerCmd struct {
	operatorFlags
	Name string `arg:"" help:"The replay's short or full name."`
}

func (c *offerCmd) Run(ctx context.Context) error {
	return c.act(ctx, func(client *ingest.Client) error {
		replay, err := client.Relist(ctx, c.Name)
		if err == nil {
			printReplay(client, replay, hearsLater)
		}
		return err
	})
}

type approveCmd struct {
	operatorFlags
	Name string `arg:"" help:"The replay's short or full name."`
}

func (c *approveCmd) Run(ctx context.Context) error {
	return c.act(ctx, func(client *ingest.Client) error {
		replay, err := client.Approve(ctx, c.Name)
		if err == nil {
			printReplay(client, replay, hearsLater)
		}
		return err
	})
}

type retitleCmd struct {
	operatorFlags
	Name  string `arg:"" help:"The replay's short or full name."`
	Title string `arg:"" help:"What fans see."`
}

func (c *retitleCmd) Run(ctx context.Context) error {
	return c.act(ctx, func(client *ingest.Client) error {
		replay, err := client.Retitle(ctx, c.Name, c.Title)
		if err == nil {
			printReplay(client, replay, hearsLater)
		}
		return err
	})
}
