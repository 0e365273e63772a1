// Kestrel is a streaming fabric for arenas. This one binary is every node and every tool.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is filled by this package's other files, one for each subcommand.
var commands []kong.Option

// command registers a subcommand. Its Run method may take a context.Context, which ends on SIGINT or SIGTERM.
func command(name, group, help string, cmd any, tags ...string) {
	commands = append(commands, kong.DynamicCommand(name, help, group, cmd, tags...))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&struct{}{}, append(commands,
		kong.Name("kestrel"),
		kong.Description("A streaming fabric for arenas."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	cli.FatalIfErrorf(cli.Run())
}
