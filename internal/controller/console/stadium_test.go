package console

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/controller/counter"
	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// stadium stands in for a controller, so that the console can be tried at any size. The plan is a real one. L1 is
// down, L2 is degraded, and viewer 7 has a weak signal.
type stadium struct {
	mu           sync.Mutex
	snapshot     controller.Snapshot
	drainVersion int64
	records      map[string]register.Record
	noMajority   bool
	missed       map[string][]string // the witnesses that each controller does not reach
}

func newStadium(v *venue.Venue, viewers int) *stadium {
	id := plan.ID{Epoch: 3, Slot: 4711}
	s := controller.Snapshot{
		Epoch: id.Epoch, Leader: "c0", Slot: controller.Slot{Plan: id, Solve: 4 * time.Millisecond, Commit: 2 * time.Millisecond, Whole: 7 * time.Millisecond},
		Replicas: []controller.Replica{{Name: "c0", Answers: true, Leading: true}, {Name: "c1", Answers: true}, {Name: "c2"}},
	}
	for i, e := range v.AllEdges() {
		own := i >= len(v.Edges)
		s.Edges = append(s.Edges, controller.Edge{Name: e.Name, ID: e.ID, Own: own, Alive: !own || e.ID != 1, Status: plan.EdgeStatus{Accepted: id}})
	}
	var alive []plan.Status
	for _, l := range v.Links {
		link := controller.Link{Name: l.Name, Alive: l.ID != 1, Status: plan.Status{Link: l.ID, Accepted: id, DeclaredKbps: l.Kbps.Payload()}}
		if l.ID == 2 {
			link.Status.DeclaredKbps /= 3
		}
		if link.Status.BookableKbps = link.Status.DeclaredKbps * 95 / 100; link.Alive {
			alive = append(alive, link.Status)
		}
		s.Links = append(s.Links, link)
	}
	for i := range viewers {
		r := plan.Report{Viewer: plan.ViewerID(i), Phase: plan.Playing, MaxRung: v.Ladder.Top(), BufferMs: 3500}
		home, signal := i*i%viewers*len(v.Links)/viewers, plan.Kbps(40_000)
		if i == 7 {
			home, signal = 3, 500
		}
		for _, link := range []int{home, (home + 1) % len(v.Links)} {
			r.Paths = append(r.Paths, plan.Path{Link: plan.LinkID(link), SignalKbps: signal})
		}
		s.Reports = append(s.Reports, r)
	}
	s.Plan = solver.New(v.Ladder).Next(id, s.Reports, alive, plan.Plan{})
	for i, g := range s.Plan.Grants {
		s.Reports[i].Held = g.Rung
	}
	for i := 0; i < len(v.Links) && len(v.Edges) > 0; i++ {
		s.Links[i].Edge = v.Edges[i%len(v.Edges)].ID
		s.Plan.Senders = append(s.Plan.Senders, plan.Sender{Link: v.Links[i].ID, Edge: s.Links[i].Edge})
	}
	s.Reports[0].WaitedMs, s.Reports[1].WaitedMs = 80, 1<<30
	for link, load := range solver.Loads(s.Plan) {
		s.Links[link].Status.GrantedKbps, s.Links[link].Status.Phones = load, 2*viewers/len(v.Links)
	}
	return &stadium{snapshot: s, records: map[string]register.Record{}}
}

func (s *stadium) Snapshot(context.Context) controller.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	snapshot := s.snapshot
	snapshot.Edges, snapshot.Links = slices.Clone(snapshot.Edges), slices.Clone(snapshot.Links)
	for i := range snapshot.Links {
		status := &snapshot.Links[i].Status
		status.SentKbps = status.GrantedKbps * (70 + rand.N[plan.Kbps](30)) / 100
	}
	return snapshot
}

func (s *stadium) FreshSnapshot(ctx context.Context, _ bool) controller.Snapshot {
	return s.Snapshot(ctx)
}

func (s *stadium) Contacts(context.Context, string) ([]string, error) { return nil, nil }

func (s *stadium) MissedWitnesses(_ context.Context, controller string) ([]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.missed[controller], nil
}

