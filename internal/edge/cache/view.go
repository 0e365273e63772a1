package cache

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// View is one worker's store. It is not safe for concurrent use.
type View interface {
	link.Store
	// Advance is called on every tick, and lists the segments that have gained a part since its last call.
	Advance(now time.Duration) []media.Ref
}

// view answers from what it has noted down.
//
// Each write to a phone asks the store about eight questions, and most phones' are the same. If each took the cache's lock, a worker that
// lost its core while holding it would stop them all, and one that met it held would queue behind every handshake. So a worker takes it once
// a tick, and gets fresh answers to what it has lately asked of the feeds that have news. A part that an answer lacks is in a later Advance's list.
type view struct {
	*Cache
	worker int

	feeds                memo[string, proto.Feed]
	statements, dissents memo[media.ID, []byte]
	afters               memo[media.ID, []byte]
	known                memo[media.ID, bool]
	weights              memo[media.Ref, float64]      // at rung 0
	missing              memo[media.Ref, media.Tracks] // likewise
	parts                memo[media.Ref, held]
	cameras              []proto.Camera // nil until they are asked for
	now, renewAt         time.Duration
}

// renewEvery is for all answers, and so for the changes that are not news of a feed, such as a segment that is dropped.
const renewEvery = 50 * time.Millisecond

type held struct {
	parts   []*media.Part
	fetched bool
}

// View makes a worker's. It has only one.
func (c *Cache) View(worker int) View {
	v := &view{Cache: c, worker: worker}
	v.feeds.ask, v.statements.ask, v.dissents.ask, v.known.ask = c.core.Feed, c.core.Statement, c.core.Dissent, c.core.Knows
	v.afters.ask = c.core.After
	v.weights.ask = func(ref media.Ref) float64 { return c.core.Weight(ref.ID(), ref.Seq) }
	v.missing.ask = func(ref media.Ref) media.Tracks { return c.core.Missing(ref.ID(), ref.Seq) }
	v.parts.ask = func(ref media.Ref) (h held) {
		h.parts, h.fetched = c.core.Parts(v.now, ref)
		return h
	}
	return v
}

func (v *view) Advance(now time.Duration) []media.Ref {
	defer v.lock()()
	grown := v.advance(now, v.worker)
	v.now = now
	news := v.news[v.worker]
	v.news[v.worker] = news[:0]
	all := now >= v.renewAt || slices.Contains(news, "")
	v.feeds.renew(now, func(name string, f proto.Feed) bool { // a camera's end also moves with the clock
		return all || f.Kind == media.Live && now >= f.EndAt+f.Cadence.PartTime() || len(news) > 0 && slices.Contains(news, media.ParseID(name).Feed)
	})
	if all || len(news) > 0 {
		stale := func(id media.ID) bool { return all || slices.Contains(news, id.Feed) }
		for _, m := range []*memo[media.ID, []byte]{&v.statements, &v.dissents, &v.afters} {
			m.renew(now, func(id media.ID, _ []byte) bool { return stale(id) })
		}
		v.known.renew(now, func(id media.ID, _ bool) bool { return stale(id) })
	}
	if all {
		v.renewAt, v.cameras = now+renewEvery, nil
		v.weights.renew(now, nil)
		v.missing.renew(now, nil)
		v.parts.renew(now, nil)
	}
	for _, ref := range grown {
		if n := v.parts.notes[ref]; n != nil {
			n.answer = v.parts.ask(ref)
		}
	}
	return grown
}

func (v *view) Feed(name string) proto.Feed    { return v.feeds.get(v, name) }
func (v *view) Statement(name media.ID) []byte { return v.statements.get(v, name) }
func (v *view) Dissent(id media.ID) []byte     { return v.dissents.get(v, id) }
func (v *view) After(id media.ID) []byte       { return v.afters.get(v, id) }
func (v *view) Knows(id media.ID) bool         { return v.known.get(v, id) }

func (v *view) Cameras() []proto.Camera {
	if v.cameras == nil {
		v.cameras = v.Cache.Cameras()
	}
	return v.cameras
}

func (v *view) Weight(id media.ID, seq int) float64 { return v.weights.get(v, id.Ref(seq, 0)) }

func (v *view) Missing(id media.ID, seq int) media.Tracks { return v.missing.get(v, id.Ref(seq, 0)) }

func (v *view) Parts(_ time.Duration, ref media.Ref) ([]*media.Part, bool) {
	h := v.parts.get(v, ref)
	return h.parts, h.fetched
}

func (v *view) Fetch(now time.Duration, ref media.Ref) bool {
	delete(v.parts.notes, ref)
	return v.Cache.Fetch(now, ref)
}

// An answer is renewed until nobody has wanted it for notedFor, which is the longest time between two parts. Phones choose the questions, so
// those beyond mostNotes go to the cache each time.
const notedFor, mostNotes = 200 * time.Millisecond, 64

// memo has the answers to one kind of question.
type memo[Q comparable, A any] struct {
	ask   func(Q) A // needs the cache's lock
	notes map[Q]*note[A]
}

type note[A any] struct {
	answer   A
	wantedAt time.Duration
}

func (m *memo[Q, A]) get(v *view, question Q) A {
	if n := m.notes[question]; n != nil {
		n.wantedAt = v.now
		return n.answer
	}
	v.mu.Lock()
	answer := m.ask(question)
	v.mu.Unlock()
	if m.notes == nil {
		m.notes = map[Q]*note[A]{}
	}
	if len(m.notes) < mostNotes {
		m.notes[question] = &note[A]{answer, v.now}
	}
	return answer
}

// renew asks again the questions that are stale, or all if that is nil.
func (m *memo[Q, A]) renew(now time.Duration, stale func(Q, A) bool) {
	for question, n := range m.notes {
		if now > n.wantedAt+notedFor {
			delete(m.notes, question)
		} else if stale == nil || stale(question, n.answer) {
			n.answer = m.ask(question)
		}
	}
}
