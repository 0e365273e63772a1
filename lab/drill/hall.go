package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// What a drill's folder holds. Only the nodes' folders are removed at the end.
const (
	ScenarioFile   = "scenario.json.gz"
	RecordsFolder  = "records"
	LogsFolder     = "logs"
	NodesFolder    = "nodes"
	ProfilesFolder = "profiles"
)

// Setup says which hall to build, and how.
type Setup struct {
	Scenario *scenario.Scenario
	Dir      string
	// Programs is the folder that holds kestrel and kestrel-lab. The default is this program's.
	Programs string
	// Edit may change the venue before any node reads it.
	Edit func(*venue.Venue) error
	// Loopback runs the hall unshaped, on free ports, and needs no privilege.
	Loopback bool
	// NoDelay leaves out the links' delay, jitter and loss.
	NoDelay bool
	Squeeze Squeeze
	// EdgeThreads, if set, is how many each edge has.
	EdgeThreads int
	// ShortTrains leaves the length of the edges' trains to Linux's defaults.
	ShortTrains bool
	// Machines, if set, runs only this machine's share of the hall.
	Machines *Machines
	// Disks is where the nodes' folders go. The default is Dir.
	Disks string
	// OwnFeeds leaves out the generated segments, for a caller that has cameras.
	OwnFeeds bool
	// Rival, if set, runs in place of the nodes and the viewers.
	Rival *Rival
	// HostilePercent of the viewers are replaced by hostile phones, of HostileKinds or else of every kind.
	HostilePercent float64
	HostileKinds   []string
	// HostileCores, if set, is where the hostile phones run. The caller must have left them.
	HostileCores emulate.Cores
	// WitnessEvery, if set, tapes the phones that reach every so-manyth link.
	WitnessEvery int
	// CrowdSize is the most viewers in one process. The default is 500.
	CrowdSize int
	// Profile takes CPU profiles for 20 s from ProfileFromS.
	Profile      bool
	ProfileFromS float64
	// RestartFromS, if set, is when a rolling restart begins. The judge is not told of it.
	RestartFromS float64
	// Supply, if set, adds its faults.
	Supply *Supply
	// GiveUp ends the drill with ErrOverloaded as soon as it is clear that the machine does not keep up.
	GiveUp bool
	// Progress is told how the drill goes. The default is nobody.
	Progress io.Writer
}

// Rival is another way to serve the same evening over the same wires.
type Rival struct {
	// Edge makes the command for each life of an edge, which may use so many cores. It must listen on the port of edge.Public.
	Edge func(h *Hall, edge venue.Edge, cores int) (*exec.Cmd, error)
	// Crowd is the arguments of a subcommand that calls crowd.Run. The part's file is added to them.
	Crowd []string
	// Studio is the arguments of a subcommand that calls studio.Play. The beat is added to them.
	Studio []string
}

// Hall is a scenario's venue, with those of its nodes that belong on this machine running.
type Hall struct {
	Setup
	linkCores atomic.Pointer[emulate.Cores] // nil until a squeeze
	Venue     *venue.Venue
	Authority *trust.Authority

	programs        []*os.File // see holdPrograms
	site            *site
	post            *post            // nil on one machine
	late            bool             // this machine has come back after time 0
	cameBackS       float64          // and when
	clock           record.Clock     // of the records
	zero            time.Time        // only on many machines is it known from the start
	carried         map[string]int64 // what each wire here had sent before the machine came back
	records         *record.Writer
	leaders         *leaders
	nodes           map[string]*actor // those that run here
	beat            time.Time         // when the first camera began
	studio, locator *player           // each is nil if it does not run here

	counted emulate.Spent // what the runner has used that has been written down

	// broken ends, with the cause, when a process ends by itself.
	broken context.Context
	spoil  context.CancelCauseFunc

	telling sync.Mutex   // guards told, and the venue files
	told    []venue.Link // nil until a rate has changed

	mu     sync.Mutex
	actors []*actor // every process: nodes, studio and crowd
}

// Open builds the hall, starts its nodes and waits until they are ready. Unless the hall is on loopback, the process
// must be emulate.Allowed.
func Open(ctx context.Context, setup Setup) (*Hall, error) {
	h := &Hall{Setup: setup, nodes: map[string]*actor{}}
	h.broken, h.spoil = context.WithCancelCause(context.Background())
	for _, step := range []func(context.Context) error{
		h.agreeOnTime, h.makeFolder, h.build, h.writeNodeFolders, h.holdPrograms, h.openPost, h.startNodes, h.awaitNodes,
	} {
		if err := step(ctx); err != nil {
			h.Close()
			return nil, err
		}
	}
	return h, nil
}

