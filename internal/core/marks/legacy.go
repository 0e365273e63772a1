package marks

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Releases before v0.6.0 stored only each subject's last state, and a version. Any copy or backup in those formats may still turn up. It is read
// as one mark for each subject, whose ID is negative and made from that version. So every controller makes the same marks of it, and:
//
//   - A legacy mark supersedes the subject's legacy marks of lower versions, as it did in those releases.
//   - It never affects a mark that has been made since.

// LegacyDrained was the value of a drain's record, and an undo's was empty.
const LegacyDrained = "drained"

// Legacy tells whether a release before v0.6.0 made the mark.
func (m Mark) Legacy() bool { return m.ID < 0 }

// legacyMark lets a drain win a tie with an undo.
func legacyMark(subject plan.ViewerID, version, at int64, on bool) Mark {
	m := Mark{Subject: subject, ID: -2 * version, Version: version, At: at, Undone: !on}
	if on {
		m.ID--
	}
	return m
}

// withoutSuperseded takes sorted marks. Dates never fell within one history, so a lower version with a later date is of a fork, and stays.
func (s Set) withoutSuperseded(marks []Mark) (kept []Mark) {
	var newest Mark
	for _, m := range marks {
		if !m.Legacy() {
			kept = append(kept, m)
			continue
		}
		first := !newest.Legacy() || newest.Subject != m.Subject
		if first {
			newest = m
		}
		if -m.ID/2 >= s.LegacySince && (first || newest.At > 0 && m.At > newest.At) {
			kept = append(kept, m)
		}
	}
	return kept
}

// ParseDrain reads the record of one link or edge, in any release's format. atMs is 0 unless v0.5.3 wrote it.
func ParseDrain(value string, version, atMs int64) (s Set, _ error) {
	switch {
	case value != "" && value != LegacyDrained:
		err := json.Unmarshal([]byte(value), &s)
		return s, err
	case version > 0:
		return Set{Version: version, Marks: []Mark{legacyMark(0, version, atMs/1000, value == LegacyDrained)}}, nil
	}
	return s, nil
}

// legacyList is the revocations as they were stored. Changes has the last call about each of up to 512 viewers.
type legacyList struct {
	List, Changes []struct {
		Viewer      plan.ViewerID `json:"viewer,string"`
		At, Version int64
	}
	UndosSince int64 `json:"undos_since"`
}

// ParseRevocations reads their record, in any release's format.
func ParseRevocations(value string) (Set, error) {
	var stored struct {
		Set
		legacyList
	}
	if err := json.Unmarshal([]byte(cmp.Or(value, "{}")), &stored); err != nil || stored.Marks != nil {
		return stored.Set, err
	}
	s := Set{Version: stored.Version, LegacySince: cmp.Or(stored.UndosSince, stored.Since)}
	if len(stored.Changes) == 0 && stored.Since == 0 { // that release kept no undo
		s.LegacySince = s.Version
	}
	for _, listed := range stored.List {
		s.Marks = append(s.Marks, legacyMark(listed.Viewer, s.Version, listed.At, true))
	}
	var undos []Mark // those of viewers who are listed are superseded
	for _, call := range stored.Changes {
		undos = append(undos, legacyMark(call.Viewer, call.Version, 0, false))
	}
	s.Marks = s.normalized(slices.Concat(s.Marks, undos))
	return s, nil
}
