package camera

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func onePart() *footage {
	keyFrame := []byte{0, 0, 0, 1, 0x65}
	return &footage{fps: frameRate, headers: [][]byte{oneHeader}, frames: [][][]byte{slices.Repeat([][]byte{keyFrame}, partFrames)}, parameters: [][]byte{nil}}
}

// A reload starts a feed again, with the same client and the same headers.
func TestEachSenderHasATakeOfItsOwn(t *testing.T) {
	r := publishing(t)
	client, last := r.ClientOf(r.Venue, node.EncoderFolder), ""
	for range 2 {
		s := startSender(t.Context(), client, ingest.Feed{Name: "main"})
		for range media.Parts {
			rig.Must(t, s.send(onePart(), time.Now()))
		}
		s.stop()
		rig.Eventually(t, func() error {
			feeds, err := client.Feeds(t.Context())
			i := slices.IndexFunc(feeds, func(f ingest.Status) bool { return f.Name == "main" && f.FullName != last })
			if i < 0 {
				return fmt.Errorf("no new take is among %+v: %w", feeds, err)
			}
			last = feeds[i].FullName
			return nil
		})
	}
}

func TestASenderDeliversWhatItHoldsAfterItsContextHasEnded(t *testing.T) {
	r := publishing(t)
	client := r.ClientOf(r.Venue, node.EncoderFolder)
	ctx, stop := context.WithCancel(t.Context())
	s := startSender(ctx, client, ingest.Feed{Name: "main"})
	stop()
	for range media.Parts {
		rig.Must(t, s.send(onePart(), time.Now()))
	}
	s.stop()
	rig.Eventually(t, func() error {
		if feeds, err := client.Feeds(t.Context()); len(feeds) != 1 || len(feeds[0].Seqs) != 1 {
			return fmt.Errorf("the origins have %+v: %w", feeds, err)
		}
		return nil
	})
}

func TestANewEncoderSendsNothingThatMayBeFromBeforeAWithdrawal(t *testing.T) {
	r := publishing(t)
	old, operator := r.ClientOf(r.Venue, node.EncoderFolder), r.Client(node.OperatorFolder)
	rig.Must(t, old.Put(t.Context(), ingest.Feed{Name: "main"}, 0, [][]byte{{1}}))
	_, err := operator.Withdraw(t.Context(), "main")
	rig.Must(t, err)
	s := startSender(t.Context(), r.ClientOf(r.Venue, node.EncoderFolder), ingest.Feed{Name: "main"})
	for range media.Parts {
		rig.Must(t, s.send(onePart(), time.Now().Add(time.Second)))
	}
	s.stop()
	for _, origin := range []string{"o0", "o1"} {
		if feeds, err := r.Client(node.OperatorFolder, origin).Feeds(t.Context()); err != nil || len(feeds) > 0 {
			t.Errorf("%s has %+v: %v", origin, feeds, err)
		}
	}
}

func TestTheLaterEncoderKeepsTheFeedOverAWithdrawal(t *testing.T) {
	r, seq := publishing(t), 0
	encoders := map[string]*ingest.Client{"earlier": r.Client(node.EncoderFolder, "o0"), "later": r.Client(node.EncoderFolder, "o0")}
	put := func(names ...string) {
		for _, name := range names {
			rig.Eventually(t, func() error {
				seq++
				return encoders[name].Put(t.Context(), ingest.Feed{Name: "main", Title: name}, seq, [][]byte{{1}})
			})
		}
	}
	put("earlier", "later")
	_, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), "main")
	rig.Must(t, err)
	put("later", "earlier", "later", "earlier")
	feeds, err := encoders["later"].Feeds(t.Context())
	if !slices.ContainsFunc(feeds, func(f ingest.Status) bool { return f.Name == "main" && f.Title == "later" }) {
		t.Errorf("the origin has %+v: %v", feeds, err)
	}
}

var oneHeader = cmaftest.Header()
