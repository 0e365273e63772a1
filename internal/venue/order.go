package venue

import (
	"cmp"
	"slices"
)

// CompareCameras orders cameras' names as fans and operators see them: as the venue file lists them, and then any others by name.
func (v *Venue) CompareCameras(a, b string) int {
	place := func(name string) int {
		if i := slices.IndexFunc(v.Feeds, func(f Feed) bool { return f.Name == name }); i >= 0 {
			return i
		}
		return len(v.Feeds)
	}
	return cmp.Or(cmp.Compare(place(a), place(b)), cmp.Compare(a, b))
}
