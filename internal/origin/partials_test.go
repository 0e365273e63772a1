package origin

import (
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAnEncoderIsToldOfRungsThatWereDropped(t *testing.T) {
	var ps partials
	now := time.Now()
	add := func(rung plan.Rung) ([]*media.Segment, error) {
		header := media.Header{Ref: media.Ref{Feed: "clip", Take: 1, Rung: rung}}
		return ps.add(now, &media.Segment{Parts: []*media.Part{{Header: header}}}, 0, media.TracksOf(0, 1))
	}
	_, _ = add(0)
	now = now.Add(partialTime + time.Second)
	ps.expire(now)
	if _, err := add(1); httpStatus(err) != http.StatusPreconditionFailed {
		t.Errorf("the last rung is answered with %v", err)
	}
	_, _ = add(0)
	if rungs, err := add(1); len(rungs) != 2 {
		t.Errorf("sent again, it has %d rungs: %v", len(rungs), err)
	}
}
