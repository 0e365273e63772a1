package origin_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// live has a full name, so that every client sends the same take.
var live = ingest.Feed{Name: "main~000000000001"}

// seqsOf is what one origin has published of a feed, and nil if it does not know the feed.
func seqsOf(t *testing.T, c *ingest.Client, feed string) []int {
	t.Helper()
	all, err := c.Feeds(t.Context())
	rig.Must(t, err)
	for _, s := range all {
		if s.Name == feed {
			return s.Seqs
		}
	}
	return nil
}

func waitForSeqs(t *testing.T, r *rig.Rig, name, feed string, want ...int) {
	t.Helper()
	c := r.Client(node.OperatorFolder, name)
	rig.Eventually(t, func() error {
		if got := seqsOf(t, c, feed); !slices.Equal(got, want) || want == nil && got != nil {
			return fmt.Errorf("%s has %v of %s, want %v", name, got, feed, want)
		}
		return nil
	})
}

// wantServed fetches a seq through a link.
func wantServed(t *testing.T, l rig.Link, feed string, seq int, rungs [][]byte) {
	t.Helper()
	for rung, want := range rungs {
		rig.Eventually(t, func() error {
			parts, err := l.Await(t.Context(), l.Ref(feed, seq, plan.Rung(rung)), media.Parts)
			var video []byte
			for _, part := range parts {
				video = append(video, part.Video...)
				if d, ok := l.Describe(feed); ok && part.Length != d.Length {
					t.Errorf("%s has length %d, and is signed with length %d", feed, d.Length, part.Length)
				}
			}
			if err == nil && !bytes.Equal(video, want) {
				t.Errorf("%s/%d/%d has other bytes", feed, seq, rung)
			}
			return err
		})
	}
}

func withdraw(t *testing.T, c *ingest.Client, name string) (savedOn []string) {
	t.Helper()
	w, err := c.Withdraw(t.Context(), name)
	rig.Must(t, err)
	return w.SavedOn
}

func wantRefusal(t *testing.T, err error, status int, words string) {
	t.Helper()
	if refusal, ok := errors.AsType[*ingest.Refusal](err); !ok || refusal.Status != status || !strings.Contains(refusal.Reason, words) {
		t.Errorf("got %v, want a %d that says %q", err, status, words)
	}
}

func TestBadSegmentsAreRefusedAndTheFeedGoesOn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.Start("o0", origin.Run)
	encoder, l := r.Client(node.EncoderFolder, "o0"), r.StartLink(0, nil)
	video := ingest.Feed{Name: live.Name, Inits: slices.Repeat([][]byte{cmaftest.Header()}, 3)}
	good := func(seq int) [][]byte {
		return slices.Repeat([][]byte{cmaftest.Segment{Start: 2 * float64(seq)}.Bytes()}, 3)
	}
	inParts := func(seq int) [][]byte {
		return slices.Repeat([][]byte{slices.Concat(chunks(t, good(seq)[0], seq)...)}, 3)
	}
	for seq, c := range []struct {
		top    []byte
		status int
		words  string
	}{
		{[]byte("not video"), http.StatusUnprocessableEntity, "malformed"},
		{good(1)[0][:500], http.StatusUnprocessableEntity, "malformed"},
		{[]byte{}, http.StatusUnprocessableEntity, "empty"},
		{cmaftest.Segment{Start: 7}.Bytes(), http.StatusUnprocessableEntity, "must run from 6.0 s"},
		{cmaftest.Segment{Start: 8, Frames: 45}.Bytes(), http.StatusUnprocessableEntity, "for 1.500 s"},
		{cmaftest.Segment{Start: 10, NoKeyFrame: true}.Bytes(), http.StatusUnprocessableEntity, "key frame"},
		{cmaftest.Segment{Start: 12.04}.Bytes(), http.StatusUnprocessableEntity, "misaligned rungs"},
		{make([]byte, 2<<20), http.StatusRequestEntityTooLarge, "oversized"},
	} {
		wantRefusal(t, encoder.Put(t.Context(), video, seq, append(good(seq)[:2], c.top)), c.status, c.words)
		if slices.Contains(seqsOf(t, encoder, "main"), seq) {
			t.Errorf("seq %d was published without its top rung", seq)
		}
		rig.Must(t, encoder.Put(t.Context(), video, seq, good(seq)))
		wantServed(t, l, "main", seq, inParts(seq))
	}
	other := cmaftest.Segment{Start: 14, Fill: 1}.Bytes()
	wantRefusal(t, encoder.Put(t.Context(), video, 7, append(good(7)[:2], other)), http.StatusConflict, "other bytes")
	rig.Must(t, encoder.Put(t.Context(), video, 7, good(7)))
	wantRefusal(t, encoder.Put(t.Context(), video, 70_000, good(70_000)), http.StatusConflict, "far from")
	wantRefusal(t, encoder.Declare(t.Context(), live), http.StatusConflict, "other headers")
	wantRefusal(t, encoder.Declare(t.Context(), ingest.Feed{Name: "x", Inits: good(0)}), http.StatusUnprocessableEntity, "malformed header")
	wantRefusal(t, encoder.Declare(t.Context(), ingest.Feed{Name: "../x"}), http.StatusBadRequest, "the name")
	wantRefusal(t, encoder.Put(t.Context(), ingest.Feed{Name: "goal", Length: 2}, 2, good(2)), http.StatusConflict, "no seq 2")
	wantServed(t, l, "main", 7, inParts(7))
}

