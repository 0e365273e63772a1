package media

// Bounds say how many replays the origins keep, by one venue file.
type Bounds struct {
	// SetAt is higher in a file whose bounds were set later, and 0 if that is not known.
	SetAt          int64
	Replays, Bytes int
}

// Newer returns the bounds that were set later. If that cannot be told, it keeps all that either would.
func (b Bounds) Newer(other Bounds) Bounds {
	switch {
	case b.SetAt > other.SetAt:
		return b
	case b.SetAt < other.SetAt:
		return other
	}
	return Bounds{b.SetAt, max(b.Replays, other.Replays), max(b.Bytes, other.Bytes)}
}
