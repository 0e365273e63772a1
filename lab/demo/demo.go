// Package demo is a small hall with real video, for a newcomer to watch and to break: `kestrel-lab up`. The tests of the
// fan page, of stock players and of the gateway run against it.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const (
	links = 4
	// evening is how long the hall stays open. Its records grow by about 30 MB an hour.
	evening = 6 * time.Hour
	// guest is the scenario's viewer whose paths all real players share. It reaches every link.
	guest = 0
	// firstGuestTicket is above the crowd's viewers.
	firstGuestTicket = 1000
)

// Config says what hall to open.
type Config struct {
	// Dir takes the nodes' folders, logs and records.
	Dir string
	// Programs is the folder that holds kestrel and kestrel-lab. The default is this program's.
	Programs string
	// Loopback shapes nothing, and needs no privilege.
	Loopback bool
	Ladder   plan.Ladder
	LinkKbps plan.Kbps
	// Edges is how many servers share the links. With none, each link has an address of its own.
	Edges int
	// LiveDelayS is the venue's live_delay_s, or 0 for the default.
	LiveDelayS float64
	// Name and Brand are the venue's, unless they are empty.
	Name  string
	Brand venue.Brand
	// Fans is the size of the crowd, which hops between the Cameras.
	Fans    int
	Cameras []Camera
	// Edit, unless it is nil, changes the venue before any node reads it.
	Edit func(*venue.Venue)
}

// Camera plays a Clip, which camera.Encode has made, or else encodes a Source as it comes. With neither it is only listed in the venue file.
type Camera struct {
	Name, Title  string
	Clip, Source string
	DelayMs      int          // of a Source
	Dubs         []camera.Dub // of a Clip
	// Restricted cameras are not for the crowd.
	Restricted bool
}

// Demo is the running hall.
type Demo struct {
	*drill.Hall
	// Origins is an operator's client, and Encoder the cameras'.
	Origins, Encoder *ingest.Client
	operator         *trust.Keys
	// CameraKey is what a camera must show to push.
	CameraKey func() string
	guests    atomic.Int64

	life    context.Context // its cause says why the hall has closed
	end     context.CancelCauseFunc
	running sync.WaitGroup
}

