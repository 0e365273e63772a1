package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func frames(r *rig.Rig, seq, count int) [][]byte {
	return atEveryRung(r, cmaftest.Segment{Start: float64(2 * seq), Frames: count}.Bytes())
}

func TestBugAnUploadOfAnyLengthIsTakenAndOfferedAtThatLength(t *testing.T) {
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

func TestBugARefusedUploadIsNotOfferedByALinkThatStartsLater(t *testing.T) {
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
