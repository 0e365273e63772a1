package cmaf

import (
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// mostKnown is more init segments than the cameras of a venue have. Of those that are alike, most have the same.
const mostKnown = 1024

// known has the init segments that have been read lately. To read one takes three times as long as to check a part by it.
var known = struct {
	sync.Mutex
	headers map[string]*Header
}{headers: map[string]*Header{}}

// HeaderOf reads the init segment of one of a take's tracks. It is nil for opaque bytes, and for captions.
func HeaderOf(d media.Description, t media.Track) (_ *Header, err error) {
	init := media.OfTrack(d.Renditions, t).Init
	if len(init) == 0 {
		return nil, nil
	}
	known.Lock()
	defer known.Unlock()
	h := known.headers[string(init)]
	if h == nil {
		if h, err = ParseHeader(init); err != nil {
			return nil, err
		} else if len(known.headers) == mostKnown {
			clear(known.headers)
		}
		known.headers[string(init)] = h
	}
	own := *h
	own.Cadence = d.Cadence
	return &own, nil
}