func TestEachCallNeedsItsRole(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	wantRefusal(t, r.Client("L0").Put(t.Context(), live, 0, r.Rungs(0, 0)), http.StatusForbidden, "role")
	wantRefusal(t, r.Client("L0").PutParts(t.Context(), live, 0, r.Parts(0, 0), 1), http.StatusForbidden, "role")
	wantRefusal(t, r.Client(node.OperatorFolder).Declare(t.Context(), live), http.StatusForbidden, "role")
	_, err := r.Client(node.EncoderFolder).Withdraw(t.Context(), "main")
	wantRefusal(t, err, http.StatusForbidden, "role")
	_, err = r.Client("L0").Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 2, FirstSeq: new(0)})
	wantRefusal(t, err, http.StatusForbidden, "role")
}

func TestTheWindowAndTheReplaysAreBounded(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.WindowSeconds, v.MaxReplays = 8, 2 })
	r.StartOrigins()
	encoder := r.Client(node.EncoderFolder, "o0")
	for seq := range 10 {
		rig.Must(t, encoder.Put(t.Context(), live, seq, r.Rungs(seq, 0)))
	}
	waitForSeqs(t, r, "o0", "main", 6, 7, 8, 9)
	wantRefusal(t, encoder.Put(t.Context(), live, 2, r.Rungs(2, 1)), http.StatusConflict, "goes on at seq 10")
	for _, name := range []string{"a", "b", "c"} {
		_, err := encoder.Cut(t.Context(), ingest.Cut{Name: name, Feed: "main", Seconds: 3})
		rig.Must(t, err)
	}
	waitForSeqs(t, r, "o0", "a")
	waitForSeqs(t, r, "o0", "b", 0, 1)
	rig.Eventually(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(r.Dir("o0"), node.DataFolder, "*@*")); len(files) != 4 {
			return fmt.Errorf("the disk holds %v", files)
		}
		return nil
	})
	_, err := encoder.Cut(t.Context(), ingest.Cut{Name: "a", Feed: "main", Seconds: 2})
	wantRefusal(t, err, http.StatusConflict, "taken")
}

func TestUploadsThatAreGivenUpCannotFillTheDiskWhileAnOriginIsAway(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.MaxReplays = 1 })
	r.Start("o0", origin.Run)
	encoder := r.Client(node.EncoderFolder, "o0")
	upload := func(name string, seq int) error {
		return encoder.Put(t.Context(), ingest.Feed{Name: name, Length: 2}, seq, r.Rungs(seq, 0))
	}
	rig.Must(t, errors.Join(upload("a", 0), upload("b", 0)))
	wantRefusal(t, upload("c", 0), http.StatusInsufficientStorage, "unfinished replays")
	wantRefusal(t, encoder.Declare(t.Context(), ingest.Feed{Name: "d", Length: 1}), http.StatusInsufficientStorage, "unfinished replays")
	rig.Must(t, upload("b", 1))
}

