package link

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// starve lets the link run only once in every 100 ms.
func (b *bench) starve(span time.Duration) {
	for range span / (100 * ms) {
		b.now += 100 * ms
		b.wait(0)
		b.work()
	}
}

func TestAnOverloadedLinkShedsBitrateAndMessagesAndRecovers(t *testing.T) {
	b := newBench(t)
	b.govern(8, 2)
	home, other := b.join(0, "main"), b.join(1, "main")
	lastTick := func(e *ear) *proto.Tick { return heard[*proto.Tick](e)[len(heard[*proto.Tick](e))-1] }
	b.starve(4 * time.Second)

	_ = home.say(&proto.Report{})
	if tick := lastTick(home); !tick.Overloaded || tick.Slack >= 0 || tick.Next < 2*plan.Slot || lastTick(other).Next != calmTick {
		t.Errorf("it tells its own phones %+v, and others %+v", tick, lastTick(other))
	}
	if offered, lowest := b.Batch(b.now).Status.BookableKbps, 8*b.Ladder[0]; offered < lowest/2 || offered > lowest {
		t.Errorf("it offers %d kbit/s", offered)
	}
	b.cache.empty = true
	home.ask(1, 2, time.Second)
	home.ask(2, 0, time.Second)
	if len(b.fetches) != 1 || b.fetches[0].Ref.Rung != 0 || len(heard[*proto.Refused](home)) != 1 {
		t.Errorf("it fetches %v", b.fetches)
	}

	b.wait(5 * time.Second)
	if offered := b.Batch(b.now).Status.BookableKbps; lastTick(home).Overloaded || offered < benchKbps*9/10 {
		t.Errorf("5 s later it offers %d kbit/s, and says %+v", offered, lastTick(home))
	}
}

func TestFramesForOnePathShareASystemCall(t *testing.T) {
	b := newBench(t)
	e := b.join(0, "main")
	b.wait(time.Second)
	var more []bool
	b.watch = func(w Work) {
		for _, send := range w.Sends {
			more = append(more, send.More)
		}
	}
	if e.ask(1, 0, 0); len(more) < 2 || !more[0] || more[len(more)-1] {
		t.Errorf("the answer and the video are marked %v", more)
	}
}
