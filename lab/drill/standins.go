package drill

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// machinesFolder has the folder and the output of each stand-in but the first.
const machinesFolder = "machines"

// standIns are network namespaces in place of a drill's machines. Their network carries only their own addresses.
type standIns struct {
	Setup
	layout Machines
	seats  seating
	hosts  []*emulate.Host
	args   []string
}

// RunOnNamespaces plays a drill on so many machines, each a namespace of this one. It runs this program in each, with args and the
// flags of that machine, and the first judges. With layout.PowerCuts it cuts off and kills a machine for each kill, which loses no writes.
func RunOnNamespaces(ctx context.Context, setup Setup, layout Machines, count int, args []string) (err error) {
	s, r := setup.Scenario, &standIns{Setup: setup, layout: layout, args: args}
	r.layout.Hosts = make([]string, max(0, count))
	if err := r.check(); err != nil {
		return err
	}
	if _, err := Prepare(r.Dir, s); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(r.Dir, machinesFolder)); err != nil {
		return err
	}
	r.layout.Authority = filepath.Join(r.Dir, machinesFolder, node.AuthorityFolder)
	defer os.RemoveAll(r.layout.Authority)
	if _, err := trust.NewAuthority(r.layout.Authority); err != nil {
		return err
	}
	network, err := emulate.NewNetwork("")
	if err != nil {
		return err
	}
	defer network.Close()
	network.BackhaulMTU = emulate.SpanMTU
	for place := range count {
		host, err := network.AddHost()
		if err != nil {
			return err
		}
		r.hosts, r.layout.Hosts[place] = append(r.hosts, host), host.Address.String()
	}
	const lead, leadPerPhone = 20 * time.Second, 4 * time.Millisecond
	r.layout.Start = time.Now().Add(lead + leadPerPhone*time.Duration(len(s.Viewers)))
	machines, ctx := errgroup.WithContext(ctx)
	for place := range count {
		machines.Go(func() error { return r.run(ctx, place) })
	}
	return machines.Wait()
}

func (r *standIns) check() (err error) {
	if err := r.layout.check(r.Scenario); err != nil {
		return err
	}
	r.seats, err = r.layout.seat(r.Scenario)
	for _, i := range r.Scenario.Faults() {
		e := r.Scenario.Events[i]
		if _, named := r.seats.nodes[e.Node]; r.layout.PowerCuts && e.Do == scenario.Kill && (!named || e.Disk != scenario.DiskKept) {
			return fmt.Errorf("event %d: a namespace's power can be cut only for a node that is named, and keeps its disk", i)
		}
	}
	return err
}

// run plays one machine, through its power cuts.
func (r *standIns) run(ctx context.Context, place int) error {
	clock, backS := cue.Clock{Zero: r.layout.Start}, 0.0
	for _, i := range r.Scenario.Faults() {
		e := r.Scenario.Events[i]
		if !r.layout.PowerCuts || e.Do != scenario.Kill || r.seats.nodes[e.Node] != place || e.AtS < backS {
			continue
		}
		restore, err := r.runUntilCut(ctx, place, clock.At(e.AtS))
		if err != nil {
			return err
		}
		if backS = e.EndS(); backS >= r.Scenario.DurationS || !clock.Reach(ctx, backS) {
			return ctx.Err()
		}
		if err := restore(); err != nil {
			return err
		}
	}
	runner, ended, err := r.start(place)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { runner.Signal(syscall.SIGTERM) })()
	return <-ended
}

// runUntilCut runs a machine, and then silences and kills it.
func (r *standIns) runUntilCut(ctx context.Context, place int, cut time.Time) (restore func() error, err error) {
	runner, ended, err := r.start(place)
	if err != nil {
		return nil, err
	}
	select {
	case err := <-ended:
		return nil, errors.Join(err, fmt.Errorf("machine %d ended before its power was cut", place))
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(time.Until(cut)):
		restore, err = r.hosts[place].Uplink.Drop(emulate.Traffic{Peers: r.addresses()})
	}
	runner.Signal(syscall.SIGKILL)
	_ = runner.Wait() // it was killed
	return restore, err
}

func (r *standIns) addresses() (all []netip.Addr) {
	for _, host := range r.hosts {
		all = append(all, host.Address)
	}
	return all
}

// start starts a machine's runner. ended tells how that did.
func (r *standIns) start(place int) (runner *emulate.Process, ended <-chan error, err error) {
	own := filepath.Join(r.Dir, machinesFolder, strconv.Itoa(place))
	// Of a flag that is given twice, the last counts.
	args := append(slices.Clone(r.args), "--hosts", strings.Join(r.layout.Hosts, ","), "--place", strconv.Itoa(place),
		"--start", r.layout.Start.Format(time.RFC3339Nano), "--authority", r.layout.Authority)
	if r.Disks != "" {
		args = append(args, "--disks", filepath.Join(r.Disks, strconv.Itoa(place)))
	}
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	cmd := exec.Command(self, args...)
	cmd.Stdout, cmd.Stderr = r.Progress, os.Stderr
	if place != 0 {
		log, err := os.OpenFile(own+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return nil, nil, err
		}
		defer log.Close()
		cmd.Args, cmd.Stdout, cmd.Stderr = append(cmd.Args, "--out", own), log, log
	}
	if runner, err = r.hosts[place].Space.Start(cmd, emulate.Cores{}); err != nil {
		return nil, nil, err
	}
	result := make(chan error, 1)
	go func() {
		switch err := runner.Wait(); {
		case err == nil:
			result <- nil
		case place == 0:
			result <- fmt.Errorf("the first machine: %w", err)
		default:
			result <- fmt.Errorf("machine %d: %w; see %s.log: %s", place, err, own, lastWords(own+".log"))
		}
	}()
	return runner, result, nil
}
