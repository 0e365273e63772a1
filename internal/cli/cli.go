// Package cli is the command line that kestrel and kestrel-lab have in common.
package cli

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
)

// Program is a set of subcommands.
type Program struct {
	Name, Version, Description string
	commands                   []kong.Option
}

// Add registers a subcommand. Its Run method may take a context.Context, which ends on SIGINT or SIGTERM.
func (p *Program) Add(name, group, help string, cmd any, tags ...string) {
	p.commands = append(p.commands, kong.DynamicCommand(name, help, group, cmd, tags...))
}

// Main runs the subcommand that the arguments name, and exits if it fails.
func (p *Program) Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var flags struct {
		Version kong.VersionFlag `help:"Print this program's version."`
	}
	parser := kong.Must(&flags, append(p.commands,
		kong.Name(p.Name),
		kong.Vars{"version": p.Version},
		kong.Description(p.Description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	line, err := parser.Parse(withHelp(os.Args[1:]))
	parser.FatalIfErrorf(err)
	line.FatalIfErrorf(line.Run())
}

// withHelp makes "help [COMMAND]" stand for "[COMMAND] --help".
func withHelp(args []string) []string {
	if len(args) > 0 && args[0] == "help" {
		return slices.Concat(args[1:], []string{"--help"})
	}
	return args
}
