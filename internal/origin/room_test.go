package origin_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAnUploadIsHeldToItsRoomInRealBytes(t *testing.T) {
	for _, whenWhole := range []bool{true, false} {
		t.Run(fmt.Sprint("when_whole=", whenWhole), func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 0, func(v *venue.Venue) { oneOrigin(v); v.ReplaysMB = 4 })
			r.Start("o0", origin.Run)
			c := r.Client(node.EncoderFolder)
			goals := []string{"a~000000000001", "b~000000000001"}
			for _, name := range goals {
				rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: name, Length: 1}, 0, r.Rungs(0, 0)))
			}
			var heavy [][]byte
			for _, kbps := range r.Venue.Ladder {
				heavy = append(heavy, make([]byte, 2*kbps.Bytes(plan.SegmentTime)))
			}
			film := ingest.Feed{Name: "film~000000000001", Length: 3 << 20 / r.Venue.Window().SeqBytes(), WhenWhole: whenWhole}
			var err error
			for seq := 0; seq < film.Length && err == nil; seq++ {
				err = c.Put(t.Context(), film, seq, heavy)
			}
			wantRefusal(t, err, http.StatusInsufficientStorage, "has room for")
			wantReplays(t, r, append(goals, film.Name)...)
		})
	}
}

func TestLightReplaysLeaveTheirRoomFree(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, func(v *venue.Venue) { oneOrigin(v); v.ReplaysMB = 4 })
	r.Start("o0", origin.Run)
	c, length := r.Client(node.EncoderFolder), 3<<20/r.Venue.Window().SeqBytes()
	for seq := range length {
		rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: "still", Length: length}, seq, atEveryRung(r, make([]byte, 640))))
	}
	rig.Must(t, c.Declare(t.Context(), ingest.Feed{Name: "film", Length: length, WhenWhole: true}))
}

func TestAnUploadMayLeapOverAnHourAhead(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	c := r.Client(node.EncoderFolder)
	for _, seq := range []int{0, 1900} {
		rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: "match", Length: 2000}, seq, r.Rungs(seq, 0)))
	}
}

func TestARefusedPartDoesNotShortenAnUpload(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	c, feed := r.Client(node.EncoderFolder), ingest.Feed{Name: "clip", Length: 1, Inits: atEveryRung(r, cmaftest.Header())}
	wantRefusal(t, c.PutParts(t.Context(), feed, 0, []ingest.Part{frames(r, 0, 6)}, 0), http.StatusBadRequest, "must come at once")
	rig.Must(t, c.Put(t.Context(), feed, 0, frames(r, 0, 60)))
	if found, err := c.Find(t.Context(), "clip"); found.LengthMs != 2000 {
		t.Errorf("it is %d ms long: %v", found.LengthMs, err)
	}
}
