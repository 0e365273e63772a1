package sim

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// playedSince tells whether a fan's phone has played anything since one of the scenario's times.
func (w *world) playedSince(viewer int, seconds float64) bool {
	return w.promises.viewers[viewer].playedAt > zero+scenario.Duration(seconds)
}

// L0 has room for ten fans at the lowest rung, and ten are watching there when six more tap. Four tap on L1, which is idle.
// Later, those who came first leave L0.
func TestWherePartOfAVenueIsFullOnlyItsFansWaitAndTheyAreToldSo(t *testing.T) {
	t.Parallel()
	const early, late, elsewhere, tapS, leaveS = 10, 6, 4, 12.2, 20.3
	s := &scenario.Scenario{
		DurationS: 30, Ladder: plan.Ladder{400, 800}, SizeFactors: []float64{1}, Origins: 1, Controllers: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}},
		Links: []scenario.Link{{ID: "L0", Kbps: 4600, DelayMs: 2}, {ID: "L1", Kbps: 20_000, DelayMs: 2}},
	}
	for i := range early + late + elsewhere {
		link, atS := "L0", tapS
		if i < early {
			atS = 0.5 * float64(i)
		} else if i >= early+late {
			link = "L1"
		}
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{link: 20_000}})
		s.Events = append(s.Events, scenario.Event{AtS: atS, Do: scenario.Watch, Viewer: i, Feed: "main"})
	}
	for i := range early {
		s.Events = append(s.Events, scenario.Event{AtS: leaveS, Do: scenario.Leave, Viewer: i})
	}
	w := newWorld(s, 1, storm{}, "")
	expect := func(atS float64, from, to int, what string, holds func(viewer int, told bool) bool) {
		w.at(atS, func() {
			for i, f := range w.fans[from:to] {
				if !holds(from+i, f.phone.Status(f.clock()).Waiting) {
					t.Errorf("at %.1f s viewer %d is not %s", atS, from+i, what)
				}
			}
		})
	}
	playing := func(sinceS float64) func(int, bool) bool {
		return func(viewer int, told bool) bool { return w.playedSince(viewer, sinceS) && !told }
	}
	expect(tapS+1, early+late, len(w.fans), "playing", playing(tapS))
	for atS := tapS + 1; atS < leaveS; atS += 0.5 {
		expect(atS, 0, early, "playing", playing(atS-1))
	}
	expect(tapS+2, early, early+late, "playing or told to wait", func(viewer int, told bool) bool { return told || w.playedSince(viewer, tapS+1) })
	expect(leaveS, early, early+late, "told to wait", func(_ int, told bool) bool { return told })
	expect(leaveS+2, early, early+late, "playing", playing(leaveS))
	if w.play(); w.promises.broken != nil {
		t.Error(w.promises.broken)
	}
}

// Nobody else is watching, so each tap is for a feed of which no link holds anything. Most links are a hop away from the origins.
func TestATapOnWhatNoLinkHoldsStartsAtOnce(t *testing.T) {
	t.Parallel()
	s := small(t, "match-night", 30)
	s = &scenario.Scenario{
		DurationS: 12, Ladder: s.Ladder[:1], Origins: 2, Controllers: 3, Links: s.Links,
		Viewers: []scenario.Viewer{{Paths: scenario.Paths{s.Links[1].ID: 20_000, s.Links[2].ID: 20_000}}},
	}
	for i, name := range []string{"main", "goal", "bench", "save", "end", "foul", "crowd", "corner"} {
		s.Feeds = append(s.Feeds, []scenario.Feed{{ID: name, Kind: scenario.Live}, {ID: name, Kind: scenario.Replay, Segments: 4}}[i%2])
		s.Events = append(s.Events, scenario.Event{AtS: 1 + 1.3*float64(i), Do: scenario.Watch, Feed: name})
	}
	w := newWorld(s, 1, storm{}, "")
	for _, e := range s.Events {
		w.at(e.AtS, func() {
			for _, l := range w.edges {
				if _, held := l.relay.Parts(l.clock(), media.Ref{Feed: e.Feed, Take: 1}); held {
					t.Errorf("%s holds %s before anyone has tapped it", l.name, e.Feed)
				}
			}
		})
		w.at(e.AtS+0.04, func() {
			if !w.playedSince(0, e.AtS+actS) {
				t.Errorf("%s has not started 40 ms after the tap", e.Feed)
			}
		})
	}
	if w.play(); w.promises.broken != nil {
		t.Error(w.promises.broken)
	}
}

func TestAVenueAtTheLeastLiveDelayPlays(t *testing.T) {
	t.Parallel()
	s := &scenario.Scenario{
		Name: "least-delay", DurationS: 60, LiveDelayS: proto.LeastLiveDelay.Seconds(), Ladder: plan.Ladder{400, 800, 1400}, Origins: 2, Controllers: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}},
		Links: []scenario.Link{{ID: "L0", Kbps: 20_000, DelayMs: 2}, {ID: "L1", Kbps: 20_000, DelayMs: 2}},
	}
	for i := range 12 {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{"L0": 20_000, "L1": 10_000}})
		s.Events = append(s.Events, scenario.Event{AtS: 0.17 * float64(i), Do: scenario.Watch, Viewer: i, Feed: "main"})
	}
	run, err := judge.Load(play(t, s, 1))
	if err != nil {
		t.Fatal(err)
	}
	verdict := run.Judge()
	behind := time.Duration(verdict.Measures["live_delay_p50_s"] * float64(time.Second))
	if !verdict.Held() || behind == 0 || behind > proto.LeastLiveDelay+media.PartTime || verdict.Measures["wait_p99_s"] > 0.2 || verdict.Measures["quality"] < 0.9 {
		verdict.Print(t.Output())
		t.Fail()
	}
}
