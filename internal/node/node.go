// Package node is what every node's process has: its folder, the venue, its keys, metrics, health, and reloading.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// What a node's folder holds.
const (
	VenueFile  = "venue.yaml"
	KeysFolder = "keys"
	DataFolder = "data"
	// FoundingMark is a file in a controller's data folder that says that the venue is new. The controller removes it,
	// so that a disk that is empty later counts as lost, and also if it turns out to have been copied again (package logkeeper).
	FoundingMark = "found"
	// CompleteMark is a file in an origin's data folder. It says that the disk is the origin's first, and is believed only
	// until the controllers know that the origin has had one. Before v0.6.0 an origin also wrote it once its disk had been filled.
	CompleteMark = "complete"
)

// Node is one open folder.
type Node struct {
	Name    string
	DataDir string
	Keys    *trust.Keys
	Records *record.Writer // nil outside drills
	Metrics *prometheus.Registry
	// Ops is the address of an encoder's ops port, which the venue file does not have, since all encoders share one folder. Set it before Run.
	Ops string

	dir         string
	opened      *venue.Venue // as Open found it
	firstSigner []byte       // likewise
	venue       atomic.Pointer[venue.Venue]
	layout      atomic.Pointer[func() *topology.Topology] // of venue
	addresses   atomic.Pointer[func() *venue.Addresses]   // likewise
	tired       atomic.Bool
	strained    atomic.Bool

	reloading sync.Mutex // guards sockets, and keeps them in step with venue
	sockets   []*socket

	mu    sync.Mutex // guards ready and loops, and is never held while a role's code runs
	ready []func() error
	loops []*Loop
}

// Open reads a folder that Init has filled. With a recordsDir, the node writes its records there.
func Open(dir, recordsDir string) (*Node, error) {
	keys, err := trust.Load(filepath.Join(dir, KeysFolder))
	if err != nil {
		return nil, fmt.Errorf("%s is not a folder made by kestrel init: %w", dir, err)
	}
	n := &Node{Name: keys.Identity().Name, DataDir: filepath.Join(dir, DataFolder), Keys: keys, dir: dir}
	if err := n.loadVenue(); err != nil {
		return nil, err
	}
	n.opened, n.firstSigner = n.Venue(), keys.Signer()
	if err := atomicfile.MakeFolder(n.DataDir); err != nil {
		return nil, err
	}
	n.Metrics = n.newRegistry()
	if n.Records, err = record.Create(recordsDir, n.Name); err != nil {
		return nil, err
	}
	return n, nil
}

// Venue is the newest venue file. It always lists this node, and must not be changed.
func (n *Node) Venue() *venue.Venue { return n.venue.Load() }

// Addresses are those of the newest venue file.
func (n *Node) Addresses() *venue.Addresses { return (*n.addresses.Load())() }

// Topology is that of the newest venue file.
func (n *Node) Topology() *topology.Topology { return (*n.layout.Load())() }

// Reload reads the venue file and the keys again, as SIGHUP does. Whichever fails stays as it was. A node that cannot move
// keeps its keys too, since the new certificates are for the new addresses.
func (n *Node) Reload() error {
	err := n.loadVenue()
	if errors.Is(err, errCannotListen) {
		return err
	}
	return errors.Join(err, n.Keys.Reload())
}

func (n *Node) loadVenue() error {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	v, err := venue.Load(filepath.Join(n.dir, VenueFile))
	if err != nil {
		return err
	}
	if _, ok := n.entryIn(v); !ok {
		return fmt.Errorf("the venue file does not list %s as its certificate has it: %+v", n.Name, n.Keys.Identity())
	}
	if old := n.Venue(); old != nil && !slices.Equal(old.Ladder, v.Ladder) {
		return fmt.Errorf("ladder_kbps: is %v, was %v, and cannot change while the node runs", v.Ladder, old.Ladder)
	}
	if err := n.moveSockets(v); err != nil {
		return err
	}
	n.layout.Store(new(sync.OnceValue(v.Topology)))
	n.addresses.Store(new(sync.OnceValue(v.Addresses)))
	n.venue.Store(v)
	n.Keys.SetDoors(trust.Doors{Open: v.Doors.Open, ClosedAt: v.Doors.ClosedAt, ReinstatedAt: v.Doors.ReinstatedAt()})
	n.Keys.Revoke(v.Revoked)
	return nil
}