func (h *Hall) path(names ...string) string {
	return filepath.Join(append([]string{h.Dir}, names...)...)
}

// Folder is the folder of a node, or one of those that node.Init makes beside them.
func (h *Hall) Folder(name string) string { return filepath.Join(h.Disks, NodesFolder, name) }

func (h *Hall) authorityFolder() string {
	if h.Machines != nil {
		return h.Machines.Authority
	}
	return h.Folder(node.AuthorityFolder)
}

func (h *Hall) makeFolder(context.Context) (err error) {
	h.Progress, h.CrowdSize = cmp.Or(h.Progress, io.Discard), cmp.Or(h.CrowdSize, 500)
	if h.Programs == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		h.Programs = filepath.Dir(self)
	}
	if h.Dir, err = filepath.Abs(h.Dir); err != nil {
		return err
	}
	h.Disks = cmp.Or(h.Disks, h.Dir)
	if h.late { // the folder has this drill's earlier records, or what a power cut left of them
		err = errors.Join(os.RemoveAll(h.path(peersFolder)), os.MkdirAll(h.path(RecordsFolder), 0o755), h.Scenario.Save(h.path(ScenarioFile)))
	} else if _, err = Prepare(h.Dir, h.Scenario); err == nil {
		err = os.RemoveAll(h.Folder(""))
	}
	if err != nil {
		return err
	}
	h.leaders = newLeaders(h.path(RecordsFolder), h.path(peersFolder))
	terms := record.Terms{Clock: h.clock, Durable: h.Machines != nil && h.Machines.PowerCuts}
	return errors.Join(terms.Save(h.path(RecordsFolder)), os.MkdirAll(h.path(LogsFolder), 0o755))
}

// Prepare makes the folder of a run, in place of any earlier run there, and returns the folder for its records.
func Prepare(dir string, s *scenario.Scenario) (records string, err error) {
	if there, _ := os.ReadDir(dir); len(there) > 0 {
		if _, err := os.Stat(filepath.Join(dir, ScenarioFile)); err != nil {
			return "", fmt.Errorf("%s is neither empty nor the folder of an earlier run", dir)
		}
	}
	for _, folder := range []string{RecordsFolder, peersFolder, LogsFolder, ProfilesFolder} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, folder)))
	}
	records = filepath.Join(dir, RecordsFolder)
	return records, errors.Join(err, os.MkdirAll(records, 0o755), s.Save(filepath.Join(dir, ScenarioFile)))
}

func (h *Hall) build(context.Context) (err error) {
	switch {
	case h.Machines != nil:
		h.site, err = onMachines(h.Scenario, h.Machines, !h.NoDelay, !h.ShortTrains)
	case h.Loopback:
		h.site, err = onLoopback(h.Scenario)
	default:
		h.site, err = inNamespaces(h.Scenario, !h.NoDelay, h.Rival == nil && !h.ShortTrains)
	}
	if err != nil {
		return err
	}
	if h.records, err = record.Create(h.path(RecordsFolder), "runner"+h.site.name); err != nil {
		return err
	}
	for _, limit := range h.site.limits {
		h.note(limit)
	}
	if h.late && (h.site.studio != nil || len(h.site.viewers) > 0) {
		return errors.New("time 0 has passed, and a machine with the feeds or with viewers cannot join late: start the drill again")
	}
	if h.late {
		h.note(fmt.Sprintf("%s came back %.1f s after time 0", h.Machines.Hosts[h.Machines.Place], h.cameBackS))
	}
	return nil
}

func (h *Hall) writeNodeFolders(context.Context) (err error) {
	h.Venue = h.site.venue(h.Scenario)
	h.Venue.Profiling = h.Profile
	if h.Edit != nil {
		if err := h.Edit(h.Venue); err != nil {
			return err
		}
	}
	if h.Machines == nil {
		if h.Authority, err = node.Init(h.Venue, h.Folder("")); err != nil || h.Loopback {
			return err
		}
		return h.hideAddresses()
	}
	here := []string{node.OperatorFolder, node.EncoderFolder}
	if h.site.studio != nil && h.Scenario.HasRadios() {
		here = append(here, node.LocatorFolder)
	}
	for name, p := range h.site.places {
		if p.space != nil {
			here = append(here, name)
		}
	}
	if err := node.InitSome(h.Venue, h.Folder(""), h.Authority, !h.late, here...); err != nil {
		return err
	}
	return errors.Join(h.hideAddresses(), h.tellMissedRates())
}

