package fans

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func (h *fansHall) report(arguments ...string) (r audience.Report) {
	h.t.Helper()
	said, err := h.command(node.OperatorFolder, append([]string{"report", "--json"}, arguments...)...)
	if err = errors.Join(err, json.Unmarshal([]byte(said), &r)); err != nil {
		h.t.Fatalf("%v: %s", err, said)
	}
	return r
}

// wantReportOf holds a report to the parts that the phones' players were given.
func (h *fansHall) wantReportOf(fans []*fansPhone, r audience.Report) {
	h.t.Helper()
	for _, row := range append(r.Feeds, r.All) {
		var watchers, views, seconds, kbit float64
		for _, p := range fans {
			before := views
			for _, v := range p.history() {
				if row.Name != "" && v.feed != row.Name || len(v.parts) == 0 {
					continue
				}
				views++
				for _, part := range v.parts {
					shown := max(0, min(part.takes-part.skip, v.to-part.plays))
					seconds, kbit = seconds+shown, kbit+shown*float64(h.ladder[part.Ref.Rung])
				}
			}
			watchers += min(views-before, 1)
		}
		if float64(row.Fans) != watchers || float64(row.Views) != views || !(math.Abs(row.Minutes*60/seconds-1) < 0.01) || math.Abs(float64(row.MeanKbps)*seconds/kbit-1) > 0.01 {
			h.t.Errorf("at %.1f s the report has %+v, and %v fans had %v views of %.3f minutes at %.0f kbit/s", h.now(), row, watchers, views, seconds/60, kbit/seconds)
		}
	}
	if int(r.All.Peak) != len(fans) || len(r.Links) != h.links || r.Doubts != nil {
		h.t.Errorf("at %.1f s the peak is %d, with %d links and the doubts %q", h.now(), r.All.Peak, len(r.Links), r.Doubts)
	}
}

// No controller sees all of this night.
//
//suite:test cores=1.3
func TestTheReportOutlastsEachServerAndItsDisk(t *testing.T) {
	h, fans := fansOpenOnEdges(t)
	rig.Must(t, h.cutReplay("main", "goal", 6))
	rng := rand.New(rand.NewPCG(1, 0))
	tapFor := func(seconds float64) {
		for end := h.now() + seconds; h.now() < end; h.wait(0.25) {
			fans[rng.IntN(len(fans))].tap([]string{"main", "goal"}[rng.IntN(2)])
		}
	}
	for _, server := range [][]string{{"c2", "e2"}, {"c1", "e1", "o1"}, {"c0", "e0", "o0"}} {
		tapFor(4)
		h.kill(server...)
		h.Wipe(server[0])
		tapFor(3)
		h.start(server...)
		h.AwaitReady(server...)
	}
	for _, p := range fans {
		p.tap("")
	}
	h.wait(2)
	r := h.report()
	h.wantReportOf(fans, r)
	if metrics, _ := h.Ops(h.leader(), "/metrics"); !strings.Contains(metrics, fmt.Sprintf("kestrel_feed_views{feed=%q} %d\n", r.Feeds[1].Name, r.Feeds[1].Views)) {
		t.Errorf("the leader's metrics lack the views of %+v", r.Feeds[1])
	}

	h.end(syscall.SIGTERM, h.names('c')...)
	h.Wipe("c0")
	h.start("c0")
	h.within(10, "P68", "a controller that is alone says so", h.says("c0 may have missed some of the event", "report"))
	h.start("c1")
	h.Await("/healthz", "c1")
	h.within(10, "P68", "it has the other's figures", h.says("24 fans watched", "report"))
	h.wantReportOf(fans, h.report())

	h.mustRun("new-event", "Final")
	h.within(0, "P68", "a new event has no figures", h.says("Nobody has watched", "report"))
	h.start("c2") // which has missed that
	h.AwaitReady("c2")
	h.kill("c0")
	h.wantReportOf(fans, h.report("--back=1"))
	h.verdict()
}

//suite:test cores=1.3
func TestAPauseAcrossANewEventCountsNothingTwice(t *testing.T) {
	h, fans := fansOpenOnEdges(t)
	standby := map[bool]string{false: "c2", true: "c1"}[h.leader() == "c2"]
	h.signal(syscall.SIGSTOP, standby)
	h.wait(4)
	h.mustRun("new-event", "Final")
	h.signal(syscall.SIGCONT, standby)
	h.wait(6)
	for _, p := range fans {
		p.tap("")
	}
	h.wait(3)
	if first, second := h.report("--back=1").All.Minutes*60, h.report().All.Minutes*60; !(math.Abs((first+second)/played(fans)-1) < 0.01) {
		t.Errorf("the events have %.1f s and %.1f s, and the phones played %.1f s", first, second, played(fans))
	}
}

// played is how many seconds of video some phones' players were given.
func played(fans []*fansPhone) (seconds float64) {
	for _, p := range fans {
		for _, v := range p.history() {
			for _, part := range v.parts {
				seconds += max(0, min(part.takes-part.skip, v.to-part.plays))
			}
		}
	}
	return seconds
}

func TestWhatFansWatchOutOfTheControllersReachIsCountedOrDoubted(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1})
	h.film("main")
	h.until(3)
	unheard := func(meanwhile func()) float64 {
		mend := h.cut([]string{"L0"}, h.names('c'))
		h.wait(3)
		fans := h.seatOn("L0", 3)
		h.wait(8)
		for _, p := range fans {
			p.tap("")
		}
		h.wait(2)
		meanwhile()
		mend()
		h.AwaitReady("L0")
		h.wait(1)
		return played(fans)
	}
	seconds := unheard(func() { h.mustRun("new-event", "Final") })
	h.within(20, "P68", "the fans are in the last event's report", h.says("3 fans watched", "report", "--back=1"))
	if last, next := h.report("--back=1"), h.report(); math.Abs(last.All.Minutes*60/seconds-1) > 0.02 || last.Doubts != nil || next.All.Viewings != 0 {
		t.Errorf("the phones played %.1f s before the new event. The last has %+v and the doubts %q, and the new one %+v", seconds, last.All, last.Doubts, next.All)
	}
	unheard(func() { h.kill("L0"); h.start("L0") })
	h.within(20, "P68", "the report says what it lacks", h.says("may be missing, since L0 stopped while it got no plans", "report"))
	if doubts := h.report("--back=1").Doubts; doubts != nil {
		t.Errorf("the last event has the doubts %q", doubts)
	}
	h.verdict()
}
