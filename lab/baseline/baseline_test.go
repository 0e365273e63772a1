package baseline

import (
	"bytes"
	"crypto/sha256"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/viewer"
)

var ladder = plan.Ladder{800, 1400, 2400, 4000}

func TestEstimateFallsFastAndRisesSlowly(t *testing.T) {
	for _, c := range []struct{ before, after, want plan.Kbps }{
		{8000, 2000, 5000}, // half way after the fast half-life
		{2000, 8000, 3238}, // 1 - 2^(-1/3) of the way
	} {
		var e estimator
		e.sample(c.before.Bytes(time.Hour), time.Hour)
		e.sample(c.after.Bytes(3*time.Second), 3*time.Second)
		if math.Abs(e.kbps()-float64(c.want)) > 1 {
			t.Errorf("from %d to %d: got %.0f, want %d", c.before, c.after, e.kbps(), c.want)
		}
	}
}

func TestChoose(t *testing.T) {
	for name, c := range map[string]struct {
		last, want plan.Rung
		kbps       float64
		buffer     time.Duration
		live       bool
	}{
		"holds within 0.95":                {2, 2, 2530, time.Second, true},
		"drops under it":                   {2, 1, 2520, time.Second, true},
		"climbs within 0.7":                {1, 2, 3430, time.Second, true},
		"and not before":                   {1, 1, 3420, time.Second, true},
		"a replay's climb fits its buffer": {1, 2, 6000, 1500 * time.Millisecond, false},
		"the lowest if nothing fits":       {3, 0, 100, 0, false},
	} {
		if got := choose(ladder, c.last, c.kbps, c.buffer, c.live); got != c.want {
			t.Errorf("%s: got rung %d, want %d", name, got, c.want)
		}
	}
}

func TestGivingUp(t *testing.T) {
	const size = 1_000_000
	for name, c := range map[string]struct {
		got          int
		took, buffer time.Duration
		want         plan.Rung // 3 to go on
	}{
		"not in its first second":         {1000, time.Second, 0, 3},
		"not if it will be in time":       {500_000, 2 * time.Second, 2 * time.Second, 3},
		"not if the rest is sooner":       {900_000, 2 * time.Second, 0, 3},
		"for the highest that is in time": {400_000, 2 * time.Second, 2 * time.Second, 1},
		"for the lowest if none is":       {100_000, 2 * time.Second, time.Second, 0},
	} {
		if rung, giveUp := giveUpFor(ladder, 3, c.got, size, c.took, c.buffer); giveUp != (c.want < 3) || giveUp && rung != c.want {
			t.Errorf("%s: got rung %d, %t", name, rung, giveUp)
		}
	}
}

func TestPlayersGetPastABrokenLink(t *testing.T) {
	content := func(seq int, rung plan.Rung) []byte {
		return bytes.Repeat([]byte{byte(seq), byte(rung), 7}, 1000*int(rung+1))
	}
	shelf := t.TempDir()
	p, err := newPackager(shelf, ladder[:2], nil)
	for seq := 0; seq < 3 && err == nil; seq++ {
		err = p.put("goal", 3, seq, [][]byte{content(seq, 0), content(seq, 1)})
	}
	if err != nil {
		t.Fatal(err)
	}
	var paths []viewer.Path
	for i, handler := range []http.Handler{http.NotFoundHandler(), http.FileServer(http.Dir(shelf)), http.FileServer(http.Dir(shelf))} {
		link := httptest.NewServer(handler)
		defer link.Close()
		paths = append(paths, viewer.Path{Link: plan.LinkID(i), Address: link.Listener.Addr().String(), SignalKbps: plan.Kbps(9000 - i)})
	}
	for kind, links := range map[string]int{OnePath: 1, Tuned: 1, AllPaths: 2} {
		arrived := make(chan viewer.Segment, 3)
		phone := open(kind, follow(t.Context(), shelf), viewer.Config{
			Paths: paths, DialContext: viewer.Path{}.DialContext, OnSegment: func(s *viewer.Segment) { arrived <- *s },
		})
		phone.Watch("goal")
		var dry time.Time
		for seq := range 3 {
			s := <-arrived
			if s.Seq != seq || s.Digest != sha256.Sum256(content(seq, s.Rung)) || s.Plays.Before(dry) || len(s.Links) != links || s.Links[0] > 0 {
				t.Errorf("%s: segment %d came as seq %d from %v, to play at %v", kind, seq, s.Seq, s.Links, s.Plays)
			}
			dry = s.Plays.Add(plan.SegmentTime)
		}
		phone.Move(nil)
	}
}
