package origin_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func frames(r *rig.Rig, seq, count int) [][]byte {
	return atEveryRung(r, cmaftest.Segment{Start: float64(2 * seq), Frames: count}.Bytes())
}

func TestAnUploadOfAnyLengthIsTakenAndOfferedAtThatLength(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	c, lengths := r.Client(node.EncoderFolder, "o0"), map[string]time.Duration{}
	for _, last := range []int{1, 2, 6, 7, 30, 59, 60} {
		feed := ingest.Feed{Name: fmt.Sprint("clip", last), Length: 2, Inits: atEveryRung(r, cmaftest.Header())}
		rig.Must(t, c.Put(t.Context(), feed, 0, frames(r, 0, 60)))
		if last == 2 { // as a part
			rig.Must(t, c.PutParts(t.Context(), feed, 1, []ingest.Part{frames(r, 1, last), atEveryRung(r, nil)}, 0))
		} else {
			rig.Must(t, c.Put(t.Context(), feed, 1, frames(r, 1, last)))
		}
		lengths[feed.Name] = (time.Duration(60+last) * time.Second / 30).Round(time.Millisecond)
	}
	for name := range lengths {
		waitForSaved(t, r, "o1", name)
	}
	r.Stop("o0")
	r.Stop("o1")
	r.Start("o1", origin.Run) // which has only its copies
	l := r.StartLink(0, nil)
	waitFor(t, "the link has heard all", l.Informed)
	for name, want := range lengths {
		if d, _ := l.Describe(name); d.Duration() != want || d.Broken {
			t.Errorf("%s is %v long, and is described as %+v", name, want, d.Shot)
		}
	}
}

func TestARefusedUploadIsNotOfferedByALinkThatStartsLater(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c, feed := r.Client(node.EncoderFolder), ingest.Feed{Name: "clip", Length: 2, Inits: atEveryRung(r, cmaftest.Header())}
	wantRefusal(t, c.Put(t.Context(), feed, 0, frames(r, 0, 30)), http.StatusUnprocessableEntity, "must run from 0.0 s for 2.0 s")
	l := r.StartLink(0, nil)
	waitFor(t, "the link has heard all", l.Informed)
	if d, _ := l.Describe("clip"); !d.Broken {
		t.Error("it is offered")
	}
	rig.Must(t, c.Put(t.Context(), feed, 0, frames(r, 0, 60)))
	uneven := append(frames(r, 1, 30)[1:], frames(r, 1, 12)[0])
	wantRefusal(t, c.Put(t.Context(), feed, 1, uneven), http.StatusUnprocessableEntity, "end at the same part")
	rig.Must(t, c.Put(t.Context(), feed, 1, frames(r, 1, 30)))
	waitFor(t, "it is offered again", func() bool { d, _ := l.Describe("clip"); return !d.Broken && d.Duration() == 3*time.Second })
}

func TestAnUploadIsWholeOnEveryOriginThatItNamesThoughOneFails(t *testing.T) {
	for name, returns := range map[string]bool{"for good": false, "and returns with an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			r.StartOrigins()
			var fail sync.Once
			savedOn, err := r.Client(node.OperatorFolder).Upload(t.Context(), ingest.Upload{
				Feed: ingest.Feed{Name: "clip~000000000001", Length: 5}, Progress: func(int) {},
				Seq: func(seq int) ([]ingest.Part, error) {
					if seq == 2 {
						fail.Do(func() {
							if r.Stop("o0"); returns {
								r.Wipe("o0")
								r.Start("o0", origin.Run)
							}
						})
					}
					return r.Parts(seq, 0), nil
				},
			})
			if err != nil || !slices.Contains(savedOn, "o1") || slices.Contains(savedOn, "o0") != returns {
				t.Fatalf("it is saved on %v: %v", savedOn, err)
			}
			if found, err := r.Client(node.OperatorFolder).Find(t.Context(), "clip"); !slices.Equal(found.SavedOn, savedOn) {
				t.Errorf("the origins have %+v: %v", found, err)
			}
		})
	}
}

func TestAReplayOfHoursReachesTheLinks(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	const last = media.MaxLength - 1
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: "match", Length: last + 1}, last, r.Rungs(last, 0)))
	wantServed(t, r.StartLink(0, nil), "match", last, r.Rungs(last, 0))
}

func TestAnOperatorCannotFeedACameraOrGiveFansAnyFileForAPicture(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	operator, camera := r.Client(node.OperatorFolder), ingest.Feed{Name: "main~000000000001"}
	rig.Must(t, r.Client(node.EncoderFolder, "o0").PutParts(t.Context(), camera, 0, r.Parts(0, 0)[:1], 0))
	wantRefusal(t, operator.PutParts(t.Context(), camera, 0, r.Parts(0, 0)[:2], 1), http.StatusForbidden, "role")
	wantRefusal(t, operator.Declare(t.Context(), ingest.Feed{Name: "clip", Length: 1, Picture: []byte("<script>")}), http.StatusBadRequest, "JPEG")
	_, err := r.Client(node.OperatorFolder, "o0").WithdrawReplay(t.Context(), "main")
	wantRefusal(t, err, http.StatusConflict, "is a camera")
}
