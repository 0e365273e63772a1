package directory

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestAReplayThatIsListedBackwardsIsNotMovedAtEachSeq(t *testing.T) {
	const length = 2048
	backwards, random := make([]int, length), rand.New(rand.NewPCG(1, 2))
	for i := range backwards {
		backwards[i] = length - 1 - i
	}
	nearly := slices.Clone(backwards)
	for range length / 10 {
		i := random.IntN(length - 1)
		nearly[i], nearly[i+1] = nearly[i+1], nearly[i]
	}
	for name, order := range map[string][]int{"backwards": backwards, "nearly": nearly, "shuffled": random.Perm(length)} {
		d, id := New(), media.ID{Feed: "match", Take: 1}
		d.Describe(time.Time{}, "o0", media.Description{Feed: id.Feed, Take: id.Take, Kind: media.Replay, Length: length})
		take, moves := d.Take(id), 0
		var last *media.Announcement
		for _, seq := range order {
			d.Announce(time.Time{}, media.Announcement{ID: id, Seq: seq, Sizes: []int{1}, Digests: make([]media.Digest, 1)})
			if now := &take.Entries[len(take.Entries)-1]; now != last {
				last, moves = now, moves+1
			}
		}
		for seq := range length {
			if take.Entries[seq].Seq != seq {
				t.Fatalf("%s: entry %d is seq %d", name, seq, take.Entries[seq].Seq)
			}
		}
		if name == "backwards" && moves > 20 {
			t.Errorf("its entries were moved %d times", moves)
		}
	}
}
