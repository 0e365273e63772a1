// Package originlog keeps what origins must never forget, such as a withdrawal, on a majority of the controllers. It does no I/O.
//
// Two origins are no quorum. One that returns beside a dead peer has the same disk whether or not it has missed a withdrawal, so only
// a third party can tell it. The log is a set of entries that only grows. Copies therefore join by union, and need no leader, no
// order and no clock. An entry that undoes another must name it.
//
// Each controller has a Keeper, and calls every origin. Each life of an origin has a Log, which answers. These hold:
//
//   - An entry is Confirmed once a majority of the keepers have it on their disks.
//   - A Log is Read once a majority of the keepers have told all that they had at some moment of this life. Two majorities share a
//     keeper, so it then has every entry that was confirmed before the origin started, whatever the origin's own disk holds.
//   - A keeper that is known to have lost its disk counts in neither majority until an origin has filled it again.
//
// An old copy of a keeper's disk looks like one that was only switched off. So an entry is missed if one of the majority that saved it
// has gone back to before it, the rest of them are away, and nothing has passed it on meanwhile.
package originlog

// Entry is one fact. The log reads only those of the kind Founded.
type Entry struct {
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Detail string `json:"detail,omitempty"`
}

// Founded is the kind of an entry which says that the named node has had a disk with all that it must hold. From then on an empty disk
// under that name is a lost one, even if it has the mark that `kestrel init` gives a new one.
const Founded = "founded"

// FoundingOf is that entry.
func FoundingOf(node string) Entry { return Entry{Kind: Founded, Name: node} }

// Request is a keeper's call. It may be repeated, or come late.
type Request struct {
	// Life is that of the last Reply. The rest means nothing to another life.
	Life uint64 `json:"life"`
	// Entries are those that this life has not yet been given. With them it has all that the keeper had after it had heard of Round.
	Entries []Entry `json:"entries,omitempty"`
	Round   int     `json:"round"`
	// Saved is how many of this life's entries are on the keeper's disk.
	Saved int `json:"saved"`
	// Filled says that the keeper's disk has been filled.
	Filled bool `json:"filled"`
}

// Reply is an origin's answer.
type Reply struct {
	Life  uint64 `json:"life"`
	Round int    `json:"round"`
	// Entries are those after the ones that the keeper has saved, up to the last of Count.
	Entries []Entry `json:"entries,omitempty"`
	Count   int     `json:"count"`
	// Fills says that no entry which has been confirmed is missing from those.
	Fills bool `json:"fills"`
}

// set keeps entries in the order of their arrival, so that a count can stand for all that came up to some moment.
type set struct {
	entries []Entry
	places  map[Entry]int
}

func (s *set) has(e Entry) bool {
	_, ok := s.places[e]
	return ok
}

// add returns those that are new.
func (s *set) add(entries ...Entry) []Entry {
	if s.places == nil {
		s.places = map[Entry]int{}
	}
	had := len(s.entries)
	for _, e := range entries {
		if !s.has(e) {
			s.places[e], s.entries = len(s.entries), append(s.entries, e)
		}
	}
	return s.from(had)
}

// from can be kept, since entries never change.
func (s *set) from(place int) []Entry {
	return s.entries[place:len(s.entries):len(s.entries)]
}
