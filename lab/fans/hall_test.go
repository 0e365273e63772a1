// Package fans runs a small venue with every node as a process of its own, on loopback, and records what phones, stock
// players and the gateway are given while it fails. Every connection between nodes passes a hop that can be cut or slowed.
package fans

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// fansSetup sizes a hall. Zeros stand for four links of 12 Mbit/s, and a quarter of the standard ladder's lower rungs.
type fansSetup struct {
	links    int
	linkKbps plan.Kbps
	ladder   plan.Ladder
	// edges share the links. With none, each link is an edge of its own.
	edges int
	// liveDelay is the venue's setting, in seconds.
	liveDelay float64
	// window is the venue's window_seconds.
	window int
	// maxReplays is the venue's max_replays.
	maxReplays int
	// realVideo is for cameras that run ffmpeg, whose bytes the hall cannot make again.
	realVideo bool
	// dark leaves it to the test to start the nodes.
	dark bool
	// edit, unless it is nil, changes the venue first.
	edit func(*venue.Venue)
}

// fansHall is a running venue. Its times are seconds since all its nodes were first ready.
type fansHall struct {
	fansSetup
	*cluster.Cluster
	t         testing.TB
	ctx       context.Context
	work      sync.WaitGroup
	bin       string
	venue     *venue.Venue // with the addresses on which the nodes listen
	keys      []ed25519.PublicKey
	hops      map[[2]string]*rig.Gate // by who dials whom
	detours   map[string]string       // by link: where new phones dial in place of its public address
	noRoute   string                  // an address that new phones cannot reach, even if they learn of it
	linksLost int                     // how many are gone for good
	zero      time.Time
	tickets   atomic.Int32

	mu       sync.Mutex // guards the rest
	troubles []*fansTrouble
	runs     int
	lastSeq  map[string]int
	filmed   map[fansSource]float64 // when each part's first picture was, under rung 0
	short    map[fansSource]bool    // the parts after which a segment ends early, under rung 0
	reels    fansReels
	sound    map[fansChecked]fansSource
	breaches map[string][]string
	phones   []*fansPhone
	stocks   []*fansStock
}

func fansOpen(t testing.TB, s fansSetup) *fansHall {
	s.links, s.linkKbps = cmp.Or(s.links, 4), cmp.Or(s.linkKbps, 12_000)
	if s.ladder == nil {
		s.ladder = plan.Ladder{200, 350, 600, 1000, 1750}
	}
	v := cluster.Venue(t, 3, s.links, s.linkKbps)
	if s.edges > 0 {
		v = cluster.EdgeVenue(t, 3, s.edges, s.links, s.linkKbps)
	}
	v.Ladder, v.LiveDelaySeconds = s.ladder, cmp.Or(s.liveDelay, v.LiveDelaySeconds)
	v.WindowSeconds, v.MaxReplays = cmp.Or(s.window, v.WindowSeconds), cmp.Or(s.maxReplays, v.MaxReplays)
	if s.edit != nil {
		s.edit(v)
	}
	c := cluster.New(t, cluster.Config{Venue: v, Records: true})
	h := &fansHall{
		fansSetup: s, Cluster: c, t: t, bin: c.Program(), venue: v, hops: map[[2]string]*rig.Gate{}, zero: time.Now(),
		detours: map[string]string{},
		lastSeq: map[string]int{}, filmed: map[fansSource]float64{}, short: map[fansSource]bool{},
		reels: newFansReels(), sound: map[fansChecked]fansSource{}, breaches: map[string][]string{},
	}
	h.Init()
	h.keys = h.keysOf(h.servers()[0]).ManifestKeys()

	var stop context.CancelFunc
	h.ctx, stop = context.WithCancel(context.Background())
	t.Cleanup(func() { h.close(stop) })
	h.saveVenues()
	if !s.dark {
		h.Open()
	}
	h.zero = time.Now()
	h.work.Go(h.watchMachine)
	return h
}

// watchMachine notes how long this process was kept from running, so that a reader can tell what a stall means. It excuses nothing.
func (h *fansHall) watchMachine() {
	var lost, longest float64
	for from := h.now(); h.wait(0.01); from = h.now() {
		if late := h.now() - from - 0.01; late > 0.05 {
			lost, longest = lost+late, max(longest, late)
		}
	}
	if lost > 0.5 {
		h.note("the machine could not keep up: this process was held up for %.1f s in all, and for %.2f s at most", lost, longest)
	}
}

