package venue

import "slices"

// Restricts tells whether only a ticket that names a camera opens it.
func (v *Venue) Restricts(camera string) bool {
	for i := range v.Feeds {
		if v.Feeds[i].Restricted && v.Feeds[i].Name == camera {
			return true
		}
	}
	return false
}

// RestrictsAny tells whether it Restricts some camera.
func (v *Venue) RestrictsAny() bool {
	return slices.ContainsFunc(v.Feeds, func(f Feed) bool { return f.Restricted })
}
