package register

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/marks"
)

// The records under these keys join by union. Under any other the higher version wins, so a fork of the store's history can lose a write.
const (
	// DrainKeys begins the key of each link and edge, and RevocationsKey has all tickets. Each has a marks.Set.
	DrainKeys, RevocationsKey = "drain/", "revocations"
	// SetKeys begins the key of a set of strings that only grows. It keeps the last mostItems, in their sorted order.
	SetKeys   = "set/"
	mostItems = 4096
)

// Marks reads a record of drains or revocations.
func Marks(key string, r Record) (marks.Set, error) {
	if key == RevocationsKey {
		return marks.ParseRevocations(r.Value)
	}
	return marks.ParseDrain(r.Value, r.Version, r.AtMs)
}

// Items reads a record under SetKeys. They are sorted, and a malformed record has none.
func Items(r Record) (items []string) {
	_ = json.Unmarshal([]byte(r.Value), &items) // the zero Record has none either
	return items
}

// SetOf is the value of such a record.
func SetOf(items ...string) string {
	items = slices.Compact(slices.Sorted(slices.Values(items)))
	text, _ := json.Marshal(items[max(len(items)-mostItems, 0):]) // strings
	return string(text)
}

func hasMarks(key string) bool { return key == RevocationsKey || strings.HasPrefix(key, DrainKeys) }

func joinsByUnion(key string) bool { return hasMarks(key) || strings.HasPrefix(key, SetKeys) }

// Join is what the store must have once it has met a copy of a record, from a witness, a controller or a backup. To meet it again changes
// nothing. The result's version is above that of the store's, if they differ, and never below the copy's.
func Join(key string, has, met Record) Record {
	if has.Bare() == met.Bare() || met.Version == 0 {
		return has
	}
	value, isHas, isMet := union(key, has, met)
	switch {
	case has.Version == 0, isMet && met.Version > has.Version:
		return met
	case isHas && has.Version >= met.Version:
		return has
	}
	return Record{Version: max(has.Version, met.Version) + 1, Value: value}
}

// union also tells whether that is all in either record already. It is in both if they do not join by union, or one is malformed.
func union(key string, a, b Record) (value string, inA, inB bool) {
	if strings.HasPrefix(key, SetKeys) {
		value = SetOf(append(Items(a), Items(b)...)...)
		return value, value == a.Value, value == b.Value
	} else if !hasMarks(key) {
		return "", true, true
	}
	setA, errA := Marks(key, a)
	setB, errB := Marks(key, b)
	if errors.Join(errA, errB) != nil {
		return "", true, true
	}
	joined := marks.Union(setA, setB)
	return joined.String(), joined.Equal(setA), joined.Equal(setB)
}

// covers tells whether a witness that holds one record could give another back.
func covers(key string, held, r Record) bool {
	return held.Bare() == r.Bare() || held.Version > r.Version && Join(key, held, r) == held
}
