package origin_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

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

// film is one run of an encoder, which sends two seqs to the named origins, or to all.
func film(t *testing.T, r *rig.Rig, feed string, first int, salt byte, origins ...string) {
	t.Helper()
	encoder := r.Client(node.EncoderFolder, origins...)
	for seq := first; seq < first+2; seq++ {
		rig.Must(t, encoder.Put(t.Context(), ingest.Feed{Name: feed}, seq, r.Rungs(seq, salt)))
	}
}

func cut(t *testing.T, r *rig.Rig, name, feed string, origins ...string) ingest.Replay {
	t.Helper()
	replay, err := r.Client(node.OperatorFolder, origins...).Cut(t.Context(), ingest.Cut{Name: name, Feed: feed, Seconds: 4})
	rig.Must(t, err)
	return replay
}

// cutApart has each origin make a replay of one name while the other is down, and leaves both down.
func cutApart(t *testing.T, r *rig.Rig, name string) (names []string) {
	t.Helper()
	for salt, o := range []string{"o0", "o1"} {
		r.Start(o, origin.Run)
		film(t, r, "main", 0, byte(salt), o)
		replay, err := r.Client(node.OperatorFolder, o).Cut(t.Context(), ingest.Cut{Name: name, Title: "the play at " + o, Feed: "main", Seconds: 4})
		rig.Must(t, err)
		names = append(names, replay.Name)
		r.Stop(o)
	}
	return names
}

func waitFor(t *testing.T, what string, holds func() bool) {
	t.Helper()
	rig.Eventually(t, func() error {
		if !holds() {
			return errors.New("still waiting until " + what)
		}
		return nil
	})
}

func TestAnEncoderThatNumbersAgainIsANewTake(t *testing.T) {
	for _, first := range []int{0, 1000} {
		t.Run(fmt.Sprint("after seq ", first), func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			r.StartOrigins()
			l := r.StartLink(0, nil)
			film(t, r, "main", first, 1)
			wantServed(t, l, "main", first+1, r.Rungs(first+1, 1))
			before := l.Listing("main").Take
			r.Stop("o0")
			r.Stop("o1")
			r.StartOrigins()
			film(t, r, "main", 0, 2)
			waitFor(t, "the link lists the new take", func() bool {
				listing := l.Listing("main")
				return listing.Take != before && len(listing.Entries) == 2
			})
			wantServed(t, l, "main", 1, r.Rungs(1, 2))
		})
	}
}

func TestACameraThatWasFarAheadReturnsAtAnySeq(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l := r.StartLink(0, nil)
	film(t, r, "main", 1_000_000, 1)
	film(t, r, "main", 50, 2)
	waitForSeqs(t, r, "o1", "main", 50, 51)

	// An encoder that is running when its feed is withdrawn goes on by itself, without its old footage.
	encoder, feed, seq := r.Client(node.EncoderFolder), ingest.Feed{Name: "main"}, 10
	rig.Must(t, encoder.Put(t.Context(), feed, seq, r.Rungs(seq, 3)))
	waitForSeqs(t, r, "o0", "main", 10)
	waitForSeqs(t, r, "o1", "main", 10)
	withdraw(t, r.Client(node.OperatorFolder), "main")
	rig.Eventually(t, func() error { seq++; return encoder.Put(t.Context(), feed, seq, r.Rungs(seq, 3)) })
	waitForSeqs(t, r, "o0", "main", seq)
	wantServed(t, l, "main", seq, r.Rungs(seq, 3))
}

