package origin_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestARequestForAnEventStartsOneHoweverOftenItIsSent(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.StartOrigins()
	operator := r.Client(node.OperatorFolder)
	start := func(title string, after *uint64, want uint64) ingest.StartedEvent {
		t.Helper()
		e, err := operator.StartEventAfter(t.Context(), title, after)
		if err != nil || e.Number != want {
			t.Errorf("%q is event %d, want %d: %v", title, e.Number, want, err)
		}
		return e
	}
	var tries sync.WaitGroup
	starts := make([]ingest.StartedEvent, 4)
	for i := range starts {
		tries.Go(func() { starts[i] = start("Final", nil, 1) })
	}
	tries.Wait()
	film(t, r, "main", 0, 0)
	cut(t, r, "goal", "main")
	for _, e := range append(starts, start("Final", nil, 1)) {
		if !e.Started.Equal(starts[0].Started) {
			t.Errorf("it has started at %v and at %v", starts[0].Started, e.Started)
		}
	}
	if replays, err := operator.Replays(t.Context()); err != nil || len(replays) != 1 || replays[0].Earlier {
		t.Errorf("the repeat has taken a replay from fans: %+v, %v", replays, err)
	}

	for _, repeated := range []bool{false, true} {
		if e := start("Final", new(uint64(1)), 2); e.Repeated != repeated {
			t.Errorf("a repeat: %v, want %v", e.Repeated, repeated)
		}
	}
	start("", nil, 3)
	start("", nil, 3)
	cut(t, r, "save", "main")
	start("", nil, 4)
	_, err := operator.StartEventAfter(t.Context(), "Final", new(uint64(1)))
	wantRefusal(t, err, http.StatusConflict, "no event was started")
}
