package venue

import (
	"cmp"
	"slices"
)

// Tree lists the links that relay video, by their places in the tree. A link with no address for other links stays out of it.
func (v *Venue) Tree() []Link {
	tree := slices.DeleteFunc(slices.Clone(v.Links), func(l Link) bool { return l.Address == "" })
	slices.SortFunc(tree, func(a, b Link) int { return cmp.Compare(a.ID, b.ID) })
	return tree
}
