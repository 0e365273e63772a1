package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/baseline"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/drill/hostile"
	"github.com/kestrel-fabric/kestrel/lab/drill/locator"
	"github.com/kestrel-fabric/kestrel/lab/drill/studio"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func init() {
	lab.Add("drill", "", "Play a scenario against the real system in an emulated venue, and judge it.", &drillCmd{})
	lab.Add("drill-crowd", "", "Run a drill's viewers.", &drillCrowdCmd{}, "hidden")
	lab.Add("drill-hostile", "", "Run a drill's hostile phones.", &drillHostileCmd{}, "hidden")
	lab.Add("drill-locator", "", "Tell a drill's edges where its phones are.", &drillLocatorCmd{}, "hidden")
	lab.Add("drill-studio", "", "Send a drill's feeds.", &drillStudioCmd{}, "hidden")
}

type drillCmd struct {
	Scenario string `arg:"" type:"existingfile" help:"A scenario, as kestrel-lab scenario writes."`
	Out      string `required:"" placeholder:"DIR" help:"Where the records, the logs and the report go."`
	// Baseline gives this scenario's figures to compare with, and has no gain of its own. It is off because it tests nginx and not
	// Kestrel. Turn it on before you claim that Kestrel does better (journal/drill-baseline.md).
	Baseline bool   `xor:"baseline,disks,hostile,stand-ins" help:"Play it with nginx on each edge and players that choose for themselves, to compare."`
	Players  string `enum:"tuned,one-path,all-paths" default:"tuned" help:"The baseline's players: ${enum}."`
	// NoDelay saves the cores that delay packets. It is off because waits with no round trip flatter the system. Turn it on where only
	// processor time is in question (journal/drill-delay.md has the cost of delay).
	NoDelay bool `xor:"delay" help:"Leave out the links' delay, jitter and loss."`
	// LinkCores shows what links shed when they lack processor time, and has no gain to measure. It is off because it spoils the waits
	// on purpose. Turn it on after a change to how links handle overload (journal/overload.md).
	LinkCores   float64  `placeholder:"N" help:"Squeeze all links onto so many cores, such as 2 or 0.5."`
	SqueezeFrom float64  `placeholder:"SECONDS" help:"When that begins."`
	SqueezeTo   float64  `placeholder:"SECONDS" help:"When it ends."`
	Set         []string `sep:"none" placeholder:"KEY=VALUE" help:"Change a key of the venue file. May be repeated."`
	// Witness checks the phones' records against the bytes that they were sent. It is off because taping takes processor time and disk,
	// which were not measured. Turn it on to check a promise, and not to time a run (journal/lab-hooks.md).
	Witness   int `placeholder:"N" help:"Tape the phones that reach every Nth link, for kestrel-lab witness."`
	CrowdSize int `default:"500" help:"The most viewers in one process."`
	// Profile shows where the time goes. It is off because it takes some itself, which was not measured. Turn it on before you optimize
	// (journal/cpu-cost.md).
	Profile     bool    `help:"Write profiles of the controllers, the origins, a link and a crowd process to DIR/profiles."`
	ProfileFrom float64 `default:"25" placeholder:"SECONDS" help:"When the profiles' 20 s begin."`
	// RestartFrom shows what an upgrade costs the fans, and has no gain to measure. It is off because those faults are not the
	// scenario's. Turn it on after a change to how nodes stop or start (journal/controller-restarts.md).
	RestartFrom float64 `placeholder:"SECONDS" help:"From then on, restart every node in turn, as an upgrade does."`
	Disks       string  `xor:"disks" placeholder:"DIR" help:"Keep the nodes' folders there instead."`

	// Hostile shows what honest fans keep under attack: 97.9% of their bitrate at 5%, with 4,500 seats. It is off because the attack
	// nearly doubles the links' processor time. Turn it on after a change to a link's limits (journal/bugs/s11-hostile-drill.md).
	Hostile      float64  `xor:"hostile" group:"With hostile phones" placeholder:"PERCENT" help:"Replace so many of the viewers, and judge the rest. Compare with kestrel-lab check --against."`
	HostileKinds []string `group:"With hostile phones" placeholder:"KIND" help:"Only these kinds. A wrong name lists them."`

	Hosts       []string  `xor:"baseline" group:"On many machines" and:"machines" help:"Every machine, in the same order on each. The first one judges."`
	Place       int       `group:"On many machines" and:"machines" help:"This machine's place in the list, from 0."`
	Start       time.Time `group:"On many machines" placeholder:"RFC3339" help:"The scenario's time 0 by the first machine's clock, about a minute ahead. The others learn it from there."`
	Authority   string    `group:"On many machines" and:"machines" type:"existingdir" placeholder:"DIR" help:"A copy of one authority folder from kestrel init."`
	CrowdHosts  int       `group:"On many machines" placeholder:"N" help:"How many of the last hosts run viewers."`
	ServerHosts int       `group:"On many machines" placeholder:"N" help:"Instead, give the N hosts after the first a controller, an origin and an edge each, and the rest to the viewers."`
	Machines    int       `xor:"stand-ins" group:"On many machines" placeholder:"N" help:"Try it out here, with N network namespaces for the machines."`
	// NetworkDelays saves the cores that delay packets; that gain was not measured on many machines. It is off because the run is
	// mislabelled unless the network does delay them. Turn it on once you have set that up (journal/drill-delay.md).
	NetworkDelays bool `xor:"delay" group:"On many machines" help:"The network between the machines has the scenario's delay, jitter and loss: add none, and mark the run as delayed."`
	// PowerCuts tests the loss of unsynced writes, which a kill does not, and has no gain to measure. It is off because the drill then
	// kills nothing itself. Turn it on where you can cut the machines' power (journal/drill-clocks.md).
	PowerCuts bool `group:"On many machines" help:"You will apply the scenario's kills, by cutting the power of the node's machine."`
}

