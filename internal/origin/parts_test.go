package origin_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// none is the part that ends a seq short.
var none = make(ingest.Part, 3)

// chunks cuts a test segment into parts.
func chunks(t *testing.T, segment []byte, seq int) [][]byte {
	header, err := cmaf.ParseHeader(cmaftest.Header())
	rig.Must(t, err)
	parts, err := header.Split(segment, seq)
	rig.Must(t, err)
	return parts
}

// wantParts fetches a seq's first parts through a link.
func wantParts(t *testing.T, l rig.Link, feed string, seq int, want []ingest.Part) {
	t.Helper()
	for rung := range plan.Rung(3) {
		rig.Eventually(t, func() error {
			got, err := l.Await(t.Context(), l.Ref(feed, seq, rung), len(want))
			for index := 0; err == nil && index < len(want); index++ {
				if !bytes.Equal(got[index].Video, want[index][rung]) {
					t.Errorf("%s/%d/%d: part %d has other bytes", feed, seq, rung, index)
				}
			}
			return err
		})
	}
}

func TestEachPartIsPublishedAndRecordedAtOnce(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	encoder, l, parts := r.Client(node.EncoderFolder), r.StartLink(0, nil), r.Parts(7, 0)
	for index := range parts {
		rig.Must(t, encoder.PutParts(t.Context(), live, 7, parts[:index+1], index))
		wantParts(t, l, "main", 7, parts[:index+1])
		waitFor(t, "the link has heard of it", func() bool { return l.Feed("main").End == media.Usual.At(7, index+1) })
	}
	wantServed(t, l, "main", 7, r.Rungs(7, 0))
	r.Stop("o0")
	files, _ := filepath.Glob(filepath.Join(r.Records(), "o0*"))
	records, err := os.ReadFile(files[0])
	if got := fmt.Sprint(bytes.Count(records, []byte(`"part":`)), bytes.Count(records, []byte(`"published"`))); err != nil || got != "27 3" {
		t.Errorf("it recorded %s parts and segments: %v", got, err)
	}
}

func TestAnOriginThatMissedPartsIsSentThemAgain(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	encoder, parts := r.Client(node.EncoderFolder), r.Parts(0, 0)
	rig.Must(t, encoder.PutParts(t.Context(), live, 0, parts[:1], 0))
	rig.Must(t, encoder.PutParts(t.Context(), live, 0, parts[:4], 3))
	wantParts(t, r.StartLink(0, nil), "main", 0, parts[:4])
	r.Stop("L0")
	r.Stop("o0")
	r.Start("o0", origin.Run)
	rig.Must(t, encoder.PutParts(t.Context(), live, 0, parts[:5], 4))
	wantParts(t, r.StartLink(0, nil), "main", 0, parts[:5])
}

func TestASegmentEndsShortAndTheFeedAndItsReplaysGoOn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	encoder, l, parts := r.Client(node.EncoderFolder, "o0"), r.StartLink(0, nil), r.Parts(0, 0)
	short := slices.Concat(parts[:3], slices.Repeat([]ingest.Part{none}, 7))
	rig.Must(t, encoder.PutParts(t.Context(), live, 0, parts[:3], 0))
	wantParts(t, l, "main", 0, parts[:3])
	rig.Must(t, encoder.PutParts(t.Context(), live, 0, short[:4], 3))
	wantRefusal(t, encoder.PutParts(t.Context(), live, 0, parts[:4], 3), http.StatusConflict, "other bytes")
	rig.Must(t, encoder.PutParts(t.Context(), live, 1, r.Parts(1, 0), 0))
	cut(t, r, "goal", "main", "o0")
	for _, feed := range []string{"main", "goal"} {
		wantParts(t, l, feed, 0, short)
		wantParts(t, l, feed, 1, r.Parts(1, 0))
		waitFor(t, "it is listed as short", func() bool { e := l.Listing(feed).Entries[0]; return e.Parts == 3 && !e.Open })
	}
}

// An origin that is cut off from the camera must not sign "no bytes" for a part that the other has.
func TestOnlyTheEncoderEndsASegmentShort(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	o0, o1, parts := r.Client(node.EncoderFolder, "o0"), r.Client(node.EncoderFolder, "o1"), r.Parts(0, 0)
	rig.Must(t, o1.PutParts(t.Context(), live, 0, parts[:3], 0))
	rig.Must(t, o1.PutParts(t.Context(), live, 1, r.Parts(1, 0), 0))
	rig.Must(t, o0.PutParts(t.Context(), live, 0, parts, 0))
	waitForSeqs(t, r, "o1", "main", 0, 1)
	r.Stop("o0")
	wantParts(t, r.StartLink(0, nil), "main", 0, parts)
}

