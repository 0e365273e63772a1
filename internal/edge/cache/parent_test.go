package cache_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// impostor is the role of a link that answers each fetch as told.
func impostor(answer func(*relay.Conn, media.Ref)) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error {
		self, _ := n.Venue().Link(n.Name)
		listener, err := relay.Port(n.Keys.ServerTLS(trust.Link)).Listen(self.Address)
		if err != nil {
			return err
		}
		return relay.Serve(ctx, listener, &relay.Server{Accept: func(conn *relay.Conn) (func(proto.Message), func()) {
			return func(m proto.Message) { answer(conn, m.(*proto.Fetch).Ref) }, func() {}
		}})
	}
}

func TestWhateverAParentSendsALinkGetsTheSignedBytes(t *testing.T) {
	t.Parallel()
	otherKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	type signer func(ed25519.PrivateKey, media.Ref) []*media.Part
	with := func(p *media.Part, video []byte) []*media.Part {
		return []*media.Part{{Signed: p.Signed, Video: video}}
	}
	for name, lie := range map[string]func(signer, ed25519.PrivateKey, media.Ref) []*media.Part{
		"silent":        func(signer, ed25519.PrivateKey, media.Ref) []*media.Part { return nil },
		"silent midway": func(sign signer, key ed25519.PrivateKey, ref media.Ref) []*media.Part { return sign(key, ref)[:4] },
		"a part left out": func(sign signer, key ed25519.PrivateKey, ref media.Ref) []*media.Part {
			return slices.Delete(sign(key, ref), 4, 5)
		},
		"altered bytes": func(sign signer, key ed25519.PrivateKey, ref media.Ref) []*media.Part {
			p := sign(key, ref)[0]
			return with(p, append([]byte{^p.Video[0]}, p.Video[1:]...))
		},
		"too many bytes": func(sign signer, key ed25519.PrivateKey, ref media.Ref) []*media.Part {
			p := sign(key, ref)[0]
			return with(p, slices.Concat(p.Video, p.Video))
		},
		"another segment": func(sign signer, key ed25519.PrivateKey, ref media.Ref) []*media.Part {
			return sign(key, ref.ID().Ref(ref.Seq+100, ref.Rung))
		},
		"forged signature": func(sign signer, _ ed25519.PrivateKey, ref media.Ref) []*media.Part {
			parts := sign(otherKey, ref.ID().Ref(ref.Seq+100, ref.Rung))
			return media.SignParts(otherKey, media.Header{Ref: ref}, nil, [][]byte{parts[0].Video}).Parts
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 2, nil)
			r.StartOrigins()
			sign := func(key ed25519.PrivateKey, ref media.Ref) []*media.Part {
				var videos [][]byte
				for _, part := range r.Parts(ref.Seq, 0) {
					videos = append(videos, part[ref.Rung])
				}
				return media.SignParts(key, media.Header{Ref: ref}, nil, videos).Parts
			}
			var asked atomic.Bool
			key := r.Keys("o0").ManifestKey()
			r.Launch("L1", impostor(func(conn *relay.Conn, ref media.Ref) {
				asked.Store(true)
				for _, part := range lie(sign, key, ref) {
					conn.Supply(part)
				}
			}))
			l, encoder := r.StartLink(0, nil), r.Client(node.EncoderFolder)
			rig.Eventually(t, l.Connected)
			for seq := range 2 { // one of the two has the impostor for its parent
				rig.Must(t, encoder.PutParts(t.Context(), live, seq, r.Parts(seq, 0), 0))
				waitListed(t, l, "main", seq)
				wantSegment(t, r, l, media.Ref{Feed: "main", Take: 1, Seq: seq})
			}
			if !asked.Load() {
				t.Error("the parent was never asked")
			}
		})
	}
}

// Each fault comes in the middle of a segment that both links have subscribed to, at every rung.
func TestLosingAnOriginOrAParentInMidSegmentLosesNoPart(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"o0", "o1", "L1"} {
		for fault, strike := range faults {
			t.Run(fmt.Sprint(victim, " ", fault), func(t *testing.T) {
				t.Parallel()
				h := newHouse(t, 2, nil)
				l, encoder, parts := h.links[0], h.Client(node.EncoderFolder), h.Parts(0, 0)
				for index := range parts {
					if index == 4 {
						strike(h.Rig, victim)
					}
					rig.Must(t, encoder.PutParts(t.Context(), live, 0, parts[:index+1], index))
					waitListed(t, l, "main", 0)
					for rung := range plan.Rung(3) {
						got, err := l.Await(t.Context(), media.Ref{Feed: "main", Take: 1, Rung: rung}, index+1)
						if err != nil || len(got) != index+1 || !slices.Equal(got[index].Video, parts[index][rung]) {
							t.Fatalf("with part %d filmed, rung %d has %d parts: %v", index, rung, len(got), err)
						}
					}
				}
			})
		}
	}
}
