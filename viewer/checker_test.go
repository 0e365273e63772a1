package viewer

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestAPartThatAnotherViewerHasHashedIsCheckedAsStrictly(t *testing.T) {
	countViewers(2)
	defer countViewers(-2)
	video := make([]byte, 1000)
	_, _ = rand.Read(video)
	h := media.NewDescriber(media.Header{Ref: media.Ref{Feed: "main", Take: 1}}).Next(video)
	altered := bytes.Clone(video)
	altered[999]++
	for _, when := range []string{"before", "after"} {
		for name, runs := range map[string][][]byte{
			"altered": {altered[:10], altered[10:]}, "short": {video[:999]}, "long": {video, {0}}, "out of order": {video[10:], video[:10]},
		} {
			if (checker{}).Matches(&h, runs) {
				t.Errorf("%s the right bytes, some that are %s matched", when, name)
			}
		}
		right := bytes.Clone(video)
		if !(checker{}).Matches(&h, [][]byte{right[:300], right[300:]}) {
			t.Error("the right bytes did not match")
		}
		copy(right, altered) // as when its buffer is used again
	}
}
