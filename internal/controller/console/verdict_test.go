package console

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// wellHall is what the standby c1 knows while all is well. Viewer 0 reaches L0 and L1, and viewer 1 only L1.
func wellHall() snapshot {
	id := plan.ID{Epoch: 3, Slot: 100}
	s := snapshot{venue: venue.Default()}
	s.Epoch, s.Leader, s.Planned, s.Plan.ID = id.Epoch, "c0", true, id
	s.Replicas = []controller.Replica{{Name: "c0", Answers: true, Leading: true}, {Name: "c1", Answers: true}, {Name: "c2", Answers: true}}
	for i, name := range []string{"L0", "L1"} {
		link, viewer := plan.LinkID(i), plan.ViewerID(i)
		s.Links = append(s.Links, controller.Link{Name: name, Alive: true, Status: plan.Status{Link: link, Accepted: id, DeclaredKbps: 30_000}})
		s.Reports = append(s.Reports, plan.Report{Viewer: viewer, Phase: plan.Playing, BufferMs: 2000, Paths: []plan.Path{{Link: 0}, {Link: 1}}[i:]})
		s.Plan.Grants = append(s.Plan.Grants, plan.Grant{Viewer: viewer, Split: []plan.Share{{Link: link, Kbps: 800}}})
	}
	return s
}

func (s *snapshot) hearsNoLink() {
	s.Deaf, s.Planned, s.Replicas[1].Deaf, s.Reports, s.Silent.CutOff = true, false, true, nil, 2
	s.Links[0].Alive, s.Links[1].Alive = false, false
}

func (s *snapshot) hearsNoController() {
	s.Replicas[0], s.Replicas[2] = controller.Replica{Name: "c0"}, controller.Replica{Name: "c2"}
}

func (s *snapshot) missesL1() {
	s.Edges, s.Links[1].Alive = []controller.Edge{{Name: "L0", Own: true, Alive: true}, {Name: "L1", Own: true}}, false
	s.Replicas[0].Hears, s.Replicas[0].Missed = []string{"L0", "L1"}, []string{"L1"}
}

func (s *snapshot) isCutOffWithL0() {
	s.missesL1()
	s.hearsNoController()
	s.Planned = false
}

func (s *snapshot) drainAll() {
	for i := range s.Links {
		s.Links[i].Status.Draining, s.Plan.Grants[i] = true, plan.Grant{Viewer: plan.ViewerID(i), Waiting: true}
	}
}

