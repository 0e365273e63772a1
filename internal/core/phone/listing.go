package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// liveEntries is how many of a live feed's newest segments a phone keeps in mind. One that is further behind skips.
	liveEntries = 5
	// replayEntries is more than the longest replay has.
	replayEntries = 1024
	// proofWithin is how long a listed segment may go without a manifest: time to ask one link, and then all.
	proofWithin = repairTime + retryAfter
	// goneAfter is how long a replay stalls before one link of several is believed that it is gone. That gives the
	// others time to restart.
	goneAfter = 10 * time.Second
)

// content is what a link says that the watched name stands for.
type content struct {
	take   media.Take
	length int // in segments; 0 if it is live
}

func (c content) live() bool { return c.length == 0 }

// listing is what one link has told of the watched feed over its present connection.
type listing struct {
	content
	entries []entry // sorted by seq
	gone    bool    // the name has since come to stand for nothing
}

type entry struct {
	seq       int
	published time.Duration
	sizes     []int
}

// offer is a segment that could play next, as one link lists it.
type offer struct {
	content
	entry
	from   *path
	chosen time.Duration // when the phone began to fetch it, at whatever rung
	proven bool          // a manifest has shown that it exists
}

func (a *path) list(now time.Duration, told media.Listing) {
	l := &a.listing
	if l.gone = told.Kind == 0; l.gone {
		return // the entries stay, since a take that has only lost its short name can still be fetched
	}
	if c := (content{told.Take, told.Length}); c != l.content {
		*l = listing{content: c}
	}
	for _, e := range told.Entries {
		i, known := l.find(e.Seq)
		if !known && len(e.Sizes) == len(a.ladder) && slices.Min(e.Sizes) > 0 && len(l.entries) < replayEntries {
			l.entries = slices.Insert(l.entries, i, entry{e.Seq, now - max(0, e.Age), e.Sizes})
		}
	}
	if l.live() {
		l.entries = l.entries[max(0, len(l.entries)-liveEntries):]
	}
}

// find returns where seq is or would be among the entries.
func (l *listing) find(seq int) (int, bool) {
	return slices.BinarySearchFunc(l.entries, seq, func(e entry, seq int) int { return cmp.Compare(e.seq, seq) })
}

func (l *listing) has(o offer) bool {
	_, known := l.find(o.seq)
	return known && l.content == o.content
}

// upcoming returns the segment to fetch next, if one has been published. Of the links' offers it takes that of a
// trusted link, then that of the stronger content, then the newest.
func (p *Phone) upcoming() (best offer, found bool) {
	for _, a := range p.paths {
		e, ok := p.offered(a)
		if !ok || p.distrusts(a) && !p.reached(p.viewing.due-distrustDelay) {
			continue
		}
		newer := cmp.Compare(e.seq, best.seq)
		if a.listing.take != best.take {
			newer = cmp.Compare(e.published, best.published)
		}
		if !found || cmp.Or(count(p.distrusts(best.from))-count(p.distrusts(a)), p.compare(a.listing.content, best.content), newer) > 0 {
			best, found = offer{content: a.listing.content, entry: e, from: a}, true
		}
	}
	return best, found
}

// offered returns the segment that would play next by one link's listing. A live viewing starts, and goes on after a
// stall or in a new take, at the second newest segment, which leaves 2 to 4 s to fetch each later one.
func (p *Phone) offered(a *path) (entry, bool) {
	v, l := &p.viewing, &a.listing
	next := v.next[l.take]
	i, hasNext := l.find(next)
	ahead := l.entries[i:]
	if !p.up(a) || len(ahead) == 0 || v.played > 0 && l.content != v.content && !p.mayChangeTo(l, ahead) {
		return entry{}, false
	}
	if !l.live() {
		return ahead[0], hasNext && next < l.length
	}
	if e := ahead[max(0, len(ahead)-2)]; p.now >= v.due || l.take != v.take || e.seq >= next+liveEntries-1 {
		return e, true
	}
	return ahead[0], hasNext || p.reached(v.due-margin) // another link may yet fill the gap
}

// mayChangeTo tells whether a viewing may leave the content that it plays for a listing's, of which it has yet to play
// the entries ahead. A live take must be on the air: it has published since the viewing last changed take. So a link
// that is late to hear of a restart cannot draw the viewing back.
func (p *Phone) mayChangeTo(l *listing, ahead []entry) bool {
	v := &p.viewing
	switch {
	case l.take == v.take, !l.live() && !v.live(): // the first contradicts a signed length
		return false
	case l.live() && (len(ahead) < 2 || ahead[len(ahead)-1].published <= v.changed):
		return false
	}
	return p.worthChanging(l.content)
}

func (p *Phone) worthChanging(to content) bool {
	return p.compare(to, p.viewing.content) > 0 || p.reached(p.viewing.due+proofWithin)
}

// compare is positive if content a is stronger than b: more links list it, or as many and its take has the later date.
func (p *Phone) compare(a, b content) int {
	v, lead := &p.viewing, 0
	for _, c := range p.paths {
		if p.up(c) {
			lead += count(c.listing.content == a) - count(c.listing.content == b)
		}
	}
	return cmp.Or(lead, cmp.Compare(v.date(a.take), v.date(b.take)), count(a == v.content)-count(b == v.content))
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// size is what a link takes an offer's size to be. If it has yet to list the segment, it allows twice the bitrate.
func (a *path) size(o offer, rung int) int {
	if i, known := a.listing.find(o.seq); known && a.listing.content == o.content {
		return a.listing.entries[i].sizes[rung]
	}
	return min(max(1, a.ladder[rung].Bytes(2*plan.SegmentTime)), media.MaxBytes)
}

// sizes gives each rung the least size that any link does. The manifest corrects a size that is too small, whereas
// one that is too large would keep the phone from that rung and never be found out.
func (p *Phone) sizes(o offer) []int {
	sizes := slices.Clone(o.sizes)
	for _, a := range p.paths {
		if !p.up(a) || p.distrusts(a) {
			continue
		}
		for rung := range a.ladder {
			if rung == len(sizes) {
				sizes = append(sizes, media.MaxBytes)
			}
			sizes[rung] = min(sizes[rung], a.size(o, rung))
		}
	}
	return sizes
}

// confirms holds the fetch's offer against its manifest. If that shows another length, or a take that is too old to change
// to, the link that offered it has failed and the fetch is given up.
func (p *Phone) confirms(m *media.Manifest) bool {
	f, v := p.fetch, &p.viewing
	first := v.noteDate(f.take, m.Date)
	switch {
	case m.Length != f.length:
		f.from.listing.entries = nil
	case first && v.played > 0 && !p.worthChanging(f.content):
	default:
		return true
	}
	p.fail(f.from)
	p.abandon()
	return false
}

// noteWithdrawal ends a replay that has stalled, if links say that it is gone. A link that has just started says that too,
// so even two are believed only after a segment's time.
func (p *Phone) noteWithdrawal() {
	v, gone := &p.viewing, 0
	for _, a := range p.paths {
		gone += count(p.up(a) && a.listing.gone)
	}
	if v.live() || v.ended || gone == 0 {
		return
	}
	wait := goneAfter
	if gone >= min(2, len(p.paths)) {
		wait = plan.SegmentTime
	}
	if v.ended = p.reached(v.due + wait); v.ended {
		p.abandon()
	}
}
