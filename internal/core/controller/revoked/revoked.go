// Package revoked changes the set of revoked tickets, and lists it. It is pure.
//
// A call can be held up on its way for any time, and its caller may meanwhile have given it up and had the opposite confirmed. So each
// call names a version of the set from before it was sent, and changes nothing if its viewer has had another call since. Calls about
// different viewers never conflict.
package revoked

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/marks"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// mostUndos is how many are kept.
const mostUndos = 2 * proto.MaxRevocations

var (
	// ErrFull means that no more tickets can be revoked.
	ErrFull = fmt.Errorf("%d tickets are revoked already: undo those that have expired, or replace the key that signed them", proto.MaxRevocations)
	// ErrLate means that a call may be older than another about the same viewer.
	ErrLate = errors.New("another call about this ticket may have been stored since this one was sent")
	// ErrNoMajority means that a revocation is only in one controller's copy.
	ErrNoMajority = errors.New("no majority of the controllers")
)

// Call revokes a viewer's tickets, or undoes that.
type Call struct {
	Viewer  plan.ViewerID
	Revoked bool
	// After is a version that the set had reached before the call was sent.
	After int64
	// ID, unless 0, is the caller's for all tries of one revocation. They then make one mark, which a late try cannot bring back.
	ID int64
}

// Writer is the controller that stores calls.
type Writer struct {
	Now   time.Time
	Epoch plan.Epoch
	// NewID is random and positive.
	NewID func() int64
	// Same tells whether two numbers can stand for one ticket. An undo by either undoes both.
	Same func(a, b plan.ViewerID) bool
	// Expired is a time before which every ticket from open doors has run out. Revocations of those make room in a full list.
	Expired time.Time
}

// Apply is the set after a call. Even one that leaves the list as it is counts as a change, so that it ends the tries before it.
func (w Writer) Apply(s marks.Set, call Call) (marks.Set, error) {
	if call.Revoked && call.ID != 0 {
		w.NewID = func() int64 { return call.ID }
		if slices.ContainsFunc(s.Marks, func(m marks.Mark) bool { return m.Subject == call.Viewer && m.ID == call.ID }) {
			s.Version++ // an earlier try has made the mark, and this one confirms it
			return s, nil
		}
	}
	subjects, list := []plan.ViewerID{call.Viewer}, List(s).List
	listed, lasting := false, false
	for _, r := range list {
		if r.Viewer == call.Viewer {
			listed, lasting = true, r.UntilUndone
		} else if !call.Revoked && w.Same(r.Viewer, call.Viewer) {
			subjects = append(subjects, r.Viewer)
		}
	}
	changes := call.Revoked && !lasting || !call.Revoked && (listed || len(subjects) > 1)
	if changes && slices.ContainsFunc(subjects, func(v plan.ViewerID) bool { return s.ChangedAfter(v, call.After) }) {
		return s, ErrLate
	}
	if call.Revoked && !listed && len(list) >= proto.MaxRevocations {
		spent := slices.IndexFunc(list, func(r proto.Revocation) bool {
			_, walkIn := proto.DoorOf(r.Viewer)
			return walkIn && r.At < w.Expired.Unix()
		})
		if spent < 0 {
			return s, ErrFull
		}
		s = w.with(s, list[spent].Viewer, false)
	}
	for _, subject := range subjects {
		s = w.with(s, subject, call.Revoked)
	}
	return s.Trimmed(mostUndos), nil
}

// Add is Apply for a controller's own copy, while it has no majority. The call must have an ID. Nothing orders it, so it replaces no mark.
func Add(s marks.Set, call Call, now time.Time) (marks.Set, error) {
	if len(List(s).List) >= proto.MaxRevocations {
		return s, ErrFull
	}
	made := marks.Mark{Subject: call.Viewer, ID: call.ID, Version: s.Version + 1, At: now.Unix()}
	return marks.Union(s, marks.Set{Marks: []marks.Mark{made}}), nil
}

func (w Writer) with(s marks.Set, viewer plan.ViewerID, revoked bool) marks.Set {
	return s.With(marks.Change{Subject: viewer, On: revoked, ID: w.NewID(), Now: w.Now, Epoch: w.Epoch})
}

// List is what edges and operators are told, in the order of the viewers.
func List(s marks.Set) proto.Revocations {
	all := proto.Revocations{Version: s.Version, Epoch: s.Epoch, List: []proto.Revocation{}}
	for _, m := range s.Standing() {
		if n := len(all.List); n == 0 || all.List[n-1].Viewer != m.Subject {
			all.List = append(all.List, proto.Revocation{Viewer: m.Subject})
		}
		last := &all.List[len(all.List)-1]
		last.At, last.UntilUndone = max(last.At, m.At), last.UntilUndone || !m.Legacy()
	}
	return all
}
