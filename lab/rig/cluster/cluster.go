// Package cluster is for tests. It runs a venue's nodes as processes of the real kestrel program on loopback, and kills,
// pauses and restarts them. Package rig runs nodes inside the test's own process instead.
//
// No process outlives its test: the test's cleanup kills each with all that it has started, and the kernel kills each if
// the test crashes. A package that uses this one has
//
//	func TestMain(m *testing.M) { cluster.Main(m) }
package cluster

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// built is the environment variable that names the program. A test that lab/knownbug runs again inherits it. Set it yourself
// to hold another build to the tests.
const built = "KESTREL_BIN"

// Main builds kestrel once, and runs a package's tests.
func Main(m *testing.M) {
	if os.Getenv(built) == "" {
		dir, err := os.MkdirTemp("", "kestrel")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(dir)
		out, err := exec.Command("go", "build", "-buildvcs=false", "-o", dir, "github.com/kestrel-fabric/kestrel/cmd/kestrel").CombinedOutput()
		if err != nil {
			log.Panicf("%v: %s", err, out)
		}
		os.Setenv(built, filepath.Join(dir, "kestrel"))
	}
	m.Run()
}

// Config says what a cluster runs.
type Config struct {
	// Venue has the addresses on which the nodes listen. The test may change it later.
	Venue *venue.Venue
	// Folder is where, within the cluster's own folder, the test puts what `kestrel init` writes.
	Folder string
	// Records has the nodes write their records, beside the logs.
	Records bool
	// Program, unless it is empty, stands in for kestrel. The package then needs no Main.
	Program string
}

// Cluster is the processes of one test, by name. Its methods may be called from any goroutine.
type Cluster struct {
	*rig.Hall

	t      testing.TB
	config Config
	dir    string

	mu      sync.Mutex // guards running
	running map[string]*exec.Cmd
}

// New makes a folder that holds the program, as "kestrel", and the logs, in "records". Nothing runs yet.
func New(t testing.TB, config Config) *Cluster {
	program := cmp.Or(config.Program, os.Getenv(built))
	if program == "" {
		t.Fatal("the package's TestMain does not call cluster.Main")
	}
	c := &Cluster{t: t, config: config, dir: t.TempDir(), running: map[string]*exec.Cmd{}}
	c.Hall = rig.NewHall(t, config.Venue, c.Path(config.Folder))
	rig.Must(t, os.Symlink(program, c.Program()))
	rig.Must(t, os.Mkdir(c.Path("records"), 0o755))
	t.Cleanup(c.Close)
	return c
}

// Close kills every process, and all that those have started.
func (c *Cluster) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cmd := range c.running {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait() // it was killed
	}
	clear(c.running)
}

// Path is a path within the cluster's folder.
func (c *Cluster) Path(names ...string) string {
	return filepath.Join(append([]string{c.dir}, names...)...)
}

// Program is the path of kestrel.
func (c *Cluster) Program() string { return c.Path("kestrel") }

// Command is one of kestrel's commands, to be run with the keys in a folder.
func (c *Cluster) Command(ctx context.Context, folder string, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.Program(), slices.Concat(args, []string{"--dir", c.Dir(folder)})...)
}

// Node is one of the venue's nodes. Its role is the subcommand that runs it.
type Node struct{ Name, Role, Ops string }

// Nodes lists the controllers, the origins, the edges, and then the links that are edges of their own.
func (c *Cluster) Nodes() (all []Node) {
	for _, n := range c.Venue.Controllers {
		all = append(all, Node{n.Name, "controller", n.Ops})
	}
	for _, n := range c.Venue.Origins {
		all = append(all, Node{n.Name, "origin", n.Ops})
	}
	for _, n := range c.Venue.Edges {
		all = append(all, Node{n.Name, "edge", n.Ops})
	}
	for _, n := range c.Venue.Links {
		if !n.Shared() {
			all = append(all, Node{n.Name, "link", n.Ops})
		}
	}
	return all
}