// Open starts the nodes, the cameras and the crowd.
func Open(ctx context.Context, config Config) (_ *Demo, err error) {
	d := &Demo{}
	d.life, d.end = context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			d.Close()
		}
	}()
	d.Hall, err = drill.Open(ctx, drill.Setup{
		Scenario: config.scenario(), Dir: config.Dir, Programs: config.Programs, Loopback: config.Loopback, OwnFeeds: true,
		Edit: func(v *venue.Venue) error {
			v.Name, v.Brand = cmp.Or(config.Name, v.Name), cmp.Or(config.Brand, v.Brand)
			v.Feeds = nil
			for _, c := range config.Cameras {
				v.Feeds = append(v.Feeds, venue.Feed{Name: c.Name, Title: c.Title, Restricted: c.Restricted})
			}
			if config.Edit != nil {
				config.Edit(v)
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	if d.Origins, d.operator, err = d.client(node.OperatorFolder); err != nil {
		return nil, err
	}
	encoder, keys, err := d.client(node.EncoderFolder)
	if err != nil {
		return nil, err
	}
	d.Encoder, d.CameraKey = encoder, keys.CameraKey
	began := time.Now()
	for _, c := range config.Cameras {
		if c.Clip != "" || c.Source != "" {
			d.film(c, began)
		}
	}
	d.run(d.Play)
	return d, nil
}

// scenario is a ring of links, with fans who each reach two or three neighbours.
func (c Config) scenario() *scenario.Scenario {
	s := &scenario.Scenario{Name: "up", DurationS: evening.Seconds(), Ladder: c.Ladder, LiveDelayS: c.LiveDelayS, Controllers: 3, Origins: 2, Edges: c.Edges}
	s.Viewers = []scenario.Viewer{{ID: guest, Paths: scenario.Paths{}}}
	for i := range links {
		s.Links = append(s.Links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: c.LinkKbps})
		s.Viewers[guest].Paths[s.Links[i].ID] = c.LinkKbps
	}
	for _, camera := range c.Cameras {
		if !camera.Restricted {
			s.Feeds = append(s.Feeds, scenario.Feed{ID: camera.Name, Kind: scenario.Live})
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for id := 1; id <= c.Fans; id++ {
		fan := scenario.Viewer{ID: id, Paths: scenario.Paths{}}
		for i := range 2 + random.IntN(2) {
			fan.Paths[s.Links[(id+i)%links].ID] = c.LinkKbps * plan.Kbps(40+random.IntN(60)) / 100
		}
		s.Viewers = append(s.Viewers, fan)
		for t := 3 * random.Float64(); t < s.DurationS; t += 30 + 120*random.Float64() {
			s.Events = append(s.Events, scenario.Event{AtS: t, Do: scenario.Watch, Viewer: id, Feed: s.Feeds[random.IntN(len(s.Feeds))].ID})
		}
	}
	slices.SortFunc(s.Events, func(a, b scenario.Event) int { return int(scenario.Duration(a.AtS - b.AtS)) })
	return s
}

func (d *Demo) client(folder string) (*ingest.Client, *trust.Keys, error) {
	keys, err := trust.Load(filepath.Join(d.Folder(folder), node.KeysFolder))
	if err != nil {
		return nil, nil, err
	}
	client := ingest.New(d.Venue, keys.ClientTLS(trust.Origin))
	client.DialWith(d.dialBackhaul)
	return client, keys, nil
}

func (d *Demo) dialBackhaul(ctx context.Context, _, address string) (net.Conn, error) {
	return d.Backhaul().Dial(ctx, netip.Addr{}, address)
}

// DialLink connects to a link's or an edge's public address over a shaped path. Every edge is reached over the first link.
func (d *Demo) DialLink(ctx context.Context, _, address string) (net.Conn, error) {
	if slices.ContainsFunc(d.Venue.Edges, func(e venue.Edge) bool { return e.Public == address }) {
		return d.DialEdge(ctx, guest, d.Venue.Links[0].Name, address)
	}
	i := slices.IndexFunc(d.Venue.Links, func(l venue.Link) bool { return l.Public == address })
	if i < 0 {
		return nil, fmt.Errorf("no server is at %s", address)
	}
	return d.Dial(ctx, guest, d.Venue.Links[i])
}

// Ticket is that of a viewer whom the hall has not seen before.
func (d *Demo) Ticket(feeds ...rights.Grant) (string, error) {
	return d.Authority.Ticket(fmt.Sprint(firstGuestTicket+d.guests.Add(1)), evening, feeds...)
}

// Film adds a camera. It runs in this process, which reaches the machine's network as well as the hall's.
func (d *Demo) Film(c Camera) { d.film(c, time.Now()) }

func (d *Demo) film(c Camera, began time.Time) {
	d.run(func(ctx context.Context) error {
		if c.Clip != "" {
			return camera.Loop(ctx, d.Encoder, ingest.Feed{Name: c.Name, Title: c.Title}, c.Clip, began, c.Dubs...)
		}
		return camera.Run(ctx, d.Encoder, d.Venue, venue.Feed{Name: c.Name, Title: c.Title, Source: c.Source, DelayMs: c.DelayMs}, d.CameraKey, new(node.Loop))
	})
}

var errOver = errors.New("the evening is over")

// run starts a part of the hall. When any part ends, so does the hall.
func (d *Demo) run(part func(context.Context) error) {
	d.running.Go(func() {
		if err := part(d.life); err != nil {
			d.end(err)
		}
		d.end(errOver)
	})
}

// Serve answers on listener for as long as the hall is open.
func (d *Demo) Serve(listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, ErrorLog: quiet}
	context.AfterFunc(d.life, func() { _ = server.Close() })
	d.run(func(context.Context) error { return server.Serve(listener) })
}

// quiet takes what servers and proxies say of peers that have gone, which here is the point of the exercise.
var quiet = slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)

// Close ends every process, and removes the network.
func (d *Demo) Close() {
	d.end(context.Canceled)
	d.running.Wait()
	for _, client := range []*ingest.Client{d.Origins, d.Encoder} {
		if client != nil {
			client.Close()
		}
	}
	if d.Hall != nil {
		d.Hall.Close()
	}
}
