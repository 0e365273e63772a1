package origins

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// tally counts what happened, so that a run in which nothing does cannot pass for a good one.
type tally struct{ confirmed, shortNames, fullNames, withdrawn, expired, disks, plannedDisks int }

// judge goes by what callers were told and by what is truly on the disks.
type judge struct {
	*world
	broken error
	tally

	digests map[prefix]media.Digest
	replays map[media.ID]*replay
	order   []media.ID // of replays but for their angles, as they were made
	// madeApart counts the replays that two origins made, or one while the origins were not all in touch and level.
	madeApart int
	names     map[media.ID]media.ID // that a cut was confirmed under
	// savedOn has each confirmed seq, with the origins that have answered for it. One that loses its disk is struck out.
	savedOn map[file]map[*origin]bool
	asked   map[media.ID]bool // to be withdrawn
	// onlyHeld has the short names that were withdrawn with no majority and an origin away. Their replays must stay on the disks.
	onlyHeld map[string]bool
	// withdrawnOn is like savedOn, with the time of each confirmation.
	withdrawnOn map[media.ID]map[*origin]time.Time
	// confirmedAt is when a majority of the controllers first had each, and noMajorityAt when there last was none.
	confirmedAt  map[media.ID]time.Time
	noMajorityAt time.Time
	// watchedAt is the last step, and leaptAt the last before which time leapt, so that no controller had called.
	watchedAt, leaptAt time.Time
}

// prefix names a segment's first parts.
type prefix struct {
	media.Ref
	parts int
}

type replay struct {
	older   map[media.ID]bool // the replays that each origin knew when it made this one
	length  int
	madeAt  time.Time // when an origin last made it
	blind   bool      // an origin with a replaced disk made it
	expired bool
	lead    media.ID // of an angle
	// gone says that some origin has removed it, if only in memory.
	gone bool
}

func newJudge(w *world) *judge {
	return &judge{
		world: w, digests: map[prefix]media.Digest{}, replays: map[media.ID]*replay{}, names: map[media.ID]media.ID{},
		savedOn: map[file]map[*origin]bool{}, asked: map[media.ID]bool{}, withdrawnOn: map[media.ID]map[*origin]time.Time{},
		confirmedAt: map[media.ID]time.Time{}, onlyHeld: map[string]bool{},
	}
}

func (j *judge) breach(format string, args ...any) {
	if j.broken == nil {
		j.broken = fmt.Errorf(format, args...)
		j.tell("%v", j.broken)
	}
}

func (j *judge) must(err error) {
	if err != nil {
		j.breach("two contents: %v", err)
	}
}

// No name has two contents.

func (j *judge) sawDigest(where string, ref media.Ref, parts int, digest media.Digest) {
	if first, ok := j.digests[prefix{ref, parts}]; ok && first != digest {
		j.breach("two contents: %v has other bytes on %s", ref, where)
	}
	j.digests[prefix{ref, parts}] = digest
}

func (j *judge) sawDigests(where string, a media.Announcement) {
	for rung, digest := range a.Digests {
		j.sawDigest(where, a.Ref(a.Seq, plan.Rung(rung)), a.Parts(), digest)
	}
}

func (j *judge) named(o *origin, name, id media.ID) {
	j.tell("%s confirms %v as %v", o.name, id, name)
	if first, ok := j.names[name]; ok && first != id {
		j.breach("two contents: %v was confirmed for %v and for %v", name, first, id)
	}
	if j.names[name] = id; name.Take == 0 {
		j.shortNames++
	} else {
		j.fullNames++
	}
}

// lookAt follows any news of a take at a link.
func (j *judge) lookAt(k *link, id media.ID) {
	if !k.withdrawn[id].IsZero() && k.directory.Find(id.String()) != nil {
		j.breach("withdrawn, and back: %v on %s", id, k.name)
	}
	t := k.directory.Find(id.Feed)
	if t == nil || t.Kind != media.Replay {
		return
	}
	// An origin that has lost its disk, and cannot reach the others, cannot know which names are taken.
	if owner, ok := j.names[media.ID{Feed: id.Feed}]; ok && owner != t.ID() && !j.replays[t.ID()].blind && k.played[id.Feed] != t.ID() {
		j.breach("two contents: %s was confirmed for %v, and %s has it for %v", id.Feed, owner, k.name, t.ID())
	}
	if was, ok := k.played[id.Feed]; ok && was != t.ID() && len(j.savedOn[file{was, 0}]) > 0 && !j.replays[was].blind && !j.replays[t.ID()].blind {
		j.breach("two contents: on %s, %s stood for %v and now for %v", k.name, id.Feed, was, t.ID())
	}
	k.played[id.Feed] = t.ID()
}

