package console

import (
	"encoding/json"
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func (s served) operator(t *testing.T) *operator.Client {
	n, err := node.Open(s.Dir(node.OperatorFolder), "")
	rig.Must(t, err)
	client := operator.NewClient(n)
	t.Cleanup(client.Close)
	return client
}

func TestTheTerminalShowsWhatTheControllerKnows(t *testing.T) {
	s := serveStadium(t, 0, 60, 2000)
	s.Stop("o1")
	s.stadium.snapshot.Links[4].Status.Accepted = plan.ID{Epoch: 2, Slot: 4000}
	client := s.operator(t)
	rig.Must(t, client.Drain(t.Context(), "L3", true))
	status, err := client.Status(t.Context())
	rig.Must(t, err)
	viewer, err := client.Viewer(t.Context(), "7")
	rig.Must(t, err)

	var printed strings.Builder
	rig.Must(t, errors.Join(status.Print(&printed, false), viewer.Print(&printed)))
	for _, want := range []string{
		"c0 leads epoch 3. Slot 4711 took 7.0 ms", "c1 standing by", "c2 does not answer", "o0 serving", "o1 does not answer",
		"2000 viewers. In the last slot 2 waited, 1 stalled", "56 of 60 up", "L1 down 0 - - -", "L2 degraded", "L3 draining", "L4 no plan",
		"and 48 more", "Viewer 7 has 0.8 Mbit/s: " + string(solver.WeakSignal), "holds it back",
	} {
		if !strings.Contains(strings.Join(strings.Fields(printed.String()), " "), want) {
			t.Errorf("no %q in:\n%s", want, &printed)
		}
	}
	if status.Viewers.WaitMs != 1080 {
		t.Errorf("one wait of 80 ms and one lie add up to %d ms", status.Viewers.WaitMs)
	}
	if got := rig.Metric(t, s.node, "kestrel_hall_links", "up"); got != 56 {
		t.Errorf("the metrics count %d links up", got)
	}

	if got := rig.Metric(t, s.node, "kestrel_hall_link_trouble", "L2"); got != 1 {
		t.Errorf("the metrics count %d troubles of L2", got)
	}

	_, noViewer := client.Viewer(t.Context(), "seat 12/b")
	for _, err := range []error{noViewer, client.Drain(t.Context(), "L99", true)} {
		if problem, ok := errors.AsType[*operator.Problem](err); !ok || problem.Status != http.StatusNotFound {
			t.Errorf("got %v, want that there is no such thing", err)
		}
	}
}

func TestALeaderThatHasDiedIsNoLeader(t *testing.T) {
	s := serveStadium(t, 0, 6, 20)
	s.stadium.snapshot.Leader = "c2"
	status, err := s.operator(t).Status(t.Context())
	if err != nil || status.Leader != "" || status.Links[0].State != operator.NoPlan {
		t.Errorf("the status is %+v, %v", status, err)
	}
	if got := rig.Metric(t, s.node, "kestrel_hall_viewers", ""); got != 0 {
		t.Errorf("a standby counts %d viewers, which the leader counts too", got)
	}
}

// An origin lists what it has before it has taken stock of the other. Here it cannot finish that until the other is back.
func TestAnOriginIsNotSparedWhileTheOtherTakesStock(t *testing.T) {
	s := serveStadium(t, 0, 6, 20)
	s.Stop("o0")
	s.Stop("o1")
	s.Wipe("o1")
	s.Launch("o1", origin.Run)
	client, away := s.operator(t), []string{"c1", "c2", "L1"}
	rig.Eventually(t, func() error {
		err := client.CanStop(t.Context(), "o0", away)
		if err == nil {
			t.Fatal("o0 can be spared, though o1 has a new disk and has never met it")
		}
		if !strings.Contains(err.Error(), "this disk is new") {
			return err
		}
		return nil
	})
	s.Launch("o0", origin.Run)
	rig.Eventually(t, func() error { return client.CanStop(t.Context(), "o0", away) })
}

func TestAWitnessThatIsDownIsNamedAndHoldsUpTheOthers(t *testing.T) {
	s := serveStadium(t, 0, 6, 20)
	s.stadium.snapshot.Witnesses = map[string]error{"c0": nil, "o0": nil, "o1": nil, "encoder": errors.New("connection refused")}
	client, away := s.operator(t), []string{"c2", "L1"}
	status, err := client.Status(t.Context())
	rig.Must(t, err)
	var printed strings.Builder
	if rig.Must(t, status.Print(&printed, false)); !strings.Contains(printed.String(), "! witness encoder unwell") {
		t.Errorf("the status is:\n%s", &printed)
	}
	rig.Eventually(t, func() error { return client.CanStop(t.Context(), "o0", append(away, "encoder")) })
	if err := client.CanStop(t.Context(), "o0", away); err == nil || !strings.Contains(err.Error(), "2 of the 4 witnesses would be left") {
		t.Errorf("got %v, want that too few witnesses remain", err)
	}
}

func TestAWitnessMustBeReachedByTheControllersThatRemain(t *testing.T) {
	s := serveStadium(t, 0, 6, 20)
	client, away := s.operator(t), []string{"c2", "L1"}
	rig.Eventually(t, func() error { return client.CanStop(t.Context(), "o0", away) })
	s.stadium.mu.Lock()
	s.stadium.missed = map[string][]string{"c1": {"c0"}}
	s.stadium.mu.Unlock()
	if err := client.CanStop(t.Context(), "o0", away); err == nil || !strings.Contains(err.Error(), "c1 does not reach the witness c0") {
		t.Errorf("got %v, want that c1 misses a witness", err)
	}
	rig.Must(t, client.CanStop(t.Context(), "o0", append(away, "c1")))
}

// keepFilming gives a cut of the last seconds something to cut, however slow the browser is.
func (s served) keepFilming(t *testing.T) {
	var filming sync.WaitGroup
	encoder := s.Client(node.EncoderFolder)
	t.Cleanup(filming.Wait)
	filming.Go(func() {
		for seq := 1; sleep.For(t.Context(), plan.SegmentTime); seq++ {
			_ = encoder.Put(t.Context(), ingest.Feed{Name: "main", Title: "Main camera"}, seq, s.Rungs(seq, 0)) // the cut notices
		}
	})
}

func TestThePageInABrowser(t *testing.T) {
	s := serveStadium(t, 12, 2500, 100_000)
	s.stadium.snapshot.Edges[9].Lapsed = true
	s.stadium.snapshot.Links[5].Status.Radio = plan.Radio{Declared: 880_000, Free: 580_000, Bookable: 570_000, Granted: 560_000, Used: 510_000, QueueMs: 12}
	authority, err := trust.OpenAuthority(s.Dir(node.AuthorityFolder))
	rig.Must(t, err)
	s.keepFilming(t)
	pictures := t.ArtifactDir()
	out, err := exec.CommandContext(t.Context(), "node", "../../../web/console/browse.mjs", s.url, authority.Password(), pictures).CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
	if links := s.stadium.Snapshot(t.Context()).Links; !links[5].Drain || links[6].Drain {
		t.Errorf("the operator's drain is %v, and the other site's %v", links[5].Drain, links[6].Drain)
	}
	if hall := s.stadium.Snapshot(t.Context()); !hall.Edges[3].Drain || hall.Links[3].Drain {
		t.Errorf("e3's drain is %v, and that of the link with its number %v", hall.Edges[3].Drain, hall.Links[3].Drain)
	}
}

func TestTheTerminalListsOnlyAStadiumsWorstLinks(t *testing.T) {
	s := serveStadium(t, 3, 2500, 20)
	hall := &s.stadium.snapshot
	for i := range hall.Links[:900] {
		hall.Links[i].Status.DeclaredKbps = 1000
	}
	hall.Links[2400].Alive, hall.Edges[1].Status.Overloaded, hall.Edges[2].Status.Slow = false, true, true
	status, err := s.operator(t).Status(t.Context())
	rig.Must(t, err)
	var printed strings.Builder
	rig.Must(t, status.Print(&printed, false))
	for _, want := range []string{"edge overloaded: e1", "edge slow supply: e2", "e0 up 834", "L2400 down 0 - - - e0", "and 2468 more"} {
		if !strings.Contains(strings.Join(strings.Fields(printed.String()), " "), want) {
			t.Errorf("no %q in:\n%s", want, &printed)
		}
	}
}

func BenchmarkAStadiumsStatus(b *testing.B) {
	s := serveStadium(b, 12, 2500, 100_000)
	hall := snapshot{s.stadium.Snapshot(b.Context()), s.Venue}
	for b.Loop() {
		text, _ := json.Marshal(hall.status())
		b.ReportMetric(float64(len(text)), "bytes")
	}
}

func TestALinkWithSeveralSendersIsOneRowInTheStateOfItsWorstShard(t *testing.T) {
	s := snapshot{venue: venue.Default()}
	s.venue.Links = []venue.Link{{Name: "cellular", ID: 4, Kbps: 3001, Subnets: []string{"::/0"}}}
	s.Edges = []controller.Edge{{ID: 0, Name: "e0"}, {ID: 1, Name: "e1"}}
	for i, edge := range []plan.EdgeID{1, 0, 1} {
		id := plan.LinkID(4 + 100*i)
		s.Links = append(s.Links, controller.Link{
			Name: "cellular", Shard: topology.Shard{Of: 4, Index: i, Count: 3}, Edge: edge, Alive: i > 0, Status: plan.Status{Link: id, Phones: 5, SentKbps: 700},
		})
		s.Plan.Senders = append(s.Plan.Senders, plan.Sender{Link: id, Edge: edge})
	}
	want := operator.Link{Service: operator.Service{Name: "cellular", State: operator.Down, Phones: 10, SentKbps: 1400}, Edge: "e0 e1", WireKbps: 3001}
	if links := s.links(); len(links) != 1 || links[0] != want {
		t.Errorf("the links are %+v", links)
	}
}

func TestALinkThatHasNeverHadASenderIsNotDownWhileFansPlayOnIt(t *testing.T) {
	s := snapshot{venue: venue.Default()}
	s.Links = []controller.Link{{Name: "used", GuestPhones: 3}, {Name: "unheard"}}
	if links := s.links(); links[0].State != operator.NoPlan || links[0].Phones != 3 || links[1].State != operator.Down {
		t.Errorf("the links are %+v", links)
	}
}
