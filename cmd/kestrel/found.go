package main

import (
	"fmt"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

func init() {
	program.Add("found", "Operate", "After every store is lost, mark a stopped controller to found a new cluster.", &foundCmd{})
}

type foundCmd struct {
	Dir string `required:"" type:"existingdir" help:"The controller's folder."`
}

func (c *foundCmd) Run() error {
	if err := store.FoundAgain(filepath.Join(c.Dir, node.DataFolder)); err != nil {
		return err
	}
	fmt.Println("Marked. Do the same on every controller, then start them all. The first epoch will be above any that the links know.")
	return nil
}
