package origins

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Every origin restarts, and none can read a lead's description. They are in touch, so replays expire.
func TestAnAngleOutlastsALeadThatNoOriginCanRead(t *testing.T) {
	const seed = 1
	w := newWorld(seed, mode{angles: true}, nil)
	w.limits.Replays = 3
	w.wait(10 * time.Second)
	o, name := w.origins[0], w.name(1)
	var footage []catalog.Footage
	for _, c := range w.cameras {
		f, err := o.catalog.Footage(c.id, c.seq-1, media.Parts)
		if err != nil {
			t.Fatal(err)
		}
		footage = append(footage, f)
	}
	w.judge.must(o.cut(name, footage...))
	w.wait(5 * time.Second)
	for _, o := range w.origins {
		o.badSector = file{media.ID{Feed: name, Take: footage[0].Take(media.ID{})}, described}
		o.crash(0)
	}
	for range w.limits.Replays + 2 {
		w.wait(3 * time.Second)
		w.judge.must(o.put(media.ID{Feed: w.name(1), Take: w.newTake()}, 1, 0, ""))
	}
	if w.judge.broken != nil {
		t.Errorf("seed %d: %v", seed, w.judge.broken)
	}
}
