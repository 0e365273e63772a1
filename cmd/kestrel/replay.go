package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	program.Add("replay", "Operate", "Cut a play into a replay, from every camera that filmed it.", &replayCmd{})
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
	Feed    string   `arg:"" help:"The camera that fans see it from first."`
	Name    string   `arg:"" help:"The replay's name, which no other feed has had."`
	From    string   `placeholder:"TIME" xor:"start" help:"Where the play starts: a time of day such as 20:31:05.2, or how long ago, such as 12s."`
	To      string   `placeholder:"TIME" help:"Where it ends. If that is still to come, such as +8s, the cut waits for it. Default: now."`
	Seconds int      `xor:"start" help:"How long it is, if there is no --from. Default: 16."`
	Angles  []string `placeholder:"CAMERA" help:"Cut only these cameras besides. Default: every one."`
	Title   string   `help:"What fans see. Default: the name."`

	Draft            bool `help:"Keep it from fans until kestrel approve."`
	OverrideBlackout bool `help:"Also take footage that was filmed in a blackout."`
}

func (c *replayCmd) Run(ctx context.Context) error {
	now := time.Now()
	from, fromErr := ingest.ParseMark(c.From, now)
	to, toErr := ingest.ParseMark(c.To, now)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	cut := ingest.Cut{Name: c.Name, Title: c.Title, Feed: c.Feed, From: from, To: to, ToNow: true, Angles: c.Angles, Draft: c.Draft, OverrideBlackout: c.OverrideBlackout}
	if cut.Relative = ingest.IsRelative(c.From) || ingest.IsRelative(c.To); from == 0 {
		cut.Seconds = cmp.Or(c.Seconds, 16)
	}
	return c.act(ctx, func(client *ingest.Client) error {
		replay, err := client.Cut(ctx, cut)
		if err != nil {
			return err
		}
		what := fmt.Sprint(replay.Seconds, " s")
		if replay.From != 0 {
			what = fmt.Sprintf("%v to %v", replay.From, replay.To)
		}
		cameras := append([]string{replay.Feed}, replay.Angles...)
		fmt.Printf("%s: %s of %s, saved on %s\n", replay.Name, what, strings.Join(cameras, ", "), strings.Join(replay.SavedOn, " and "))
		if replay.Unapproved {
			fmt.Println(awaitsApproval)
		}
		if len(replay.Angles) > 0 && len(replay.ByArrival) > 0 {
			fmt.Printf("Aligned by arrival, less delay_ms: %s\n", strings.Join(replay.ByArrival, ", "))
		}
		for _, lack := range replay.Lacks {
			fmt.Fprintln(os.Stderr, "warning:", lack)
		}
		warnAbsent(client, replay.SavedOn, "it has no copy until it has caught up")
		if replay.Name != c.Name {
			fmt.Fprintf(os.Stderr, "warning: it plays as %s too, unless another origin turns out to have used that name\n", c.Name)
		}
		return nil
	})
}

type withdrawCmd struct {
	operatorFlags
	Name string `arg:"" help:"A replay is deleted for good, with its angles. A live feed loses its footage, and returns with its camera's next segments: to keep it off, use blackout."`
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	return c.act(ctx, func(client *ingest.Client) error {
		w, err := client.Withdraw(ctx, c.Name)
		if err = cmp.Or(err, client.Unknown(c.Name, w)); err != nil {
			return err
		}
		outcome := "withdrawn"
		if len(w.FullNames) == 0 && len(w.Held) > 0 && !strings.Contains(c.Name, "~") {
			outcome = "taken from fans, and held"
		}
		fmt.Printf("%s: %s on %s\n", cmp.Or(strings.Join(w.FullNames, ", "), c.Name), outcome, strings.Join(w.SavedOn, " and "))
		warnAbsent(client, w.SavedOn, "it will hear of this from the other nodes")
		if !w.Confirmed {
			fmt.Fprintln(os.Stderr, "warning: not yet confirmed: it is in effect, but a majority of the controllers have yet to save it. Repeat this with the full name once they run")
		}
		for _, name := range w.Held {
			warnHeld(name)
		}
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
