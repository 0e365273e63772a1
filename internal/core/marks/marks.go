// Package marks says what is drained or revoked, in a form whose copies can be joined in any order. It is pure.
//
// A store that is lost, restored or left behind in a move forks the history, and neither versions nor clocks order two forks. So nothing
// here is ordered. It is an observed-remove set:
//
//   - Each drain or revocation is a mark with a random ID. A subject is marked while any of its marks stands.
//   - An undo names the marks that stood when it was stored, and is kept. It cannot end one that it has not seen.
//   - Copies join by union.
//
// Undos are bounded (Trimmed). A copy from before one that is forgotten brings its mark back, so doubt never lets anyone in.
package marks

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Mark is one drain or revocation.
type Mark struct {
	// Subject is a viewer, or 0 in the set of one link or edge.
	Subject plan.ViewerID
	// ID is random and positive, but see legacy.go.
	ID int64
	// Version is the set's when the mark was made or undone. At is when it was made, in Unix seconds, for people to read.
	Version, At int64
	Undone      bool
}

// Set is never changed in place. The zero one is empty.
type Set struct {
	// Version rises with every change, and Epoch is the leader's at the last. They tell edges which list is newer.
	Version int64      `json:"version"`
	Epoch   plan.Epoch `json:"epoch,omitempty"`
	// Marks is sorted by subject and ID. It has every undo with a Version above Since.
	Marks []Mark `json:"marks"`
	Since int64  `json:"since,omitempty"`
	// LegacySince is the same for the undos of a release before v0.6.0.
	LegacySince int64 `json:"legacy_since,omitempty"`
}

// Change marks a subject, or undoes its marks.
type Change struct {
	Subject plan.ViewerID
	On      bool
	// ID is random and positive.
	ID    int64
	Now   time.Time
	Epoch plan.Epoch
}

// With is the set after a change, which replaces the subject's standing marks. Even an undo that finds none leaves a trace, for ChangedAfter.
// The version is at least the Unix time in ms, so that it is seldom used twice if the whole store is lost.
func (s Set) With(c Change) Set {
	s.Version, s.Epoch, s.Marks = max(s.Version+1, c.Now.UnixMilli()), max(s.Epoch, c.Epoch), slices.Clone(s.Marks)
	found := false
	for i, m := range s.Marks {
		if m.Subject == c.Subject && !m.Undone {
			s.Marks[i].Undone, s.Marks[i].Version, found = true, s.Version, true
		}
	}
	if c.On || !found {
		made := Mark{Subject: c.Subject, ID: c.ID, Version: s.Version, At: c.Now.Unix(), Undone: !c.On}
		i, _ := slices.BinarySearchFunc(s.Marks, made, compare)
		s.Marks = slices.Insert(s.Marks, i, made)
	}
	return s
}

// Standing is the marks that have not been undone.
func (s Set) Standing() []Mark {
	return slices.DeleteFunc(slices.Clone(s.Marks), func(m Mark) bool { return m.Undone })
}

// ChangedAfter tells whether a subject may have had a change since a version.
func (s Set) ChangedAfter(subject plan.ViewerID, version int64) bool {
	return version < max(s.Since, s.LegacySince) || slices.ContainsFunc(s.Marks, func(m Mark) bool { return m.Subject == subject && m.Version > version })
}

// Trimmed forgets all but the newest undos.
func (s Set) Trimmed(undos int) Set {
	var versions []int64
	for _, m := range s.Marks {
		if m.Undone {
			versions = append(versions, m.Version)
		}
	}
	if len(versions) <= undos {
		return s
	}
	slices.Sort(versions)
	s.Since = max(s.Since, versions[len(versions)-undos-1])
	s.Marks = s.normalized(s.Marks)
	return s
}

// Union has every mark and every undo of both. Its version is above that of either which it does not equal.
func Union(a, b Set) Set {
	u := Set{Version: max(a.Version, b.Version), Epoch: max(a.Epoch, b.Epoch), Since: max(a.Since, b.Since), LegacySince: max(a.LegacySince, b.LegacySince)}
	u.Marks = u.normalized(slices.Concat(a.Marks, b.Marks))
	if a.Version == u.Version && !u.Equal(a) || b.Version == u.Version && !u.Equal(b) {
		u.Version++
	}
	return u
}

// normalized sorts marks, merges those of one ID, and drops those that are forgotten.
func (s Set) normalized(marks []Mark) (merged []Mark) {
	for _, m := range slices.SortedFunc(slices.Values(marks), compare) {
		if last := len(merged) - 1; last >= 0 && compare(merged[last], m) == 0 {
			twin := merged[last]
			merged[last] = Mark{m.Subject, m.ID, max(m.Version, twin.Version), max(m.At, twin.At), m.Undone || twin.Undone}
		} else {
			merged = append(merged, m)
		}
	}
	return slices.DeleteFunc(s.withoutSuperseded(merged), func(m Mark) bool { return m.Undone && m.Version <= s.Since })
}

func compare(a, b Mark) int {
	return cmp.Or(cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.ID, b.ID))
}

// Equal tells whether two sets are the same.
func (s Set) Equal(o Set) bool {
	return s.Version == o.Version && s.Epoch == o.Epoch && s.Since == o.Since && s.LegacySince == o.LegacySince && slices.Equal(s.Marks, o.Marks)
}

// String is the set as it is stored.
func (s Set) String() string {
	s.Marks = append([]Mark{}, s.Marks...) // never null, which Parse would take for an earlier format
	text, _ := json.Marshal(s)             // it has only numbers
	return string(text)
}

// A mark is stored as its state and four numbers in base 36, so that 15,000 take half of what etcd allows for one value.
const (
	base              = 36
	standing, undone  = "+", "-"
	fieldsOfEveryMark = 5
)

// MarshalText never fails.
func (m Mark) MarshalText() ([]byte, error) {
	text := []byte(standing + " ")
	if m.Undone {
		text = []byte(undone + " ")
	}
	text = strconv.AppendUint(text, uint64(m.Subject), base)
	for _, n := range [...]int64{m.ID, m.Version, m.At} {
		text = strconv.AppendInt(append(text, ' '), n, base)
	}
	return text, nil
}

// UnmarshalText reads what MarshalText writes.
func (m *Mark) UnmarshalText(text []byte) error {
	fields := strings.Fields(string(text))
	if len(fields) != fieldsOfEveryMark || fields[0] != standing && fields[0] != undone {
		return fmt.Errorf("%q is no mark", text)
	}
	subject, err := strconv.ParseUint(fields[1], base, 64)
	m.Subject, m.Undone = plan.ViewerID(subject), fields[0] == undone
	for i, n := range [...]*int64{&m.ID, &m.Version, &m.At} {
		var bad error
		*n, bad = strconv.ParseInt(fields[2+i], base, 64)
		err = errors.Join(err, bad)
	}
	return err
}
