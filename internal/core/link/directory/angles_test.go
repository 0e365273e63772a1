package directory

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestBugTheAnglesOfAWithdrawnReplayGoThoughNoOriginNamesThem(t *testing.T) {
	lead := media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1}
	angle := media.Description{Feed: "goal.net", Take: 2, Kind: media.Replay, Length: 1, Shot: media.Shot{Lead: lead.ID()}}
	other := media.Description{Feed: "foul.net", Take: 3, Kind: media.Replay, Length: 1, Shot: media.Shot{Lead: media.ID{Feed: "foul", Take: 4}}}
	withdrawal := media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Removal: media.Withdrawn}
	for name, news := range map[string][]media.Description{
		"known before":    {other, lead, angle, withdrawal},
		"heard of later":  {other, withdrawal, angle},
		"described again": {other, lead, angle, withdrawal, angle},
	} {
		d := New(1)
		for _, desc := range news {
			d.Describe(time.Unix(1e9, 0), "o0", desc)
		}
		if d.Find(angle.Feed) != nil || d.Take(angle.ID()) != nil || d.Find(other.Feed) == nil {
			t.Errorf("%s: the angle is %v, and another replay's is %v", name, d.Find(angle.Feed), d.Find(other.Feed))
		}
	}
}