func (c *drillCmd) Run(ctx context.Context) error {
	setup := drill.Setup{
		Dir: c.Out, Disks: c.Disks, Edit: drill.Set(c.Set), CrowdSize: c.CrowdSize, WitnessEvery: c.Witness,
		Profile: c.Profile, ProfileFromS: c.ProfileFrom, RestartFromS: c.RestartFrom, Progress: os.Stdout,
		HostilePercent: c.Hostile, HostileKinds: c.HostileKinds, NoDelay: c.NoDelay,
		Squeeze: drill.Squeeze{Cores: c.LinkCores, FromS: c.SqueezeFrom, ToS: c.SqueezeTo},
	}
	if _, err := hostile.Gang(ctx, c.HostileKinds); err != nil {
		return err
	}
	if c.Baseline {
		setup.Rival = baseline.Rival(c.Players, c.Out)
	}
	if c.Hosts != nil {
		setup.Machines = &drill.Machines{
			Hosts: c.Hosts, Place: c.Place, Crowd: c.CrowdHosts, Start: c.Start, Authority: c.Authority, NetworkDelays: c.NetworkDelays,
			Servers: c.ServerHosts, PowerCuts: c.PowerCuts,
		}
	}
	if c.Hosts != nil && !emulate.Allowed() {
		return errors.New("a drill on many machines opens tunnels between them, and needs root")
	}
	if err := becomeAllowed(ctx); err != nil {
		return err
	}
	var err error
	if setup.Scenario, err = scenario.Load(c.Scenario); err != nil {
		return err
	}
	if c.Machines != 0 && c.Hosts == nil { // each machine's runner is this command again, with the hosts
		layout := drill.Machines{Crowd: c.CrowdHosts, Servers: c.ServerHosts, PowerCuts: c.PowerCuts}
		return drill.RunOnNamespaces(ctx, setup, layout, c.Machines, os.Args[1:])
	}
	if err := drill.Run(ctx, setup); err != nil || c.Place != 0 {
		return err
	}
	return drill.Conclude(c.Out, os.Stdout)
}

// becomeAllowed returns at once if this process may make namespaces. Otherwise it runs the command again where it may, and exits.
func becomeAllowed(ctx context.Context) error {
	if emulate.Allowed() {
		return nil
	}
	code, err := emulate.Rerun(ctx)
	if err == nil {
		os.Exit(code)
	}
	return err
}

// runner is a drill's process's line to its runner.
var runner = cue.Line{In: os.Stdin, Out: os.Stdout}

type drillCrowdCmd struct {
	Part string `arg:""`
}

func (c *drillCrowdCmd) Run(ctx context.Context) error {
	return crowd.Run(ctx, c.Part, crowd.Viewer, runner)
}

type drillLocatorCmd struct {
	Part string `arg:""`
}

func (c *drillLocatorCmd) Run(ctx context.Context) error { return locator.Run(ctx, c.Part, runner) }

type drillHostileCmd struct {
	Part  string `arg:""`
	Kinds []string
}

func (c *drillHostileCmd) Run(ctx context.Context) error {
	open, err := hostile.Gang(ctx, c.Kinds)
	if err != nil {
		return err
	}
	return crowd.Run(ctx, c.Part, open, runner)
}

type drillStudioCmd struct {
	Scenario string     `arg:""`
	Encoder  string     `arg:""`
	Beat     cue.Moment `arg:""`
	Hostile  bool
}

func (c *drillStudioCmd) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	return studio.Run(ctx, s, c.Encoder, time.Time(c.Beat), c.Hostile, runner)
}
