package judge

// LostSegments counts those that no origin ever published, between two of the same feed that one did.
func (r *Run) LostSegments() (lost int) {
	type span struct{ first, last int }
	seen, spans := map[feedSeq]bool{}, map[string]span{}
	for _, p := range r.published {
		s, known := spans[p.Feed]
		if !known {
			s = span{p.Seq, p.Seq}
		}
		seen[feedSeq{p.Feed, p.Seq}], spans[p.Feed] = true, span{min(s.first, p.Seq), max(s.last, p.Seq)}
	}
	for _, s := range spans {
		lost += s.last - s.first + 1
	}
	return lost - len(seen)
}
