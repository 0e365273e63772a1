package relay

import (
	"slices"
	"time"
)

// A link cannot tell a slow parent from slow origins. So when the origins fall behind, every link asks them directly, which is a
// detour. TCP would give each of those connections as much of the wire as one of the few that feed the tree. The tree would then
// never catch up, and the links would never go back to it.
//
// An origin therefore sends the tree's parts at once, and detours only in turns: a few links at a time, a batch each, and the next
// when that batch has arrived. The tree keeps most of the wire however many links ask, and detours use all that it leaves. No node
// has to believe another's word that it is behind. The turns go to the detours with the lowest Route.
//
// A link whose own wire is slow, or that withholds its receipts, must not keep others from their turns. A slow wire at the origin is
// slow for every link, so a turn that takes far longer than most links' batches do no longer counts. That link has no other until
// its batch has arrived.

const (
	// turnsAtOnce is a fifth of the connections that are sending, when the eight that feed a large venue's tree all are.
	turnsAtOnce = 2
	// A turn counts for slowTurn times the median of the last batches of turnSamples links, within these bounds.
	slowTurn, turnSamples     = 4, 8
	shortestTurn, longestTurn = 5 * time.Millisecond, time.Second
)

// Turns shares an origin's wire among the connections K. Its zero value is ready, and it is not safe for concurrent use.
type Turns[K comparable] struct {
	lanes   []*lane[K] // the one whose last turn was longest ago first
	samples []*lane[K] // those with the newest receipts, the newest last
}

type lane[K comparable] struct {
	key    K
	waits  Route // the detour for which it wants a turn, or Tree for none
	inTurn bool
	// timed says that the receipt for a batch is due, which was begun at began. The one before came after took.
	timed       bool
	began, took time.Duration
}

func (t *Turns[K]) lane(key K) *lane[K] {
	if i := slices.IndexFunc(t.lanes, func(l *lane[K]) bool { return l.key == key }); i >= 0 {
		return t.lanes[i]
	}
	t.lanes = append(t.lanes, &lane[K]{key: key})
	return t.lanes[len(t.lanes)-1]
}

// Want takes in what the Detour of a connection's Queue is.
func (t *Turns[K]) Want(key K, detour Route) { t.lane(key).waits = detour }

// Next returns the connections whose turns begin now. Each sends one batch, and asks for a receipt. Call it after Want and
// Received, and again a few milliseconds later for as long as some are waiting.
func (t *Turns[K]) Next(now time.Duration) (begin []K, waiting bool) {
	free, longest := turnsAtOnce, t.longest()
	for _, l := range t.lanes {
		if l.inTurn && now < l.began+longest {
			free--
		}
	}
	for route := Tree + 1; route < routes; route++ {
		for i := 0; i < len(t.lanes); i++ {
			if l := t.lanes[i]; l.waits == route && !l.timed {
				if free <= 0 {
					return begin, true
				}
				l.waits, l.inTurn, l.timed, l.began = Tree, true, true, now
				t.lanes, begin = append(slices.Delete(t.lanes, i, i+1), l), append(begin, l.key)
				free, i = free-1, i-1
			}
		}
	}
	return begin, false
}

func (t *Turns[K]) longest() time.Duration {
	if len(t.samples) == 0 {
		return longestTurn
	}
	took := make([]time.Duration, 0, turnSamples)
	for _, l := range t.samples {
		took = append(took, l.took)
	}
	slices.Sort(took)
	return min(max(slowTurn*took[(len(took)-1)/2], shortestTurn), longestTurn)
}

// Times tells whether to ask for a receipt after a batch of the tree's parts, which is begun now.
func (t *Turns[K]) Times(now time.Duration, key K) bool {
	l := t.lane(key)
	if l.timed || l.waits != Tree {
		return false
	}
	l.timed, l.began = true, now
	return true
}

// Received takes in a receipt, and is false if none was due.
func (t *Turns[K]) Received(now time.Duration, key K) bool {
	l := t.lane(key)
	if !l.timed {
		return false
	}
	l.timed, l.inTurn, l.took = false, false, now-l.began
	t.samples = append(slices.DeleteFunc(t.samples, func(other *lane[K]) bool { return other == l }), l)
	t.samples = slices.Delete(t.samples, 0, max(0, len(t.samples)-turnSamples))
	return true
}

// Forget is for a connection that has ended.
func (t *Turns[K]) Forget(key K) {
	ended := func(l *lane[K]) bool { return l.key == key }
	t.lanes, t.samples = slices.DeleteFunc(t.lanes, ended), slices.DeleteFunc(t.samples, ended)
}
