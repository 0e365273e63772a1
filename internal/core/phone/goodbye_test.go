package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestAGoodbyeThatWentIntoADeadConnectionIsSaidAgain(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 30))
	h.tap("main")
	h.run(3 * time.Second)
	h.links[0].paused = true
	h.tap("")
	h.run(time.Second)
	goodbyes := 0
	h.watch = func(work phone.Work) {
		for _, send := range work.Sends {
			for _, m := range send.Messages {
				if m, is := m.(*proto.Report); is && m.Report.Phase == plan.Idle {
					goodbyes++
				}
			}
		}
	}
	h.disconnect(h.links[0])
	h.links[0].paused = false
	if h.run(time.Minute); goodbyes != 1 {
		t.Errorf("it said goodbye %d more times", goodbyes)
	}
}

func TestAStallThatTheFanGaveUpOnIsToldOnTheNextConnection(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 30))
	h.tap("main")
	h.run(3 * time.Second)
	h.links[0].paused = true
	h.run(20 * time.Second)
	h.tap("")
	h.run(8 * time.Second)
	told, _ := h.tallied()
	h.disconnect(h.links[0])
	h.links[0].paused = false
	if h.run(time.Minute); told[0].WaitedMs < 10_000 {
		t.Errorf("it told of %+v", told)
	}
}

func TestAViewingsEndIsToldAgainOnTheNextConnection(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 30))
	h.tap("main")
	h.run(3 * time.Second)
	h.tap("")
	h.run(8 * time.Second) // the phone cannot know that these tallies are lost
	told, _ := h.tallied()
	h.disconnect(h.links[0])
	if h.run(time.Minute); !told[0].Ended {
		t.Errorf("it told of %+v", told)
	}
}
