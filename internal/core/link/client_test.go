package link

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/admission"
	"github.com/kestrel-fabric/kestrel/internal/core/link/linktest"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

type anyPart struct{ Client }

func (anyPart) Takes(time.Duration, []*media.Part, *media.Part) bool { return true }

func TestAStockPlayersMeasurementOutlastsItsConnection(t *testing.T) {
	l := New(0, Config{Ladder: plan.Ladder{800}, Store: linktest.OneCamera{}, Governor: overload.New(0)}, Settings{Kbps: 100_000, BookPercent: 98})
	l.control.roster = Roster{0: {Kbps: 30_000}}
	var now time.Duration
	for range 2 {
		p, wish := l.Attach(now, 0, nil, anyPart{}, 1), proto.Wish{}
		for index := range media.Parts {
			wish.Slices[index] = media.AllSlices
		}
		l.Expect(now, 0, now+time.Second)
		if err := l.Receive(now, p, &proto.Subscription{Stamp: now, Feed: "main", Take: 1, Wishes: []proto.Wish{wish}}); err != nil {
			t.Fatal(err)
		}
		sends := 0
		for end := now + 100*time.Millisecond; now < end; now += TickEvery {
			for _, p := range l.Polls(now) {
				l.Polled(now, p, pathrate.Reading{})
			}
			sends += len(l.tick(now).Sends)
		}
		during := l.Roster()[0].Kbps
		if l.Closed(p); sends == 0 || during != 30_000 || l.Roster()[0].Kbps != 30_000 {
			t.Errorf("at %v it was %d during a download of %d frames, and the roster after it is %v", now, during, sends, l.Roster())
		}
	}
}

// A phone that hangs up on a faded path needs a while for its next handshake, and the first guess would choke the path again.
func TestAViewerThatHasHungUpIsRememberedWhileItDialsAgain(t *testing.T) {
	l := New(0, Config{Ladder: plan.Ladder{800}, Store: linktest.OneCamera{}, Governor: overload.New(0)}, Settings{Kbps: 100_000, BookPercent: 100})
	l.Closed(l.Open(0, 7, &proto.Hello{}, nil))
	for now := time.Duration(0); now < admission.ReturnsWithin+proto.HangUpAfter; now += schedule.ReviewEvery {
		l.tick(now)
		if now < admission.ReturnsWithin && !l.Knows(7) {
			t.Fatalf("it is forgotten at %v", now)
		}
	}
	if l.Knows(7) {
		t.Error("it is never forgotten")
	}
}

func (l *Link) tick(now time.Duration) Work {
	return l.Advance(now, l.Governor.Woke(now))
}
