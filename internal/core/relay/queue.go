package relay

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// BatchBytes is how much of a Queue is sent at once, or a part more.
const BatchBytes = 128 << 10

// Queue has the parts that wait for one connection. Its zero value is empty.
type Queue struct {
	parts [routes][]*media.Part // in the order in which they are to leave
	bytes int
}

// sooner puts live video first, and then the parts with the fewest bytes before them. That keeps each segment's parts in
// order, and puts the first parts and the low rungs, which taps wait for, in front of the rest.
func sooner(a, b *media.Part) int {
	return cmp.Or(min(a.Length, 1)-min(b.Length, 1), a.Offset+a.Bytes-b.Offset-b.Bytes)
}

func sizeOf(part *media.Part) int { return len(part.Signed) + len(part.Video) }

// Len counts the parts.
func (q *Queue) Len() (parts int) {
	for _, some := range q.parts {
		parts += len(some)
	}
	return parts
}

// Bytes is the length of the parts with their headers.
func (q *Queue) Bytes() int { return q.bytes }

// Add queues a part.
func (q *Queue) Add(route Route, part *media.Part) {
	parts := q.parts[route]
	at := sort.Search(len(parts), func(i int) bool { return sooner(part, parts[i]) < 0 })
	q.parts[route], q.bytes = slices.Insert(parts, at, part), q.bytes+sizeOf(part)
}

// Cancel takes out a segment's parts.
func (q *Queue) Cancel(ref media.Ref) {
	for route := range routes {
		q.parts[route] = slices.DeleteFunc(q.parts[route], func(part *media.Part) bool {
			if part.Ref == ref {
				q.bytes -= sizeOf(part)
			}
			return part.Ref == ref
		})
	}
}

// Detour is the route of the first parts that wait for a turn, and Tree if none do.
func (q *Queue) Detour() Route {
	for route := Tree + 1; route < routes; route++ {
		if len(q.parts[route]) > 0 {
			return route
		}
	}
	return Tree
}

// Batch takes out the parts that are to leave next: some of the tree's and, in the connection's turn, some of its first detours.
func (q *Queue) Batch(inTurn bool) []*media.Part {
	batch := q.take(nil, Tree)
	if route := q.Detour(); inTurn && route != Tree {
		batch = q.take(batch, route)
	}
	return batch
}

func (q *Queue) take(batch []*media.Part, route Route) []*media.Part {
	parts, taken := q.parts[route], 0
	for before := q.bytes; taken < len(parts) && before-q.bytes < BatchBytes; taken++ {
		q.bytes -= sizeOf(parts[taken])
	}
	batch = append(batch, parts[:taken]...)
	q.parts[route] = slices.Delete(parts, 0, taken)
	return batch
}
