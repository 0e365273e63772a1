package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/kestrel-fabric/kestrel/internal/node"
)

func init() {
	program.Add("version", "Operate", "Print this program's version.", &versionCmd{})
	program.Add("fingerprint", "Operate", "Print what a node that ran this program on a folder would say that it runs.", &fingerprintCmd{})
}

type versionCmd struct{}

func (*versionCmd) Run() error {
	_, err := fmt.Println(node.Version)
	return err
}

type fingerprintCmd struct {
	Dir string `required:"" type:"existingdir" help:"The node's folder, as made by kestrel init."`
}

func (c *fingerprintCmd) Run() error {
	n, err := node.Open(c.Dir, "")
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(n.Fingerprint())
}
