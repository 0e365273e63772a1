package hlsserver

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

type oneReplay struct {
	*model
	listings int
}

func (*oneReplay) Describe(string) (media.Description, bool) {
	return media.Description{Kind: media.Replay}, true
}

func (r *oneReplay) Listing(string) media.Listing {
	r.listings++
	return media.Listing{Kind: media.Replay}
}

func TestNewsOfAReplaysSeqDoesNotHaveAllOfItListed(t *testing.T) {
	r := &oneReplay{model: &model{}}
	if New(r, r, plan.Ladder{800}).Published("match"); r.listings > 0 {
		t.Errorf("it was listed %d times", r.listings)
	}
}
