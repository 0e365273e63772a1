package baseline

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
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

func content(seq int, rung plan.Rung) []byte {
	return bytes.Repeat([]byte{byte(seq), byte(rung), 7}, 100*int(rung+1))
}

func twoRungs(seq int) [][][]byte {
	return slices.Repeat([][][]byte{{content(seq, 0), content(seq, 1)}}, media.Parts)
}

func TestAPlayerStartsOnTheFirstPartAndThenKeepsItsRung(t *testing.T) {
	var played []viewer.Part
	d := newDownload(&viewing{}, listed{ends: index{{100, 200, 300}}}, 0, func(p *viewer.Part) { played = append(played, *p) })
	d.came(1, 150, 300)
	d.came(0, 0, 99)
	if len(played) > 0 {
		t.Fatal("a part played before it was whole")
	}
	d.came(0, 99, 120)
	if len(played) != 1 || played[0].Plays != played[0].Done || d.stopIf(func(int) bool { return true }) {
		t.Fatalf("%d parts played, and the segment was given up: %t", len(played), d.stopped)
	}
	d.came(2, 120, 150)
	if len(played) != 3 || len(played[1].Pieces) != 3 || played[2].Plays.Sub(played[1].Plays) != media.PartTime {
		t.Errorf("played %+v", played)
	}
}

func TestPlayersGetPastABrokenLink(t *testing.T) {
	shelf := t.TempDir()
	p, err := newPackager(shelf, ladder[:2], nil)
	for seq := 0; seq < 3 && err == nil; seq++ {
		err = p.put("goal", 3, seq, twoRungs(seq))
	}
	if err != nil {
		t.Fatal(err)
	}
	var paths []viewer.Path
	var secure *tls.Config
	for i, handler := range []http.Handler{http.NotFoundHandler(), http.FileServer(http.Dir(shelf)), http.FileServer(http.Dir(shelf))} {
		link := httptest.NewTLSServer(handler)
		secure = link.Client().Transport.(*http.Transport).TLSClientConfig
		defer link.Close()
		paths = append(paths, viewer.Path{Link: plan.LinkID(i), Address: link.Listener.Addr().String(), SignalKbps: plan.Kbps(9000 - i)})
	}
	for kind, links := range map[string]int{OnePath: 1, Tuned: 1, AllPaths: 2} {
		arrived := make(chan viewer.Part, 3*media.Parts)
		phone := open(kind, follow(t.Context(), shelf), viewer.Config{
			Paths: paths, TLS: secure, DialContext: viewer.Path{}.DialContext, OnPart: func(p *viewer.Part) { arrived <- *p },
		})
		phone.Watch("goal")
		var dry time.Time
		for seq := range 3 {
			used := map[plan.LinkID]bool{}
			for i := range media.Parts {
				p := <-arrived
				if p.Position() != media.PositionOf(seq, i) || p.Digest != sha256.Sum256(bytes.Repeat(content(seq, p.Ref.Rung), i+1)) || p.Plays.Before(dry) {
					t.Errorf("%s: part %d of segment %d came as %+v, to play at %v", kind, i, seq, p.Header, p.Plays)
				}
				for _, piece := range p.Pieces {
					used[piece.Link] = true
				}
				dry = p.Plays.Add(media.PartTime)
			}
			if len(used) != links || used[0] {
				t.Errorf("%s: segment %d came from %v", kind, seq, used)
			}
		}
		phone.Move(nil)
	}
}

func TestAPlayerKeepsItsLinkWhenAnEdgeIsBroken(t *testing.T) {
	shelf := t.TempDir()
	p, err := newPackager(shelf, ladder[:2], nil)
	if err == nil {
		err = p.put("goal", 1, 0, twoRungs(0))
	}
	if err != nil {
		t.Fatal(err)
	}
	arrived := make(chan plan.LinkID, media.Parts)
	config := viewer.Config{DialContext: viewer.Path{}.DialContext, OnPart: func(p *viewer.Part) { arrived <- p.Pieces[0].Link }}
	for _, handler := range []http.Handler{http.FileServer(http.Dir(shelf)), http.NotFoundHandler()} {
		edge := httptest.NewTLSServer(handler)
		defer edge.Close()
		config.TLS = edge.Client().Transport.(*http.Transport).TLSClientConfig
		config.Edges = append(config.Edges, viewer.Edge{Address: edge.Listener.Addr().String()})
	}
	phone := open(Tuned, follow(t.Context(), shelf), config)
	phone.dialled = 0 // so its best path starts at the broken edge
	phone.Move([]viewer.Path{{Link: 7, SignalKbps: 9000}, {Link: 8, SignalKbps: 100}})
	defer phone.Move(nil)
	phone.Watch("goal")
	for range media.Parts {
		if link := <-arrived; link != 7 {
			t.Errorf("a part came over link %d", link)
		}
	}
}
