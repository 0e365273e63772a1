package origin_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// originsKeepFilming is a camera that has been on air for 8 s, and goes on in real time until the test ends. Its pictures
// take some time to arrive, and are dated rightly all the same, as delay_ms has it. It returns once it has caught up.
func originsKeepFilming(t *testing.T, r *rig.Rig, camera string, delay time.Duration, origins ...string) {
	zero, encoder := time.Now().Add(-8*time.Second), r.Client(node.EncoderFolder, origins...)
	feed := ingest.Feed{Name: camera, Dates: media.Dates{{Seq: 0, Filmed: media.InstantOf(zero)}}}
	var filming sync.WaitGroup
	t.Cleanup(filming.Wait)
	caughtUp := make(chan struct{})
	onAir := sync.OnceFunc(func() { close(caughtUp) })
	filming.Go(func() {
		defer onAir()
		for at := media.Position(0); ; at++ {
			wait := time.Until(zero.Add(media.Position(0).Until(at+1) + delay))
			if wait > 0 {
				onAir()
			}
			if !sleep.For(t.Context(), wait) {
				return
			}
			_ = encoder.PutParts(t.Context(), feed, at.Seq(), r.Parts(at.Seq(), 0)[:at.Index()+1], at.Index()) // the cut notices
		}
	})
	<-caughtUp
}

// originsShortfall is how long before a mark a replay ends, as fans are told of it.
func originsShortfall(t *testing.T, l rig.Link, name string, mark media.Instant) time.Duration {
	t.Helper()
	var d media.Description
	waitFor(t, "the link knows "+name, func() (known bool) { d, known = l.Describe(name); return known })
	return mark.Sub(d.Dates.FilmedAt(media.Position(0).Until(d.End())))
}

// One origin has just restarted, and so has no footage yet. The other takes a second and a half to save the cut, as six
// cameras at the standard ladder do.
func TestBugACutIsConfirmedByASlowOriginThoughTheOtherLacksTheFootage(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D6") {
		return
	}
	r := rig.New(t, 1, nil)
	var slow atomic.Bool
	r.Start("o1", origin.On(originsDisk{write: func() error {
		if slow.Load() {
			time.Sleep(500 * time.Millisecond)
		}
		return nil
	}}))
	film(t, r, "main", 0, 0, "o1")
	both := r.Client(node.OperatorFolder)
	r.Venue.Origins[1].Address = "127.0.0.1:1" // which keeps o0 from catching up before the cut
	r.Start("o0", origin.Run)
	slow.Store(true)
	r.Venue.Origins[1].Address = r.Gates["o1"].Address()

	replay, err := both.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 4})
	waitForSaved(t, r, "o1", "goal")
	if err != nil || !slices.Equal(replay.SavedOn, []string{"o1"}) {
		t.Errorf("o1 has saved the replay and shows it to fans, but the operator was told %+v: %v", replay, err)
	}
}

// docs/promises.md: "Every angle covers the marks". The play has just ended, and one camera is on a radio.
func TestBugAnAngleWhosePicturesArriveLaterStillCoversTheMarks(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D5") {
		return
	}
	const delay = 2 * time.Second
	r := rig.New(t, 1, func(v *venue.Venue) {
		v.Feeds = []venue.Feed{{Name: "main"}, {Name: "radio", DelayMs: int(delay.Milliseconds())}}
	})
	r.StartOrigins()
	l := r.StartLink(0, nil)
	originsKeepFilming(t, r, "main", 0)
	originsKeepFilming(t, r, "radio", delay)

	to := media.InstantOf(time.Now()) - 600 // the picture on the replay desk
	operator := ingest.New(r.Venue, r.Keys(node.OperatorFolder).ClientTLS(trust.Origin))
	defer operator.Close()
	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: to - 4000, To: to})
	if err != nil || !slices.Equal(replay.Angles, []string{"radio"}) {
		t.Fatalf("cut %+v: %v", replay, err)
	}
	if short := originsShortfall(t, l, "goal.radio", to); short > 0 {
		t.Errorf("the angle was confirmed, and lacks the last %v of the play", short)
	}
}

// docs/video-in.md lets an encoder send to one origin. That origin has all of the play when it is cut.
func TestBugAnAngleThatReachesOneOriginStillCoversTheMarks(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D5") {
		return
	}
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l, operator := r.StartLink(0, nil), r.Client(node.OperatorFolder)
	originsKeepFilming(t, r, "main", 0)
	originsKeepFilming(t, r, "side", 0, "o1")
	time.Sleep(time.Second) // o0 copies the whole segments

	for i := range 20 {
		name, to := fmt.Sprint("goal", i), media.InstantOf(time.Now())-600
		replay, err := operator.Cut(t.Context(), ingest.Cut{Name: name, Feed: "main", From: to - 4000, To: to})
		if err != nil || !slices.Equal(replay.Angles, []string{"side"}) {
			t.Fatalf("cut %+v: %v", replay, err)
		}
		if short := originsShortfall(t, l, name+".side", to); short > 0 {
			t.Errorf("%s.side was confirmed, and lacks the last %v of the play", name, short)
		}
		time.Sleep(150 * time.Millisecond)
	}
}

// A cut may reach back to where the window begins. The window moves on every 2 s, and so it may between the two calls
// that make a cut: with the first origin down, those are 0.2 s apart. Here a go-between has it move just then.
func TestBugACutFromTheEdgeOfTheWindowIsMadeWithAllItsAngles(t *testing.T) {
	if knownbug.MayFail(t, "D16") {
		return
	}
	for _, moves := range []string{"main", "side"} {
		t.Run("as the window of "+moves+" moves on", func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, func(v *venue.Venue) { oneOrigin(v); v.WindowSeconds = 8 })
			r.Start("o0", origin.Run)
			encoder, config := r.Client(node.EncoderFolder), r.Keys(node.OperatorFolder).ClientTLS(trust.Origin)
			put := func(camera string, seq int) error {
				return encoder.Put(t.Context(), ingest.Feed{Name: camera, Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}, seq, r.Rungs(seq, 0))
			}
			for seq := range 4 {
				rig.Must(t, put("main", seq))
				rig.Must(t, put("side", seq))
			}
			move, proxy := sync.OnceValue(func() error { return put(moves, 4) }), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: r.Venue.Origins[0].Address})
			proxy.Transport = &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
			between := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
				if call.Method == http.MethodPost {
					_ = move() // it is checked below
				}
				proxy.ServeHTTP(w, call)
			}))
			between.Listener = tls.NewListener(between.Listener, r.Keys("o0").ServerTLS(trust.Operator))
			between.Start()
			defer between.Close()
			operator := ingest.New(&venue.Venue{Origins: []venue.Origin{{Name: "o0", Address: between.Listener.Addr().String()}}}, config)
			defer operator.Close()

			replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff + 500, To: kickOff + 7000})
			if rig.Must(t, move()); err != nil || !slices.Equal(replay.Angles, []string{"side"}) {
				t.Errorf("both cameras have the play from its second segment on, but the cut has the angles %v: %v", replay.Angles, err)
			}
		})
	}
}
