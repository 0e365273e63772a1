package main

import (
	"fmt"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

func init() {
	program.Add("resume", "Operate", "Tell a waiting controller to go on without those that are switched off. The newest plans may be lost.", &resumeCmd{})
}

type resumeCmd struct {
	Dir string `required:"" type:"existingdir" help:"The folder of any one controller that is waiting."`
}

func (c *resumeCmd) Run() error {
	if err := store.Overrule(filepath.Join(c.Dir, node.DataFolder)); err != nil {
		return err
	}
	fmt.Println("Done. If a majority of the controllers is running, they go on from the best log that they have. Check the drains.")
	fmt.Println("If you later restore a snapshot from before this, start every controller afterwards, or newer plans can be lost unnoticed.")
	return nil
}
