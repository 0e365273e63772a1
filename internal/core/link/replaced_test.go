package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestASilentPathEndsOnceItsPhoneHasConnectedAgain(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(3, 1)
	replaced, alone, twin := b.open(0).ask(0, 1, time.Second), b.open(1).ask(0, 1, time.Second), b.open(2).ask(0, 1, time.Second)
	replaced.manual, alone.manual = true, true
	b.wait(proto.SilentAfter + 100*ms)
	again, second := b.open(0), b.open(2)
	if b.wait(proto.MostQuiet); !replaced.closed || again.closed {
		t.Errorf("the silent path has ended: %v, and its phone's new one: %v", replaced.closed, again.closed)
	}
	if alone.closed || twin.closed || second.closed {
		t.Errorf("a silent path with no other has ended: %v, and two that work: %v and %v", alone.closed, twin.closed, second.closed)
	}
}