func TestTwoCutsAtOnceNeverShareAName(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l := r.StartLink(0, nil)
	// The second pair goes round the client's order of origins, as two callers of the HTTP interface might.
	pairs := [][2]*ingest.Client{
		{r.Client(node.OperatorFolder), r.Client(node.OperatorFolder)},
		{r.Client(node.OperatorFolder, "o0"), r.Client(node.OperatorFolder, "o1")},
	}
	for i := range 16 {
		for salt := range byte(2) { // a camera that has been silent for 5 s has less of the last 4 s
			camera := media.ID{Feed: fmt.Sprint("camera", salt), Take: 1}
			film(t, r, camera.String(), 2*i, salt)
			for _, c := range pairs[1] {
				waitFor(t, "each origin has both seqs", func() bool {
					seqs := seqsOf(t, c, camera.Feed)
					return slices.Contains(seqs, 2*i) && slices.Contains(seqs, 2*i+1)
				})
			}
		}
		var replays [2]ingest.Replay
		var errs [2]error
		var operators sync.WaitGroup
		for salt, c := range pairs[i%2] {
			operators.Go(func() {
				replays[salt], errs[salt] = c.Cut(t.Context(), ingest.Cut{Name: fmt.Sprint("goal", i), Feed: fmt.Sprint("camera", salt), Seconds: 4})
			})
		}
		if operators.Wait(); errs[0] == nil && errs[1] == nil && replays[0].Name == replays[1].Name {
			t.Fatalf("both are confirmed as %s", replays[0].Name)
		}
		for salt, replay := range replays {
			if errs[salt] != nil {
				wantRefusal(t, errs[salt], http.StatusConflict, "the name")
				continue
			}
			wantServed(t, l, replay.Name, 0, r.Rungs(2*i, byte(salt)))
			wantServed(t, l, replay.Name, 1, r.Rungs(2*i+1, byte(salt)))
		}
	}
}

func TestRivalsThatWereCutApartAreBothKeptUnderTheirFullNames(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	names := cutApart(t, r, "goal")
	if names[0] == names[1] || slices.Contains(names, "goal") {
		t.Fatalf("confirmed as %v", names)
	}
	o0, _ := r.StartOrigins()
	waitForSeqs(t, r, "o0", names[1], 0, 1)
	rig.Eventually(t, o0.Ready)
	r.Stop("o0")
	r.Stop("o1")
	r.Start("o0", origin.Run) // from its disk alone
	l := r.StartLink(0, nil)
	for salt, name := range names {
		wantServed(t, l, name, 1, r.Rungs(1, byte(salt)))
	}
	if l.Listing("goal").Kind != 0 {
		t.Error("the short name stands for one of the rivals")
	}
	_, err := r.Client(node.OperatorFolder, "o0").Withdraw(t.Context(), "goal")
	wantRefusal(t, err, http.StatusConflict, "use a full name")
}

func TestAReplayCannotTakeTheNameOfACameraThatIsOffAir(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.Feeds = []venue.Feed{{Name: "bench"}} })
	r.StartOrigins()
	wantRefusal(t, r.Client(node.EncoderFolder).Declare(t.Context(), ingest.Feed{Name: "bench", Length: 1}), http.StatusConflict, "camera")
}

func TestAWithdrawalOutlastsTheOnlyOriginThatHeardIt(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, nil)
	r.StartOrigins()
	l := r.StartLink(0, nil)
	film(t, r, "main", 0, 0)
	for _, name := range []string{"injury", "goal"} {
		cut(t, r, name, "main")
		waitForSaved(t, r, "o1", name)
	}
	wantServed(t, l, "injury", 0, r.Rungs(0, 0))
	injury := l.Ref("injury", 0, 0)
	r.Stop("o1")
	operator := r.Client(node.OperatorFolder)
	if absent := operator.Absent(withdraw(t, operator, "injury")); !slices.Equal(absent, []string{"o1"}) {
		t.Errorf("the operator is warned of %v", absent)
	}
	waitFor(t, "the link has saved the withdrawal", func() bool {
		_, err := os.Stat(filepath.Join(r.Dir("L0"), node.DataFolder, "withdrawals"))
		return err == nil
	})

	// The power fails everywhere, and o0 stays down.
	r.Stop("o0")
	r.Stop("L0")
	l = r.StartLink(0, nil)
	r.Start("o1", origin.Run)
	wantServed(t, l, "goal", 0, r.Rungs(0, 0))
	if _, err := l.Video(t.Context(), injury); err == nil || l.Listing("injury").Kind != 0 {
		t.Error("the link has the replay again")
	}
	waitForSeqs(t, r, "o1", "injury")
}

