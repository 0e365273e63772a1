package viewer

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestAcrossUndatedSeqs(t *testing.T) {
	steady := Dates{{Seq: 0, Filmed: 50_000}}
	gone := Dates{{Seq: 0, Filmed: 50_000}, {Seq: 2, Filmed: media.Undated}}
	back := gone.Merge(Dates{{Seq: 4, Filmed: 70_000}})
	cue := Cue{Take: 1, At: 5 * time.Second}
	if from, to := Across(cue, back, steady, 2), Across(cue, steady, gone, 2); from.Take != 0 || to.Take != 0 {
		t.Errorf("from undated pictures the cue is %+v, and to them %+v", from, to)
	}
	if got := Across(cue, steady, back, 2); got.At != 8*time.Second {
		t.Errorf("the cue is %+v, and not where the camera returned", got)
	}
}
