package origin

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// cameras lists all the footage that a replay can be cut from here.
func (o *origin) cameras() []ingest.Camera {
	all := []ingest.Camera{}
	o.look(func(now time.Time) {
		for _, s := range o.catalog.Cameras() {
			camera := cameraOf(now, s)
			lowest, _ := cmaf.ForPlayers(s.Description, 0) // its declaration has passed that
			camera.Codecs, camera.Init = lowest.Codecs, lowest.Init
			for _, other := range o.catalog.OtherTakes(now, s.ID()) {
				camera.OtherTakes = append(camera.OtherTakes, cameraOf(now, other))
			}
			all = append(all, camera)
		}
	})
	return all
}

func cameraOf(now time.Time, s catalog.Status) ingest.Camera {
	return ingest.Camera{Status: statusOf(now, s), End: s.Filmed, Partial: s.Partial, Dates: s.Dates, FinalAt: s.FinalAt, Doubts: s.Doubts}
}
