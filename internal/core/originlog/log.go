package originlog

import "time"

const (
	// HoldFor is how long an origin holds a call for which it has no news. It bounds the time for which an entry waits at a keeper.
	HoldFor = 500 * time.Millisecond
	// LongHold is that for an origin that is short of processor time.
	LongHold = 2 * HoldFor
	// silentAfter is the time without a call after which a keeper is taken to be away.
	silentAfter = 4 * HoldFor
)

// Log is one life of an origin's copy. Times are readings of a monotonic clock. It is not safe for concurrent use.
type Log struct {
	life    uint64
	known   set
	round   int // from 1
	keepers map[string]*standing
}

// standing is what a keeper has last said to this life.
type standing struct {
	round, saved int
	filled       bool
	heardAt      time.Time
}

// New is for a life that has been drawn at random, and is not 0. With no controllers, every majority is there.
func New(now time.Time, life uint64, controllers []string) *Log {
	l := &Log{life: life, round: 1, keepers: map[string]*standing{}}
	for _, name := range controllers {
		l.keepers[name] = &standing{heardAt: now}
	}
	return l
}

// Add has the keepers save an entry.
func (l *Log) Add(e Entry) { l.known.add(e) }

// Has tells whether an entry is known here.
func (l *Log) Has(e Entry) bool { return l.known.has(e) }

// Hear takes in a keeper's call, and returns the entries that are new.
func (l *Log) Hear(now time.Time, controller string, r Request) []Entry {
	k := l.keepers[controller]
	if k == nil || r.Life != l.life {
		return nil
	}
	k.round, k.saved, k.filled, k.heardAt = max(k.round, r.Round), r.Saved, r.Filled, now
	return l.known.add(r.Entries...)
}

// Reply answers a call, and tells whether that is news to the keeper. fills is as in the Reply.
func (l *Log) Reply(r Request, fills bool) (_ Reply, news bool) {
	if r.Life != l.life || r.Saved < 0 || r.Saved > len(l.known.entries) {
		r = Request{}
	}
	reply := Reply{Life: l.life, Round: l.round, Entries: l.known.from(r.Saved), Count: len(l.known.entries), Fills: fills}
	return reply, len(reply.Entries) > 0 || r.Round != l.round || fills && !r.Filled
}

// Confirmed tells whether an entry is on a majority's disks.
func (l *Log) Confirmed(e Entry) bool {
	place, known := l.known.places[e]
	return known && l.majority(func(k *standing) bool { return k.filled && k.saved > place })
}

// Read tells whether the log has every entry that was confirmed before this life began.
func (l *Log) Read() bool {
	return l.majority(func(k *standing) bool { return k.round > 0 })
}

// Refresh asks every keeper to tell again what it has.
func (l *Log) Refresh() { l.round++ }

// Fresh tells whether the log has every entry that was confirmed before the last Refresh, and goes on hearing of new ones.
func (l *Log) Fresh(now time.Time) bool {
	return l.majority(func(k *standing) bool { return k.round == l.round && now.Sub(k.heardAt) < silentAfter })
}

// Reachable tells whether it is of any use to wait for a majority.
func (l *Log) Reachable(now time.Time) bool {
	return l.majority(func(k *standing) bool { return now.Sub(k.heardAt) < silentAfter })
}

// majority leaves out those that have lost their disks. One that has never been filled has confirmed nothing, and so forgotten nothing.
func (l *Log) majority(holds func(*standing) bool) bool {
	count := 0
	for name, k := range l.keepers {
		if lost := k.round > 0 && !k.filled && l.Has(FoundingOf(name)); !lost && holds(k) {
			count++
		}
	}
	return 2*count > len(l.keepers) || len(l.keepers) == 0
}