func (n *Node) entryIn(v *venue.Venue) (member, bool) {
	for _, m := range members(v) {
		if m.Identity == n.Keys.Identity() {
			return m, true
		}
	}
	return member{}, false
}

// ReadyWhen adds a condition of readiness. Its error says what the node is waiting for. A condition that does not
// return makes the node unhealthy.
func (n *Node) ReadyWhen(condition func() error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ready = append(n.ready, condition)
}

// Ready is nil once the role has set its conditions, and while they all hold, the node is healthy and its certificates
// are valid.
func (n *Node) Ready() error {
	if err := n.Healthy(); err != nil { // the conditions might wait for the very lock that is stuck
		return err
	}
	if err := errors.Join(n.Keys.Valid(time.Now()), n.unmet()); err != nil {
		return errors.Join(err, n.Keys.Refused()) // a peer's certificate may be why, but alone it is that peer's trouble
	}
	return nil
}

func (n *Node) unmet() error {
	n.mu.Lock()
	conditions := n.ready
	n.mu.Unlock()
	if len(conditions) == 0 {
		return errors.New("starting")
	}
	var unmet []error
	for _, condition := range conditions {
		unmet = append(unmet, condition())
	}
	return errors.Join(unmet...)
}

// Run runs a role until it returns, with the ops endpoint, reloading on SIGHUP and word to systemd around it. The role
// should wind down when ctx ends.
func (n *Node) Run(ctx context.Context, role func(context.Context, *Node) error) error {
	defer n.Records.Close()
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)

	stopOps, err := n.serveOps(ctx)
	if err != nil {
		return err
	}
	defer stopOps()

	// These outlive ctx, since a node that is draining must go on feeding the watchdog.
	helping, stop := context.WithCancel(context.WithoutCancel(ctx))
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer stop()
	helpers.Go(func() { n.reloadOn(helping, hangups) })
	helpers.Go(func() { n.watchCertificates(helping) })
	helpers.Go(func() { n.checkLoops(helping) })
	helpers.Go(func() { n.watchLag(helping) })
	helpers.Go(func() { n.tellSystemd(helping, ctx.Done()) })
	helpers.Go(func() { n.Probe(helping, "the check of readiness", func() { _ = n.unmet() }) })

	slog.Info("starting", "node", n.Name, "role", n.Keys.Identity().Role)
	if err := role(ctx, n); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	slog.Info("stopped", "node", n.Name)
	return nil
}

func (n *Node) reloadOn(ctx context.Context, hangups <-chan os.Signal) {
	for {
		n.publishFingerprint()
		select {
		case <-ctx.Done():
			return
		case <-hangups:
			if err := n.Reload(); err != nil {
				slog.Error("cannot reload", "node", n.Name, "error", err)
			} else {
				slog.Info("reloaded", "node", n.Name)
			}
		}
	}
}

// watchCertificates logs when the node's own certificates stop being valid, and when they are valid again.
func (n *Node) watchCertificates(ctx context.Context) {
	for was, ok := true, true; ok; ok = sleep.For(ctx, time.Second) {
		err := n.Keys.Valid(time.Now())
		if was && err != nil {
			slog.Error("new connections will be refused: check the clock, or renew with kestrel init and reload", "node", n.Name, "why", err)
		} else if !was && err == nil {
			slog.Info("the certificates are valid again", "node", n.Name)
		}
		was = err == nil
	}
}