func (h *fansHall) close(stop func()) {
	stop()
	h.Close()
	h.work.Wait()
	// KESTREL_KEEP saves a hall's files for reading; no gain was measured. It is off because nothing removes them. Turn it on to trace a
	// night that failed (journal/promise-checks.md).
	if keep := os.Getenv("KESTREL_KEEP"); keep != "" {
		_ = os.CopyFS(filepath.Join(keep, h.t.Name()), os.DirFS(h.path("records")))
	}
}

func (h *fansHall) path(names ...string) string { return h.Path(names...) }

func (h *fansHall) keysOf(folder string) *trust.Keys { return h.Keys(folder) }

// names lists the controllers (c), the origins (o), the edges (e) or the links (L).
func (h *fansHall) names(kind byte) (all []string) {
	for i := range map[byte]int{'c': 3, 'o': 2, 'e': h.edges, 'L': h.links}[kind] {
		all = append(all, fmt.Sprintf("%c%d", kind, i))
	}
	return all
}

// servers lists the processes that phones dial.
func (h *fansHall) servers() []string {
	if h.edges > 0 {
		return h.names('e')
	}
	return h.names('L')
}

// saveVenues gives each node that dials through hops its own venue file.
func (h *fansHall) saveVenues() {
	for _, name := range slices.Concat(h.names('o'), h.servers(), []string{node.EncoderFolder}) {
		h.SaveVenue(name, h.venueOf(name))
	}
}

// venueOf is the venue as one node sees it: with a hop before each of the others.
func (h *fansHall) venueOf(name string) *venue.Venue {
	v := h.CopyVenue()
	via := func(other string, address *string) {
		if key := [2]string{name, other}; other != name && *address != "" {
			if h.hops[key] == nil {
				h.hops[key] = rig.NewGateOn(h.ctx, h.t, *address, hopWire)
			}
			*address = h.hops[key].Address()
		}
	}
	for i := range v.Origins {
		via(v.Origins[i].Name, &v.Origins[i].Address)
	}
	if name != node.EncoderFolder && name[0] != 'o' {
		for i := range v.Edges {
			via(v.Edges[i].Name, &v.Edges[i].Address)
		}
		for i := range v.Controllers {
			via(v.Controllers[i].Name, &v.Controllers[i].Address)
		}
		for i := range v.Links {
			via(v.Links[i].Name, &v.Links[i].Address)
		}
	}
	return v
}

func (h *fansHall) now() float64 { return h.time(time.Now()) }

func (h *fansHall) time(t time.Time) float64 { return t.Sub(h.zero).Seconds() }

// until waits for one of the hall's times, and wait for so many seconds. Both are false if the hall has closed.
func (h *fansHall) until(t float64) bool { return h.wait(t - h.now()) }

func (h *fansHall) wait(seconds float64) bool {
	return sleep.For(h.ctx, time.Duration(seconds*float64(time.Second))) && h.ctx.Err() == nil
}

func (h *fansHall) note(format string, args ...any) {
	h.t.Helper()
	h.t.Logf("%6.2f s: %s", h.now(), fmt.Sprintf(format, args...))
}

func (h *fansHall) breach(promise, format string, args ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.breaches[promise] = append(h.breaches[promise], fmt.Sprintf(format, args...))
}

func (h *fansHall) start(names ...string) { h.Start(names...) }

func (h *fansHall) launch(name string, command ...string) { h.Launch(name, command...) }

func (h *fansHall) signal(s syscall.Signal, names ...string) { h.Signal(s, names...) }

func (h *fansHall) kill(names ...string) { h.end(syscall.SIGKILL, names...) }

// end signals processes, and waits for them to go. One that had gone by itself is a breach.
func (h *fansHall) end(s syscall.Signal, names ...string) {
	for _, name := range names {
		if name != "ffmpeg" && h.Gone(name) {
			h.breach("P78", "%s ended by itself", name)
		}
	}
	_ = h.Stop(s, names...)
}

var fansGet = rig.Get

// newFan gives a ticket, and a loopback address of its own, since links limit each address.
func (h *fansHall) newFan() (number int, ticket string, from net.IP) {
	number = int(h.tickets.Add(1))
	return number, h.Ticket(number), net.IPv4(127, 1, byte(number/250), byte(1+number%250))
}

