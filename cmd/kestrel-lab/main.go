// Kestrel-lab tests Kestrel. Where it needs real nodes it starts the kestrel that lies in the same folder.
// Each of this package's other files adds subcommands.
package main

import (
	"github.com/kestrel-fabric/kestrel/internal/cli"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

var lab = cli.Program{Name: "kestrel-lab", Version: node.Version, Description: "Simulates, drills and judges Kestrel."}

func main() { lab.Main() }