// Nothing confirmed is lost.

func (j *judge) made(o *origin, d media.Description, level bool) {
	known := map[media.ID]bool{}
	for _, s := range o.catalog.Statuses() {
		known[s.ID()] = true
	}
	r := j.replays[d.ID()]
	if r != nil || !level {
		j.madeApart++
	}
	if r == nil {
		r = &replay{older: known, length: d.Length}
		j.replays[d.ID()], j.order = r, append(j.order, d.ID())
	}
	maps.DeleteFunc(r.older, func(id media.ID, _ bool) bool { return !known[id] }) // origins that are apart may both make it
	r.madeAt, r.blind = j.now, r.blind || o.replaced
}

func (j *judge) madeAngle(o *origin, d media.Description) {
	if j.replays[d.ID()] == nil {
		j.replays[d.ID()] = &replay{length: d.Length, lead: d.Shot.Lead}
	}
	j.replays[d.ID()].blind = j.replays[d.ID()].blind || o.replaced
}

// noteRemovals follows an origin's Tick, in which replays expire.
func (j *judge) noteRemovals(o *origin) {
	for _, id := range j.order {
		if r := j.replays[id]; j.angles && !r.gone {
			_, err := o.catalog.Description(id)
			r.gone = errors.Is(err, catalog.ErrRemoved)
		}
	}
}

func (j *judge) confirmed(o *origin, id media.ID, first, length int) {
	j.tally.confirmed++
	for f := (file{id, first}); f.seq < first+length; f.seq++ {
		if _, ok := o.disk.sets[f]; !ok || o.disk.takes[id].Take == 0 {
			j.breach("lost: %s confirmed %v/%d, which is not on its disk", o.name, id, f.seq)
		}
		if j.savedOn[f] == nil {
			j.savedOn[f] = map[*origin]bool{}
		}
		j.savedOn[f][o] = true
	}
}

// deleting comes before an origin deletes a replay's files.
func (j *judge) deleting(d media.Description) {
	r := j.replays[d.ID()]
	if r == nil || j.asked[d.ID()] || r.expired {
		return
	}
	r.expired = true
	if r.lead.Take != 0 {
		onDisk := slices.ContainsFunc(j.origins, func(o *origin) bool { return o.disk.takes[r.lead].Take != 0 })
		if onDisk && !j.replays[r.lead].gone && !j.removed(r.lead) {
			j.breach("lost: %v expired without its lead", d.ID())
		}
		return
	}
	j.expired++
	newer := slices.DeleteFunc(slices.Clone(j.order), func(id media.ID) bool { return r.older[id] || id != d.ID() && !j.finished(id) })
	if len(newer) < j.limits.Replays || d.ID() == j.order[len(j.order)-1] {
		j.breach("lost: %v expired, though only %v can be newer, and the last made is %v", d.ID(), newer, j.order[len(j.order)-1])
	}
}

// finished tells whether each seq of a replay has been published somewhere. Until then it may push out no other.
func (j *judge) finished(id media.ID) bool {
	for seq := range j.replays[id].length {
		if _, ok := j.digests[prefix{id.Ref(seq, 0), media.Parts}]; !ok {
			return false
		}
	}
	return true
}

func (j *judge) removed(id media.ID) bool {
	r := j.replays[id]
	return j.asked[id] || r.expired || r.lead.Take != 0 && j.removed(r.lead)
}

// vouches tells whether an origin says that it is ready, having heard all that its peers have to say.
func (o *origin) vouches() bool {
	return o.catalog != nil && o.catalog.Ready() == nil && !slices.ContainsFunc(o.lines, func(l *line) bool { return !l.quiet() })
}