// A phone joins slices that came from either origin, so both must sign the same headers.
func TestAReplayKeepsItsPartsOnDiskAndInACopy(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	goal, parts := ingest.Feed{Name: "goal~000000000001", Length: 1}, r.Parts(0, 0)
	encoder := r.Client(node.EncoderFolder, "o0")
	wantRefusal(t, encoder.PutParts(t.Context(), goal, 0, parts[:9], 0), http.StatusBadRequest, "at once")
	rig.Must(t, encoder.PutParts(t.Context(), goal, 0, parts, 0))
	waitForSaved(t, r, "o1", "goal")
	r.Stop("o0")
	r.Stop("o1")
	var signed [][]*media.Part
	for _, o := range []string{"o0", "o1"} {
		r.Start(o, origin.Run)
		l := r.StartLink(0, nil)
		wantParts(t, l, goal.Name, 0, parts)
		got, _ := l.Await(t.Context(), l.Ref(goal.Name, 0, 2), media.Parts)
		signed = append(signed, got)
		r.Stop("L0")
		r.Stop(o)
	}
	if !reflect.DeepEqual(signed[0], signed[1]) {
		t.Error("the origins sign different parts")
	}
}

func TestBadPartsAreRefusedAndTheFeedGoesOn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	encoder, l := r.Client(node.EncoderFolder), r.StartLink(0, nil)
	video := ingest.Feed{Name: live.Name, Inits: slices.Repeat([][]byte{cmaftest.Header()}, 3)}
	top := func(s cmaftest.Segment, index int) []byte { return chunks(t, s.Bytes(), 0)[index] }
	var good []ingest.Part
	for _, chunk := range chunks(t, cmaftest.Segment{}.Bytes(), 0) {
		good = append(good, ingest.Part{chunk, chunk, chunk})
	}
	try := func(index int, top []byte, status int, words string) {
		t.Helper()
		parts := append(good[:index:index], ingest.Part{good[index][0], good[index][1], top})
		wantRefusal(t, encoder.PutParts(t.Context(), video, 0, parts, index), status, words)
	}
	wantRefusal(t, encoder.PutParts(t.Context(), video, 0, []ingest.Part{none}, 0), http.StatusUnprocessableEntity, "empty")
	try(0, top(cmaftest.Segment{NoKeyFrame: true}, 0), http.StatusUnprocessableEntity, "key frame")
	rig.Must(t, encoder.PutParts(t.Context(), video, 0, good[:2], 0))
	try(1, top(cmaftest.Segment{Fill: 1}, 1), http.StatusConflict, "other bytes")
	try(2, []byte("not video"), http.StatusUnprocessableEntity, "malformed")
	try(2, good[3][0], http.StatusUnprocessableEntity, "must run from 0.4 s")
	try(2, top(cmaftest.Segment{Start: 0.02}, 2), http.StatusUnprocessableEntity, "misaligned rungs")
	try(2, nil, http.StatusUnprocessableEntity, "end at the same part")
	try(2, make([]byte, 400_000), http.StatusRequestEntityTooLarge, "oversized")
	wantRefusal(t, encoder.PutParts(t.Context(), video, 0, []ingest.Part{good[0], good[1], none, good[3]}, 2), http.StatusUnprocessableEntity, "follows a part with no bytes")
	odd := ingest.Part{{1}, {2}, {3}}
	wantRefusal(t, encoder.PutParts(t.Context(), ingest.Feed{Name: "odd"}, 0, []ingest.Part{odd, odd}, 0), http.StatusUnprocessableEntity, "multiple of 64")
	rig.Must(t, encoder.PutParts(t.Context(), video, 0, good, 2))
	wantParts(t, l, "main", 0, good)
	try(1, top(cmaftest.Segment{Fill: 1}, 1), http.StatusConflict, "other bytes")
}

// Promise 2. An encoder has broken its rule: it restarted, kept its take, and filmed a seq again, for the origin that had
// missed the first attempt. Whatever a link then gives its phones, it must not be a segment that no origin has ever had.
func TestALinkNeverJoinsThePartsOfTwoContents(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l, first := r.StartLink(0, nil), r.Parts(0, 1)[:5]
	rig.Must(t, r.Client(node.EncoderFolder, "o0").PutParts(t.Context(), live, 0, first, 0))
	wantParts(t, l, "main", 0, first)
	if r.Client(node.EncoderFolder, "o1").PutParts(t.Context(), live, 0, r.Parts(0, 2), 0) != nil {
		return // to refuse it is as good
	}

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	parts, _ := l.Await(ctx, l.Ref("main", 0, 0), media.Parts) // it may give the segment up
	sum := sha256.New()
	for _, part := range parts {
		if sum.Write(part.Video); media.Digest(sum.Sum(nil)) != part.Digest {
			t.Fatalf("part %d does not continue the parts before it", part.Index)
		}
	}
}
