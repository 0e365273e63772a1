package media

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Piece is a run of a part's slices, and the link that brought it.
type Piece struct {
	Link   plan.LinkID
	Slices Slices
	Video  []byte
}

// Fits tells whether a piece is one run, with the length that a header gives it.
func (p Piece) Fits(h *Header) bool {
	from, to := p.Slices.Span(h.Bytes)
	return p.Slices != 0 && p.Slices == p.Slices.Run() && len(p.Video) == to-from
}

// Joiner puts one part together from pieces, without copying them. The zero Joiner has none.
//
// Invariants: Pieces holds each slice of Have once, whoever sends what, and all were sent under the same Header. Whole is
// set only once those bytes, in order, have matched that header, and nothing changes after that.
type Joiner struct {
	Header *Header // nil until a piece has come
	Pieces []Piece
	Have   Slices
	Whole  bool
	// Doubted has copies of the pieces with which the part has failed its check.
	Doubted []Piece
}

// Vouched checks the signature on a part's first header. Put takes no later piece whose header differs from that.
func (j *Joiner) Vouched(signed []byte, checker Checker) bool {
	if j.Header != nil {
		return true
	}
	_, err := checker.Open(signed)
	return err == nil
}

// Put keeps the slices that are new of a piece that Fits its header, and returns their length.
func (j *Joiner) Put(h *Header, p Piece) (kept int) {
	j.Header = cmp.Or(j.Header, h)
	if *h != *j.Header {
		return 0
	}
	start, _ := p.Slices.Span(h.Bytes)
	for fresh := p.Slices &^ j.Have; fresh != 0; fresh &^= fresh.Run() {
		from, to := fresh.Run().Span(h.Bytes)
		j.Pieces, kept = append(j.Pieces, Piece{p.Link, fresh.Run(), p.Video[from-start : to-start]}), kept+to-from
	}
	j.Have |= p.Slices
	return kept
}

// Bytes is the length of what has been kept.
func (j *Joiner) Bytes() (kept int) {
	for _, p := range j.Pieces {
		kept += len(p.Video)
	}
	return kept
}

// Check holds a part that has all its slices against its header, and empties one that fails. It returns the links that are now known
// to have sent wrong bytes. If several had a hand in a failure, that is known only once the part has passed.
func (j *Joiner) Check(checker Checker) (wrong []plan.LinkID) {
	slices.SortFunc(j.Pieces, func(a, b Piece) int { return cmp.Compare(a.Slices, b.Slices) })
	runs, mixed := make([][]byte, len(j.Pieces)), false
	for i, p := range j.Pieces {
		runs[i], mixed = p.Video, mixed || p.Link != j.Pieces[0].Link
	}
	j.Whole = checker.Matches(j.Header, runs)
	switch {
	case !j.Whole && mixed:
		*j = Joiner{Doubted: j.Pieces}
		for i, run := range runs {
			j.Doubted[i].Video = slices.Clone(run)
		}
	case !j.Whole:
		wrong = []plan.LinkID{j.Pieces[0].Link}
		*j = Joiner{Doubted: j.Doubted}
	case j.Doubted != nil:
		video := slices.Concat(runs...)
		for _, p := range j.Doubted {
			if from, to := p.Slices.Span(len(video)); !bytes.Equal(p.Video, video[from:to]) {
				wrong = append(wrong, p.Link)
			}
		}
	}
	return wrong
}
