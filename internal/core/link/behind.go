package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// behind tells how far behind the camera the link's phones are playing. A subscription says when each segment is to play,
// and the store knows when that was filmed, so the phones need not report it.
func (l *Link) behind() plan.Behind {
	var delays []int
	for _, v := range l.viewers {
		if len(v.paths) == 0 {
			continue
		}
		p := v.paths[len(v.paths)-1]
		sub := &p.sched.Subscription
		seq, _, plays, asks := sub.Seqs()
		if !p.sched.IsPhone() || sub.Rewound || !asks {
			continue
		}
		if feed := l.Store.Feed(sub.Feed); feed.Kind == media.Live && feed.Take == sub.Take {
			filmed := feed.FilmedAt(feed.At(seq, 0))
			delays = append(delays, int(min(max(plays-filmed, 0), time.Minute).Milliseconds()))
		}
	}
	if len(delays) == 0 {
		return plan.Behind{}
	}
	slices.Sort(delays)
	return plan.Behind{Phones: len(delays), MedianMs: delays[len(delays)/2], P95Ms: delays[(len(delays)-1)*95/100]}
}
