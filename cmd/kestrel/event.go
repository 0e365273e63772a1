package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func init() {
	program.Add("new-event", "Operate", "Start a new event, with an empty list of replays for fans. Nothing is deleted.", &newEventCmd{})
}

type newEventCmd struct {
	operatorFlags
	Title string   `arg:"" optional:"" help:"What the console calls it."`
	Keep  []string `placeholder:"REPLAY" help:"Replays that stay in the list, such as a sponsor's clip."`
	After *uint64  `placeholder:"NUMBER" help:"The event that it ends. Without it, the same title again within 5 minutes is a repeat, and starts nothing."`
}

func (c *newEventCmd) Run(ctx context.Context) error {
	return c.act(ctx, func(client *ingest.Client) error {
		for _, name := range c.Keep {
			if found, err := client.Find(ctx, name); err != nil {
				return fmt.Errorf("no event was started: %w", err)
			} else if found.LengthMs == 0 {
				return fmt.Errorf("no event was started: %s is a camera, which stays without --keep", name)
			}
		}
		event, err := client.StartEventAfter(ctx, c.Title, c.After)
		if err == nil {
			fmt.Printf("Event %d started at %s, saved on %s\n", event.Number, event.Started.Local().Format(time.DateTime), strings.Join(event.SavedOn, " and "))
			warnAbsent(client, event.SavedOn, hearsLater)
			if event.Repeated {
				fmt.Fprintf(os.Stderr, "note: it had started already. To start another of that title, give --after %d\n", event.Number)
			}
		} else if !ingest.NotSaved(err) {
			return err
		}
		for _, name := range c.Keep {
			if _, failure := client.Relist(ctx, name); ingest.NotSaved(failure) {
				err = errors.Join(err, fmt.Errorf("%s stays in the list for now: %w", name, failure))
			} else if failure != nil {
				err = errors.Join(err, fmt.Errorf("cannot keep %s in the list: %w", name, failure))
			}
		}
		return err
	})
}
