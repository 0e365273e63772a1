package viewer

import (
	"crypto/ed25519"
	"slices"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// manifests is shared by all the viewers of a process, which mostly play the same segments, so that a signature is
// checked once. It matters to a gateway or a drill's crowd, and not to a lone phone.
var manifests manifestMemo

const mostRemembered = 1024

type manifestMemo struct {
	mu     sync.Mutex
	opened map[string]opened // by the signed bytes
}

type opened struct {
	manifest media.Manifest // never changed
	keys     []ed25519.PublicKey
}

// open is media.Open.
func (m *manifestMemo) open(signed []byte, keys []ed25519.PublicKey) (media.Manifest, error) {
	m.mu.Lock()
	known, ok := m.opened[string(signed)]
	m.mu.Unlock()
	if ok && slices.EqualFunc(known.keys, keys, slices.Equal) {
		return known.manifest, nil
	}
	manifest, err := media.Open(signed, keys)
	if err != nil {
		return manifest, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.opened == nil || len(m.opened) == mostRemembered {
		m.opened = map[string]opened{}
	}
	m.opened[string(signed)] = opened{manifest, keys}
	return manifest, nil
}
