package audience

import (
	"cmp"
	"iter"
	"slices"
)

// maxMissed bounds the gaps in a session that another Count may yet fill.
const maxMissed = 32

// session is one life of a player. Its phone still tells the Viewings, which are numbered from First on.
// Each earlier one is in Past, or has never been heard of and is in Missed, or else is counted for good.
type session struct {
	ID       uint32
	First    int
	Viewings []viewing
	Past     []past // by number
	Missed   []numbers
	// Heard says that a tally has come in this event.
	Heard bool
	// Nameless is as in its tallies.
	Nameless bool
}

// past is a viewing that its phone no longer tells, so that only a Count can tell it to another.
type past struct {
	Number int
	// Rounds is for how many it has been kept.
	Rounds  int
	Viewing viewing
}

// numbers are those from one up to another.
type numbers struct{ From, To int }

// all yields each viewing whose totals it has, in order.
func (s *session) all() iter.Seq2[int, *viewing] {
	return func(yield func(int, *viewing) bool) {
		more := true
		for i := range s.Past {
			more = more && yield(s.Past[i].Number, &s.Past[i].Viewing)
		}
		for i := range s.Viewings {
			more = more && yield(s.First+i, &s.Viewings[i])
		}
	}
}

// find is for a tally that begins with the number first. It is nil for a viewing that is counted for good.
func (s *session) find(first, number int) *viewing {
	if s.retire(first); number < s.First {
		return s.findPast(number)
	}
	for len(s.Viewings) <= number-s.First {
		s.Viewings = append(s.Viewings, viewing{})
	}
	return &s.Viewings[number-s.First]
}

// retire takes in that the phone no longer tells the viewings before a number.
func (s *session) retire(first int) {
	for ; s.First < first && len(s.Viewings) > 0; s.First++ {
		s.Past = append(s.Past, past{Number: s.First, Viewing: s.Viewings[0]})
		s.Viewings = slices.Delete(s.Viewings, 0, 1)
	}
	if s.First < first {
		s.Missed, s.First = append(s.Missed, numbers{s.First, first}), first
	}
	s.Missed = s.Missed[max(0, len(s.Missed)-maxMissed):]
}

func (s *session) findPast(number int) *viewing {
	at, found := slices.BinarySearchFunc(s.Past, number, func(p past, number int) int { return cmp.Compare(p.Number, number) })
	if !found {
		i := slices.IndexFunc(s.Missed, func(gap numbers) bool { return gap.From <= number && number < gap.To })
		if i < 0 {
			return nil
		}
		s.Missed = slices.Replace(s.Missed, i, i+1, numbers{s.Missed[i].From, number}, numbers{number + 1, s.Missed[i].To})
		s.Missed = slices.DeleteFunc(s.Missed, func(gap numbers) bool { return gap.From == gap.To })
		s.Past = slices.Insert(s.Past, at, past{Number: number})
	}
	return &s.Past[at].Viewing
}

// endRound forgets the viewings that have been kept for keepRounds, unless another Count may know better: how one ended or whether to believe it,
// or, if the last event is still open, how much of one belongs there.
func (s *session) endRound(lastIsOpen bool) {
	for i := range s.Past {
		s.Past[i].Rounds++
	}
	s.Past = slices.DeleteFunc(s.Past, func(p past) bool {
		v := &p.Viewing
		return p.Rounds >= keepRounds && v.Ended && v.Refused == nil && (!lastIsOpen || !v.Opens)
	})
	if len(s.Past) == 0 {
		s.Past = nil
	}
}

// next is the session as a new event takes it over: with only the totals.
func (s session) next() session {
	s.Viewings, s.Past, s.Missed, s.Heard = slices.Clone(s.Viewings), slices.Clone(s.Past), slices.Clone(s.Missed), false
	for _, v := range s.all() {
		before := v.totals()
		*v = viewing{Before: &before, Ended: v.Ended, Sought: v.Sought, RunsOn: true, HandedOver: v.HandedOver}
		v.set(before, before)
	}
	return s
}
