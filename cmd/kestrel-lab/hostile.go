package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func init() {
	lab.Add("hostile", "", "Compare a full house with and without hostile phones, in the largest hall that this machine can keep up with.", &hostileCmd{})
}

type hostileCmd struct {
	Out   string   `required:"" placeholder:"DIR" help:"Where the two drills go, as honest and hostile."`
	Seats int      `help:"Play a hall of this size instead, whether it fits or not."`
	Cores int      `placeholder:"N" help:"How many cores to keep for the hostile phones. The default is a fifth."`
	Kinds []string `placeholder:"KIND" help:"Only these kinds."`
	Seed  uint64   `default:"1" help:"The same seed and size give the same evening."`

	apart emulate.Cores
}

const (
	hostilePercent, hostileDurationS = 5, 60
	// Hostile phones that take more than this share of their cores may have attacked less than they meant to.
	mostHostileShare = 0.9
)

// Run keeps the hostile phones off the hall's cores, since real ones bring their own. So both drills have the same machine, and
// the second differs only by what the attack costs Kestrel. A hall is too large if either drill does not keep up.
func (c *hostileCmd) Run(ctx context.Context) error {
	if err := becomeAllowed(ctx); err != nil {
		return err
	}
	if c.Cores == 0 {
		c.Cores = max(1, runtime.NumCPU()/5)
	}
	hallCores := runtime.NumCPU() - c.Cores
	if c.Cores < 1 || hallCores < 1 {
		return fmt.Errorf("%d cores cannot be shared between a hall and %d for hostile phones", runtime.NumCPU(), c.Cores)
	}
	var rest emulate.Cores
	c.apart, rest = emulate.SplitCores(c.Cores)
	rest.Take()

	size, unfit, err := largestHall(c.Seats, hallCores, func(size drill.Size, giveUp bool) (*drill.Overload, error) { return c.play(ctx, size, giveUp) })
	if err != nil {
		return err
	}
	err = c.compare()
	where := fmt.Sprintf("%v, with %d cores for the hall and %d for the hostile phones", size, hallCores, c.Cores)
	switch {
	case unfit != nil:
		return errors.Join(err, fmt.Errorf("nothing is settled for %s. %v", where, unfit))
	case err != nil:
		return fmt.Errorf("%w. The machine kept up with %s, so the failure is not the machine's", err, where)
	}
	fmt.Printf("It holds for %s. The machine kept up.\n", where)
	return nil
}

// play drills one size: first with the hostile phones, which is the likelier not to fit.
func (c *hostileCmd) play(ctx context.Context, size drill.Size, giveUp bool) (first *drill.Overload, err error) {
	s, err := evening.Make("full-house", evening.Options{
		Seats: size.Seats, Links: size.Links, LinkKbps: size.LinkKbps, DurationS: hostileDurationS, Seed: c.Seed,
	})
	if err != nil {
		return nil, err
	}
	for _, setup := range []drill.Setup{
		{Dir: filepath.Join(c.Out, "hostile"), HostilePercent: hostilePercent, HostileKinds: c.Kinds, HostileCores: c.apart},
		{Dir: filepath.Join(c.Out, "honest")},
	} {
		setup.Scenario, setup.Progress, setup.GiveUp = s, os.Stdout, giveUp
		account, err := playOrGiveUp(ctx, setup)
		if err != nil {
			return nil, err
		}
		if first == nil {
			first = c.overload(account, s, size)
		}
		if first != nil && giveUp {
			account.Print(os.Stdout)
			break
		}
	}
	return first, nil
}

func (c *hostileCmd) overload(account *drill.Account, s *scenario.Scenario, size drill.Size) *drill.Overload {
	if overload := account.Overload(s); overload != nil || account.HostileCores(s.DurationS) <= mostHostileShare*float64(c.Cores) {
		return overload
	}
	return &drill.Overload{Signs: []string{"the hostile phones filled their own cores"}, Fits: size.Within(size.Seats * 2 / 3)}
}

// compare holds both drills to the promises, and the honest fans of the one to those of the other.
func (c *hostileCmd) compare() error {
	var errs []error
	var runs [2]*judge.Run
	for i, name := range []string{"honest", "hostile"} {
		dir := filepath.Join(c.Out, name)
		fmt.Printf("\nThe %s drill:", name)
		if err := drill.Conclude(dir, os.Stdout); err != nil {
			errs = append(errs, fmt.Errorf("in the %s drill, %w", name, err))
		}
		var err error
		if runs[i], err = judge.Load(dir); err != nil {
			return err
		}
	}
	fmt.Println()
	return errors.Join(append(errs, runs[1].CompareHonest(os.Stdout, runs[0]))...)
}
