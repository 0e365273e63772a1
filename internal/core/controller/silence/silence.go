// Package silence keeps the fans who fell silent while they watched. One who has lost every link cannot report its stall, so the worst
// fault would otherwise look like an empty hall. It is pure, and no plan depends on it. Times are on the controller's monotonic clock.
//
// A Book holds only facts: when a fan was last heard, until when it is accounted for, and when links and edges have worked. Each merges
// by its maximum, so controllers agree once they have exchanged them, whatever each has missed. This holds:
//
//	A silent fan leaves the Book only by a goodbye, by a later report, or by age.
//
// Nothing tells a fan who waits from one who has gone home. Count says only whether a fault shows (count.go).
package silence

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// KeptFor is how long a fan is taken to go on trying.
	KeptFor = 15 * time.Minute
	// ReturnsWithin is how long a phone can take to find a link that works again: about two of its longest handshakes.
	ReturnsWithin = 15 * time.Second
	// longestPause is more than a phone with four paths leaves between two reports over one of them.
	longestPause = 3 * time.Second
	// maxKept bounds the accounts, and the silences that are over, since a stolen edge may make viewers up.
	maxKept = 500_000
)

// Silence is the end of a fan's reports.
type Silence struct {
	Viewer plan.ViewerID
	// At is when an Edge passed on the last, which had come over a Link.
	At   time.Duration
	Link plan.LinkID
	Edge plan.EdgeID
	// Links are all that it was using.
	Links []plan.LinkID
	// Among is how many were reporting over the Link.
	Among int
	// EdgeSpoke says that a controller went on hearing the Edge.
	EdgeSpoke bool
	// Mistaken says that it never was one: the fan had said goodbye, or another controller went on hearing it.
	Mistaken bool
}

// Book is ready to use.
type Book struct {
	silences map[plan.ViewerID][]*noted // also those that are over, which show how many of a crowd have returned
	standing map[plan.ViewerID]*noted
	kept     int // counts silences
	accounts map[plan.ViewerID]account
	perLink  map[plan.LinkID]int // counts those that stand
	links    map[plan.LinkID]spell
	edges    map[plan.EdgeID]spell
	prunedAt time.Duration
}

type noted struct {
	Silence
	changedAt time.Duration
}

// account says that no silence of a fan stands that began by some time.
type account struct{ until, changedAt time.Duration }

// spell is a time in which a link or an edge was heard without a pause.
type spell struct {
	from, until time.Duration
	// workedFrom is the latest time from which any controller has so heard it for ReturnsWithin.
	workedFrom time.Duration
}

func (s spell) hear(at time.Duration) spell {
	if at-s.until > longestPause || s.until == 0 {
		s.from = at
	}
	if s.until = max(s.until, at); s.until-s.from >= ReturnsWithin {
		s.workedFrom = max(s.workedFrom, s.until-ReturnsWithin)
	}
	return s
}

// spellOf has never worked if it is new. A controller's clock starts at 0, and other controllers' facts can be older.
func spellOf[K comparable](all map[K]spell, key K) spell {
	if s, known := all[key]; known {
		return s
	}
	return spell{workedFrom: -KeptFor}
}

func (b *Book) open() {
	if b.silences == nil {
		b.silences, b.standing = map[plan.ViewerID][]*noted{}, map[plan.ViewerID]*noted{}
		b.accounts, b.perLink = map[plan.ViewerID]account{}, map[plan.LinkID]int{}
		b.links, b.edges = map[plan.LinkID]spell{}, map[plan.EdgeID]spell{}
	}
}

// HearLink takes in that a phone has reported over a link.
func (b *Book) HearLink(at time.Duration, link plan.LinkID) {
	b.open()
	b.links[link] = spellOf(b.links, link).hear(at)
}

// HearEdge takes in that an edge has spoken.
func (b *Book) HearEdge(at time.Duration, edge plan.EdgeID) {
	b.open()
	b.edges[edge] = spellOf(b.edges, edge).hear(at)
}

// Note takes in a silence, unless its link has had its quota.
func (b *Book) Note(now time.Duration, s Silence, quota int) {
	b.open()
	for _, n := range b.silences[s.Viewer] {
		if (n.At - s.At).Abs() < longestPause { // controllers can differ by a report or two on when it began
			b.merge(now, n, s, quota)
			return
		}
	}
	n := &noted{s, now}
	if b.stand(n, quota) || b.kept < maxKept {
		n.Mistaken = s.Mistaken || b.isAccounted(n)
		b.silences[s.Viewer], b.kept = append(b.silences[s.Viewer], n), b.kept+1
	}
}

