package console

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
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

func (s *snapshot) drain(link int) { s.Links[link].Drain, s.Links[link].Status.Draining = true, true }

func (s *snapshot) drainAll() {
	for i := range s.Links {
		s.drain(i)
		s.Plan.Grants[i] = plan.Grant{Viewer: plan.ViewerID(i), Waiting: true}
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
		{func(s *snapshot) { s.drain(0) }, "warn; c0 leads epoch 3; draining: L0"},
		{func(s *snapshot) { s.drain(0); s.Plan.Grants[0].Split[0].Link = 1 }, "warn; c0 leads epoch 3; drained, safe to stop: L0"},
		{
			func(s *snapshot) {
				s.drain(0)
				s.Plan.Grants[0].Split[0].Link, s.Links[1].Alive = 1, false
			},
			"warn; c0 leads epoch 3; down: L1; draining: L0",
		},
		{func(s *snapshot) { s.drain(1); s.Reports[1].Paths[0].State = plan.Elsewhere }, "warn; c0 leads epoch 3; draining: L1"},
		{func(s *snapshot) {
			s.Reports, s.Silent.CutOff, s.SilentOn = s.Reports[1:], 3, map[plan.LinkID]silence.Count{0: {CutOff: 3}}
		}, "bad; c0 leads epoch 3; 3 cut off or gone; unreachable: L0"},
		{func(s *snapshot) { s.Silent.CutOff, s.SilentOn = 3, map[plan.LinkID]silence.Count{0: {CutOff: 3}} }, "bad; c0 leads epoch 3; 3 cut off or gone; up, but some fans have not returned: L0"},
		{func(s *snapshot) { s.Links[0].Status.Draining = true }, "warn; c0 leads epoch 3; taking no fans: L0"},
		{func(s *snapshot) {
			s.Edges = []controller.Edge{{Name: "e0", Alive: true, Status: plan.EdgeStatus{Leaving: true}}}
		}, "warn; c0 leads epoch 3; edge taking no fans: e0"},
		{func(s *snapshot) { s.Stalling = 1 }, "bad; c0 leads epoch 3; 1 stalled in the last 10 s"},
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

func TestTheStatusHasWhatACameraSendsFromWhicheverOriginKnows(t *testing.T) {
	signal := &ingest.Signal{Kbps: 6700, FPS: 50, PeakDBFS: -18}
	cameras := camerasOf(new(venue.Venue), [][]ingest.Status{
		{{Name: "main", OnAir: true, LastOnAir: 1}, {Name: "net", LastOnAir: 1, SilentMs: 4000, Signal: signal}},
		{{Name: "main", OnAir: true, LastOnAir: 1, Signal: signal}},
	})
	if cameras[0].Signal.String() != "6700 kbit/s, 50 fps, sound at -18 dBFS" || cameras[1].Signal != nil {
		t.Errorf("got %+v", cameras)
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
	s.Links[0].Status.Phones, s.Links[1].Status.Phones = 1, 1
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

func printed(t *testing.T, status operator.Status) string {
	var text strings.Builder
	if err := status.Print(&text, true); err != nil {
		t.Fatal(err)
	}
	return strings.Join(strings.Fields(text.String()), " ")
}

func TestARadioWithNoPhoneIsNotSaidToBeUp(t *testing.T) {
	s := wellHall()
	for i := range s.Links {
		s.Links[i].Status.Radio = plan.Radio{Declared: 880_000, Free: 880_000}
	}
	if said := printed(t, s.status()); !strings.Contains(said, "0 of 2 up, 2 idle") || !strings.Contains(said, "! no phone is on any radio") {
		t.Errorf("with no phone on a radio, it says: %s", said)
	}
	s.Links[1].Status.Phones = 2
	if said := printed(t, s.status()); !strings.Contains(said, "1 of 2 up, 1 idle") || !strings.Contains(said, "All is well") {
		t.Errorf("with phones on one radio, it says: %s", said)
	}
}

func TestTheEdgesCountOnlyTheLinksOfTheVenueFile(t *testing.T) {
	s := wellHall()
	s.venue.WiFi.Subnets = []string{"10.30.0.0/16"}
	s.Edges = []controller.Edge{{Name: "e0", Alive: true}, {Name: "e1", ID: 1, Alive: true, Drain: true}}
	s.Plan.Senders = []plan.Sender{{Link: 0}, {Link: 1}, {Link: topology.MaxWiFiLinkID + 1}, {Link: topology.MaxWiFiLinkID + 2, Edge: 1}}
	if edges := s.edges(); edges[0].Links != 2 || edges[1].Links != 0 || edges[1].SafeToStop {
		t.Errorf("of two links, and with unlocated phones still at e1, the edges are %+v", edges)
	}
}

func TestTheStatusTellsOfSlowCamerasAndMissingFootage(t *testing.T) {
	well := ingest.Status{Name: "main", FullName: "main~1", OnAir: true, LastOnAir: 1, Seqs: []int{4, 5, 6, 7}, CountedMs: 600_000}
	with := func(change func(*ingest.Status)) ingest.Status { s := well; change(&s); return s }
	slow, holed := with(func(s *ingest.Status) { s.SlowPercent = 56 }), with(func(s *ingest.Status) { s.Seqs = []int{4, 7} })
	lost, lostLongAgo := with(func(s *ingest.Status) { s.LostMs = 6000 }), with(func(s *ingest.Status) { s.LostMs, s.LostAgoMs = 6000, 400_000 })
	restarted := with(func(s *ingest.Status) { s.CountedMs = 100 })
	cutOff := with(func(s *ingest.Status) { s.OnAir, s.SilentMs, s.Seqs = false, 9000, []int{0, 1} })
	slowStandby := with(func(s *ingest.Status) {
		s.FullName, s.SlowPercent = media.ID{Feed: "main", Take: 2}.String(), 56
		s.Name = s.FullName
	})
	for _, c := range []struct {
		o0, o1 ingest.Status
		want   string
	}{
		{slow, slow, "bad; falling behind real time: main at 56% speed; falling behind real time, at 56% speed"},
		{cutOff, slow, "bad; falling behind real time: main at 56% speed; falling behind real time, at 56% speed"},
		{holed, with(func(s *ingest.Status) { s.Seqs = []int{4, 5, 7} }), "warn; footage has not arrived: 2 s of main; on the air; 2 s of footage has not arrived"},
		{lost, lost, "warn; footage lost: 6 s of main; on the air; 6 s of footage was lost"},
		{cutOff, lost, "warn; footage lost: 6 s of main; on the air; 6 s of footage was lost"},
		{restarted, lost, "warn; footage lost: 6 s of main; on the air; 6 s of footage was lost"},
		{lost, restarted, "warn; footage lost: 6 s of main; on the air; 6 s of footage was lost"},
		{lostLongAgo, with(func(s *ingest.Status) { s.CountedMs = 300_000 }), "good; on the air; 6 s of footage was lost"},
		{lostLongAgo, lostLongAgo, "good; on the air; 6 s of footage was lost"},
		{slow, well, "good; on the air"}, {holed, well, "good; on the air"}, {lost, well, "good; on the air"},
		{cutOff, well, "good; on the air"}, {slowStandby, well, "good; on the air"},
	} {
		status := wellHall().status()
		status.Cameras = camerasOf(&venue.Venue{}, [][]ingest.Status{{c.o0}, {c.o1}})
		v := status.Judge()
		if got := strings.Join(slices.Concat([]string{string(v.Level)}, v.Troubles, []string{status.Cameras[0].State}), "; "); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}
