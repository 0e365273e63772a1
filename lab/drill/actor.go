package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
)

// actor is one process of a drill, through all its lives.
type actor struct {
	hall       *Hall
	name, role string
	space      *emulate.Space
	command    func() (*exec.Cmd, error)

	mu      sync.Mutex
	process *emulate.Process // nil while it is down
	counted emulate.Spent    // what this life has used that is already in the records
}

// The roles of the processes that are not nodes.
const crowdRole, hostileRole, studioRole, locatorRole = "crowd", "hostile", "studio", "locator"

// runsApart tells whether a role's processes have cores outside the hall's.
func (h *Hall) runsApart(role string) bool {
	return role == hostileRole && h.HostileCores != emulate.Cores{}
}

func (h *Hall) cast(name, role string, space *emulate.Space, command func() (*exec.Cmd, error)) *actor {
	a := &actor{hall: h, name: name, role: role, space: space, command: command}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.actors = append(h.actors, a)
	return a
}

// The programs that a drill starts.
const Product, Lab = "kestrel", "kestrel-lab"

// Program is the file of Product or Lab.
func (h *Hall) Program(name string) string { return filepath.Join(h.Programs, name) }

// programsFolder is beside the nodes' folders, with a name that no node can have.
const programsFolder = "_programs"

// holdPrograms keeps the two programs open, and points to the open files from programsFolder. A node that restarts is
// then the same program as before, even if its file has been rebuilt or removed since.
func (h *Hall) holdPrograms(context.Context) error {
	if err := errors.Join(os.RemoveAll(h.Folder(programsFolder)), os.MkdirAll(h.Folder(programsFolder), 0o700)); err != nil {
		return err
	}
	for _, name := range []string{Product, Lab} {
		file, err := os.Open(h.Program(name))
		if err != nil {
			return err
		}
		h.programs = append(h.programs, file)
		held := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
		if err := os.Symlink(held, filepath.Join(h.Folder(programsFolder), name)); err != nil {
			return err
		}
	}
	return nil
}

// command runs a program on a few threads: dozens of processes that each took every core would mostly spin.
func (h *Hall) command(program string, threads int, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(h.Folder(programsFolder), program), args...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(threads, max(2, runtime.NumCPU()))))
	return cmd
}

func (h *Hall) nodeCommand(m member) (*exec.Cmd, error) {
	threads := 4 + len(h.Scenario.Viewers)/25_000
	subcommand := string(m.role)
	if edge, ok := h.Venue.Edge(m.name); ok {
		if h.Scenario.Edges > 0 {
			subcommand = EdgeRole
		}
		if threads = h.threadsOf(edge.ID); h.Rival != nil {
			return h.Rival.Edge(h, edge, threads)
		}
	}
	return h.command(Product, threads, subcommand, "--dir", h.Folder(m.name), "--records", h.path(RecordsFolder)), nil
}

// kbpsPerThread is well under what one core sends, with TLS and the shaping that is done in its system calls. A lossy link's short
// trains cost lossyCost times as much. In a thinned hall the time goes by the viewer instead.
const kbpsPerThread, lossyCost, viewersPerThread = 1_000_000, 3, 600

// threadsOf is enough for an edge's own link, or for its part of all the links once another edge has failed.
func (h *Hall) threadsOf(edge plan.EdgeID) int {
	var load plan.Kbps
	s := h.Scenario
	for i, kbps := range capacities(s) {
		if h.site.airOf(s.Links[i]).LossPercent > 0 {
			kbps *= lossyCost
		}
		if s.Edges > 0 || i == int(edge) {
			load += kbps / plan.Kbps(max(1, s.Edges-1))
		}
	}
	viewers := len(s.Viewers) / max(1, len(s.EdgeNames())-1)
	return cmp.Or(h.EdgeThreads, 1+max(int(load/kbpsPerThread), viewers/viewersPerThread))
}

func (a *actor) logFile() string { return a.hall.path(LogsFolder, a.name+".log") }

func (a *actor) start() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.process != nil {
		return nil
	}
	cmd, err := a.command()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(a.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	if cmd.Stderr = log; cmd.Stdout == nil {
		cmd.Stdout = log
	}
	if a.hall.ShortTrains && a.role == string(trust.Link) {
		a.hall.fail(a.space.ShortenTrains())
	}
	var cores emulate.Cores
	if links := a.hall.linkCores.Load(); links != nil && a.role == string(trust.Link) {
		cores = *links
	} else if a.role == hostileRole {
		cores = a.hall.HostileCores
	}
	if a.process, err = a.space.Start(cmd, cores); err != nil {
		return fmt.Errorf("start %s: %w", a.name, err)
	}
	// Real servers do not queue for a core behind the fans' phones. If that leaves the phones too little, the drill says so.
	if nice, isServer := map[string]int{string(trust.Controller): -15, string(trust.Link): -5}[a.role]; isServer {
		a.process.Favour(nice)
	}
	a.counted = emulate.Spent{}
	go a.mourn(a.process)
	return nil
}

// mourn fails the drill if the process ends by itself, as only the crowd may.
func (a *actor) mourn(p *emulate.Process) {
	err := p.Wait()
	a.mu.Lock()
	killed := a.process != p
	if !killed {
		a.process = nil
	}
	a.mu.Unlock()
	if !killed && (err != nil || a.role != crowdRole && a.role != hostileRole) {
		a.hall.fail(fmt.Errorf("%s ended by itself (%w); see %s: %s", a.name, cmp.Or(err, errors.New("exit status 0")), a.logFile(), lastWords(a.logFile())))
	}
}

// lastWords is the line of a log that most likely says why its process ended.
func lastWords(logFile string) []byte {
	log, _ := os.ReadFile(logFile)
	from := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if from < 0 {
		from = bytes.LastIndexByte(bytes.TrimSpace(log), '\n')
	}
	line, _, _ := bytes.Cut(log[from+1:], []byte("\n"))
	return line
}

func (a *actor) signal(signal syscall.Signal) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.process != nil {
		a.process.Signal(signal)
	}
}

// stop sends a signal, waits for the process to end, and tells how it did.
func (a *actor) stop(signal syscall.Signal) error {
	a.mu.Lock()
	p := a.process
	a.process = nil
	a.mu.Unlock() // an edge takes seconds to hand its links over, and the runner must go on measuring
	if p == nil {
		return nil
	}
	p.Signal(signal)
	return p.Wait()
}

func (a *actor) kill() { _ = a.stop(syscall.SIGKILL) }
