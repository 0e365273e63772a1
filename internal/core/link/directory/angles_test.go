package directory

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestTheAnglesOfAWithdrawnReplayGoThoughNoOriginNamesThem(t *testing.T) {
	lead := media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1}
	angle := media.Description{Feed: "goal.net", Take: 2, Kind: media.Replay, Length: 1, Shot: media.Shot{Lead: lead.ID()}}
	other := media.Description{Feed: "foul.net", Take: 3, Kind: media.Replay, Length: 1, Shot: media.Shot{Lead: media.ID{Feed: "foul", Take: 4}}}
	withdrawal := media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Removal: media.Withdrawn}
	for name, news := range map[string][]media.Description{
		"known before":    {other, lead, angle, withdrawal},
		"heard of later":  {other, withdrawal, angle},
		"described again": {other, lead, angle, withdrawal, angle},
	} {
		d := New()
		for _, desc := range news {
			d.Describe(time.Unix(1e9, 0), "o0", desc)
		}
		if d.Find(angle.Feed) != nil || d.Take(angle.ID()) != nil || d.Find(other.Feed) == nil {
			t.Errorf("%s: the angle is %v, and another replay's is %v", name, d.Find(angle.Feed), d.Find(other.Feed))
		}
	}
}

// A backup has brought back an older "goal", which has an angle that tonight's lacks.
func TestAnAnglesShortNameFollowsItsReplays(t *testing.T) {
	settled := func(feed string, take media.Take, lead media.ID) media.Description {
		stamps := media.Stamps{Low: uint64(take), High: uint64(take)}
		return media.Description{Feed: feed, Take: take, Kind: media.Replay, Length: 1, Claim: media.Settled, Stamps: stamps, Shot: media.Shot{Lead: lead}}
	}
	old, tonight := settled("goal", 1, media.ID{}), settled("goal", 9, media.ID{})
	bench, net := settled("goal.bench", 2, old.ID()), settled("goal.net", 8, tonight.ID())
	for _, news := range [][]media.Description{{bench, old, net, tonight}, {net, tonight, bench, old}, {net, tonight, bench}} {
		d := New()
		for _, desc := range news {
			d.Describe(time.Unix(1e9, 0), "o0", desc)
		}
		if d.Find(bench.Feed) != nil || d.Find(bench.ID().String()) == nil || d.Find(net.Feed) == nil {
			t.Errorf("the old angle is called %s, and tonight's %s", d.Name(d.Take(bench.ID())), d.Name(d.Take(net.ID())))
		}
		if d.Describe(time.Unix(1e9, 0), "o0", unproven(tonight.ID())); d.Find(bench.Feed) != nil {
			t.Error("the old angle has the name once tonight's replay has gone")
		}
	}
}
