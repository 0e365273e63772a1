// Package rig is for tests: origins and links' caches in one process, on loopback, with real keys and TLS. Every node
// is reached through a gate that a test can shut.
package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// Rig is a venue with the origins o0 and o1 and the links L0, L1 and so on. Nothing runs until it is started.
type Rig struct {
	Venue     *venue.Venue // with the gates' addresses
	Gates     map[string]*Gate
	Authority *trust.Authority

	t     testing.TB
	dir   string
	stops map[string]func()
}

// New makes the venue's folders. Edit, unless nil, may change the venue first.
func New(t testing.TB, links int, edit func(*venue.Venue)) *Rig {
	r := &Rig{Venue: venue.Default(), Gates: map[string]*Gate{}, t: t, dir: t.TempDir(), stops: map[string]func(){}}
	gate := func(name string) string {
		r.Gates[name] = NewGate(t, freeport.Address(t))
		return r.Gates[name].Address()
	}
	v := r.Venue
	v.Ladder = plan.Ladder{40, 80, 400}
	v.Controllers = []venue.Controller{{Name: "c0", Address: freeport.Address(t)}}
	v.Origins = []venue.Origin{{Name: "o0", Address: gate("o0")}, {Name: "o1", Address: gate("o1")}}
	for i := range max(links, 1) {
		name := fmt.Sprint("L", i)
		v.Links = append(v.Links, venue.Link{Name: name, ID: plan.LinkID(i), Kbps: 100_000, Public: freeport.Address(t), Address: gate(name)})
	}
	if edit != nil {
		edit(v)
	}
	var err error
	r.Authority, err = node.Init(v, r.dir)
	Must(t, err)
	return r
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until check returns nil. Its limit is only there to end a test that would hang.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
}

// Dir is a node's folder.
func (r *Rig) Dir(name string) string { return filepath.Join(r.dir, name) }

// Records is the folder of all records.
func (r *Rig) Records() string { return r.Dir("records") }

// open opens a node's folder, with a venue in which the node itself lies behind its gate.
func (r *Rig) open(name string) *node.Node {
	v := *r.Venue
	v.Origins, v.Links = slices.Clone(v.Origins), slices.Clone(v.Links)
	if i := slices.IndexFunc(v.Origins, func(o venue.Origin) bool { return o.Name == name }); i >= 0 {
		v.Origins[i].Address = r.Gates[name].behind
	}
	if i := slices.IndexFunc(v.Links, func(l venue.Link) bool { return l.Name == name }); i >= 0 && v.Links[i].Address != "" {
		v.Links[i].Address = r.Gates[name].behind
	}
	Must(r.t, v.Save(filepath.Join(r.Dir(name), node.VenueFile)))
	n, err := node.Open(r.Dir(name), r.Records())
	Must(r.t, err)
	return n
}

func (r *Rig) run(n *node.Node, role func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		defer n.Records.Close()
		if err := role(ctx); err != nil {
			r.t.Errorf("%s: %v", n.Name, err)
		}
	})
	r.stops[n.Name] = func() { cancel(); running.Wait() }
	r.t.Cleanup(r.stops[n.Name])
}

// Start runs a role as the named node, and waits until it is ready.
func (r *Rig) Start(name string, role func(context.Context, *node.Node) error) *node.Node {
	n := r.Launch(name, role)
	Eventually(r.t, n.Ready)
	return n
}

// Launch is Start without the wait.
func (r *Rig) Launch(name string, role func(context.Context, *node.Node) error) *node.Node {
	n := r.open(name)
	r.run(n, func(ctx context.Context) error { return role(ctx, n) })
	return n
}

// StartOrigins starts both origins.
func (r *Rig) StartOrigins() (o0, o1 *node.Node) {
	o0, o1 = r.Launch("o0", origin.Run), r.Start("o1", origin.Run)
	Eventually(r.t, o0.Ready)
	return o0, o1
}

// Link is a link's cache.
type Link struct {
	*cache.Cache
	Node    *node.Node
	started time.Time
}

// Ref names a segment of the take that a name stands for on this link.
func (l Link) Ref(name string, seq int, rung plan.Rung) media.Ref {
	return media.ID{Feed: media.ParseID(name).Feed, Take: l.Listing(name).Take}.Ref(seq, rung)
}