// hideAddresses leaves only keys in the folders that a person might hand to a subcommand, such as `kestrel status`.
// Outside the hall's namespaces, the venue's addresses are someone else's.
func (h *Hall) hideAddresses() error {
	err := os.Remove(filepath.Join(h.Folder(node.OperatorFolder), node.VenueFile))
	if h.OwnFeeds { // otherwise the studio needs it
		err = errors.Join(err, os.Remove(filepath.Join(h.Folder(node.EncoderFolder), node.VenueFile)))
	}
	return err
}

func (h *Hall) startNodes(context.Context) error {
	for _, m := range members(h.Scenario) {
		if p := h.site.places[m.name]; p.space != nil && (h.Rival == nil || m.role == trust.Link) {
			h.nodes[m.name] = h.cast(m.name, string(m.role), p.space, func() (*exec.Cmd, error) { return h.nodeCommand(m) })
			if err := h.Start(m.name); err != nil {
				return err
			}
		}
	}
	if err := h.startStudio(); err != nil {
		return err
	}
	for i, v := range h.Scenario.Viewers {
		if err := h.site.setPaths(i, v.Paths); err != nil {
			return err
		}
	}
	return nil
}

func (h *Hall) awaitNodes(ctx context.Context) error {
	if h.late {
		return nil
	}
	ctx, cancel := h.settingUp(ctx)
	defer cancel()
	var group errgroup.Group
	for name, a := range h.nodes {
		group.Go(func() error { return h.awaitReady(ctx, name, a.role) })
	}
	return group.Wait()
}

// settingUp ends when a step of the set-up has taken too long, or a process has ended by itself.
func (h *Hall) settingUp(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(ctx)
	stop := context.AfterFunc(h.broken, func() { end(context.Cause(h.broken)) })
	patience := 2 * time.Minute
	if h.Machines != nil {
		patience = time.Until(h.zero)
	}
	late := time.AfterFunc(patience, func() { end(errors.New("gave up waiting")) })
	return ctx, func() {
		stop()
		late.Stop()
		end(nil)
	}
}

// Kill kills a node with SIGKILL.
func (h *Hall) Kill(name string) error {
	if h.nodes[name] == nil {
		return fmt.Errorf("no node %q runs here", name)
	}
	h.nodes[name].kill()
	return nil
}

// Start starts a node, unless it is running.
func (h *Hall) Start(name string) error {
	if h.nodes[name] == nil {
		return fmt.Errorf("no node %q runs here", name)
	}
	return h.nodes[name].start()
}

// Leader names the controller that is making plans, if any is.
func (h *Hall) Leader() (name string, ok bool) {
	return h.leaders.current(h.records.Seconds(time.Now()))
}

// Dial connects to a link as the viewer's phone would, over its shaped path.
func (h *Hall) Dial(ctx context.Context, viewer int, link venue.Link) (net.Conn, error) {
	return h.DialEdge(ctx, viewer, link.Name, link.Public)
}

// DialEdge connects to an edge's public address over the viewer's path to a link.
func (h *Hall) DialEdge(ctx context.Context, viewer int, link, public string) (net.Conn, error) {
	return h.site.phones.Dial(ctx, h.site.phoneOn(link, viewer).Address, public)
}

// Backhaul is the namespace from which encoders and operators reach the nodes.
func (h *Hall) Backhaul() *emulate.Space { return h.site.studio }

func (h *Hall) note(text string) {
	h.records.Write(record.Note{T: h.records.Seconds(time.Now()), Text: text})
}

// fail notes that the drill has failed, and lets it go on: its records may explain why.
func (h *Hall) fail(err error) {
	if err != nil {
		fmt.Fprintln(h.Progress, "FAILED:", err)
		h.records.Write(record.Note{T: h.records.Seconds(time.Now()), Text: err.Error(), Spoils: true})
		h.spoil(err)
	}
}

func (h *Hall) everyActor() []*actor {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.actors
}

// Close kills every process, and removes the network and the nodes' folders.
func (h *Hall) Close() {
	var all sync.WaitGroup
	for _, a := range h.everyActor() {
		all.Go(a.kill)
	}
	all.Wait()
	if h.site != nil {
		h.site.close()
		_ = os.RemoveAll(h.Folder(""))
	}
	for _, file := range h.programs {
		_ = file.Close()
	}
	h.post.close()
	_ = h.records.Close()
}
