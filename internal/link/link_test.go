package link

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

var benchBytes = func() []byte {
	b := make([]byte, 1_000_003)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// oneSegment is a cache that has the same 200 kB under every name.
type oneSegment struct{ heard time.Time }

func (s *oneSegment) Heard() time.Time { return s.heard }

func (s *oneSegment) Informed() bool { return !s.heard.IsZero() }

func (*oneSegment) Listing(name string) media.Listing { return media.Listing{Feed: name} }

func (*oneSegment) Use(ref media.Ref, _ bool) *media.Whole {
	return &media.Whole{Manifest: media.Manifest{Ref: ref, Bytes: 200_000}, Bytes: benchBytes[:200_000]}
}

func (s *oneSegment) Get(_ context.Context, ref media.Ref, stray bool) (*media.Whole, error) {
	return s.Use(ref, stray), nil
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
