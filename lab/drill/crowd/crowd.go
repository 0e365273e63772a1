// Package crowd is a drill's fans. Each process runs some hundreds of real viewers, taps and moves for them on time, and
// writes down what they play.
package crowd

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"maps"
	"net/netip"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/drill/receiver"
	"github.com/kestrel-fabric/kestrel/lab/drill/wiretap"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// Part is one process's share of the crowd.
type Part struct {
	Name               string
	Authority, Records string       // folders
	Links              []venue.Link // by LinkID
	Edges              []venue.Edge // of the shared links
	// Corrupt has the events in which edges alter their video.
	Corrupt map[plan.EdgeID][]scenario.Event
	// Emulation is nil for phones whose waits do not count: those of a hall that is not shaped, and hostile ones. They
	// read their own sockets.
	Emulation *Emulation
	DurationS float64
	// Filming is when each camera among the Feeds began, in Unix seconds.
	Feeds   []scenario.Feed
	Filming map[string]float64
	// Arrival is the time over which the phones connect, and Patience how much longer they are waited for.
	Arrival, Patience time.Duration
	Fans              []Fan
	Profile           *Profile
}

// Emulation is what a process needs to give its phones the waits that real ones would have.
type Emulation struct {
	// Lossy has the names of the links that may lose packets.
	Lossy map[string]bool
	// Framed is as in receiver.Path.
	Framed bool
	// HeapBytes is about the most memory that the phones will need.
	HeapBytes int
}

// Fan is one viewer and all that it will do.
type Fan struct {
	scenario.Viewer
	Phone  emulate.Phone
	Stays  []Stay // nil unless it is on the Wi-Fi
	Rungs  int
	Events map[int]scenario.Event // by their positions in the scenario
}

// Profile asks for a CPU profile.
type Profile struct {
	File       string
	FromS, ToS float64
}

// Phone is what a fan holds: a viewer.Viewer, or a player to compare it with.
type Phone interface {
	Watch(feed string) (viewing int)
	Seek(feed string, cue viewer.Cue) (viewing int)
	Showing() viewer.Cue
	Leave()
	Move([]viewer.Path)
	// Connected counts the paths that are ready for a tap.
	Connected() int
}

// Open makes a phone.
type Open func(viewer.Config) (Phone, error)

// Viewer opens the real client.
func Viewer(config viewer.Config) (Phone, error) {
	v, err := viewer.Open(config)
	return realPhone{v}, err
}

type realPhone struct{ *viewer.Viewer }

func (p realPhone) Connected() int { return p.Status().Connected }

type crowd struct {
	Part
	links     map[string]venue.Link
	names     map[string]string  // of the links, by their public addresses
	receiver  *receiver.Receiver // nil with no Emulation
	records   *record.Writer
	fans      []*fan
	threads   threads
	programme scenario.Programme        // set at time 0
	clock     atomic.Pointer[cue.Clock] // nil until time 0 is known

	mu     sync.Mutex
	status cue.Status // since it was last said
}

// Run plays the part in a file. It leaves the phones open: they end with the process.
func Run(ctx context.Context, partFile string, open Open, line cue.Line) error {
	text, err := os.ReadFile(partFile)
	if err != nil {
		return err
	}
	c := &crowd{links: map[string]venue.Link{}, names: map[string]string{}}
	if err := json.Unmarshal(text, &c.Part); err != nil {
		return err
	}
	for _, link := range c.Links {
		c.links[link.Name], c.names[link.Public] = link, link.Name
	}
	if c.Emulation != nil {
		go reserveHeap(c.Emulation.HeapBytes).keep(ctx)
		if c.receiver, err = receiver.New(c.threads.behind); err != nil {
			return err
		}
	}
	if c.records, err = record.Create(c.Records, c.Name); err != nil {
		return err
	}
	defer c.records.Close()
	if err := c.arrive(ctx, open); err != nil {
		return err
	}
	line.Say(cue.Status{Unconnected: c.awaitConnections(ctx)})
	clock, err := line.Await(ctx)
	if err != nil {
		return err
	}
	for feed := range c.Filming {
		c.Filming[feed] -= c.records.Seconds(clock.Zero)
	}
	c.programme = (&scenario.Scenario{Feeds: c.Feeds}).Programme(c.Filming)
	c.clock.Store(&clock)
	c.stalled() // the set-up does not count
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	evening, end := context.WithCancel(ctx)
	var acting sync.WaitGroup
	for _, f := range c.fans {
		acting.Go(func() {
			if err := f.act(evening, clock); err != nil {
				fail(err)
			}
		})
	}
	profiled := make(chan error, 1)
	go func() { profiled <- c.Profile.take(ctx, clock) }()
	c.watch(ctx, clock, line)
	end()
	acting.Wait()
	for _, f := range c.fans {
		if f.phone != nil {
			f.phone.Leave() // as a page does when it is closed
		}
	}
	return errors.Join(<-profiled, context.Cause(ctx))
}

