package edge

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

var benchBytes = func() []byte {
	b := make([]byte, 1_000_003)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// oneSegment is a store that has the same 200 kB as every segment of a replay.
type oneSegment struct{ heard time.Time }

const segmentBytes = 200_000

func (s *oneSegment) Heard() time.Time                  { return s.heard }
func (s *oneSegment) Informed() bool                    { return !s.heard.IsZero() }
func (s *oneSegment) View(int) cache.View               { return s }
func (*oneSegment) Advance(time.Duration) []media.Ref   { return nil }
func (*oneSegment) Trouble() (deaf, slow bool)          { return false, false }
func (*oneSegment) Knows(media.ID) bool                 { return true }
func (*oneSegment) Expects(media.Ref) bool              { return true }
func (*oneSegment) Weight(media.ID, int) float64        { return 1 }
func (*oneSegment) Fetch(time.Duration, media.Ref) bool { return true }

func (*oneSegment) After(media.ID) []byte   { return nil }
func (*oneSegment) Dissent(media.ID) []byte { return nil }

func (*oneSegment) Latest() []byte { return nil }

func (*oneSegment) Cameras() []proto.Camera { return nil }

func (*oneSegment) HeardOf(media.ID) bool           { return true }
func (*oneSegment) MissesOrigins() (some, all bool) { return false, false }

func (*oneSegment) Challenge(time.Duration, plan.LinkID, proto.Inquiry) {}

func (*oneSegment) Attestations(plan.LinkID) []*proto.Attestation { return nil }

func (*oneSegment) Offer([]byte) {}

func (*oneSegment) Statement(media.ID) []byte { return nil }

func (*oneSegment) Feed(string) proto.Feed {
	return proto.Feed{Take: 1, Kind: media.Replay, End: media.Usual.At(10, 0)}
}

func (*oneSegment) Parts(_ time.Duration, ref media.Ref) (parts []*media.Part, fetched bool) {
	follows := (&media.Header{}).Before() // so that each part seems to continue the last
	for video := range slices.Chunk(benchBytes[:segmentBytes], segmentBytes/media.Parts) {
		parts = append(parts, &media.Part{Header: media.Header{Ref: ref, Index: len(parts), Bytes: len(video), Digest: follows}, Video: video})
	}
	return parts, true
}

var wholeSegment = stock.Download{Ref: media.Ref{Feed: "main", Take: 1}, Count: media.Parts}

// start runs a link's tick and serves mux, until the test ends or stop is called. It returns the link's address.
func start(t *testing.T, l *link, mux *http.ServeMux) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var ticking sync.WaitGroup
	ticking.Go(func() { l.run(ctx) })
	go func() { _ = l.serveOn(t.Context(), listener, always(mux)) }()
	return listener.Addr().String(), func() { cancel(); ticking.Wait() }
}

func benchNode(t testing.TB) *node.Node { return benchNodeIn(t, t.TempDir()) }

func benchNodeIn(t testing.TB, dir string) *node.Node {
	v := venue.Default()
	v.Controllers = []venue.Controller{{Name: "c0", Address: "localhost:1", Peer: "localhost:2"}}
	v.Origins = []venue.Origin{{Name: "o0", Address: "localhost:3"}}
	v.Links = []venue.Link{{Name: "L0", Kbps: 20_000, Public: "localhost:4"}}
	if _, err := node.Init(v, dir); err != nil {
		t.Fatal(err)
	}
	n, err := node.Open(filepath.Join(dir, "L0"), "")
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (*oneSegment) Missing(media.ID, int) media.Tracks { return 0 }
