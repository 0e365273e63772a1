package mobile

import (
	"context"
	"encoding/json"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Listener is told of changes, one at a time, and not on the main thread. It may call the Client, also to close it.
type Listener interface {
	// OnFeeds gets the cameras and the 30 newest replays, as Feeds has them: at the start, and at each new replay, withdrawal or blackout.
	OnFeeds(json string)
	// OnProblem gets the Problem once that has lasted for a second, and the empty string when it is over.
	OnProblem(text string)
	// OnBitrate gets the kbit/s that go to the player, or 0 when nothing does.
	OnBitrate(kbps int32)
}

// lasting is how many looks a problem must outlast. A change of edge takes less.
const lasting = 2

func (c *Client) tell(ctx context.Context, listener Listener) {
	lists := make(chan string)
	go c.gateway.FollowFeeds(ctx, func(feeds []discovery.Feed) {
		text, _ := json.Marshal(append([]discovery.Feed{}, feeds...)) // it was read from JSON
		select {
		case lists <- string(text):
		case <-ctx.Done():
		}
	})
	var feeds, problem string
	var kbps plan.Kbps
	for looks := 0; sleep.For(ctx, plan.Slot); {
		select {
		case now := <-lists:
			if now != feeds {
				feeds = now
				listener.OnFeeds(feeds)
			}
		default:
		}
		now := c.gateway.Problem()
		if looks++; now == "" {
			looks = 0
		}
		if ctx.Err() == nil && now != problem && (now == "" || looks > lasting) {
			problem = now
			listener.OnProblem(problem)
		}
		if now := c.gateway.Kbps(); ctx.Err() == nil && now != kbps {
			kbps = now
			listener.OnBitrate(int32(kbps))
		}
	}
}
