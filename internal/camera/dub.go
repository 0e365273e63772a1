package camera

import (
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// Dub is a side track that plays with a clip in place of its own sound. It is captions if it has no Init, and those come after the sounds.
type Dub struct {
	ingest.Side
	// Part makes the one at a position of the take, which shows the clip from so many parts after its start.
	Part func(at, inClip media.Position) ([]byte, error)
}

// dubbed is a clip's footage with some dubs, or with its own sound if there are none.
type dubbed struct {
	*footage
	dubs  []Dub
	began media.Position // this turn of the clip
}

func (d dubbed) declare(feed *ingest.Feed) {
	if d.footage.declare(feed); d.dubs != nil {
		feed.Sound, feed.Captions = nil, nil
	}
	for _, dub := range d.dubs {
		if dub.Init == nil {
			feed.Captions = append(feed.Captions, dub.Side)
		} else {
			feed.Sound = append(feed.Sound, dub.Side)
		}
	}
}

func (d dubbed) take(at media.Position) (ingest.Part, error) {
	part, err := d.footage.take(at)
	if err != nil || d.dubs == nil {
		return part, err
	}
	part = part[:len(d.headers)]
	for _, dub := range d.dubs {
		bytes, err := dub.Part(at, at-d.began)
		if err != nil {
			return nil, err
		}
		part = append(part, bytes)
	}
	return part, nil
}
