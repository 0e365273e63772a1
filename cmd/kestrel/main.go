// Kestrel is a streaming fabric for arenas. This is what a venue installs: every node, and the operator's commands.
// Each of this package's other files adds subcommands.
package main

import (
	"github.com/kestrel-fabric/kestrel/internal/cli"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

var program = cli.Program{Name: "kestrel", Version: node.Version, Description: "A streaming fabric for arenas."}

func main() { program.Main() }