func TestACutIsMadeHoweverManyUploadsAreUnfinished(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.MaxReplays = 1 })
	r.Start("o0", origin.Run)
	for _, name := range []string{"a", "b"} {
		rig.Must(t, r.Client(node.EncoderFolder, "o0").Declare(t.Context(), ingest.Feed{Name: name, Length: 2}))
	}
	film(t, r, "main", 0, 0, "o0")
	cut(t, r, "goal", "main", "o0")
}

func TestMemoryAndDiskAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.WindowMB, v.ReplaysMB = 1, 1 }) // eight seqs of 130 kB
	r.StartOrigins()
	encoder := r.Client(node.EncoderFolder, "o0")
	for seq := range 10 {
		rig.Must(t, encoder.Put(t.Context(), live, seq, r.Rungs(seq, 0)))
	}
	waitForSeqs(t, r, "o0", "main", 2, 3, 4, 5, 6, 7, 8, 9)
	for _, name := range []string{"a", "b", "c"} {
		_, err := encoder.Cut(t.Context(), ingest.Cut{Name: name, Feed: "main", Seconds: 6})
		rig.Must(t, err)
	}
	waitForSeqs(t, r, "o0", "a")
	waitForSeqs(t, r, "o0", "b", 0, 1, 2)
	rig.Must(t, encoder.Declare(t.Context(), ingest.Feed{Name: "second"}))
	waitForSeqs(t, r, "o0", "main", 6, 7, 8, 9)
}

func TestAnOriginCatchesUpWhateverItsDiskHolds(t *testing.T) {
	for _, disk := range []string{"kept", "empty", "damaged"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			r.StartOrigins()
			encoder, operator := r.Client(node.EncoderFolder), r.Client(node.OperatorFolder)
			rig.Must(t, encoder.Put(t.Context(), live, 0, r.Rungs(0, 0)))
			waitForSeqs(t, r, "o0", "main", 0)
			waitForSeqs(t, r, "o1", "main", 0)
			for _, name := range []string{"before", "regretted"} {
				for _, o := range []string{"o0", "o1"} {
					_, err := r.Client(node.OperatorFolder, o).Cut(t.Context(), ingest.Cut{Name: name, Feed: "main", Seconds: 2, FirstSeq: new(0)})
					rig.Must(t, err)
				}
			}
			r.Stop("o1")
			rig.Must(t, encoder.Put(t.Context(), live, 1, r.Rungs(1, 0)))
			rig.Must(t, encoder.Put(t.Context(), ingest.Feed{Name: "during", Length: 1}, 0, r.Rungs(0, 9)))
			withdraw(t, operator, "regretted")
			encoder.Close() // so that only the other origin can tell o1 what it missed
			operator.Close()
			switch file := r.ReplayFile("o1", "before@0"); disk {
			case "empty":
				r.Wipe("o1")
			case "damaged":
				rig.Must(t, os.Truncate(file, 20))
			}

			r.Start("o1", origin.Run)
			wantRefusal(t, r.Client(node.EncoderFolder, "o1").Put(t.Context(), live, 1, r.Rungs(1, 5)), http.StatusConflict, "other bytes")
			waitForSeqs(t, r, "o1", "main", 0, 1)
			waitForSeqs(t, r, "o1", "before", 0)
			waitForSeqs(t, r, "o1", "during", 0)
			waitForSeqs(t, r, "o1", "regretted")
			waitForSeqs(t, r, "o0", "regretted")
			r.Stop("o0")
			l := r.StartLink(0, nil)
			wantServed(t, l, "main", 1, r.Rungs(1, 0))
			wantServed(t, l, "before", 0, r.Rungs(0, 0))
			wantServed(t, l, "during", 0, r.Rungs(0, 9))
		})
	}
}