func (b *Book) merge(now time.Duration, n *noted, s Silence, quota int) {
	if s.At <= n.At && s.Among <= n.Among && (n.EdgeSpoke || !s.EdgeSpoke) && (n.Mistaken || !s.Mistaken) {
		return
	}
	if b.standing[n.Viewer] == n {
		b.end(n)
	}
	if s.At > n.At {
		n.At, n.Link, n.Edge, n.Links = s.At, s.Link, s.Edge, s.Links
	}
	n.Among, n.EdgeSpoke, n.Mistaken, n.changedAt = max(n.Among, s.Among), n.EdgeSpoke || s.EdgeSpoke, n.Mistaken || s.Mistaken, now
	b.stand(n, quota)
}

func (b *Book) isAccounted(n *noted) bool {
	a, known := b.accounts[n.Viewer]
	return known && a.until >= n.At
}

// stand makes a silence its fan's standing one, unless something later is known.
func (b *Book) stand(n *noted, quota int) bool {
	last := b.standing[n.Viewer]
	if b.isAccounted(n) || last != nil && last.At > n.At || b.perLink[n.Link] >= quota {
		return false
	} else if last != nil {
		b.end(last)
	}
	b.standing[n.Viewer] = n
	b.perLink[n.Link]++
	return true
}

func (b *Book) end(n *noted) {
	delete(b.standing, n.Viewer)
	b.perLink[n.Link]--
}

// Account takes in that a fan has left, or has been heard, after any silence that began by some time.
func (b *Book) Account(now time.Duration, viewer plan.ViewerID, until time.Duration) {
	b.open()
	if last, known := b.accounts[viewer]; known && until > last.until || !known && len(b.accounts) < maxKept {
		b.accounts[viewer] = account{until, now}
	}
	if s := b.standing[viewer]; s != nil && s.At <= until {
		b.end(s)
	}
}

// SilentAt tells whether a fan's silence stands, and which edge passed on its last report.
func (b *Book) SilentAt(viewer plan.ViewerID) (plan.EdgeID, bool) {
	if s := b.standing[viewer]; s != nil {
		return s.Edge, true
	}
	return 0, false
}

// Silent yields the fans whose silences stand.
func (b *Book) Silent(yield func(plan.ViewerID) bool) {
	for viewer := range b.standing {
		if !yield(viewer) {
			return
		}
	}
}

// Prune frees the memory of what is older than KeptFor.
func (b *Book) Prune(now time.Duration) {
	if now-b.prunedAt < time.Minute {
		return
	}
	b.prunedAt = now
	maps.DeleteFunc(b.accounts, func(_ plan.ViewerID, a account) bool { return now-a.until > KeptFor })
	aged := func(n *noted) bool { return n != nil && now-n.At > KeptFor }
	for viewer, all := range b.silences {
		if aged(b.standing[viewer]) {
			b.end(b.standing[viewer])
		}
		rest := slices.DeleteFunc(all, aged)
		if b.silences[viewer], b.kept = rest, b.kept-len(all)+len(rest); len(rest) == 0 {
			delete(b.silences, viewer)
		}
	}
}

// Facts is what one controller tells another. Its times count from when it was told.
type Facts struct {
	Silences    []Silence
	Accounts    map[plan.ViewerID]time.Duration
	LinksWorked map[plan.LinkID]time.Duration
	EdgesWorked map[plan.EdgeID]time.Duration
}

// Tell has all that has changed within some time.
func (b *Book) Tell(now, within time.Duration) Facts {
	f := Facts{Accounts: map[plan.ViewerID]time.Duration{}, LinksWorked: worked(now, b.links), EdgesWorked: worked(now, b.edges)}
	for _, all := range b.silences {
		for _, n := range all {
			if told := n.Silence; now-n.changedAt <= within {
				told.At -= now
				f.Silences = append(f.Silences, told)
			}
		}
	}
	for viewer, a := range b.accounts {
		if now-a.changedAt <= within {
			f.Accounts[viewer] = a.until - now
		}
	}
	return f
}

func worked[K comparable](now time.Duration, spells map[K]spell) map[K]time.Duration {
	times := make(map[K]time.Duration, len(spells))
	for key, s := range spells {
		times[key] = s.workedFrom - now
	}
	return times
}

// Merge dates the facts by when it asked for them. So they grow no younger as they pass back and forth.
func (b *Book) Merge(now, asked time.Duration, f Facts, quota func(plan.LinkID) int) {
	b.open()
	for _, s := range f.Silences {
		s.At += asked
		b.Note(now, s, quota(s.Link))
	}
	for viewer, until := range f.Accounts {
		b.Account(now, viewer, asked+until)
	}
	raise(b.links, asked, f.LinksWorked)
	raise(b.edges, asked, f.EdgesWorked)
}

func raise[K comparable](spells map[K]spell, asked time.Duration, worked map[K]time.Duration) {
	for key, from := range worked {
		s := spellOf(spells, key)
		s.workedFrom = max(s.workedFrom, asked+from)
		spells[key] = s
	}
}
