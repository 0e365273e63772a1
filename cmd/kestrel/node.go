package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/witness"
)

// nodeFlags are the flags of every node's subcommand.
type nodeFlags struct {
	Dir string `required:"" type:"existingdir" help:"The node's folder, as made by kestrel init."`
	// Records lets the lab judge a run by the promises; its cost was not measured by itself. It is off because the files grow for as
	// long as the node runs. Turn it on for a drill or a rehearsal (journal/drill-judge.md).
	Records string `placeholder:"DIR" help:"Write records there for kestrel-lab check."`

	ops string // see node.Node.Ops
}

func (f *nodeFlags) run(ctx context.Context, want trust.Role, role func(context.Context, *node.Node) error) error {
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	n, err := node.Open(f.Dir, f.Records)
	if err != nil {
		return err
	}
	if got := n.Keys.Identity().Role; got != want {
		return fmt.Errorf("%s is the folder of a %s, not of a %s", f.Dir, got, want)
	}
	n.Ops = f.ops
	return n.Run(ctx, witness.Beside(role))
}