func TestBytesThatRotOnDiskAreCopiedAgain(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	for _, o := range []string{"o0", "o1"} {
		rig.Must(t, r.Client(node.EncoderFolder, o).Put(t.Context(), ingest.Feed{Name: "goal~000000000001", Length: 1}, 0, r.Rungs(0, 0)))
	}
	r.Stop("o1")
	file := r.ReplayFile("o1", "goal@0")
	saved, err := os.ReadFile(file)
	rig.Must(t, err)
	saved[len(saved)-1]++
	rig.Must(t, os.WriteFile(file, saved, 0o600))
	r.Start("o1", origin.Run)
	r.Venue.Origins = r.Venue.Origins[1:] // the link can ask only o1
	wantServed(t, r.StartLink(0, nil), "goal", 0, r.Rungs(0, 0))
}

func TestAnOriginThatWakesLateCutsTheSameReplay(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	for seq := range 3 {
		rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), live, seq, r.Rungs(seq, 0)))
	}
	waitForSeqs(t, r, "o0", "main", 0, 1, 2)
	r.Gates["o1"].Shut()
	replay, err := r.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 4})
	if err != nil || replay.FirstSeq != 1 || !slices.Equal(replay.SavedOn, []string{"o0"}) {
		t.Fatalf("cut %+v: %v", replay, err)
	}
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), live, 3, r.Rungs(3, 0)))
	r.Gates["o1"].Open()
	waitForSeqs(t, r, "o1", "goal", 0, 1)
	r.Stop("o0")
	wantServed(t, r.StartLink(0, nil), "goal", 0, r.Rungs(1, 0))
}

// docs/operating.md lets a venue change its ladder, and warns only that older replays may no longer play.
func TestReplaysOfAnEarlierLadderKeepTheirNamesAndExpire(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { oneOrigin(v); v.MaxReplays = 1 })
	upload := func(name string) error {
		rungs := len(r.Venue.Ladder)
		feed := ingest.Feed{Name: name, Length: 1, Inits: slices.Repeat([][]byte{cmaftest.Header()}, rungs)}
		return r.Client(node.EncoderFolder).Put(t.Context(), feed, 0, slices.Repeat([][]byte{cmaftest.Segment{}.Bytes()}, rungs))
	}
	r.Start("o0", origin.Run)
	rig.Must(t, upload("goal"))
	r.Stop("o0")
	file := r.ReplayFile("o0", "goal@0")

	r.Venue.Ladder = r.Venue.Ladder[:2]
	r.Launch("o0", origin.Run)
	rig.Must(t, errors.Join(upload("second"), upload("third")))
	if err := originsWithin(5*time.Second, func() error {
		if _, err := os.Stat(file); err == nil {
			return errors.New("max_replays is 1, two newer replays were saved, and the old one is still on the disk")
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
	if upload("goal") == nil {
		t.Error("the settled name goal was given to a second replay")
	}
}

// journal/promise-list.md: "An origin keeps within window_mb". It takes segments of up to three times their nominal size.
func TestTheWindowKeepsWithinWindowMBThoughSegmentsAreLarge(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { oneOrigin(v); v.WindowMB = 2 })
	r.Start("o0", origin.Run)
	encoder, seqBytes := r.Client(node.EncoderFolder), 0
	var rungs [][]byte
	for _, nominal := range r.Rungs(0, 0) {
		rungs, seqBytes = append(rungs, slices.Concat(nominal, nominal)), seqBytes+2*len(nominal)
	}
	for seq := range 20 {
		rig.Must(t, encoder.Put(t.Context(), live, seq, rungs))
	}
	if err := originsWithin(2*time.Second, func() error {
		if held := len(seqsOf(t, encoder, "main")) * seqBytes; held > r.Venue.WindowMB<<20 {
			return fmt.Errorf("window_mb is %d, and the window holds %d bytes", r.Venue.WindowMB, held)
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}
