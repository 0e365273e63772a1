package directory

import "github.com/kestrel-fabric/kestrel/internal/core/media"

// HideReplays has no name find a replay, and no list show one, while the link cannot tell which have been withdrawn. It tells whether that is a change.
func (d *Directory) HideReplays(hide bool) bool {
	if hide == d.hidesReplays {
		return false
	}
	d.hidesReplays, d.shown = hide, nil
	return true
}

// Hides tells whether a take is kept from fans for now.
func (d *Directory) Hides(t *Take) bool { return d.hidesReplays && t.Kind == media.Replay }