func (s *stadium) Summary() audience.Report {
	count, main := audience.New(), plan.KeyOf("main")
	names := audience.Venue{Ladder: plan.Ladder{800}, Feeds: map[plan.FeedKey]audience.Label{main: {Name: "main", Title: "<b>Pitch</b>"}}}
	for viewer := range plan.ViewerID(1200) {
		count.Take(time.Now(), plan.Tally{Viewer: viewer, Viewings: []plan.Viewing{{Feed: main, PlayedMs: []int{30_000}}}}, names)
	}
	return count.Counts(time.Now())[0].Report()
}

func (s *stadium) Report(context.Context, counter.Choice, bool) (audience.Report, error) {
	return s.Summary(), nil
}

// drains needs the lock.
func (s *stadium) drains() map[store.Target]*bool {
	all := map[store.Target]*bool{}
	for i, e := range s.snapshot.Edges {
		all[store.OfEdge(e.ID)] = &s.snapshot.Edges[i].Drain
	}
	for i, l := range s.snapshot.Links {
		all[store.OfLink(l.Status.Link)] = &s.snapshot.Links[i].Drain
	}
	return all
}

func (s *stadium) Drains(context.Context) (map[store.Target]bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	drains := map[store.Target]bool{}
	for target, drained := range s.drains() {
		drains[target] = *drained
	}
	return drains, nil
}

func (s *stadium) Drain(_ context.Context, target store.Target) (store.Drain, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return store.Drain{On: *s.drains()[target], Version: s.drainVersion}, nil
}

func (s *stadium) SetDrain(_ context.Context, target store.Target, drain store.Drain) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.drainVersion != drain.Version {
		return store.ErrOvertaken
	}
	*s.drains()[target], s.drainVersion = drain.On, s.drainVersion+1
	return nil
}

func (s *stadium) Register() register.Client { return register.Client{Store: s} }

func (s *stadium) Records(context.Context) (map[string]register.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.noMajority {
		return nil, errors.New("no majority")
	}
	return maps.Clone(s.records), nil
}

func (s *stadium) Change(_ context.Context, key string, next func(register.Record) register.Record) (register.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[key] = next(s.records[key])
	return s.records[key], nil
}

// wantVersions fails the test at a drain that names no version. The console would redirect that, and so hide it.
func wantVersions(t testing.TB, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			body, _ := io.ReadAll(r.Body)
			var asked struct{ Version *int64 }
			if json.Unmarshal(body, &asked) != nil || asked.Version == nil {
				t.Errorf("PUT %s %s: the command and the page must name the version that they follow", r.URL, body)
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		next.ServeHTTP(w, r)
	})
}

// served is a console over a stadium, with real origins that hold the camera "main".
type served struct {
	*rig.Rig
	stadium *stadium
	node    *node.Node
	url     string
}

func serveStadium(t testing.TB, edges, links, viewers int) served {
	var s served
	address := freeport.Address(t)
	s.Rig, s.url = rig.New(t, 0, func(v *venue.Venue) {
		v.Ladder, v.Links = venue.Default().Ladder, nil
		v.Controllers = []venue.Controller{
			{Name: "c0", Address: "c0:1", Console: address}, {Name: "c1", Address: "c1:1", Console: freeport.Address(t)}, {Name: "c2", Address: "c2:1"},
		}
		for i := range edges {
			v.Edges = append(v.Edges, venue.Edge{Name: fmt.Sprint("e", i), ID: plan.EdgeID(i), Public: fmt.Sprintf("e%d:1", i)})
		}
		for i := range links {
			link := venue.Link{Name: fmt.Sprint("L", i), ID: plan.LinkID(i), Kbps: 300_000, Public: fmt.Sprintf("l%d:1", i)}
			if edges > 0 {
				link.Public, link.Subnets = "", []string{fmt.Sprintf("2001:db8:%x::/64", i)}
			}
			v.Links = append(v.Links, link)
		}
	}), "https://"+address
	s.StartOrigins()
	rig.Must(t, s.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: "main", Title: "Main camera"}, 0, s.Rungs(0, 0)))
	s.stadium = newStadium(s.Venue, viewers)
	s.node = s.Start("c0", func(ctx context.Context, n *node.Node) error {
		n.ReadyWhen(func() error {
			conn, err := net.Dial("tcp", address)
			if err == nil {
				conn.Close()
			}
			return err
		})
		c := &console{node: n, controller: s.stadium, counter: s.stadium, origins: newOriginClient(n)}
		return c.serve(ctx, wantVersions(t, c.handler()))
	})
	return s
}
