package viewer

import (
	"crypto/ed25519"
	"slices"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// checker is media.Keys, but checks no signature twice in one process. A signature costs as much as hashing 100 kB, and
// the same one comes with each slice of a part, and to each viewer of a feed.
type checker struct{ media.Keys }

// opened has recent headers by their signed bytes, with the keys that they were checked against.
var opened = struct {
	sync.Mutex
	headers map[string]openedHeader
}{headers: map[string]openedHeader{}}

type openedHeader struct {
	*media.Header
	keys media.Keys
}

const mostOpened = 8192

func (c checker) Open(signed []byte) (*media.Header, error) {
	opened.Lock()
	known, ok := opened.headers[string(signed)]
	opened.Unlock()
	if ok && slices.EqualFunc(known.keys, c.Keys, slices.Equal[ed25519.PublicKey]) {
		return known.Header, nil
	}
	header, err := c.Keys.Open(signed)
	if err != nil {
		return nil, err
	}
	opened.Lock()
	defer opened.Unlock()
	if len(opened.headers) == mostOpened {
		clear(opened.headers)
	}
	opened.headers[string(signed)] = openedHeader{header, c.Keys}
	return header, nil
}
