package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

func init() {
	program.Add("status", "Operate", "Show how the night is going, or explain one viewer's rung.", &statusCmd{})
	program.Add("drain", "Operate", "Move the viewers off a link or an edge, or let them back.", &drainCmd{})
	program.Add("can-stop", "Operate", "Fail, and say why, unless the venue can spare a node now, or all those of one machine or room.", &canStopCmd{})
}

// operatorFlags are the flags of every subcommand that acts as the operator.
type operatorFlags struct {
	Dir string `required:"" type:"existingdir" help:"The folder operator that kestrel init made."`
}

func (f *operatorFlags) client() (*operator.Client, error) {
	n, err := node.Open(f.Dir, "")
	if err != nil {
		return nil, err
	}
	return operator.NewClient(n), nil
}

type statusCmd struct {
	operatorFlags
	Viewer string `placeholder:"SUBJECT" help:"Explain the rung of the viewer whose ticket has this subject."`
	Links  bool   `help:"List every link."`
	JSON   bool   `help:"Print JSON, as docs/api.md describes it."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	if c.Viewer != "" {
		viewer, err := client.Viewer(ctx, c.Viewer)
		if err != nil {
			return err
		}
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(viewer)
		}
		return viewer.Print(os.Stdout)
	}
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(status)
	}
	return status.Print(os.Stdout, c.Links)
}

type drainCmd struct {
	operatorFlags
	Name string `arg:"" help:"The name of a link or an edge."`
	Undo bool   `help:"Let the viewers back."`
}

func (c *drainCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err == nil {
		err = client.Drain(ctx, c.Name, !c.Undo)
	}
	if c.Undo {
		return sayStored(err, fmt.Sprintf("Viewers may use %s again.", c.Name))
	}
	return sayStored(err, fmt.Sprintf("kestrel status says when %s is safe to stop.", c.Name))
}

// sayStored prints what follows from a change, unless that has failed.
func sayStored(err error, outcome string) error {
	if stored, ok := errors.AsType[*operator.Unconfirmed](err); ok {
		fmt.Printf("In effect, but %s. It is confirmed when they are back.\n%s\n", stored.Why, outcome)
		return nil
	} else if err == nil {
		fmt.Println("Done.", outcome)
	}
	return err
}

type canStopCmd struct {
	operatorFlags
	Nodes   []string `arg:"" name:"node" help:"The name of a room, or of an edge, a controller, an origin or a link, and at most one of each kind."`
	Without []string `placeholder:"NAME" help:"Nodes or rooms that are known to be away. They count as lost."`
}

func (c *canStopCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	return client.CanStopAll(ctx, c.Nodes, c.Without)
}