// losingDisk comes before an origin's disk is replaced. If another origin is ready, as it is in a rolling restart, that
// one answers for everything from then on. Otherwise it is an accident, and what only this disk had may go with it.
func (j *judge) losingDisk(lost *origin) {
	j.disks++
	for _, o := range lost.peers {
		if !o.vouches() {
			continue
		}
		j.plannedDisks++
		for _, f := range slices.SortedFunc(maps.Keys(j.savedOn), file.compare) {
			if len(j.savedOn[f]) > 0 && !j.removed(f.id) && !o.disk.has(f) {
				if _, err := lost.catalog.Description(f.id); err == nil { // or else it has only just expired there
					j.breach("lost: %s is ready without %v/%d", o.name, f.id, f.seq)
				}
			} else if len(j.savedOn[f]) > 0 {
				j.savedOn[f][o] = true
			}
		}
		for _, on := range j.withdrawnOn {
			if len(on) > 0 && on[o].IsZero() {
				on[o] = j.now
			}
		}
	}
	for _, on := range j.savedOn {
		delete(on, lost)
	}
	for _, on := range j.withdrawnOn {
		delete(on, lost)
	}
}

// damaged tells whether any file is, or only any that is still wanted.
func (j *judge) damaged(wanted bool) bool {
	for _, o := range j.origins {
		for f, s := range o.disk.sets {
			if s.damaged && !(wanted && j.removed(f.id)) {
				return true
			}
		}
	}
	return false
}

// beyondRepair tells whether a text names a replay of which a damaged file is the only copy. That can be so of one that
// was being deleted. The origins are then right to say that they are not ready.
func (j *judge) beyondRepair(text string) bool {
	for _, o := range j.origins {
		for f, s := range o.disk.sets {
			if s.damaged && j.removed(f.id) && strings.Contains(text, f.id.String()) && !slices.ContainsFunc(o.peers, func(p *origin) bool { return p.disk.has(f) }) {
				return true
			}
		}
	}
	return false
}

// Nothing withdrawn is back.

func (j *judge) withdrew(o *origin, id media.ID) {
	j.tally.withdrawn++
	if o.disk.takes[id].Removal != media.Withdrawn {
		j.breach("withdrawn, and back: %s confirmed the withdrawal of %v, which is not on its disk", o.name, id)
	}
	if j.withdrawnOn[id] == nil {
		j.withdrawnOn[id] = map[*origin]time.Time{}
	}
	j.withdrawnOn[id][o] = j.now
}

// offered is told of each take that an origin lists to a link. If the take was withdrawn before the origin started, it
// must have heard so from any origin or link that knew and has been within reach since.
func (j *judge) offered(o *origin, id media.ID) {
	for _, p := range j.origins {
		at, knew := j.withdrawnOn[id][p]
		if knew && at.Before(o.started) && (p == o || p.catalog != nil && p.started.Before(o.started) && j.cutUntil[[2]*origin{p, o}].Before(o.started)) {
			j.breach("withdrawn, and back: %s offers %v, though %s knows", o.name, id, p.name)
		}
	}
	for _, k := range j.links {
		if at := k.withdrawn[id]; !at.IsZero() && at.Before(o.started) && k.started.Before(o.started) && o.alone() {
			j.breach("withdrawn, and back: %s offers %v, though %s knows", o.name, id, k.name)
		}
	}
}

// alone tells whether every other origin has been down for all of this one's life.
func (o *origin) alone() bool {
	return !slices.ContainsFunc(o.peers, func(p *origin) bool { return p.catalog != nil || p.crashed.After(o.started) })
}

// watch follows every step.
func (j *judge) watch() {
	j.watchControllers()
	for _, o := range j.origins {
		if o.catalog == nil {
			continue
		}
		if o.replaced && o.vouches() {
			o.replaced = false
		}
		if o.catalog.Ready() == nil && !o.disk.complete && !o.disk.markedNew {
			j.breach("lost: %s is ready on a disk that was never filled", o.name)
		}
		o.foundDamaged = slices.DeleteFunc(o.foundDamaged, func(f file) bool { return !o.disk.sets[f].damaged || j.removed(f.id) })
		if len(o.foundDamaged) > 0 && o.catalog.Ready() == nil {
			j.breach("lost: %s is ready, though it started with %v damaged", o.name, o.foundDamaged)
		}
		if !j.chance(0.05) {
			continue
		}
		bytes := 0
		for _, s := range o.catalog.Statuses() {
			for seq := range s.Length {
				for rung := range plan.Rung(len(ladder)) {
					if whole, _ := o.catalog.Find(j.now, s.ID().Ref(seq, rung)); whole != nil {
						bytes += whole.Size()
					}
				}
			}
		}
		if bytes > j.limits.MemoryBytes {
			j.breach("unbounded: %s has %d bytes of replays in memory", o.name, bytes)
		}
	}
}