func TestALinkCannotWithdrawWithoutAnOriginsProof(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	goal := media.Description{Feed: "goal", Take: 1, Kind: media.Replay}
	other := media.Description{Feed: "other", Take: 1, Kind: media.Replay}
	for _, d := range []media.Description{goal, other} {
		rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: d.ID().String(), Length: 1}, 0, r.Rungs(0, 0)))
	}
	forged, borrowed := goal, goal
	forged.Proof, other.Proof = goal.Prove(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), other.Prove(r.Keys("o0").ManifestKey())
	borrowed.Proof = other.Proof
	thief := &relay.Peer{
		Address: r.Venue.Origins[0].Address, TLS: r.Keys("L0").ClientTLS(trust.Origin),
		Connected: func(conn *relay.Conn) func(proto.Message) error {
			for _, d := range []media.Description{forged, borrowed, other} {
				conn.Send(&proto.Recall{Withdrawn: d})
			}
			return func(proto.Message) error { return nil }
		},
		Lost: func() {},
	}
	go thief.Run(t.Context())
	waitForSeqs(t, r, "o0", "other") // the last of the three, whose proof is good
	waitForSeqs(t, r, "o0", "goal", 0)
}

func TestAReplayCanBeWithdrawnWhileTheOnlyOriginThatHasItIsDown(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.Start("o0", origin.Run)
	l := r.StartLink(0, nil)
	film(t, r, "main", 0, 0, "o0")
	name := cut(t, r, "injury", "main", "o0").Name
	wantServed(t, l, "injury", 0, r.Rungs(0, 0))
	r.Stop("o0")
	r.Start("o1", origin.Run)
	operator := r.Client(node.OperatorFolder, "o1")
	_, err := operator.Withdraw(t.Context(), "injury")
	wantRefusal(t, err, http.StatusNotFound, "give its full name")
	if w, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), name); err != nil || !strings.Contains(w.Doubt, "unchecked") {
		t.Fatalf("withdrawn as %+v: %v", w, err)
	}
	waitFor(t, "the link drops it", func() bool { return l.Listing(name).Kind == 0 })
	r.Start("o0", origin.Run)
	waitForSeqs(t, r, "o0", "injury")
}

func TestAFullNameThatNoOriginHasHadIsNotReportedAsWithdrawn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	const mistyped = "injury~000000000001"
	r.Start("o1", origin.Run)
	withdraw(t, r.Client(node.OperatorFolder, "o1"), mistyped)
	r.Start("o0", origin.Run)
	if w, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), mistyped); err != nil || len(w.FullNames) > 0 {
		t.Errorf("withdrawn as %+v: %v", w, err)
	}
}

func TestAShortNameThatMayHaveARivalIsNeverSimplyWithdrawn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.Start("o1", origin.Run)
	film(t, r, "main", 0, 0, "o1")
	name := cut(t, r, "injury", "main", "o1").Name
	operator := r.Client(node.OperatorFolder)
	w, err := operator.Withdraw(t.Context(), "injury")
	if err != nil || !slices.Equal(w.FullNames, []string{name}) || !w.Confirmed || !strings.Contains(w.Doubt, "give its full name") {
		t.Errorf("withdrawn as %+v: %v", w, err)
	}
	_, err = operator.Withdraw(t.Context(), "injury")
	wantRefusal(t, err, http.StatusNotFound, "nothing was withdrawn")
}

func TestTheLaterOfTwoEncodersKeepsTheFeedWhenEveryOriginRestarts(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	earlier, later := ingest.Feed{Name: "main~000000000002"}, ingest.Feed{Name: "main~000000000001"}
	encoders := []*ingest.Client{r.Client(node.EncoderFolder, "o0"), r.Client(node.EncoderFolder, "o1")}
	send := func(seq int, feeds ...ingest.Feed) {
		for _, f := range feeds {
			for _, c := range encoders {
				rig.Must(t, c.Put(t.Context(), f, seq, r.Rungs(seq, 0)))
			}
		}
	}
	send(0, earlier, later)
	r.Stop("o0")
	r.Stop("o1")
	r.StartOrigins()
	l, seq := r.StartLink(0, nil), 0
	rig.Eventually(t, func() error {
		seq++
		send(seq, later, earlier)
		for _, c := range encoders {
			if all, err := c.Feeds(t.Context()); err != nil || all[0].FullName != later.Name {
				return fmt.Errorf("an origin has %v: %w", all, err)
			}
		}
		if l.Listing(earlier.Name).Kind == 0 || l.Listing("main").Take != 1 {
			return fmt.Errorf("the link has take %v", l.Listing("main").Take)
		}
		return nil
	})
}
