package revoked

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// word is what a record knows of a viewer's last call. Its version is between from and till.
type word struct {
	listed     bool
	at         int64 // as in proto.Revocation
	from, till int64
}

// words leaves out the viewers that are not listed, and whose last call is no later than undosSince.
func (r Record) words() map[plan.ViewerID]word {
	words := map[plan.ViewerID]word{}
	for _, e := range r.List {
		words[e.Viewer] = word{true, e.At, e.At * 1000, max(e.At*1000, r.since())}
	}
	for _, c := range r.Changes {
		w := words[c.Viewer]
		w.from, w.till = c.Version, c.Version
		words[c.Viewer] = w
	}
	return words
}

// Join has the later of two records' calls about each viewer. A record forgets its oldest calls, so that may be in doubt. The later record's word
// then stands, unless they are forked: neither need have come from the other, and so the revocation stands.
func (r Record) Join(other Record, forked bool, now time.Time) Record {
	if other.Version > r.Version && !forked {
		r, other = other, r
	}
	own, theirs, taken := r.words(), other.words(), map[plan.ViewerID]word{}
	for viewer, w := range theirs {
		has, known := own[viewer]
		if !known {
			has.till = r.undosSince()
		}
		if w.from > has.till || forked && w.listed && !has.listed && w.till > has.from {
			w.at, w.from = max(w.at, has.at), max(w.from, has.from)
			taken[viewer] = w
		}
	}
	next := r
	next.Since = r.since()
	next.List = slices.DeleteFunc(append([]proto.Revocation{}, r.List...), func(e proto.Revocation) bool { w, ok := taken[e.Viewer]; return ok && !w.listed })
	for i, e := range next.List {
		next.List[i].At = max(e.At, taken[e.Viewer].at)
	}
	for _, e := range other.List {
		if w, ok := taken[e.Viewer]; ok && !own[e.Viewer].listed && len(next.List) < proto.MaxRevocations {
			next.List = append(next.List, proto.Revocation{Viewer: e.Viewer, At: w.at})
		} else if !own[e.Viewer].listed {
			delete(taken, e.Viewer)
		}
	}
	if len(taken) == 0 && r.Version >= other.Version {
		return r
	}
	next.Changes = slices.DeleteFunc(slices.Clone(r.Changes), func(c Change) bool { _, ok := taken[c.Viewer]; return ok })
	for _, viewer := range slices.Sorted(maps.Keys(taken)) {
		next.Changes = append(next.Changes, Change{viewer, taken[viewer].from})
	}
	slices.SortStableFunc(next.Changes, func(a, b Change) int { return cmp.Compare(a.Version, b.Version) })
	next.Version = max(r.Version, other.Version)
	return next.trimmed().Reissued(now)
}

// Reissued has a new version, so that edges take it in place of whatever list they have.
func (r Record) Reissued(now time.Time) Record {
	r.Since = r.since()
	r.Version = max(r.Version+1, now.UnixMilli())
	return r
}

// WithoutUndos is for a Join that must let no ticket in.
func (r Record) WithoutUndos() Record {
	words := r.words()
	r.Since, r.Changes = max(r.since(), 1), slices.DeleteFunc(slices.Clone(r.Changes), func(c Change) bool { return !words[c.Viewer].listed })
	return r
}

// Equal tells whether two records are the same.
func (r Record) Equal(o Record) bool {
	return r.Version == o.Version && r.Since == o.Since && r.UndosSince == o.UndosSince && slices.Equal(r.List, o.List) && slices.Equal(r.Changes, o.Changes)
}
