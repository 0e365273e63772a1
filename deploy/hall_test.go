package deploy

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
	"github.com/kestrel-fabric/kestrel/viewer"
)

func TestMain(m *testing.M) { cluster.Main(m) }

var seats = flag.Int("seats", 42, "how many fans watch the installed venue")

// kbpsPerSeat lies between two rungs, so that the links are full.
const kbpsPerSeat = 330

// hall is a venue installed as docs/install.md says: the real binary, with each node a process on loopback.
type hall struct {
	*cluster.Cluster
	t           *testing.T
	venue       *venue.Venue
	secrets     []string // every ticket that was signed
	camera      *node.Node
	oldOperator *tls.Config // from before the roots were replaced

	mu   sync.Mutex // guards the fans' fields
	fans []*fan
}

type fan struct {
	*viewer.Viewer
	last   viewer.Part // without its pieces
	stalls []time.Duration
}

// newHall has `kestrel init` write a venue's folders. No node runs yet.
func newHall(t *testing.T, v *venue.Venue) *hall {
	h := &hall{Cluster: cluster.New(t, cluster.Config{Venue: v, Folder: "hall"}), t: t, venue: v}
	h.init()
	t.Cleanup(func() {
		for _, name := range h.Running() {
			if t.Failed() {
				t.Logf("%s:\n%s", name, h.log(name))
			}
		}
	})
	return h
}

func install(t *testing.T) *hall {
	v := cluster.Venue(t, 3, 3, linkKbps())
	v.Ladder = plan.Ladder{50, 100, 200, 400, 800}
	h := newHall(t, v)
	h.Open()
	h.film()
	return h
}

func linkKbps() plan.Kbps { return plan.Kbps(*seats * kbpsPerSeat / 3) }

func (h *hall) listLink() { cluster.AddLink(h.t, h.venue, linkKbps()) }

func (h *hall) path(names ...string) string    { return h.Path(names...) }
func (h *hall) keys(folder string) *trust.Keys { return h.Keys(folder) }
func (h *hall) log(name string) string         { return h.Log(name) }
func (h *hall) phoneTLS() *tls.Config          { return h.PhoneTLS() }

// kestrel runs a subcommand to its end.
func (h *hall) kestrel(args ...string) string {
	h.t.Helper()
	cmd := exec.Command(h.path("kestrel"), args...)
	cmd.Dir = h.path()
	out, err := cmd.CombinedOutput()
	if err != nil {
		h.t.Fatalf("kestrel %v: %v: %s", args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (h *hall) init(flags ...string) {
	rig.Must(h.t, h.venue.Save(h.path("venue.yaml")))
	h.kestrel(append([]string{"init", "venue.yaml", "--out", "hall"}, flags...)...)
	h.OpenAuthority()
	h.secrets = append(h.secrets, h.Authority.Password())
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

// ask makes one request, with headers given as name and value in turn. The status is 0 if there was no answer.
func ask(config *tls.Config, method, url, body string, headers ...string) (status int, answer string) {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	client := http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	status, answer, err := rig.Do(&client, request)
	if status == 0 {
		return 0, err.Error()
	}
	return status, answer
}

// film feeds the camera "main" until the test ends. It begins a few segments in the past.
func (h *hall) film() {
	var err error
	h.camera, err = node.Open(h.Dir(node.EncoderFolder), "")
	rig.Must(h.t, err)
	client := ingest.New(h.venue, h.camera.Keys.ClientTLS(trust.Origin))
	client.Follow(h.camera.Venue)
	put := func(ctx context.Context, seq int) {
		if err := client.Put(ctx, ingest.Feed{Name: "main"}, seq, h.Rungs(seq, 0)); err != nil && ctx.Err() == nil {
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
	config := viewer.Config{Ticket: ticket, Paths: h.Paths(links...), OnPart: func(p *viewer.Part) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if gap := p.Plays.Sub(f.last.Plays) - f.last.PlayTime; f.last.Ref.Feed != "" && gap > 0 {
			f.stalls = append(f.stalls, gap)
		}
		f.last = *p
		f.last.Pieces = nil
	}}
	f.Viewer = h.OpenFan(config)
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
