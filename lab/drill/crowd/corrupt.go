package crowd

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/drill/wiretap"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// Tapped opens a phone whose frames pass through hooks, as wiretap.New describes.
func Tapped(open Open, config viewer.Config, hookOf func(viewer.LinkID) wiretap.Hook) (Phone, error) {
	tap := wiretap.New(&config, hookOf)
	phone, err := open(config)
	return tappedPhone{phone, tap}, err
}

type tappedPhone struct {
	Phone
	tap *wiretap.Tap
}

func (p tappedPhone) Move(paths []viewer.Path) { p.Phone.Move(p.tap.Paths(paths)) }

// corrupter alters all the video that comes from a link while it is corrupt. It is nil for a link that never is.
func (c *crowd) corrupter(link viewer.LinkID) wiretap.Hook {
	events := c.Corrupt[link]
	if events == nil {
		return nil
	}
	return func(frame []byte) {
		clock := c.clock.Load()
		if clock == nil || !slices.ContainsFunc(events, func(e scenario.Event) bool { return e.InForce(time.Since(clock.Zero).Seconds()) }) {
			return
		}
		_ = proto.Each(frame, func(m proto.Message) error { // a malformed frame is for the viewer to refuse
			if piece, ok := m.(*proto.Piece); ok {
				for i := range piece.Video {
					piece.Video[i]++
				}
			}
			return nil
		})
	}
}

func (c *crowd) reachesCorrupt(f Fan) bool {
	for link := range c.Corrupt {
		name := c.Links[link].Name
		reaches := f.Paths[name] > 0
		for _, e := range f.Events {
			reaches = reaches || e.Paths[name] > 0
		}
		if reaches {
			return true
		}
	}
	return false
}
