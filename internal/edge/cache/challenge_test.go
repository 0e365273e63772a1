package cache_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAnOriginAttestsTheTakeThatALinkLists(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l, id, root := r.StartLink(0, nil), media.ID{Feed: "main", Take: 1}, media.Nonce(nil)
	rig.Must(t, r.Client(node.EncoderFolder, "o0").Put(t.Context(), ingest.Feed{Name: id.String()}, 7, r.Rungs(7, 0)))
	listed := []proto.Camera{{ID: id, Front: 8}}
	began := time.Now()
	rig.Eventually(t, func() error {
		l.Challenge(time.Since(began), 0, proto.Inquiry{Challenge: proto.Challenge{Nonce: root}})
		for _, m := range l.Attestations(0) {
			f, _ := media.FindFilming(m.List, id)
			if media.Attested(media.Keys(r.Keys("L0").ManifestKeys()), media.RootOf(root, m.Siblings...), m.List, m.Signed) && f.Named && f.Seq >= 7 && slices.Equal(l.Cameras(), listed) {
				return nil
			}
		}
		return fmt.Errorf("no origin has attested it, and the link lists %v", l.Cameras())
	})
}

func TestAnOriginAttestsTheExpiryThatALinkAsksAbout(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.MaxReplays = 1 })
	r.StartOrigins()
	l, began, root := r.StartLink(0, nil), time.Now(), media.Nonce(nil)
	old, held := media.ID{Feed: "foul", Take: 1}, media.ID{Feed: "goal", Take: 2}
	for _, id := range []media.ID{old, held} {
		rig.Must(t, r.Client(node.EncoderFolder, "o0").Put(t.Context(), ingest.Feed{Name: id.String(), Length: 1}, 0, r.Rungs(0, 0)))
	}
	rig.Eventually(t, func() error {
		l.Challenge(time.Since(began), 0, proto.Inquiry{Challenge: proto.Challenge{Nonce: root}, Replays: []media.ID{old, held}})
		for _, m := range l.Attestations(0) {
			_, listed := media.FindFilming(m.List, media.ExpiredLine(old).ID)
			_, wrong := media.FindFilming(m.List, media.ExpiredLine(held).ID)
			s := media.ReadStatement(l.Statement(old))
			if listed && !wrong && s != nil && s.Removal == media.Expired && media.Attested(media.Keys(r.Keys("L0").ManifestKeys()), media.RootOf(root, m.Siblings...), m.List, m.Signed) {
				return nil
			}
		}
		return errors.New("no origin has attested it")
	})
}

// The Missing shows that the origin has read all the challenges before it. Their answers are counted until a whole pulse brings no more.
func TestAStolenLinkGetsFewSignaturesOfAnOrigin(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	var done, readAfter atomic.Int64
	began := time.Now()
	thief := &relay.Peer{
		Address: r.Venue.Origins[0].Address, TLS: r.Keys("L0").ClientTLS(trust.Origin),
		Connected: func(conn *relay.Conn) func(proto.Message) error {
			var answers, atLastPulse int64
			for range 1500 {
				conn.Send(&proto.Challenge{})
			}
			conn.Send(&proto.Fetch{Ref: media.Ref{Feed: "none", Take: 1}})
			return func(m proto.Message) error {
				switch m.(type) {
				case *proto.Attestation:
					answers++
				case *proto.Missing:
					readAfter.Store(int64(time.Since(began)))
				case *proto.Pulse:
					if readAfter.Load() > 0 && answers == atLastPulse {
						done.Store(answers)
					}
					atLastPulse = answers
				}
				return nil
			}
		},
		Lost: func() {},
	}
	go thief.Run(t.Context())
	rig.Eventually(t, func() error {
		if done.Load() == 0 {
			return errors.New("the origin has not answered")
		}
		return nil
	})
	if most := (time.Duration(readAfter.Load()) + time.Second) / proto.ChallengeEvery; done.Load() > int64(most) {
		t.Errorf("it signed %d, where %d are allowed", done.Load(), most)
	}
}

func TestOneSignatureAnswersSeveralEdges(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 3, nil)
	r.StartOrigins()
	keys, began := media.Keys(r.Keys("L0").ManifestKeys()), time.Now()
	var edges []func() (shared bool)
	for i := range byte(3) {
		l, root := r.StartLink(int(i), nil), media.Nonce([]byte{i})
		edges = append(edges, func() (shared bool) {
			l.Challenge(time.Since(began), 0, proto.Inquiry{Challenge: proto.Challenge{Nonce: root}})
			for _, m := range l.Attestations(0) {
				if !media.Attested(keys, media.RootOf(root, m.Siblings...), m.List, m.Signed) {
					t.Errorf("the answer to edge %d does not lead to what was signed", i)
				}
				shared = shared || len(m.Siblings) > 0 && slices.Equal(m.Siblings[0], media.Nonce([]byte{(i + 1) % 3}))
			}
			return shared
		})
	}
	rig.Eventually(t, func() error {
		time.Sleep(2 * proto.ChallengeEvery) // so that an edge's round has only that root
		if !slices.ContainsFunc(edges, func(ask func() bool) bool { return ask() }) {
			return errors.New("no answer has had another edge's root as its sibling")
		}
		return nil
	})
}
