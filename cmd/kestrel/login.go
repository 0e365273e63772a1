package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	program.Add("login", "Operate", "Print a password of one person's own for the console, or end theirs.", &loginCmd{})
	program.Add("actions", "Operate", "List who has done what, the newest last.", &actionsCmd{})
}

type loginCmd struct {
	operatorFlags
	Name  string     `arg:"" help:"Whose it is, such as anna.berg. The log of actions has it."`
	Role  trust.Post `default:"replay" enum:"draft,replay,operator" help:"draft cuts drafts and blacks out; replay also publishes and approves; operator may do anything."`
	Hours uint16     `default:"24" help:"How long it lasts."`
	End   bool       `help:"End all logins of that name, and their sessions. The name cannot be used again."`
}

func (c *loginCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	} else if c.End {
		return sayStored(client.EndLogins(ctx, c.Name), fmt.Sprintf("%s cannot use the console.", c.Name))
	}
	made, err := client.MakeLogin(ctx, operator.LoginRequest{Name: c.Name, Post: c.Role, Hours: int(c.Hours)})
	if err == nil {
		fmt.Println(made.Password)
	}
	return err
}

type actionsCmd struct {
	operatorFlags
	JSON bool `help:"Print JSON, as docs/api.md describes it."`
}

func (c *actionsCmd) Run(ctx context.Context) error {
	return c.callOrigins(func(client *ingest.Client) error {
		all, err := client.Actions(ctx)
		if err != nil {
			return err
		}
		for _, name := range client.Unheard() {
			fmt.Fprintf(os.Stderr, "warning: %s has not answered: this list lacks any action that only it has logged\n", name)
		}
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(all)
		}
		w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(w, "TIME\tWHO\tROLE\tFROM\tACTION")
		for _, a := range slices.Backward(all) {
			what := strings.TrimSpace(a.What + " " + a.Detail)
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s: %s\n", time.UnixMilli(int64(a.At)).Format(time.DateTime), a.Who, a.Role, a.From, what, a.Outcome)
		}
		return w.Flush()
	})
}

// act is callOrigins for a command that changes something. It goes past the consoles, so it logs itself.
func (f *operatorFlags) act(ctx context.Context, do func(*ingest.Client) error) error {
	return f.callOrigins(func(client *ingest.Client) error {
		return logAction(ctx, client, "kestrel", strings.Join(os.Args[1:], " "), func() error { return do(client) })
	})
}

func logAction(ctx context.Context, client *ingest.Client, what, detail string, do func() error) error {
	const othersWithin = 200 * time.Millisecond
	a := ingest.NewAction(time.Now(), what, detail)
	err := do()
	a.End(err)
	a.Who, a.Role = trust.Certificate.Name, string(trust.Certificate.Post)
	a.From, _ = os.Hostname() // it is only for the reader
	if account, err := user.Current(); err == nil {
		a.From = account.Username + "@" + a.From
	}
	if failure := client.LogAction(context.WithoutCancel(ctx), a, othersWithin); failure != nil && err == nil {
		fmt.Fprintln(os.Stderr, "warning: no origin has added this to the log of actions:", failure)
	}
	return err
}
