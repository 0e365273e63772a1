package directory

import "github.com/kestrel-fabric/kestrel/internal/core/media"

// Event is the newest that an origin has told of.
func (d *Directory) Event() media.Event { return d.event }

// StartEvent takes in an origin's. Replays of earlier events are no longer Shown, but still play by name.
func (d *Directory) StartEvent(e media.Event) { d.event, d.shown = d.event.Newer(e), nil }
