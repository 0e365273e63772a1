package media

import (
	"cmp"
	"fmt"
)

// A camera's takes share one HLS playlist. A stock player ignores a media sequence number that it has passed, but a take may count its
// seqs from anywhere. So the origins shift a take that would go back, and say so in its description. Edges only apply that, so a segment
// has one number on all of them, whenever they started.

// Numbering gives a live take's segments their numbers under the feed's short name. With the zero value a number is the seq.
type Numbering struct {
	// Breaks counts the times that the feed has been shifted. Time stamps follow the seq, so each is a discontinuity.
	Breaks int
	// Shift is a segment's number less its seq.
	Shift int
	// From is the take's first seq that is numbered so. Earlier ones may have had other numbers, and are not listed again.
	From int
}

// Compare puts the later of a feed's numberings last. Origins that shift a take at once may differ by a segment, and the greater shift holds.
func (n Numbering) Compare(other Numbering) int {
	return cmp.Or(cmp.Compare(n.Breaks, other.Breaks), cmp.Compare(n.Shift, other.Shift))
}

func (n Numbering) replaces(other Numbering) bool {
	return cmp.Or(n.Compare(other), cmp.Compare(other.From, n.From)) > 0
}

// Signed gives the name and the bytes by which an origin vouches that a take is numbered so.
func (n Numbering) Signed(id ID) (Ref, []byte) {
	return Ref{Feed: id.Feed + "/numbering", Take: id.Take}, fmt.Append(nil, n.Breaks, n.Shift, n.From)
}

// Sequence is how far a feed's numbers have got, and with which take.
type Sequence struct {
	Take      Take
	Numbering Numbering
	// Next is above every number that may have been given. Whole is one more than a number of a segment that is known to have ended.
	Next, Whole int
}

// Follow takes in the newest seq of the take that has the feed's name. Numbering is then the one that this take is to have.
func (s *Sequence) Follow(take Take, n Numbering, seq int, whole bool) {
	goesOn := take == s.Take && n.Compare(s.Numbering) <= 0
	switch {
	case goesOn:
		n = s.Numbering
	case n.Compare(s.Numbering) < 0:
		n = Numbering{s.Numbering.Breaks, s.Numbering.Shift, seq}
	}
	if !goesOn && seq+n.Shift < s.Whole {
		n = Numbering{n.Breaks + 1, s.Next - seq, seq}
	}
	ended := seq + n.Shift
	if whole {
		ended++
	}
	s.Take, s.Numbering, s.Whole = take, n, max(s.Whole, ended)
	s.Next = max(s.Whole, seq+n.Shift+1)
}
