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

// ownCorrupter is that of a link which is an edge of its own.
func (c *crowd) ownCorrupter(link viewer.LinkID) wiretap.Hook {
	if c.Links[link].Shared() {
		return nil
	}
	return c.corrupter(viewer.EdgeID(link))
}

// corrupter alters all the video that comes from an edge while it is corrupt. It is nil for an edge that never is.
func (c *crowd) corrupter(edge viewer.EdgeID) wiretap.Hook {
	events := c.Corrupt[edge]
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
	if len(c.Edges) > 0 {
		return len(c.Corrupt) > 0
	}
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
