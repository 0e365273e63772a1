package schedule

import (
	"slices"
	"sort"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// owed is the next piece of one path.
type owed struct {
	request *request
	part    *media.Part
	before  []*media.Part // of the same segment
	sides   []proto.Side  // that go with its first slice
	slices  media.Slices  // all that is requested of the part
	due     time.Duration
	lead    time.Duration // see turns.go
}

// inherit lets the rest of a part keep its deadline. Late pieces are served in turn, and a slow path takes a part in many small
// pieces, so it would otherwise wait a turn for each.
func (o *owed) inherit(before owed) {
	if o.part == before.part && o.slices&^before.slices == 0 {
		o.due = min(o.due, before.due)
	}
}

func (o *owed) bytes() int { return o.part.Bytes * o.slices.Len() / media.SlicesPerPart }

// urgentWithin is the deadline under which a fan is waiting, or nearly so.
const urgentWithin = 100 * time.Millisecond

func (o owed) urgent(now time.Duration) bool { return o.due <= now+urgentWithin }

// queue has the paths whose next piece is at hand, the earliest deadline first, and of equals the first to come.
type queue []queued

// queued repeats what a search compares, since to read a Path costs a cache miss. early is the deadline less its lead.
type queued struct {
	path       *Path
	due, early time.Duration
}

func (q *queue) add(p *Path) {
	due := p.next.due
	*q = slices.Insert(*q, sort.Search(len(*q), func(i int) bool { return (*q)[i].due > due }), queued{p, due, due - p.next.lead})
}

// remove takes a path out, if it is in.
func (q *queue) remove(p *Path) {
	if p.next.part != nil {
		i := slices.IndexFunc(*q, func(e queued) bool { return e.path == p })
		*q, p.next = slices.Delete(*q, i, i+1), owed{}
	}
}

// paths yields them in order.
func (q queue) paths(yield func(*Path) bool) {
	for _, e := range q {
		if !yield(e.path) {
			return
		}
	}
}
