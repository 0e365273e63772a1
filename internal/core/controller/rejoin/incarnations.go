package rejoin

import (
	"maps"
	"slices"
	"time"
)

// A replica's proof is a note in its machine's memory. A process that cannot see the note, as another user's, in a container or on
// another machine, leaves it behind. If the disk is then rolled back, the two fit again, and nothing on that machine shows that a
// run has come between. So the others must know.
//
// The processes that share one note are an incarnation. One that finds no note begins a new incarnation, with a higher number, and
// tells the others, who keep the number in their own notes. It takes no part in Raft until one of two things holds.
//
//   - Every majority that it could be in has another member that was told. That one refuses the old note. If any controller was not told,
//     another new incarnation does not count as told either, since only a minority need be rolled back for both old notes to meet.
//   - An operator lets it go on without the absent, and it has been calling them for over LongStop. Those that were not told have
//     then had a long stop, and so has the old note. A majority needs one member that has had none, and that one was told.
//
// The second holds if the absent are off, which the operator is told to see to. Whoever loses its own note is a new incarnation,
// and learns all numbers again from the answers that it needs.

const (
	// LongStop is a time that is ample for a process to restart. A longer one would hold up `kestrel resume` for longer.
	LongStop = 12 * time.Second
	// BeatTime is how often a process notes that it runs, and is ample for a question to reach it.
	BeatTime = time.Second
	// silentTime is how long a controller must have been silent for its own note to show a long stop.
	silentTime = LongStop + 2*BeatTime
)

// Incarnations has the numbers of some controllers' incarnations, by name.
type Incarnations map[string]uint64

// Merged is a new map, with the higher of each controller's numbers.
func (in Incarnations) Merged(other Incarnations) Incarnations {
	all := Incarnations{}
	maps.Copy(all, in)
	for name, number := range other {
		all[name] = max(all[name], number)
	}
	return all
}

// untold is empty if Self may take part. Otherwise it lists those that could make a majority with an old note of Self's.
func (s Survey) untold() []string {
	self := s.Present[slices.IndexFunc(s.Present, func(r Replica) bool { return r.Name == s.Self })]
	if !self.FirstStart || s.overruled() && s.Telling > silentTime {
		return nil
	}
	own := self.Incarnations[s.Self]
	untold := append(s.missing(), s.names(func(r Replica) bool { return r.Incarnations[s.Self] != own })...)
	// Another that is new may have left a note behind too, and neither old note has heard of the other's successor.
	newToo := s.names(func(r Replica) bool { return r.FirstStart && r.Name != s.Self && !slices.Contains(untold, r.Name) })
	if len(untold) == 0 || !s.majority(slices.Concat(untold, newToo, []string{s.Self})) {
		return nil
	}
	return untold
}

// proven lists the replicas whose proofs Self believes. If all have had a long stop, it believes no other's.
func (s Survey) proven() (names []string, longStopped bool) {
	holds := func(r Replica) bool { return r.Proven && !s.contradicted(r) && !s.superseded(r) }
	names = s.names(holds)
	if len(names) > 1 && !slices.ContainsFunc(s.Present, func(r Replica) bool { return holds(r) && !r.LongStopped }) {
		return slices.DeleteFunc(names, func(name string) bool { return name != s.Self }), true
	}
	return names, false
}

// superseded tells whether a replica has had a later incarnation than the one that answers.
func (s Survey) superseded(r Replica) bool {
	return slices.ContainsFunc(s.Present, func(o Replica) bool { return o.Incarnations[r.Name] > r.Incarnations[r.Name] })
}
