package side

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/side/cea608"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	// reorderTime is how late captions are shown, so that those of reordered pictures have come and can be put in order.
	reorderTime = 100 * time.Millisecond
	// maxWaiting is 20 s at 60 pictures a second.
	maxWaiting = 1200
)

// Captions makes a source's CEA-608 into WebVTT. It is safe for concurrent use, and the zero value is ready for it.
type Captions struct {
	mu      sync.Mutex
	waiting []carried // in the order of their stamps
	decoder cea608.Decoder
	seen    bool
}

type carried struct {
	stamp time.Duration
	data  []byte
}

// Add takes in the cc_data of a picture.
func (c *Captions) Add(stamp time.Duration, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seen = true
	for len(c.waiting) >= maxWaiting || len(c.waiting) > 0 && tracks.Since(stamp, c.waiting[len(c.waiting)-1].stamp) > time.Second {
		c.decodeNext() // the stamps have gone back
	}
	at := len(c.waiting)
	for at > 0 && tracks.Since(stamp, c.waiting[at-1].stamp) > 0 {
		at--
	}
	c.waiting = slices.Insert(c.waiting, at, carried{stamp, data})
}

func (c *Captions) decodeNext() {
	c.decoder.Data(c.waiting[0].data)
	c.waiting = c.waiting[1:]
}

// Seen tells whether the source has ever had any.
func (c *Captions) Seen() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen
}

// Clear empties the screen of a source that has dropped.
func (c *Captions) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting, c.decoder = nil, cea608.Decoder{}
}

var escaped = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// Part has cues for all that is on the screen during the part at a place, which begins at a stamp.
func (c *Captions) Part(at media.Place, stamp time.Duration) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	var cues []byte
	start, from, text := time.Duration(at.Index())*at.Cadence.PartTime(), time.Duration(0), c.decoder.Text()
	cue := func(to time.Duration) {
		if text != "" && to > from {
			cues = fmt.Appendf(cues, "00:00:%06.3f --> 00:00:%06.3f\n%s\n\n", (start + from).Seconds(), (start + to).Seconds(), escaped.Replace(text))
		}
	}
	for len(c.waiting) > 0 {
		due := max(0, tracks.Since(stamp, c.waiting[0].stamp)+reorderTime).Round(time.Millisecond)
		if due >= at.Cadence.PartTime() {
			break
		}
		c.decodeNext()
		if now := c.decoder.Text(); now != text {
			cue(due)
			from, text = due, now
		}
	}
	cue(at.Cadence.PartTime())
	return append(cues, strings.Repeat("\n", media.PartAlign-len(cues)%media.PartAlign)...)
}
