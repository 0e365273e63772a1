package cache_test

import (
	"errors"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestALinkIsUnsureOfANameUntilItHasHeardEveryOrigin(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	upload := func(name, to string) {
		r.Launch(to, origin.Run)
		rig.Must(t, r.Client(node.EncoderFolder, to).Put(t.Context(), ingest.Feed{Name: name, Length: 1}, 0, r.Rungs(0, 0)))
	}
	upload("goal", "o1")
	r.Stop("o1")
	l := r.StartLink(0, nil)
	if !l.Unsure("goal") {
		t.Error("it is sure before it has heard any origin")
	}
	upload("foul", "o0")
	if waitListed(t, l, "foul", 0); !l.Unsure("goal") || l.Unsure("foul") {
		t.Errorf("with one origin heard, it is unsure of the other's replay: %v, and of this one's: %v", l.Unsure("goal"), l.Unsure("foul"))
	}
	r.Launch("o1", origin.Run)
	rig.Eventually(t, func() error {
		if l.Unsure("none") {
			return errors.New("it is still unsure")
		}
		return nil
	})
}
