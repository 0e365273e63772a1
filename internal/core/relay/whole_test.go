package relay

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestACameraThatSendsWholeSegmentsSeemsToFilmPartByPart(t *testing.T) {
	r := New(Config{Links: 1, Origins: 1, Ladder: plan.Ladder{800}})
	camera := media.Description{Feed: "main", Take: 1, Kind: media.Live}
	r.Describe(0, "o0", camera)
	for at := media.Position(0); at < 4*media.Parts; at++ {
		now := time.Minute + media.Position(0).Until(at)
		if at.Index() == 0 {
			r.Hear(now, News{ID: camera.ID(), Seq: at.Seq(), Index: media.Parts - 1, Sizes: []int{200_000}})
		}
		r.Advance(now + media.PartTime/2)
		if feed := r.Feed("main"); feed.End != media.PartNumber(at+1) || feed.EndAt != now {
			t.Fatalf("at %v the feed is %+v", now, feed)
		}
	}
}
