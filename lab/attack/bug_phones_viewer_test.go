package attack_test

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

func phonesArena(t *testing.T) *arena {
	a := newArena(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{200, 400, 800} })
	a.open()
	return a
}

// phonesFilm is one run of an encoder, which sends each part as it is filmed, and drops what no origin takes.
func (a *arena) phonesFilm(camera string, firstSeq int) (stop func()) {
	ctx, cancel := context.WithCancel(a.t.Context())
	encoder, began := a.client(node.EncoderFolder), time.Now()
	var filming sync.WaitGroup
	filming.Go(func() {
		for at := media.Position(0); sleep.For(ctx, time.Until(began.Add(media.Position(0).Until(at+1)))); at++ {
			seq := firstSeq + at.Seq()
			parts := (&rig.Rig{Venue: a.venue}).Parts(seq, 0)[:at.Index()+1]
			call, done := context.WithTimeout(ctx, media.PartTime*3/4)
			_ = encoder.PutParts(call, ingest.Feed{Name: camera}, seq, parts, at.Index())
			done()
		}
	})
	stop = func() { cancel(); filming.Wait() }
	a.t.Cleanup(stop)
	return stop
}

// phonesFan is a viewer, and how many parts it has been given.
type phonesFan struct {
	*viewer.Viewer
	parts atomic.Int64
}

func (a *arena) phonesSeat(more ...viewer.Path) *phonesFan {
	f := &phonesFan{}
	var err error
	f.Viewer, err = viewer.Open(viewer.Config{
		Ticket: a.ticket(1), TLS: a.phoneTLS(), ManifestKeys: a.authority.ManifestKeys(),
		Paths:  append([]viewer.Path{{Address: a.venue.Links[0].Public}}, more...),
		OnPart: func(*viewer.Part) { f.parts.Add(1) },
	})
	rig.Must(a.t, err)
	a.t.Cleanup(f.Close)
	return f
}

// playsWithin tells whether the fan is given a second's parts more.
func (f *phonesFan) playsWithin(limit time.Duration) (took time.Duration, played bool) {
	before := f.parts.Load()
	for began := time.Now(); time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
		if f.parts.Load() >= before+5 {
			return time.Since(began), true
		}
	}
	return limit, false
}

func (a *arena) phonesRestartOrigins(downFor time.Duration) {
	a.kill("o0")
	a.kill("o1")
	time.Sleep(downFor)
	a.launch("o0")
	a.launch("o1")
	a.awaitReady("o0")
	a.awaitReady("o1")
}

// The origins and the encoder lose power together, and the encoder is the last to return. Nothing is withdrawn.
func TestBugALiveViewingOutlastsARestartOfTheOriginsAndItsEncoder(t *testing.T) {
	if knownbug.MayFail(t, "H3") {
		return
	}
	a := phonesArena(t)
	stop := a.phonesFilm("main", 0)
	fan := a.phonesSeat()
	time.Sleep(3 * time.Second)
	fan.Watch("main")
	if _, played := fan.playsWithin(10 * time.Second); !played {
		t.Fatal("it never began")
	}
	stop()
	a.phonesRestartOrigins(time.Second)
	time.Sleep(5 * time.Second)
	a.phonesFilm("main", 100)
	if _, played := fan.playsWithin(15 * time.Second); !played {
		t.Errorf("the camera has been back on the air for 15 s, and nothing plays: ended is %v", fan.Status().Ended)
	}
}

// Every fan who has paused, scrubbed or used slow motion is rewound. The origins come back without the seqs that it is at,
// and the camera's later ones are there to be played.
func TestBugARewoundViewingMovesPastFootageThatTheOriginsHaveLost(t *testing.T) {
	if knownbug.MayFail(t, "H8") {
		return
	}
	a := phonesArena(t)
	a.phonesFilm("main", 0)
	fan := a.phonesSeat()
	time.Sleep(3 * time.Second)
	fan.Watch("main")
	if _, played := fan.playsWithin(10 * time.Second); !played {
		t.Fatal("it never began")
	}
	fan.Seek("main", fan.Pause())
	time.Sleep(2 * time.Second)
	a.phonesRestartOrigins(12 * time.Second)
	time.Sleep(2 * time.Second)
	if took, played := fan.playsWithin(30 * time.Second); took > 8*time.Second {
		t.Errorf("with the camera on the air, the picture stood still for %v more: it came back is %v, and ended is %v", took, played, fan.Status().Ended)
	}
}

// phonesFlood is a link that welcomes a phone and, once told to, sends full frames of pieces whose signatures are wrong. It sends
// two a second, which is 8 Mbit/s.
func phonesFlood(t *testing.T, id plan.LinkID, ladder plan.Ladder, begin <-chan struct{}) viewer.Path {
	upgrader := websocket.Upgrader{Subprotocols: []string{proto.Subprotocol}}
	signed := (&media.Header{}).Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	signed = append(signed[:1], signed[len(signed)-ed25519.SignatureSize:]...)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := upgrader.Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer ws.Close()
		defer context.AfterFunc(t.Context(), func() { _ = ws.Close() })()
		go func() {
			for err := error(nil); err == nil; {
				_, _, err = ws.ReadMessage()
			}
		}()
		piece := &proto.Piece{Viewing: 1, Number: 1, Slices: 1, Signed: signed}
		var flood []byte
		for len(flood)+proto.Size(piece) <= proto.MaxLinkFrame {
			flood = proto.Append(flood, piece)
		}
		frame := proto.Append(nil, &proto.Welcome{Version: proto.Version, Link: id, Ladder: ladder})
		for ws.WriteMessage(websocket.BinaryMessage, frame) == nil && sleep.For(t.Context(), proto.MostQuiet) {
			select {
			case <-begin:
				frame = flood
			default:
				frame = proto.Append(nil, &proto.Status{Draining: true})
			}
		}
	}))
	t.Cleanup(server.Close)
	return viewer.Path{Link: id, Address: server.URL}
}

// Each frame is checked under the lock that every path, and every call of the app's, needs.
func TestBugAFloodOfBadSignaturesFromOneLinkDoesNotHoldUpAViewer(t *testing.T) {
	if knownbug.MayFail(t, "S8") {
		return
	}
	a := phonesArena(t)
	a.phonesFilm("main", 0)
	begin := make(chan struct{})
	fan := a.phonesSeat(phonesFlood(t, 1, a.venue.Ladder, begin))
	time.Sleep(3 * time.Second)
	fan.Watch("main")
	if _, played := fan.playsWithin(10 * time.Second); !played {
		t.Fatal("it never began")
	}
	close(begin)
	var longest, held time.Duration
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		asked := time.Now()
		fan.Status()
		longest, held = max(longest, time.Since(asked)), held+time.Since(asked)
	}
	if held > 2*time.Second {
		t.Errorf("the viewer could do nothing else for %v of 10 s, and for up to %v at a time", held, longest)
	}
}