func (c *crowd) arrive(ctx context.Context, open Open) error {
	authority, err := trust.OpenAuthority(c.Authority)
	if err != nil {
		return err
	}
	// Edges choose X25519, so a share for ML-KEM would only cost the crowd.
	secure := &tls.Config{RootCAs: authority.PhoneRoots(), MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}}
	var edges []viewer.Edge
	for _, e := range c.Edges {
		edges = append(edges, viewer.Edge{ID: e.ID, Address: e.Public})
	}
	began := time.Now()
	for i, script := range c.Fans {
		if !sleep.For(ctx, c.Arrival*time.Duration(i)/time.Duration(len(c.Fans))-time.Since(began)) {
			return ctx.Err()
		}
		ticket, err := authority.Ticket(strconv.Itoa(script.ID), scenario.Duration(c.DurationS)+time.Hour)
		if err != nil {
			return err
		}
		f := &fan{Fan: script, crowd: c, reachesCorrupt: c.reachesCorrupt(script), viewings: map[int]*viewing{}}
		f.ceilings.set(f.Paths)
		f.launch = func() (err error) {
			config := viewer.Config{
				Ticket: ticket, TLS: secure, ManifestKeys: authority.ManifestKeys(), DialContext: f.dialer(),
				Rungs: f.Rungs, Paths: f.paths(), Edges: edges, OnPart: f.received,
			}
			wiretap.Edges(&config, c.corrupter)
			f.phone, err = Tapped(open, config, c.ownCorrupter)
			return err
		}
		if !f.Cold {
			if err := f.launch(); err != nil {
				return err
			}
		}
		c.fans = append(c.fans, f)
	}
	return nil
}

// paths is what a phone's radio tells it.
func (f *fan) paths() (paths []viewer.Path) {
	if f.Stays != nil {
		return []viewer.Path{{}}
	}
	for _, name := range slices.Sorted(maps.Keys(f.Paths)) {
		link := f.crowd.links[name]
		path := viewer.Path{Link: link.ID, Address: link.Public, SignalKbps: f.Signal(f.Paths[name])}
		if link.Shared() {
			subnet := link.Subnets[topology.ShardIndex(plan.ViewerID(f.ID), len(link.Subnets))] // on many machines, each shard has one
			path.LocalAddress = emulate.PhoneIn(netip.MustParsePrefix(subnet), f.ID).Address
		}
		paths = append(paths, path)
	}
	return paths
}

// awaitConnections returns how many paths are still not connected.
func (c *crowd) awaitConnections(ctx context.Context) int {
	for began := time.Now(); ; {
		missing := 0
		for _, f := range c.fans {
			if !f.Cold {
				missing += max(0, len(f.Paths)-f.phone.Connected())
			}
		}
		if missing == 0 || time.Since(began) > c.Patience || !sleep.For(ctx, 50*time.Millisecond) {
			return missing
		}
	}
}

// watch writes down what plays, and tells the runner how it goes, until the evening ends.
func (c *crowd) watch(ctx context.Context, clock cue.Clock, line cue.Line) {
	const ticksPerSecond = 10
	for tick := 1; ; tick++ {
		at := min(float64(tick)/ticksPerSecond, c.DurationS)
		if !c.reach(ctx, clock, at) {
			return
		}
		last := at == c.DurationS
		for i, f := range c.fans {
			if last || i%ticksPerSecond == tick%ticksPerSecond {
				f.writePlayed(clock.At(at), last)
			}
		}
		if last {
			c.records.Write(c.steadyWrites())
			return
		}
		if tick%ticksPerSecond == 0 {
			c.mu.Lock()
			status := c.status
			c.status = cue.Status{}
			c.mu.Unlock()
			status.Stalled = c.stalled()
			line.Say(status)
		}
	}
}

func (c *crowd) stalled() time.Duration {
	if c.receiver == nil {
		return 0
	}
	return c.receiver.Stalled()
}

// reach waits for a scenario's time, and notes how late it woke.
func (c *crowd) reach(ctx context.Context, clock cue.Clock, seconds float64) bool {
	if !clock.Reach(ctx, seconds) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.status.Late = max(c.status.Late, time.Since(clock.At(seconds)))
	return true
}

func (c *crowd) write(played record.Segment) {
	c.records.Write(played)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.status.Segments++
	c.status.Bytes += played.Bytes
}

func (p *Profile) take(ctx context.Context, clock cue.Clock) error {
	if p == nil || !clock.Reach(ctx, p.FromS) {
		return nil
	}
	file, err := os.Create(p.File)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	clock.Reach(ctx, p.ToS)
	return nil
}
