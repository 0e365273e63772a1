package camera

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func onePart() *footage {
	return &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
}

// A reload starts a feed again, with the same client and the same headers.
func TestBugEachSenderHasATakeOfItsOwn(t *testing.T) {
	r := publishing(t)
	client, last := r.Client(node.EncoderFolder), ""
	for range 2 {
		s := startSender(t.Context(), client, ingest.Feed{Name: "main"})
		for range media.Parts {
			rig.Must(t, s.send(onePart(), time.Now()))
		}
		s.stop()
		rig.Eventually(t, func() error {
			feeds, err := client.Feeds(t.Context())
			i := slices.IndexFunc(feeds, func(f ingest.Status) bool { return f.Name == "main" && f.FullName != last })
			if i < 0 {
				return fmt.Errorf("no new take is among %+v: %w", feeds, err)
			}
			last = feeds[i].FullName
			return nil
		})
	}
}
