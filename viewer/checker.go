package viewer

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// checker is media.Keys, but the viewers of one process share their work. No signature is checked twice: one costs as much as
// hashing 60 kB, and the same one comes with each slice of a part, and to each viewer of a feed. And a part that one viewer has
// hashed is kept for a while, so that the others need only compare their bytes with it, which is as strict and several times quicker.
type checker struct{ media.Keys }

// checked is what the process's viewers have found to be right.
var checked = struct {
	sync.Mutex
	headers map[string]openedHeader // by their signed bytes
	viewers int                     // that are open
	videos  map[media.Header][]byte
	order   []*media.Header // the keys of videos, the oldest first
	bytes   int             // of videos
}{headers: map[string]openedHeader{}, videos: map[media.Header][]byte{}}

type openedHeader struct {
	*media.Header
	keys media.Keys
}

const (
	mostOpened = 8192
	// keptPerViewer is the video that is kept for each viewer but the first. A phone that is alone keeps none.
	keptPerViewer = 128 << 10
)

func countViewers(more int) {
	checked.Lock()
	defer checked.Unlock()
	checked.viewers += more
	forgetVideos()
}

func (c checker) Open(signed []byte) (*media.Header, error) {
	checked.Lock()
	known, ok := checked.headers[string(signed)]
	checked.Unlock()
	if ok && slices.EqualFunc(known.keys, c.Keys, slices.Equal[ed25519.PublicKey]) {
		return known.Header, nil
	}
	header, err := c.Keys.Open(signed)
	if err != nil {
		return nil, err
	}
	checked.Lock()
	defer checked.Unlock()
	if len(checked.headers) == mostOpened {
		clear(checked.headers)
	}
	checked.headers[string(signed)] = openedHeader{header, c.Keys}
	return header, nil
}

func (checker) Matches(h *media.Header, runs [][]byte) bool {
	checked.Lock()
	video, known := checked.videos[*h]
	checked.Unlock()
	if known {
		for _, run := range runs {
			if video, known = bytes.CutPrefix(video, run); !known {
				return false
			}
		}
		return len(video) == 0
	}
	if !h.Matches(runs) {
		return false
	}
	checked.Lock()
	defer checked.Unlock()
	if _, known := checked.videos[*h]; !known && h.Bytes > 0 && h.Bytes <= (checked.viewers-1)*keptPerViewer {
		checked.videos[*h], checked.order, checked.bytes = bytes.Join(runs, nil), append(checked.order, h), checked.bytes+h.Bytes
		forgetVideos()
	}
	return true
}

// forgetVideos needs the lock.
func forgetVideos() {
	for checked.bytes > max(0, checked.viewers-1)*keptPerViewer {
		oldest := checked.order[0]
		delete(checked.videos, *oldest)
		checked.order, checked.bytes = checked.order[1:], checked.bytes-oldest.Bytes
	}
}
