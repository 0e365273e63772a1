package locator

import (
	"cmp"
	"net/netip"
	"slices"
)

// PageSize bounds the work of one call of After, for which an edge's workers may have to wait.
const PageSize = 512

// key names a lease or an association. The zero key names neither.
type key struct {
	address netip.Addr
	station string
}

type change struct {
	version uint64
	key
}

// log has each fact's last change, in order of version. Those that are forgotten stay, with no key, until they are half of it.
type log struct {
	changes   []change
	forgotten int
}

func (l *log) add(version uint64, of key) { l.changes = append(l.changes, change{version, of}) }

func (l *log) find(version uint64) (int, bool) {
	return slices.BinarySearchFunc(l.changes, version, func(c change, v uint64) int { return cmp.Compare(c.version, v) })
}

func (l *log) forget(version uint64) {
	if i, found := l.find(version); found {
		l.changes[i].key, l.forgotten = key{}, l.forgotten+1
	}
	if 2*l.forgotten > len(l.changes) {
		l.changes, l.forgotten = slices.DeleteFunc(l.changes, func(c change) bool { return c.key == key{} }), 0
	}
}

func (l *log) after(version uint64) (page []change, last bool) {
	i, _ := l.find(version + 1)
	end := min(i+PageSize, len(l.changes))
	return l.changes[i:end], end == len(l.changes)
}