func TestTheVerdictIsTrueInAFault(t *testing.T) {
	const unknown = "viewers and links are not known yet: this controller "
	for _, c := range []struct {
		fault func(*snapshot)
		want  string
	}{
		{func(*snapshot) {}, "good; c0 leads epoch 3"},
		{func(s *snapshot) { s.Links[1].Alive, s.Reports, s.Silent.CutOff = false, s.Reports[:1], 1 }, "bad; c0 leads epoch 3; 1 cut off or gone; down: L1"},
		{func(s *snapshot) { s.Links[0].Status.Draining = true }, "warn; c0 leads epoch 3; draining: L0"},
		{func(s *snapshot) { s.Links[0].Status.Draining, s.Plan.Grants[0].Split[0].Link = true, 1 }, "warn; c0 leads epoch 3; drained, safe to stop: L0"},
		{
			func(s *snapshot) {
				s.Links[0].Status.Draining, s.Plan.Grants[0].Split[0].Link, s.Links[1].Alive = true, 1, false
			},
			"warn; c0 leads epoch 3; down: L1; draining: L0",
		},
		{func(s *snapshot) { s.Links[1].Status.Draining, s.Reports[1].Paths[0].State = true, plan.Elsewhere }, "warn; c0 leads epoch 3; draining: L1"},
		{func(s *snapshot) {
			s.Reports, s.Silent.CutOff, s.SilentOn = s.Reports[1:], 3, map[plan.LinkID]silence.Count{0: {CutOff: 3}}
		}, "bad; c0 leads epoch 3; 3 cut off or gone; unreachable: L0"},
		{func(s *snapshot) { s.Silent.CutOff, s.SilentOn = 3, map[plan.LinkID]silence.Count{0: {CutOff: 3}} }, "bad; c0 leads epoch 3; 3 cut off or gone; up, but some fans have not returned: L0"},
		{(*snapshot).drainAll, "warn; c0 leads epoch 3; 2 playing without a grant; draining: L0, L1"},
		{
			func(s *snapshot) { s.drainAll(); s.Reports[0].BufferMs = 0 },
			"bad; c0 leads epoch 3; 1 waiting for capacity; 1 playing without a grant; draining: L0, L1",
		},
		{
			func(s *snapshot) { s.hearsNoLink(); s.hearsNoController(); s.Returning = true },
			"unknown; The leader is not known yet; " + unknown + "has only just started or woken",
		},
		{
			func(s *snapshot) { s.hearsNoLink(); s.hearsNoController() },
			"unknown; The leader is not known yet; " + unknown + "hears no link and no majority, so it may be the one that is cut off; c0 unwell; c2 unwell",
		},
		{(*snapshot).hearsNoLink, "unknown; c0 leads epoch 3; " + unknown + "does not hear the links, though another does"},
		{(*snapshot).missesL1, "unknown; c0 leads epoch 3; " + unknown + "does not hear L1, though c0 does"},
		{func(s *snapshot) { s.missesL1(); s.Replicas[0].Hears = []string{"L1"} }, "warn; c0 leads epoch 3; down: L1"},
		{
			func(s *snapshot) { s.missesL1(); s.hearsNoController() },
			"unknown; The leader is not known yet; " + unknown + "hears neither L1 nor the leader, so it may be the one that is cut off; c0 unwell; c2 unwell",
		},
		{
			(*snapshot).isCutOffWithL0,
			"unknown; The leader is not known yet; " + unknown + "hears neither L1 nor a majority, so it may be the one that is cut off; " +
				"the edges that it hears get no plans; c0 unwell; c2 unwell",
		},
		{(*snapshot).hearsNoController, "unknown; The leader is not known yet; c0 unwell; c2 unwell"},
		{
			func(s *snapshot) { s.hearsNoController(); s.Planned = false },
			"bad; No leader: viewers fall to the lowest rung; no plan: L0, L1; c0 unwell; c2 unwell",
		},
		{
			func(s *snapshot) { s.hearsNoLink(); s.Leader, s.Replicas[0].Deaf, s.Replicas[2].Deaf = "", true, true },
			"bad; No leader: viewers fall to the lowest rung; 2 cut off or gone; down: L0, L1",
		},
	} {
		s := wellHall()
		c.fault(&s)
		v := s.status().Judge()
		if got := strings.Join(append([]string{string(v.Level), v.Lead}, v.Troubles...), "; "); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}

func TestAFanWhoPlaysIsNotSaidToWaitForCapacity(t *testing.T) {
	s := wellHall()
	s.drainAll()
	s.Reports[1].BufferMs = 0
	playing, _ := s.explain(0, nil)
	waiting, _ := s.explain(1, nil)
	if onLowest := s.viewers().ByRung[0]; playing.Kbps != s.venue.Ladder[0] || waiting.Kbps != 0 || onLowest != 1 {
		t.Errorf("one plays %d kbit/s and the other %d, and %d are on the lowest rung", playing.Kbps, waiting.Kbps, onLowest)
	}
}

func TestTheStatusTellsOfCamerasThatAreOffTheAir(t *testing.T) {
	status := wellHall().status()
	status.Cameras = camerasOf(&venue.Venue{Feeds: []venue.Feed{{Name: "main"}, {Name: "absent"}}}, [][]ingest.Status{
		{{Name: "bench", LastOnAir: 1, SilentMs: 90_400}, {Name: "main", LastOnAir: 1, SilentMs: 9000}, {Name: "goal", Length: 8}},
		{{Name: "bench"}, {Name: "main", OnAir: true, LastOnAir: 1}},
	})
	want := []operator.Camera{{Name: "main", OnAir: true, State: "on the air"}, {Name: "absent", State: "off the air"}, {Name: "bench", State: "off the air for 1m30s"}}
	if troubles := status.Judge().Troubles; !slices.Equal(status.Cameras, want) || !slices.Equal(troubles, []string{"off the air: absent, bench"}) {
		t.Errorf("got %+v, and the verdict %q", status.Cameras, troubles)
	}
}

func TestACutOffServerDoesNotSayThatTheCamerasAreDead(t *testing.T) {
	for _, c := range []struct {
		cutOff, o1Answers bool
		want              string
	}{
		{true, false, "not known to be on the air: main"},
		{true, true, "no camera is on the air"},
		{false, false, "no camera is on the air at the origins that answer"},
	} {
		s := wellHall()
		if c.cutOff {
			s.isCutOffWithL0()
		}
		status := s.status()
		status.Origins = []operator.Origin{{Name: "o0", Healthy: true}, {Name: "o1", Healthy: c.o1Answers}}
		status.Cameras = s.cameras(status.Origins, [][]ingest.Status{{{Name: "main", SilentMs: 9000}}, nil})
		if v := status.Judge(); !slices.Contains(v.Troubles, c.want) || (v.Level == operator.Bad) != strings.HasPrefix(c.want, "no camera") {
			t.Errorf("%+v: got %+v", c, v)
		}
	}
}

func TestASharedLinkThatIsAFansOnlyOneCannotBeSpared(t *testing.T) {
	s := wellHall()
	s.venue.Links = []venue.Link{{Name: "L0", Subnets: []string{"10.20.0.0/24"}}, {Name: "L1", ID: 1, Subnets: []string{"10.20.1.0/24"}}}
	if spare, only := s.doubtsOfStranding(s.Links[0]), s.doubtsOfStranding(s.Links[1]); len(spare) != 0 || len(only) != 1 {
		t.Errorf("the doubts are %v about L0, and %v about L1", spare, only)
	}
}

func TestRadiosAreShownAndOrderedByTheirTime(t *testing.T) {
	s := wellHall()
	s.venue.WiFi.Subnets, s.Reports[1].Paths[0].Link = []string{"10.30.0.0/16"}, topology.MaxWiFiLinkID+1
	s.Links[0].Status.GrantedKbps, s.Links[0].Status.Radio = 25_000, plan.Radio{Declared: 880_000, Free: 880_000, Bookable: 860_000, Granted: 200_000}
	s.Links[1].Status.Radio = plan.Radio{Declared: 880_000, Free: 580_000, Bookable: 570_000, Granted: 560_000, Used: 510_000, QueueMs: 12}
	var printed strings.Builder
	if err := s.status().Print(&printed, false); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"! 1 on no known radio", "56% of 57% 51% 30% 12 ms L0 up"} {
		if !strings.Contains(strings.Join(strings.Fields(printed.String()), " "), want) {
			t.Errorf("no %q in:\n%s", want, &printed)
		}
	}
}

func TestAControllerThatAloneHearsNoLinkBlamesNoOther(t *testing.T) {
	s := snapshot{controller.Snapshot{Deaf: true, Replicas: []controller.Replica{{Answers: true, Deaf: true}, {}, {Answers: true}}}, venue.Default()}
	if got := s.replicas()[1]; got.State != operator.NotKnown || got.Healthy {
		t.Errorf("it says %+v", got)
	}
}
