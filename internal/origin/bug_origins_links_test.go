package origin_test

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Promise 2. An encoder has broken its rule: it restarted, kept its take, and filmed a seq again, for the origin that had
// missed the first attempt. Whatever a link then gives its phones, it must not be a segment that no origin has ever had.
func TestBugALinkNeverJoinsThePartsOfTwoContents(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D9") {
		return
	}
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
