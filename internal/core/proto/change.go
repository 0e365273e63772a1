package proto

import (
	"errors"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func init() { register[Change]() }

// ErrMisfit is returned for a Change that does not follow from the Table before it.
var ErrMisfit = errors.New("the change does not fit the part before it")

// Change is a Table, told as its differences from the one before it on the same connection. Few grants change in a
// slot, and a leader that sent a stadium's links all of theirs at once would overflow its own interface.
type Change struct {
	// Table has only the grants that are new or differ.
	Table
	// Since names the part before.
	Since plan.ID
	// Gone is sorted, and lists the viewers who no longer have a grant here.
	Gone []plan.ViewerID
}

func (*Change) kind() byte { return 51 }
func (m *Change) code(c *coder) {
	m.Table.code(c)
	planID(c, &m.Since)
	viewers(c, &m.Gone)
}

// ChangeFrom is the Change that turns last into m.
func (m *Table) ChangeFrom(last *Table) *Change {
	change := &Change{Table: *m, Since: last.ID}
	change.Grants = nil
	plan.Diff(last.Grants, m.Grants,
		func(g *plan.Grant) { change.Grants = append(change.Grants, *g) },
		func(v plan.ViewerID) { change.Gone = append(change.Gone, v) })
	return change
}

// Apply returns the whole Table. It leaves last as it is.
func (m *Change) Apply(last *Table) (*Table, error) {
	whole, changed, gone := m.Table, m.Grants, m.Gone
	whole.Grants = make([]plan.Grant, 0, len(last.Grants)+len(changed))
	for _, g := range last.Grants {
		for ; len(changed) > 0 && changed[0].Viewer < g.Viewer; changed = changed[1:] {
			whole.Grants = append(whole.Grants, changed[0])
		}
		switch {
		case len(gone) > 0 && gone[0] == g.Viewer:
			gone = gone[1:]
		case len(changed) == 0 || changed[0].Viewer != g.Viewer:
			whole.Grants = append(whole.Grants, g)
		}
	}
	if whole.Grants = append(whole.Grants, changed...); m.Since != last.ID || len(gone) > 0 || len(whole.Grants) > MaxViewersPerLink {
		return nil, ErrMisfit
	}
	return &whole, nil
}