func (h *fansHall) phoneTLS() *tls.Config { return h.PhoneTLS() }

func (h *fansHall) web(from net.IP) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	transport := &http.Transport{TLSClientConfig: h.phoneTLS(), DialContext: dialer.DialContext}
	context.AfterFunc(h.ctx, transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: 10 * time.Second}
}

func (h *fansHall) url(server string) string {
	e, _ := h.venue.Edge(server)
	return "https://" + e.Public
}

// feeds is the list of the first of some links to answer.
func (h *fansHall) feeds(client *http.Client, links ...string) ([]discovery.Feed, error) {
	c := discovery.Client{HTTP: client}
	for _, link := range links {
		c.URLs = append(c.URLs, h.url(link))
	}
	programme, err := c.Programme(h.ctx)
	return programme.Feeds, err
}

// operate calls the origins as `kestrel replay` and `kestrel withdraw` do.
func (h *fansHall) operate(do func(*ingest.Client) error) error {
	client := ingest.New(h.venue, h.keysOf(node.OperatorFolder).ClientTLS(trust.Origin))
	defer client.Close()
	return do(client)
}

func (h *fansHall) cutReplay(camera, name string, seconds int) error {
	return h.operate(func(c *ingest.Client) error {
		_, err := c.Cut(h.ctx, ingest.Cut{Name: name, Feed: camera, Seconds: seconds})
		return err
	})
}

func (h *fansHall) withdraw(name string) error {
	return h.operate(func(c *ingest.Client) error {
		_, err := c.Withdraw(h.ctx, name)
		return err
	})
}

// fansRecord has the fields of the nodes' records that are checked.
type fansRecord struct {
	Ev, Node, Edge, Link, Digest string
	T                            float64
	Epoch                        plan.Epoch
	Slot                         uint64
	FromEpoch                    plan.Epoch `json:"from_epoch"`
	FromSlot                     uint64     `json:"from_slot"`
	Declared                     plan.Kbps  `json:"declared_kbps"`
	Granted                      plan.Kbps  `json:"granted_kbps"`
	Sent                         int        `json:"sent_bytes"`
	GrantedAir                   float64    `json:"granted_air"`
}

func (r fansRecord) plan() plan.ID { return plan.ID{Epoch: r.Epoch, Slot: r.Slot} }

// records has the controllers' or the links' records of one kind, in order, and dated by the hall's clock.
func (h *fansHall) records(nodes, kind string) (all []fansRecord) {
	all = rig.Records[fansRecord](h.t, h.path("records"), nodes, kind)
	for i := range all {
		all[i].T -= float64(h.zero.UnixMicro()) / 1e6
	}
	slices.SortFunc(all, func(a, b fansRecord) int { return cmp.Compare(a.T, b.T) })
	return all
}

func (h *fansHall) leader() string {
	plans := h.records("c", "plan")
	return plans[len(plans)-1].Node
}

// fansTrouble is a time in which a link had a fault, a camera's pictures could not be had, or a phone was stopped.
type fansTrouble struct {
	of       string
	from, to float64
}

// trouble notes that one begins, and returns what ends it. "origins" stands for every feed.
func (h *fansHall) trouble(of string) (over func()) {
	t := &fansTrouble{of, h.now(), math.Inf(1)}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.troubles = append(h.troubles, t)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		t.to = h.now()
	}
}

// troubled tells whether something had trouble at any moment between two times, and whether any began or ended then.
func (h *fansHall) troubled(of string, from, to float64) (had, changed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range h.troubles {
		if t.of == of && t.from <= to && t.to >= from {
			had, changed = true, changed || t.from >= from || t.to <= to
		}
	}
	return had, changed
}

// verdict fails the test for each of the named promises that was broken, or for any if none is named.
func (h *fansHall) verdict(promises ...string) {
	h.t.Helper()
	h.mu.Lock()
	defer h.mu.Unlock()
	var broken []string
	for promise := range h.breaches {
		broken = append(broken, promise)
	}
	slices.Sort(broken)
	for _, promise := range broken {
		if all := h.breaches[promise]; len(promises) == 0 || slices.Contains(promises, promise) {
			h.t.Errorf("BROKEN %s, %d times:\n%s", promise, len(all), strings.Join(all[:min(len(all), 4)], "\n"))
		}
	}
}
