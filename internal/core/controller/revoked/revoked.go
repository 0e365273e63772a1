// Package revoked changes the list of revoked tickets. It is pure.
//
// A call can be held up on its way for any time, and its caller may meanwhile have given it up and had the opposite confirmed. So each
// call names a version of the list from before it was sent, and changes nothing if its viewer has had another call since. Calls about
// different viewers never conflict.
package revoked

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// mostChanges is twice the callers that a console lets in at once. A call that is further behind must read the version again.
const mostChanges = 512

var (
	// ErrFull means that no more tickets can be revoked.
	ErrFull = fmt.Errorf("%d tickets are revoked already: undo those that have expired, or replace the key that signed them", proto.MaxRevocations)
	// ErrLate means that a call may be older than another about the same viewer.
	ErrLate = errors.New("another call about this ticket may have been stored since this one was sent")
)

// Record is what the controllers store. Its slices are replaced, and never changed.
type Record struct {
	proto.Revocations
	// Changes has the last calls, oldest first. It is complete after the version that since gives.
	Changes []Change `json:"changes,omitempty"`
	Since   int64    `json:"since,omitempty"`
	// UndosSince, unless 0, is an earlier version after which Changes has every undo.
	UndosSince int64 `json:"undos_since,omitempty"`
}

// Change is a call that was stored, and the version that it made.
type Change struct {
	Viewer  plan.ViewerID `json:"viewer,string"`
	Version int64         `json:"version"`
}

// Call revokes the tickets that a viewer has been issued so far, or undoes that.
type Call struct {
	Viewer  plan.ViewerID
	Revoked bool
	// After is a version that the list had reached before the call was sent.
	After int64
}

// With is the record after a call. Even one that leaves the list as it is counts as a change, so that it ends the tries before it.
// The version goes by the clock where it can, so that edges take it even if the whole store has been lost.
func (r Record) With(call Call, now time.Time) (Record, error) {
	r.Since = r.since()
	list := r.listWith(call, now.Unix())
	late := call.After < r.Since || slices.ContainsFunc(r.Changes, func(c Change) bool { return c.Viewer == call.Viewer && c.Version > call.After })
	switch {
	case late && !slices.Equal(list, r.List):
		return r, ErrLate
	case len(list) > proto.MaxRevocations:
		return r, ErrFull
	}
	r.Version, r.List = max(r.Version+1, now.UnixMilli()), list
	others := slices.DeleteFunc(slices.Clone(r.Changes), func(c Change) bool { return c.Viewer == call.Viewer })
	r.Changes = append(others, Change{call.Viewer, r.Version})
	return r.trimmed(), nil
}

// since is Since, also for the record of a release that kept no changes.
func (r Record) since() int64 {
	if len(r.Changes) == 0 && r.Since == 0 {
		return r.Version
	}
	return r.Since
}

func (r Record) undosSince() int64 { return cmp.Or(r.UndosSince, r.since()) }

func (r Record) trimmed() Record {
	for ; len(r.Changes) > mostChanges; r.Changes = r.Changes[1:] {
		oldest := r.Changes[0]
		if r.UndosSince = max(r.undosSince(), 1); !slices.ContainsFunc(r.List, func(e proto.Revocation) bool { return e.Viewer == oldest.Viewer }) {
			r.UndosSince = max(r.UndosSince, oldest.Version)
		}
		r.Since = max(r.Since, oldest.Version)
	}
	return r
}

func (r Record) listWith(call Call, at int64) []proto.Revocation {
	list := append([]proto.Revocation{}, r.List...)
	switch i := slices.IndexFunc(list, func(r proto.Revocation) bool { return r.Viewer == call.Viewer }); {
	case call.Revoked && i < 0:
		list = append(list, proto.Revocation{Viewer: call.Viewer, At: at})
	case call.Revoked:
		list[i].At = max(list[i].At, at)
	case i >= 0:
		list = slices.Delete(list, i, i+1)
	}
	return list
}

// WithoutWalkIns drops the revocations of open doors' tickets that were made by a time. Only With gives that a version.
func (r Record) WithoutWalkIns(by time.Time) Record {
	r.List = slices.DeleteFunc(slices.Clone(r.List), func(r proto.Revocation) bool {
		_, walkIn := proto.DoorOf(r.Viewer)
		return walkIn && r.At <= by.Unix()
	})
	return r
}