// atRest follows the calm, when every node must have the same, and all that was promised. Once the origins have been
// filled with new replays, side by side, they must also be within their limit.
func (j *judge) atRest(filled bool) {
	var first []string
	for _, o := range j.origins {
		if err := o.catalog.Ready(); err != nil && !j.beyondRepair(err.Error()) {
			j.breach("stuck: %s is not ready: %v", o.name, err)
		}
		var held []string
		saved := 0
		for _, s := range o.catalog.Statuses() {
			if s.Kind == media.Replay && !j.beyondRepair(s.ID().String()) {
				held = append(held, fmt.Sprint(s.ID(), s.Stamps, s.Claim, s.Seqs))
			}
			if s.Saved && !s.IsAngle() {
				saved++
			}
			if _, err := o.catalog.Description(s.Shot.Lead); s.IsAngle() && errors.Is(err, catalog.ErrRemoved) {
				j.breach("unbounded: %s has %v without its lead", o.name, s.ID())
			}
			if len(j.withdrawnOn[s.ID()]) > 0 {
				j.breach("withdrawn, and back: %v on %s", s.ID(), o.name)
			}
			for _, k := range j.links {
				// A link may have heard a replay settled by an origin that crashed before it saved that. The link then leaves it the name.
				foreign := ofAnotherReplay(o, k, s)
				if t := k.directory.Find(s.ID().String()); s.Hold == media.Held && j.onlyHeld[s.Feed] {
					if t != nil {
						j.breach("withdrawn, and back: %v is held, and plays on %s", s.ID(), k.name)
					}
				} else if t == nil || (k.directory.Name(t) == s.Feed) != (s.Current || t.Claim == media.Settled && !foreign) {
					j.breach("stuck: %s and %s differ on %v", k.name, o.name, s.ID())
				} else if s.Current && foreign {
					j.breach("two contents: %v goes by the name of another replay on %s and %s", s.ID(), k.name, o.name)
				} else if s.Saved && t.Broken {
					j.breach("hidden: %s takes %v for broken", k.name, s.ID())
				}
			}
		}
		if first == nil {
			first = held
		} else if !reflect.DeepEqual(first, held) {
			j.breach("stuck: the origins hold %v and %v", first, held)
		}
		if filled && saved > j.limits.Replays || saved > j.limits.Replays+j.madeApart {
			j.breach("unbounded: %s has %d replays", o.name, saved)
		}
		for _, f := range slices.SortedFunc(maps.Keys(j.savedOn), file.compare) {
			if len(j.savedOn[f]) > 0 && !j.removed(f.id) && (!o.disk.has(f) || o.get(f.id.Ref(f.seq, 1)) == nil) {
				j.breach("lost: %s lacks %v/%d", o.name, f.id, f.seq)
			}
		}
	}
	for _, k := range j.links {
		for _, c := range j.cameras {
			if t := k.directory.Find(c.id.Feed); t == nil || t.ID() != c.id || t.Entries[len(t.Entries)-1].Seq < c.seq-2 {
				j.breach("stuck: %v is not on air on %s", c.id, k.name)
			}
		}
		for name, id := range j.names {
			if t := k.directory.Find(name.String()); len(j.savedOn[file{id, 0}]) > 0 && !j.removed(id) && !j.onlyHeld[id.Feed] && (t == nil || t.ID() != id) {
				j.breach("lost: %v no longer stands for %v on %s", name, id, k.name)
			}
		}
	}
}

// ofAnotherReplay tells whether a take is an angle whose lead's short name plays another replay, or did until that was removed.
func ofAnotherReplay(o *origin, k *link, s catalog.Status) bool {
	if !s.IsAngle() {
		return false
	}
	if named := k.directory.Find(s.Shot.Lead.Feed); named != nil {
		return named.ID() != s.Shot.Lead
	}
	return slices.ContainsFunc(o.catalog.Claimants(s.Shot.Lead.Feed), func(other catalog.Status) bool {
		return other.Claim == media.Settled && other.ID() != s.Shot.Lead
	})
}
