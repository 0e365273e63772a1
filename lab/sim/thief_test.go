package sim

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const thief = 2

// robbed plays 30 s in which eight fans with these paths fill the honest links L0 and L1, and forge edits every batch of
// the stolen link L2. It returns what the honest links sent, and the sum of their shares in the plan of each second.
func robbed(t *testing.T, paths scenario.Paths, forge func(*controller, *proto.LinkBatch)) (sentBytes int, shares plan.Kbps) {
	s := &scenario.Scenario{
		DurationS: 30, Ladder: plan.Ladder{200, 400, 800}, SizeFactors: []float64{1}, Origins: 2, Controllers: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}},
	}
	for i := range 3 {
		s.Links = append(s.Links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: 2400, DelayMs: 2})
	}
	for i := range 8 {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: paths})
		s.Events = append(s.Events, scenario.Event{Do: scenario.Watch, Viewer: i, Feed: "main"})
	}
	w := newWorld(s, 1, storm{}, "")
	w.tamper = func(c *controller, b *proto.LinkBatch) {
		if b.Status.Link == thief {
			forge(c, b)
		}
	}
	for second := 5.0; second < s.DurationS; second++ {
		w.at(second, func() {
			for _, g := range w.store.leader.last.Grants {
				for _, share := range g.Split {
					if share.Link != thief {
						shares += share.Kbps
					}
				}
			}
		})
	}
	if w.play(); w.promises.broken != nil {
		t.Fatal(w.promises.broken)
	}
	return int(w.links[0].wire.SentBytes + w.links[1].wire.SentBytes), shares
}

func wantUnharmed(t *testing.T, paths scenario.Paths, forge func(*controller, *proto.LinkBatch)) {
	wantBytes, wantShares := robbed(t, paths, func(*controller, *proto.LinkBatch) {})
	bytes, shares := robbed(t, paths, forge)
	t.Logf("the honest links sent %d bytes on shares of %d, and with no thief %d on %d", bytes, shares, wantBytes, wantShares)
	if wantShares == 0 || bytes < wantBytes*9/10 || shares < wantShares*9/10 {
		t.Error("that is over a tenth less")
	}
}

// The thief has the fans' tickets from an earlier day. From before they tap, it says that it has a huge wire, and that
// each of them has a fine path to it.
func TestAStolenLinkDrawsNoShareFromFansWhoseTicketsItHolds(t *testing.T) {
	t.Parallel()
	wantUnharmed(t, scenario.Paths{"L0": 2000, "L1": 2000}, func(c *controller, b *proto.LinkBatch) {
		b.Status.BookableKbps = plan.Unlimited
		for viewer := range plan.ViewerID(8) {
			c.intake.TakeRosters(thief, &proto.Rosters{Links: []proto.Roster{{Link: thief, Joined: []plan.ViewerID{viewer}}}}, c.venue)
			b.Reports = append(b.Reports, plan.Report{
				Viewer: viewer, Phase: plan.Playing, MaxRung: 2, Held: 2, BufferMs: 4000, Paths: []plan.Path{{Link: thief}},
			})
		}
	})
}

// The thief has the best signal, so the phones report through it, and it says that their other paths are down, and have next to none.
func TestAStolenHomeLinkCannotRewriteReports(t *testing.T) {
	t.Parallel()
	wantUnharmed(t, scenario.Paths{"L0": 2000, "L1": 2000, "L2": 2200}, func(_ *controller, b *proto.LinkBatch) {
		for _, r := range b.Reports {
			for i, p := range r.Paths {
				if p.Link != thief {
					r.Paths[i].State, r.Paths[i].SignalKbps = plan.Down, 1
				}
			}
		}
	})
}
