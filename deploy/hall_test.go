package deploy

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/viewer"
)

var seats = flag.Int("seats", 42, "how many fans watch the installed venue")

// kbpsPerSeat lies between two rungs, so that the links are full.
const kbpsPerSeat = 330

// hall is a venue installed as docs/operating.md says: the real binary, with each node a process on loopback.
type hall struct {
	t           *testing.T
	dir         string
	venue       *venue.Venue
	authority   *trust.Authority
	running     map[string]*exec.Cmd
	secrets     []string // every ticket that was signed
	camera      *trust.Keys
	oldOperator *tls.Config // from before the roots were replaced

	mu   sync.Mutex // guards the fans' fields
	fans []*fan
}

type fan struct {
	*viewer.Viewer
	last   viewer.Part // without its pieces
	stalls []time.Duration
}

func install(t *testing.T) *hall {
	h := &hall{t: t, dir: t.TempDir(), venue: venue.Default(), running: map[string]*exec.Cmd{}}
	if out, err := exec.Command("go", "build", "-o", h.path("kestrel"), "../cmd/kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	v, free := h.venue, func() string { return freeport.Address(t) }
	v.Ladder = plan.Ladder{50, 100, 200, 400, 800}
	for i := range 3 {
		v.Controllers = append(v.Controllers, venue.Controller{Name: fmt.Sprint("c", i), Address: free(), Peer: free(), Console: free(), Ops: free()})
		h.listLink()
	}
	v.Origins = []venue.Origin{{Name: "o0", Address: free(), Ops: free()}, {Name: "o1", Address: free(), Ops: free()}}
	h.init()
	t.Cleanup(h.close)
	for _, n := range h.nodes() {
		h.start(n)
	}
	for _, n := range h.nodes() {
		h.awaitReady(n)
	}
	h.film()
	return h
}

func (h *hall) path(names ...string) string {
	return filepath.Join(append([]string{h.dir}, names...)...)
}

func (h *hall) listLink() {
	id := plan.LinkID(len(h.venue.Links))
	h.venue.Links = append(h.venue.Links, venue.Link{
		Name: fmt.Sprint("L", id), ID: id, Kbps: plan.Kbps(*seats * kbpsPerSeat / 3),
		Public: freeport.Address(h.t), Address: freeport.Address(h.t), Ops: freeport.Address(h.t),
	})
}

// kestrel runs a subcommand to its end.
func (h *hall) kestrel(args ...string) string {
	h.t.Helper()
	cmd := exec.Command(h.path("kestrel"), args...)
	cmd.Dir = h.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		h.t.Fatalf("kestrel %v: %v: %s", args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (h *hall) init(flags ...string) {
	rig.Must(h.t, h.venue.Save(h.path("venue.yaml")))
	h.kestrel(append([]string{"init", "venue.yaml", "--out", "hall"}, flags...)...)
	var err error
	h.authority, err = trust.OpenAuthority(h.path("hall", node.AuthorityFolder))
	rig.Must(h.t, err)
	h.secrets = append(h.secrets, h.authority.Password())
}

func (h *hall) tickets(args ...string) []string {
	tickets := strings.Fields(h.kestrel(append([]string{"ticket", "--authority", "hall/authority"}, args...)...))
	h.secrets = append(h.secrets, tickets...)
	return tickets
}

func (h *hall) status() (status operator.Status) {
	rig.Must(h.t, json.Unmarshal([]byte(h.kestrel("status", "--dir", "hall/operator", "--json")), &status))
	return status
}

func (h *hall) keys(folder string) *trust.Keys {
	keys, err := trust.Load(h.path("hall", folder, node.KeysFolder))
	rig.Must(h.t, err)
	return keys
}

func (h *hall) phoneTLS() *tls.Config { return &tls.Config{RootCAs: h.authority.PhoneRoots()} }

type member struct{ name, role, ops string }

func (h *hall) nodes() (all []member) {
	for _, c := range h.venue.Controllers {
		all = append(all, member{c.Name, "controller", c.Ops})
	}
	for _, o := range h.venue.Origins {
		all = append(all, member{o.Name, "origin", o.Ops})
	}
	for _, l := range h.venue.Links {
		all = append(all, member{l.Name, "link", l.Ops})
	}
	return all
}

func (h *hall) start(n member) {
	log, err := os.OpenFile(h.path(n.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	rig.Must(h.t, err)
	defer log.Close()
	cmd := exec.Command(h.path("kestrel"), n.role, "--dir", h.path("hall", n.name))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	rig.Must(h.t, cmd.Start())
	h.running[n.name] = cmd
}

func (h *hall) log(name string) string {
	log, _ := os.ReadFile(h.path(name + ".log"))
	return string(log)
}

func (h *hall) close() {
	for name, cmd := range h.running {
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); h.t.Failed() {
			h.t.Logf("%s:\n%s", name, h.log(name))
		}
	}
}

func (h *hall) awaitReady(n member) {
	rig.Eventually(h.t, func() error {
		if status, body := ask(nil, http.MethodGet, "http://"+n.ops+"/readyz", ""); status != http.StatusOK {
			return fmt.Errorf("%s is not ready: %s", n.name, body)
		}
		return nil
	})
}

// ask makes one request, with headers given as name and value in turn. The status is 0 if there was no answer.
func ask(config *tls.Config, method, url, body string, headers ...string) (status int, answer string) {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	client := http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// film feeds the camera "main" until the test ends. It begins a few segments in the past.
func (h *hall) film() {
	h.camera = h.keys(node.EncoderFolder)
	client, segments := ingest.New(h.venue, h.camera.ClientTLS(trust.Origin)), rig.Rig{Venue: &venue.Venue{Ladder: h.venue.Ladder}}
	put := func(ctx context.Context, seq int) {
		if err := client.Put(ctx, ingest.Feed{Name: "main"}, seq, segments.Rungs(seq, 0)); err != nil && ctx.Err() == nil {
			h.t.Errorf("the camera lost seq %d: %v", seq, err)
		}
	}
	const past = 3
	for seq := range past {
		put(h.t.Context(), seq)
	}
	var filming sync.WaitGroup
	filming.Go(func() {
		defer client.Close()
		for seq, beat := past, time.Tick(plan.SegmentTime); ; seq++ {
			select {
			case <-beat:
				put(h.t.Context(), seq)
			case <-h.t.Context().Done():
				return
			}
		}
	})
	h.t.Cleanup(filming.Wait)
}

// seat has a fan watch "main" over the given links until the test ends.
func (h *hall) seat(ticket string, links ...int) *fan {
	f := new(fan)
	config := viewer.Config{Ticket: ticket, TLS: h.phoneTLS(), ManifestKeys: h.authority.ManifestKeys(), OnPart: func(p *viewer.Part) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if gap := p.Plays.Sub(f.last.Plays) - f.last.PlayTime; f.last.Ref.Feed != "" && gap > 0 {
			f.stalls = append(f.stalls, gap)
		}
		f.last = *p
		f.last.Pieces = nil
	}}
	for _, i := range links {
		config.Paths = append(config.Paths, viewer.Path{Link: h.venue.Links[i].ID, Address: h.venue.Links[i].Public})
	}
	var err error
	f.Viewer, err = viewer.Open(config)
	rig.Must(h.t, err)
	h.t.Cleanup(f.Close)
	f.Watch("main")
	h.fans = append(h.fans, f)
	return f
}

// wantPlaying waits until every fan has had a segment of at least this rung, asked for from now on, and then reports
// the stalls since the last call.
func (h *hall) wantPlaying(t *testing.T, rung plan.Rung) {
	t.Helper()
	began, waiting := time.Now(), slices.Clone(h.fans)
	rig.Eventually(t, func() error {
		h.mu.Lock()
		defer h.mu.Unlock()
		waiting = slices.DeleteFunc(waiting, func(f *fan) bool { return f.last.Requested.After(began) && f.last.Ref.Rung >= rung })
		if len(waiting) > 0 {
			return fmt.Errorf("%d fans do not get rung %d; one last had %+v", len(waiting), rung, waiting[0].last)
		}
		return nil
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	var stalls []time.Duration
	for _, f := range h.fans {
		stalls, f.stalls = append(stalls, f.stalls...), nil
	}
	if len(stalls) > 0 {
		t.Errorf("%d stalls, the longest of %v", len(stalls), slices.Max(stalls))
	}
}