// StartLink starts a link's cache.
func (r *Rig) StartLink(i int, onPublish func(feed string)) Link {
	if onPublish == nil {
		onPublish = func(string) {}
	}
	n := r.open(r.Venue.Links[i].Name)
	started := time.Now()
	c := cache.New(n, started, 2, onPublish) // the second worker is a test's own
	r.run(n, func(ctx context.Context) error {
		go func() {
			for view := c.View(0); sleep.For(ctx, link.TickEvery); {
				view.Advance(time.Since(started))
			}
		}()
		return c.Run(ctx)
	})
	return Link{c, n, started}
}

// ErrMissing means that a link cannot get a segment.
var ErrMissing = errors.New("no such segment")

// Await has the link fetch a segment, and waits for so many of its parts.
func (l Link) Await(ctx context.Context, ref media.Ref, count int) ([]*media.Part, error) {
	for l.Cache.Fetch(time.Since(l.started), ref); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if parts, subscribed := l.Parts(time.Since(l.started), ref); !subscribed {
			return nil, ErrMissing
		} else if len(parts) >= count {
			return parts, nil
		}
	}
	return nil, ctx.Err()
}

// Holds tells whether the link has subscribed to a segment.
func (l Link) Holds(ref media.Ref) bool {
	_, subscribed := l.Parts(time.Since(l.started), ref)
	return subscribed
}

// Video is Await for a whole segment's bytes.
func (l Link) Video(ctx context.Context, ref media.Ref) (video []byte, err error) {
	parts, err := l.Await(ctx, ref, media.Parts)
	for _, part := range parts {
		video = append(video, part.Video...)
	}
	return video, err
}

// Stop ends a node, and waits until it could listen again. A process that another test is just starting has a copy of its socket.
func (r *Rig) Stop(name string) {
	r.stops[name]()
	if gate := r.Gates[name]; gate != nil {
		Eventually(r.t, func() error {
			conn, err := net.Dial("tcp", gate.behind)
			if err != nil {
				return nil
			}
			conn.Close()
			return errors.New(name + " still listens")
		})
	}
}

// Wipe empties the disk of a node that is stopped.
func (r *Rig) Wipe(name string) {
	Must(r.t, os.RemoveAll(filepath.Join(r.Dir(name), node.DataFolder)))
}

// Keys loads the keys in a folder, such as node.EncoderFolder.
func (r *Rig) Keys(folder string) *trust.Keys {
	keys, err := trust.Load(filepath.Join(r.Dir(folder), node.KeysFolder))
	Must(r.t, err)
	return keys
}

// Client calls the named origins, or all if none is named, with the keys in a folder.
func (r *Rig) Client(folder string, origins ...string) *ingest.Client {
	v := venue.Venue{Origins: slices.DeleteFunc(slices.Clone(r.Venue.Origins), func(o venue.Origin) bool {
		return len(origins) > 0 && !slices.Contains(origins, o.Name)
	})}
	c := ingest.New(&v, r.Keys(folder).ClientTLS(trust.Origin))
	r.t.Cleanup(c.Close)
	return c
}

// Rungs makes the same opaque segments, of nominal size, whenever it is given the same seq and salt.
func (r *Rig) Rungs(seq int, salt byte) (rungs [][]byte) {
	for rung, kbps := range r.Venue.Ladder {
		b := make([]byte, kbps.Bytes(plan.SegmentTime))
		_, _ = rand.NewChaCha8([32]byte{salt, byte(rung), byte(seq), byte(seq >> 8)}).Read(b) // it cannot fail
		rungs = append(rungs, b)
	}
	return rungs
}

// Parts cuts the same segments into parts, of which the first is the longest, as with a key frame.
func (r *Rig) Parts(seq int, salt byte) []ingest.Part {
	parts := make([]ingest.Part, media.Parts)
	for _, rest := range r.Rungs(seq, salt) {
		size := len(rest) / (media.Parts + 1) / media.PartAlign * media.PartAlign
		for i := range parts {
			n := size
			switch i {
			case 0:
				n *= 2
			case media.Parts - 1:
				n = len(rest)
			}
			parts[i], rest = append(parts[i], rest[:n]), rest[n:]
		}
	}
	return parts
}

// Metric adds up a node's counters or gauges of one name, or only those with the given value of a label.
func Metric(t testing.TB, n *node.Node, name, label string) (sum int) {
	families, err := n.Metrics.Gather()
	Must(t, err)
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if family.GetName() == name && (label == "" || m.GetLabel()[0].GetValue() == label) {
				sum += int(m.GetCounter().GetValue() + m.GetGauge().GetValue())
			}
		}
	}
	return sum
}
