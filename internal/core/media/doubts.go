package media

// MaxDoubts bounds the stretches of a take's Doubts.
const MaxDoubts = 16

// Stretch is the parts of a take from one position up to another.
type Stretch struct {
	From Position `json:"from"`
	To   Position `json:"to"`
}

// Doubts names the footage of a live take whose dates are final, and yet may be wrong. Its encoder learns of that afterwards, and may
// learn better still. So of two values the one with the higher Revision holds. A value is never changed, so it may be shared.
type Doubts struct {
	Revision  int       `json:"revision"`
	Stretches []Stretch `json:"stretches,omitempty"`
}

// Valid tells whether all is in range, and the stretches are in order.
func (d Doubts) Valid() bool {
	var end Position
	for _, s := range d.Stretches {
		if s.From < end || s.To <= s.From {
			return false
		}
		end = s.To
	}
	return 0 <= d.Revision && d.Revision <= MaxSeq && len(d.Stretches) <= MaxDoubts && end <= PositionOf(MaxSeq, 0)
}
