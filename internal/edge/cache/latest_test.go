package cache_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// A statement from a day ahead is one from before the clocks were set back by a day.
func TestTheOriginsTimeOutlastsTheirDisksAndTheirClocks(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, func(v *venue.Venue) { v.Origins = v.Origins[:1] })
	r.Start("o0", origin.Run)
	inDays := func(days time.Duration) *media.Statement {
		return &media.Statement{ID: media.ID{Feed: "old", Take: 1}, Kind: media.Live, AsOf: media.InstantOf(time.Now().Add(days * 24 * time.Hour))}
	}
	seq, key := 0, r.Keys("o0").ManifestKey()
	wantTime := func(l rig.Link, from *media.Statement) {
		t.Helper()
		rig.Eventually(t, func() error {
			seq++
			err := r.Client(node.EncoderFolder, "o0").Put(t.Context(), ingest.Feed{Name: "main~000000000001"}, seq, r.Rungs(seq, 0))
			if s := media.ReadStatement(l.Statement(media.ID{Feed: "main"})); s == nil || s.AsOf < from.AsOf || s.AsOf > from.AsOf.Add(time.Hour) {
				return fmt.Errorf("the camera has %#v, which is not soon after %d (%w)", s, from.AsOf, err)
			}
			return nil
		})
	}
	forged := inDays(9).Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	thief := &relay.Peer{
		Address: r.Venue.Origins[0].Address, TLS: r.Keys("L1").ClientTLS(trust.Origin),
		Connected: func(conn *relay.Conn) func(proto.Message) error {
			conn.Send(&proto.Latest{Statement: forged})
			return func(proto.Message) error { return nil }
		},
		Lost: func() {},
	}
	go thief.Run(t.Context())

	l, shown := r.StartLink(0, nil), inDays(1)
	l.Offer(forged)
	l.Offer(shown.Sign(key)) // as a phone would
	wantTime(l, shown)

	r.Stop("o0")
	r.Stop("L0")
	rig.Must(t, os.RemoveAll(filepath.Join(r.Dir("o0"), node.DataFolder)))
	r.Start("o0", origin.Run)
	wantTime(r.StartLink(0, nil), shown)
}

// A phone brings it, signed with a stolen key. The link would show it to every phone, and no origin could catch up.
func TestALinkTakesNoTimeThatOriginsCannotReach(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l, s := r.StartLink(0, nil), &media.Statement{ID: media.ID{Feed: "old", Take: 1}, Kind: media.Live, AsOf: media.MaxOrder}
	if l.Offer(s.Sign(r.Keys("o0").ManifestKey())); l.Latest() != nil {
		t.Error("the link has taken it")
	}
}

// o0's clock has been stepped forward by ten years, and each camera reaches only one origin.
func TestAnOriginCatchesUpWithTheOthersTime(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, nil)
	r.StartOrigins()
	l, ahead := r.StartLink(0, nil), media.InstantOf(time.Now().AddDate(10, 0, 0))
	step := &relay.Peer{
		Address: r.Venue.Origins[0].Address, TLS: r.Keys("L1").ClientTLS(trust.Origin),
		Connected: func(conn *relay.Conn) func(proto.Message) error {
			s := &media.Statement{ID: media.ID{Feed: "old", Take: 1}, Kind: media.Live, AsOf: ahead}
			conn.Send(&proto.Latest{Statement: s.Sign(r.Keys("o0").ManifestKey())})
			return func(proto.Message) error { return nil }
		},
		Lost: func() {},
	}
	go step.Run(t.Context())
	seq := 0
	rig.Eventually(t, func() error {
		seq++
		var errs []error
		for _, name := range []string{"o0", "o1"} {
			err := r.Client(node.EncoderFolder, name).Put(t.Context(), ingest.Feed{Name: name + "~000000000001"}, seq, r.Rungs(seq, 0))
			if s := media.ReadStatement(l.Statement(media.ID{Feed: name})); s == nil || s.AsOf < ahead || s.AsOf > ahead.Add(time.Hour) {
				errs = append(errs, fmt.Errorf("%s's camera has %#v, which is not soon after %d", name, s, ahead), err)
			}
		}
		return errors.Join(errs...)
	})
}
