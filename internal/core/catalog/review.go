package catalog

import "github.com/kestrel-fabric/kestrel/internal/core/media"

// A replay may be made to await approval. It is saved and copied as any other, but edges are told nothing of it, since another origin may have
// the approval. Its angles are made so too, since they are declared before it, and then go by their lead.

func (c *Catalog) unapproved(t *take) bool {
	if !isKept(t) || t.Review != media.Unapproved {
		return false
	}
	lead := c.leadOf(t)
	return lead == nil || lead.Review != media.Approved
}

// Approve offers fans a replay that awaits that. It returns the take, for Recorded. A twin may have other footage, and is not approved with it.
func (c *Catalog) Approve(name media.ID) ([]media.ID, error) {
	t, err := c.lookUpSaved(name)
	switch {
	case err != nil:
		return nil, err
	case isLive(t):
		return nil, refuse(ErrConflict, "%v is a camera, and not a replay", name)
	case t.IsAngle():
		return nil, refuse(ErrConflict, "%v is an angle, and is approved with its lead %v", name, t.Shot.Lead)
	case t.Review == media.Unapproved:
		c.raise(t, media.Description{Review: media.Approved})
	}
	return []media.ID{t.ID()}, nil
}

// WholeRungs describes a replay for an operator to look at, and gives the rungs that are here of each of its seqs. Each has the lowest.
func (c *Catalog) WholeRungs(name media.ID) (_ media.Description, bySeq []media.Tracks, _ error) {
	t, err := c.lookUpSaved(name)
	if err != nil {
		return media.Description{}, nil, err
	} else if isLive(t) {
		return t.Description, nil, refuse(ErrConflict, "%v is a camera: cut a replay of it first", t.Feed)
	}
	for seq := range t.Length {
		if !t.sets[seq].held() {
			return t.Description, nil, refuse(ErrConflict, "this origin does not have all of %v", name)
		}
		bySeq = append(bySeq, t.sets[seq].Whole()&media.AllRungs)
	}
	return t.Description, bySeq, nil
}