// Node finds a node by its name.
func (c *Cluster) Node(name string) Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	c.t.Fatalf("the venue has no node %s", name)
	return Node{}
}

// Open starts every node, and waits until all are ready.
func (c *Cluster) Open() {
	for _, n := range c.Nodes() {
		c.Start(n.Name)
	}
	for _, n := range c.Nodes() {
		c.AwaitReady(n.Name)
	}
}

// Start starts nodes, on the disks that they last had.
func (c *Cluster) Start(names ...string) {
	for _, name := range names {
		command := []string{c.Program(), c.Node(name).Role, "--dir", c.Dir(name)}
		if c.config.Records {
			command = append(command, "--records", c.Path("records"))
		}
		c.Launch(name, command...)
	}
}

// Launch starts any program under a name, and adds what it prints to that name's log.
func (c *Cluster) Launch(name string, command ...string) {
	output, err := os.OpenFile(c.Path("records", name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	rig.Must(c.t, err)
	defer output.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[name] != nil {
		c.t.Fatalf("%s is started twice", name)
	}
	rig.Must(c.t, cmd.Start())
	c.running[name] = cmd
}

// Log is all that the processes of one name have printed.
func (c *Cluster) Log(name string) string {
	text, _ := os.ReadFile(c.Path("records", name+".log")) // one that never ran has none
	return string(text)
}

// Running lists the processes that were started, and not stopped.
func (c *Cluster) Running() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range c.running {
		names = append(names, name)
	}
	return names
}

// Signal signals those of some processes that run. SIGSTOP pauses them, and SIGCONT lets them go on.
func (c *Cluster) Signal(s syscall.Signal, names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if cmd := c.running[name]; cmd != nil {
			_ = cmd.Process.Signal(s) // Gone tells of one that has exited
		}
	}
}

// Pause returns once every thread of some processes has stopped. They must be running, and not paused. SIGCONT lets them go on.
func (c *Cluster) Pause(names ...string) {
	c.Signal(syscall.SIGSTOP, names...)
	for _, name := range names {
		rig.Must(c.t, unix.Waitid(unix.P_PID, c.Pid(name), new(unix.Siginfo), unix.WSTOPPED, nil))
	}
}

// Stop signals processes all at once, and waits for them to go.
func (c *Cluster) Stop(s syscall.Signal, names ...string) error {
	c.Signal(s, names...)
	return c.Wait(names...)
}

// Wait waits for processes to go. It tells of the first that did not exit with 0.
func (c *Cluster) Wait(names ...string) (first error) {
	for _, name := range names {
		c.mu.Lock()
		cmd := c.running[name]
		delete(c.running, name)
		c.mu.Unlock()
		if cmd == nil {
			continue
		}
		if err := cmd.Wait(); err != nil && first == nil {
			first = fmt.Errorf("%s: %w", name, err)
		}
	}
	return first
}

// Kill stops processes with no warning.
func (c *Cluster) Kill(names ...string) { _ = c.Stop(syscall.SIGKILL, names...) }

// Pid is 0 unless the process was started, and not stopped.
func (c *Cluster) Pid(name string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cmd := c.running[name]; cmd != nil {
		return cmd.Process.Pid
	}
	return 0
}

// Gone tells whether a process that was started, and not stopped, has exited.
func (c *Cluster) Gone(name string) bool {
	process, err := procfs.NewProc(c.Pid(name))
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.State == "Z"
}

// PeakMB is the most memory that a process has had.
func (c *Cluster) PeakMB(name string) int {
	process, err := procfs.NewProc(c.Pid(name))
	rig.Must(c.t, err)
	status, err := process.NewStatus()
	if rig.Must(c.t, err); status.VmHWM == 0 {
		c.t.Fatalf("%s has died", name)
	}
	return int(status.VmHWM >> 20)
}
