package counter

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func second(n float64) time.Time { return kickOff.Add(time.Duration(n * float64(time.Second))) }

// visit is the first and the last tally of a fan's one viewing, as an edge passes them on at some second.
func visit(fan plan.ViewerID, from, until, passedOn float64) []arrival {
	tally := func(at float64) plan.Tally {
		viewing := plan.Viewing{Feed: 1, Ended: at == until, PlayedMs: []int{int(1000 * (at - from))}}
		return plan.Tally{Viewer: fan, Viewings: []plan.Viewing{viewing}, Age: second(passedOn).Sub(second(at))}
	}
	return []arrival{{second(passedOn), []plan.Tally{tally(from), tally(until)}}}
}

func (c *Counter) settle(at float64, whole bool) {
	for range 8 {
		c.keep(c.ledger.EndRound(second(at), whole)...)
	}
}

// want checks a report. It must have one doubt with those words, or none if they are empty.
func (c *Counter) want(t *testing.T, back int, fans int64, minutes float64, doubt string) {
	t.Helper()
	r, err := c.render(Back(back), false, nil)
	rig.Must(t, err)
	if r.All.Fans != fans || r.All.Minutes != minutes || len(r.Doubts) != min(len(doubt), 1) || !strings.Contains(strings.Join(r.Doubts, ""), doubt) {
		t.Errorf("%d back has %d fans, %v minutes and the doubts %q, want %d, %v and %q", back, r.All.Fans, r.All.Minutes, r.Doubts, fans, minutes, doubt)
	}
}

func TestAViewThatBeginsJustBeforeANewEventIsInBothReports(t *testing.T) {
	for _, tap := range []float64{59.1, 59.7, 60.1} {
		c := counting(match)
		c.hear(visit(1, tap, tap+6, tap+6.4), concert)
		before, _ := c.render(Back(1), false, nil)
		after, _ := c.render(Back(0), false, nil)
		if (before.All.Views == 1) != (tap < 60) || after.All.Views != 1 {
			t.Errorf("a tap at %v s gives %d views before the event at 60 s, and %d after", tap, before.All.Views, after.All.Views)
		}
	}
}

func TestViewingsThatAnEdgeKeptCountInTheirOwnEvents(t *testing.T) {
	c := counting(match)
	c.hear(nil, concert)
	c.settle(1500, false)
	c.hear(slices.Concat(visit(1, 15, 45, 1500), visit(2, 90, 690, 1500)), concert)
	c.settle(1800, true)
	c.want(t, 1, 1, 0.5, "")
	c.want(t, 0, 1, 10, "")
}

func TestViewingsOfAClosedReportAreADoubtThereAndCountInNoOther(t *testing.T) {
	c, other := counting(match), counting(match)
	c.hear(visit(1, 0, 30, 30), concert)
	c.settle(4000, true)
	c.hear(visit(1, 0, 30, 4000), concert)
	c.want(t, 1, 1, 0.5, "")
	c.hear(visit(2, 15, 45, 4000), concert)
	other.copyFrom(t, c)
	for _, c := range []*Counter{c, other} {
		c.want(t, 1, 1, 0.5, "after the report had been closed")
		c.want(t, 0, 0, 0, "")
	}
}

func TestAnEdgeIsWaitedForWhileItMayHaveTallies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := counting(media.Event{})
		want := func(state string, awaited bool, doubt string) {
			t.Helper()
			if c.want(t, 0, 0, 0, doubt); c.awaitsEdge(time.Now(), []string{"e0"}) != awaited {
				t.Errorf("%s, it is awaited: %t", state, !awaited)
			}
		}
		c.Take("e0", time.Now(), &proto.Batch{}, []plan.Tally{{}})
		want("while it is heard", false, "")
		time.Sleep(time.Minute)
		want("while it is silent", true, "e0 has not been heard since")
		c.Take("e0", time.Now(), &proto.Batch{Links: []proto.LinkBatch{{Kept: proto.Stretch{FromAgo: time.Minute}}}}, nil)
		want("while it repeats", true, "")
		c.Take("e0", time.Now(), &proto.Batch{}, nil)
		want("once it has", false, "")
		time.Sleep(2 * edgeAwaitedFor)
		want("once it has gone for good", false, "")
	})
}

// The backup is newer or older than the count since the loss, by its rounds. Its first fan's viewing is only in its sums.
func TestAReportSaysThatItLacksItsStartUntilTheBackupIsRestored(t *testing.T) {
	for _, roundsSince := range []int{0, 1, 5} {
		backup, c, other := counting(match), counting(match), counting(match)
		backup.ledger.StartEmpty(second(-100))
		next := plan.Tally{Viewer: 1, First: 1, Viewings: []plan.Viewing{{Feed: 1, Ended: true}}}
		backup.hear(slices.Concat(visit(1, 0, 120, 120), []arrival{{second(130), []plan.Tally{next}}}, sent(0, 601)), match)
		backup.settle(600, true)
		for i, c := range []*Counter{c, other} {
			c.ledger.StartEmpty(second(605 + float64(i)))
			c.hear(slices.Concat(sent(606, 661), visit(2, 700, 760, 760)), media.Event{Title: "next", Started: second(1200)})
		}
		c.copyFrom(t, other)
		other.copyFrom(t, c)
		for range roundsSince {
			c.settle(1800, true)
			other.settle(1800, true)
		}
		if r, _ := c.render(Back(1), false, nil); len(r.Doubts) != 1 || !strings.Contains(r.Doubts[0], "restore their backup") {
			t.Errorf("before the restore, the doubts are %q", r.Doubts)
		}
		c.copyFrom(t, backup)
		other.copyFrom(t, c)
		c.copyFrom(t, other)
		for _, c := range []*Counter{c, other} {
			c.settle(2400, true)
			c.want(t, 1, 3, 14, "")
			if c.want(t, 0, 0, 0, ""); c.over[match.Start()] == nil {
				t.Error("the report has not been closed, and so keeps its viewers' numbers")
			}
		}
	}
}
