// Package rig raises venues of real nodes for tests, on loopback, with real keys and TLS.
//
// A Hall is a venue's folders, and the clients that their keys make: encoders, the operator and fans. Its nodes run in one of two
// ways: a Rig runs them inside the test's process, where the test can look into them, and package cluster runs each as a process,
// which can be killed and paused. Either way, a Gate cuts off or slows what passes between them.
package rig

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/logkeeper"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// Rig is a venue with the origins o0 and o1 and the links L0, L1 and so on. Nothing runs until it is started,
// except that the controllers keep the origins' log from the first start of an origin on.
type Rig struct {
	*Hall // whose venue has the gates' addresses
	Gates map[string]*Gate

	stops map[string]func()
	// keepers has the controllers of which only the origins' log runs, and nil for those that the test itself has started or stopped.
	keepers map[string]*node.Node
}

// New makes the venue's folders. Edit, unless nil, may change the venue first.
func New(t testing.TB, links int, edit func(*venue.Venue)) *Rig {
	r := &Rig{Hall: NewHall(t, venue.Default(), t.TempDir()), Gates: map[string]*Gate{}, stops: map[string]func(){}, keepers: map[string]*node.Node{}}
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
	r.Init()
	return r
}

// Records is the folder of all records.
func (r *Rig) Records() string { return r.Dir("records") }

// open opens a node's folder, with a venue in which the node itself lies behind its gate.
func (r *Rig) open(name string) *node.Node {
	v := r.CopyVenue()
	if i := slices.IndexFunc(v.Origins, func(o venue.Origin) bool { return o.Name == name }); i >= 0 {
		v.Origins[i].Address = r.Gates[name].Behind()
	}
	if i := slices.IndexFunc(v.Links, func(l venue.Link) bool { return l.Name == name }); i >= 0 && v.Links[i].Address != "" {
		v.Links[i].Address = r.Gates[name].Behind()
	}
	r.SaveVenue(name, v)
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
	if _, isOrigin := r.Venue.Origin(name); isOrigin {
		r.keepLog()
	} else if _, isController := r.Venue.Controller(name); isController {
		r.Stop(name)
	}
	n := r.open(name)
	r.run(n, func(ctx context.Context) error { return role(ctx, n) })
	return n
}

// KeepLog is the role of a controller that only keeps the origins' log.
func KeepLog(ctx context.Context, n *node.Node) error {
	logkeeper.New(n).Run(ctx)
	return nil
}

func (r *Rig) keepLog() {
	for _, c := range r.Venue.Controllers {
		if n, seen := r.keepers[c.Name]; n != nil {
			_ = n.Reload() // of a new ladder it takes only the keys
		} else if !seen {
			n, err := node.Open(r.Dir(c.Name), "")
			Must(r.t, err)
			r.keepers[c.Name] = n
			r.run(n, func(ctx context.Context) error { return KeepLog(ctx, n) })
		}
	}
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
	segment, err := l.whole(ctx, ref)
	for _, part := range segment.Parts {
		video = append(video, part.Video...)
	}
	return video, err
}

// Played is Video with the first sound track, as players get it.
func (l Link) Played(ctx context.Context, ref media.Ref) ([]byte, error) {
	rung, err := l.whole(ctx, ref)
	var sound *media.Segment
	if err == nil && rung.Parts[0].Sides.Has(media.FirstSound) {
		sound, err = l.whole(ctx, ref.ID().TrackRef(ref.Seq, media.FirstSound))
	}
	return slices.Concat(media.Played(rung, sound)...), err
}

func (l Link) whole(ctx context.Context, ref media.Ref) (*media.Segment, error) {
	parts, err := l.Await(ctx, ref, 1)
	if err == nil {
		parts, err = l.Await(ctx, ref, parts[0].Cadence.Parts())
	}
	return &media.Segment{Parts: parts}, err
}

// Stop ends a node, and waits until it could listen again. A process that another test is just starting has a copy of its socket.
func (r *Rig) Stop(name string) {
	if _, isController := r.Venue.Controller(name); isController {
		r.keepers[name] = nil
	}
	if stop := r.stops[name]; stop != nil {
		stop()
	}
	if gate := r.Gates[name]; gate != nil {
		Eventually(r.t, func() error {
			conn, err := net.Dial("tcp", gate.Behind())
			if err != nil {
				return nil
			}
			conn.Close()
			return errors.New(name + " still listens")
		})
	}
}
