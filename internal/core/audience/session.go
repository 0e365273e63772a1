package audience

import (
	"cmp"
	"iter"
	"slices"
)

// maxMissed bounds the gaps in a session that another Ledger may yet fill.
const maxMissed = 32

// session is one life of a player. Its phone still tells the Viewings, which are numbered from First on.
// Each earlier one is in Past, or has never been heard of and is in Missed, or else is counted for good.
type session struct {
	ID       uint32
	First    int
	Viewings []viewing
	Past     []past // by number
	Missed   []numbers
	// Nameless is as in its tallies.
	Nameless bool
}

// past is a viewing that its phone no longer tells, so that only a Ledger can tell it to another.
type past struct {
	Number  int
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

func (s *session) lastMs() (ms int64) {
	for _, v := range s.all() {
		ms = max(ms, v.lastMs())
	}
	return ms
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

// forget drops the viewings that have been folded, unless another Ledger may know better: how one ended, or whether to believe it.
func (s *session) forget() {
	s.Past = slices.DeleteFunc(s.Past, func(p past) bool { return p.Viewing.Ended && p.Viewing.Marks == nil && p.Viewing.Refused == nil })
	if len(s.Past) == 0 {
		s.Past = nil
	}
}
