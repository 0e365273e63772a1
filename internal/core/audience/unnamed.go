package audience

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// name moves a viewing from the row of Other to that of its feed. A fan may ask for a camera before any origin knows of it.
func (c *Count) name(f *fan, seen *viewing, feed plan.FeedKey, ladder plan.Ladder) {
	from, to, has, before := row(c.Feeds, Other), row(c.Feeds, feed), seen.believed(), seen.before()
	moved := sums{Viewings: min(1, from.Viewings), WaitedMs: seen.CountedWaitMs}
	moved.StartMs = min(int64(has[startUp]-before[startUp]), moved.WaitedMs)
	for rung, kbps := range ladder {
		ms := max(0, min(int64(has[rung]-before[rung]), seen.CountedMs-moved.WaitedMs-moved.PlayedMs))
		moved.PlayedMs, moved.Bits = moved.PlayedMs+ms, moved.Bits+ms*int64(kbps)
	}
	if seen.Viewed && !seen.Sought {
		moved.Views = min(1, from.Views)
	}
	if i := slices.Index(f.Feeds, Other); i >= 0 && moved.PlayedMs > 0 {
		f.Feeds = slices.Delete(f.Feeds, i, i+1)
		_, first := f.watch(feed)
		from.Fans, to.Fans = from.Fans-1, to.Fans+first
	}
	c.countWait(seen, -1)
	seen.Feed = feed
	c.countWait(seen, 1)
	to.add(&moved)
	if from.remove(&moved); from.Fans+from.Viewings+from.PlayedMs+from.WaitedMs == 0 {
		delete(c.Feeds, Other)
	}
}
