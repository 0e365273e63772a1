package controller_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/kestrel-fabric/kestrel/internal/controller/console"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// patience is how long anything that must happen may take on a slow machine.
const patience = 60 * time.Second

// slow adds the long faults; no gain was measured. It is off because go test should stay quick. Turn it on after a change to the
// store or to failover (journal/test-time.md).
var slow = flag.Bool("slow", false, "also run the tests that take a minute or more, as make faults does")

func skipUnlessSlow(t *testing.T) {
	if !*slow {
		t.Skip("needs -slow, as make faults gives")
	}
}

// TestMain lets this binary stand in for `kestrel controller` and for etcd, so that faults are real signals to real processes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "etcd" {
		etcdmain.Main(os.Args[1:])
		return
	}
	if len(os.Args) != 6 || os.Args[1] != "controller" { // controller --dir DIR --records DIR
		slog.SetDefault(slog.New(slog.DiscardHandler))
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	n, err := node.Open(os.Args[3], os.Args[5])
	if err == nil {
		err = n.Run(ctx, console.Run)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// hall is real controllers, each a process, and synthetic links in this one.
type hall struct {
	*cluster.Cluster
	t        testing.TB
	dir      string
	venue    *venue.Venue
	embedded map[string]func() // stops a node that runs in this process
	links    []*syntheticLink
	crowd    *crowd
}

// newHall starts the links, but no controller. When the test ends it holds the records against promise 3.
func newHall(t testing.TB, controllers, links, viewers int, edits ...func(*venue.Venue)) *hall {
	program, err := os.Executable()
	rig.Must(t, err)
	c := cluster.New(t, cluster.Config{Venue: venue.Default(), Records: true, Program: program})
	h := &hall{Cluster: c, t: t, dir: c.Path(), venue: c.Venue, embedded: map[string]func(){}, crowd: newCrowd(links, viewers)}
	h.venue.Origins = []venue.Origin{{Name: "o0", Address: "unused:1"}}
	for i := range controllers {
		h.venue.Controllers = append(h.venue.Controllers,
			venue.Controller{Name: fmt.Sprint("c", i), Address: freeport.Address(t), Peer: freeport.Address(t), Ops: freeport.Address(t)})
	}
	for i := range links {
		h.venue.Links = append(h.venue.Links, venue.Link{Name: fmt.Sprint("L", i), ID: plan.LinkID(i), Kbps: h.crowd.kbps, Public: fmt.Sprint("127.0.0.1:", 2+i)})
	}
	for _, edit := range edits {
		edit(h.venue)
	}
	h.Init()
	t.Cleanup(h.close)
	for _, l := range h.venue.Links {
		if !l.Shared() {
			h.links = append(h.links, startLink(t, filepath.Join(h.dir, l.Name), h.crowd))
		}
	}
	return h
}

func (h *hall) close() {
	h.Close()
	h.reboot(h.names()...)
	h.checkDurability()
	for _, name := range h.names() {
		log := h.Log(name)
		if strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic") {
			h.t.Errorf("%s raced or panicked", name)
		}
		if h.t.Failed() {
			h.t.Logf("%s's log:\n%s", name, log[max(len(log)-8000, 0):])
		}
	}
}

func (h *hall) must(err error) {
	h.t.Helper()
	rig.Must(h.t, err)
}

// names lists the controllers but for the given ones.
func (h *hall) names(but ...string) (names []string) {
	for _, c := range h.venue.Controllers {
		if !slices.Contains(but, c.Name) {
			names = append(names, c.Name)
		}
	}
	return names
}

func (h *hall) dataDir(name string) string { return filepath.Join(h.dir, name, node.DataFolder) }

func (h *hall) start(names ...string)  { h.Start(names...) }
func (h *hall) pause(names ...string)  { h.Pause(names...) }
func (h *hall) reboot(names ...string) { h.Reboot(names...) }

// startBy starts a controller by a command of the test's own, which ends with the program.
func (h *hall) startBy(name string, command ...string) {
	h.Launch(name, append(command, "controller", "--dir", h.Dir(name), "--records", h.Path("records"))...)
}

// open starts every controller, and waits until all have caught up and plans flow.
func (h *hall) open() *hall {
	h.start(h.names()...)
	h.awaitReady(h.names()...)
	h.awaitPlans()
	return h
}

// signal fails the test if a process is not there to take the fault.
func (h *hall) signal(s syscall.Signal, names ...string) {
	for _, name := range names {
		if h.Pid(name) == 0 {
			h.t.Fatalf("%s is not running", name)
		}
	}
	h.Signal(s, names...)
}

func (h *hall) kill(names ...string) {
	h.signal(syscall.SIGKILL, names...)
	_ = h.Wait(names...)
}

func (h *hall) reap(name string) error { return h.Wait(name) }

func (h *hall) wipe(names ...string) {
	for _, name := range names {
		h.must(os.RemoveAll(h.dataDir(name)))
	}
}

// restartLink replaces a link with one that remembers nothing.
func (h *hall) restartLink(i int) {
	h.links[i].stop()
	h.wipe(h.venue.Links[i].Name)
	h.restartLinkOnItsDisk(i)
}

func (h *hall) restartLinkOnItsDisk(i int) {
	h.links[i].stop()
	h.links[i] = startLink(h.t, filepath.Join(h.dir, h.venue.Links[i].Name), h.crowd)
}

// forgetPlans holds the records against promise 3 and then drops them, before a fault that the promise does not cover. No
// controller may be running.
func (h *hall) forgetPlans() {
	h.checkDurability()
	h.must(dropRecords(h))
}

// logged counts a text in all the controllers' logs.
func (h *hall) logged(text string) (n int) {
	for _, name := range h.names() {
		n += strings.Count(h.Log(name), text)
	}
	return n
}

// copyDisk copies a controller's disk as it is now, and returns a function that puts the copy back.
func (h *hall) copyDisk(name string) (restore func()) {
	if h.Pid(name) != 0 {
		h.pause(name)
		defer h.signal(syscall.SIGCONT, name)
	}
	return h.copyStillDisk(name)
}

// copyStillDisk is copyDisk for a controller that is down or paused.
func (h *hall) copyStillDisk(name string) (restore func()) {
	copied := h.t.TempDir()
	h.must(os.MkdirAll(h.dataDir(name), 0o700)) // it may have been wiped just now
	h.must(os.CopyFS(copied, os.DirFS(h.dataDir(name))))
	return func() {
		h.wipe(name)
		h.must(os.CopyFS(h.dataDir(name), os.DirFS(copied)))
	}
}

// copyVolume is copyDisk for a snapshot of a volume, after which etcd's folder bears no sign that it was put back. The
// controller must be running, and may not restart until then.
func (h *hall) copyVolume(name string) (restore func()) {
	h.pause(name)
	defer h.signal(syscall.SIGCONT, name)
	member, copied := filepath.Join(h.dataDir(name), "etcd", "member"), h.t.TempDir()
	h.must(os.CopyFS(copied, os.DirFS(member)))
	return func() {
		h.must(errors.Join(os.RemoveAll(filepath.Join(member, "snap")), os.RemoveAll(filepath.Join(member, "wal"))))
		h.must(os.CopyFS(member, os.DirFS(copied)))
	}
}

func (h *hall) await(what string, holds func() bool) {
	h.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			h.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (h *hall) get(name, path string) (status int, body string) {
	c, _ := h.venue.Controller(name)
	status, body, _ = rig.Get(context.Background(), &http.Client{Timeout: 2 * time.Second}, "http://"+c.Ops+path)
	return status, body
}

func (h *hall) awaitReady(names ...string) {
	h.t.Helper()
	for _, name := range names {
		h.await(name+" is ready", func() bool { status, _ := h.get(name, "/readyz"); return status == http.StatusOK })
	}
}

// awaitWaiting returns once a controller gives this reason for not being ready.
func (h *hall) awaitWaiting(name, why string) {
	h.t.Helper()
	h.await(fmt.Sprintf("%s says %q", name, why), func() bool { _, body := h.get(name, "/readyz"); return strings.Contains(body, why) })
}

// awaitPlans returns once every link that is running has accepted a plan that was solved after the call.
func (h *hall) awaitPlans() {
	h.t.Helper()
	since := time.Now()
	h.await("plans flow", func() bool {
		return !slices.ContainsFunc(h.links, func(l *syntheticLink) bool { return !l.state().born.After(since) && !l.state().stopped })
	})
}

// records reads every line of one kind.
func records[L record.Line](h *hall) []L {
	var line L
	return rig.Records[L](h.t, h.Path("records"), "", line.Ev())
}

func (h *hall) newestTakeover() record.Takeover {
	return slices.MaxFunc(records[record.Takeover](h), func(a, b record.Takeover) int { return cmp.Compare(a.Epoch, b.Epoch) })
}

func (h *hall) leader() string { return h.newestTakeover().Node }

func (h *hall) checkDurability() {
	plans, leaders := records[record.Plan](h), map[plan.Epoch]string{}
	takeovers := records[record.Takeover](h)
	slices.SortFunc(takeovers, func(a, b record.Takeover) int { return cmp.Compare(a.T, b.T) })
	for _, takeover := range takeovers {
		again := leaders[takeover.Epoch] != ""
		if again {
			h.t.Errorf("epoch %d has two leaders", takeover.Epoch)
		}
		leaders[takeover.Epoch] = takeover.Node
		found := plan.ID{Epoch: takeover.FromEpoch, Slot: takeover.FromSlot}
		for _, p := range plans {
			id := plan.ID{Epoch: p.Epoch, Slot: p.Slot}
			earlier := id.Epoch < takeover.Epoch || again && id.Epoch == takeover.Epoch && p.T < takeover.T
			if earlier && found.Before(id) || id == found && p.Digest != takeover.FromDigest {
				h.t.Errorf("epoch %d found plan %v, but %v was acknowledged", takeover.Epoch, found, id)
			}
		}
	}
}
