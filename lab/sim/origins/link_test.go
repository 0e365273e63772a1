package origins

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const redial, deadAfter = 300 * time.Millisecond, 3 * time.Second

type listener interface {
	media.Subscriber
	connect(*line)
	lost()
}

// line is a subscription to an origin, which is made again whenever it ends. Its news arrives in order, a few steps late.
type line struct {
	*world
	from *origin
	to   listener

	life   *catalog.Catalog // that it is subscribed to; nil between connections
	queue  []func()
	flows  bool
	heard  time.Time
	dialAt time.Time
}

func (l *line) Describe(d media.Description, saved bool) {
	l.queue = append(l.queue, func() { l.to.Describe(d, saved) })
}
func (l *line) Announce(a media.Announcement) {
	l.queue = append(l.queue, func() { l.to.Announce(a) })
}
func (*line) StartEvent(media.Event) {} // no storm starts one

func (l *line) Bound(b media.Bounds) {
	if f, ok := l.to.(follower); ok {
		l.queue = append(l.queue, func() { f.catalog.Bounded(f.index, b) })
	}
}
func (l *line) CaughtUp(whole bool) { l.queue = append(l.queue, func() { l.to.CaughtUp(whole) }) }
func (l *line) Busy() bool          { return len(l.queue) > 12 }

func (l *line) close() {
	if l.life != nil {
		l.life.Unsubscribe(l)
	}
	l.life, l.queue, l.flows = nil, nil, false
}

func (l *line) step(cut bool) {
	if l.life == nil && l.now.Before(l.dialAt) {
		return
	}
	if l.life == nil && !cut && l.from.catalog != nil {
		l.life = l.from.catalog
		l.to.connect(l)
	}
	if l.flows = !cut && l.life != nil && l.life == l.from.catalog; l.flows {
		l.heard = l.now
		for n := l.random.IntN(2 + 2*len(l.queue)); n > 0 && len(l.queue) > 0; n-- {
			deliver := l.queue[0]
			l.queue = l.queue[1:]
			deliver()
		}
	} else if l.life == nil || !cut || l.now.Sub(l.heard) > deadAfter {
		l.close()
		l.dialAt = l.now.Add(l.between(0, redial))
		l.to.lost()
	}
}

// quiet tells whether the subscriber has heard all that there is to hear.
func (l *line) quiet() bool { return l.flows && l.life == l.from.catalog && len(l.queue) == 0 }

// link does for a directory what package cache does.
type link struct {
	*world
	name      string
	directory *directory.Directory
	started   time.Time
	lines     []*line
	// withdrawn is on its disk, with the time at which it heard of each.
	withdrawn map[media.ID]time.Time
	played    map[string]media.ID // the replay that each short name has stood for in this life
}

func (k *link) start() {
	var saved []media.Description
	if k.directory != nil && k.withdrawn != nil {
		saved = k.directory.Withdrawals()
	} else {
		k.withdrawn = map[media.ID]time.Time{}
	}
	for _, l := range k.lines {
		l.close()
	}
	k.directory, k.started, k.lines, k.played = directory.New(), k.now, nil, map[string]media.ID{}
	for _, d := range saved {
		k.directory.Describe(k.now, "", d)
	}
	for _, o := range k.origins {
		k.lines = append(k.lines, &line{world: k.world, from: o, to: &news{link: k, origin: o}})
	}
}

func (k *link) step() {
	for _, l := range k.lines {
		l.step(false)
	}
	k.directory.Tidy(k.now)
	if shown := k.directory.Shown(); len(shown) > 0 && k.chance(0.3) {
		t, o := pick(k.world, shown), pick(k.world, k.origins)
		if len(t.Entries) > 0 && o.catalog != nil {
			o.get(t.ID().Ref(pick(k.world, t.Entries).Seq, 0))
		}
	}
}

type news struct {
	*link
	origin *origin
	fits   map[media.ID]bool
	first  bool // it is hearing the origin's first list
}

func (n *news) connect(l *line) {
	n.fits, n.first = map[media.ID]bool{}, true
	for _, d := range n.directory.Withdrawals() {
		l.recall(d)
	}
	l.life.Subscribe(l, true)
}

func (l *line) recall(d media.Description) {
	if l.life != nil && l.life == l.from.catalog {
		l.life.Recall(l.now, media.Description{Feed: d.Feed, Take: d.Take, Kind: d.Kind, Removal: d.Removal})
	}
}

func (n *news) lost() { n.directory.Disconnected(n.origin.name) }

func (n *news) Describe(d media.Description, _ bool) {
	if d.Removal == media.Withdrawn && n.withdrawn[d.ID()].IsZero() {
		n.withdrawn[d.ID()] = n.now
		for _, l := range n.lines {
			l.recall(d)
		}
	} else if d.Removal == media.Kept && n.first {
		n.judge.offered(n.origin, d.ID())
	}
	if d.Removal == media.Kept {
		n.judge.given(n.origin, d.ID())
	}
	_, n.fits[d.ID()] = n.directory.Describe(n.now, n.origin.name, d)
	n.judge.lookAt(n.link, d.ID())
}

func (n *news) Announce(a media.Announcement) {
	if n.fits[a.ID] && n.directory.Announce(n.now, a) {
		n.judge.sawDigests(n.name, a)
	}
}

func (n *news) CaughtUp(whole bool) {
	if n.first = false; !whole {
		return
	}
	for _, id := range n.directory.Sweep(n.origin.name, n.fits) {
		n.judge.lookAt(n.link, id)
	}
}
