package proto

import (
	"errors"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func init() { register[Change]() }

// ErrMisfit is returned for a Change that does not follow from the Orders before it.
var ErrMisfit = errors.New("the change does not fit the part before it")

// Change is Orders, told as their differences from those before them on the same connection. Few grants change in a
// slot, and a leader that sent a stadium's edges all of theirs at once would overflow its own interface.
type Change struct {
	// Orders has only the grants that are new or differ. So it has of the Senders, if they are of the SameLinks as before.
	Orders
	SameLinks bool
	// Since names the plan before.
	Since plan.ID
	// Gone lists, for each of the Tables and in order, the viewers who no longer have a grant there.
	Gone [][]plan.ViewerID
}

func (*Change) kind() byte { return 51 }
func (m *Change) code(c *coder) {
	m.codeRequired(c)
	flag(c, &m.SameLinks)
	planID(c, &m.Since)
	list(c, &m.Gone, maxLinks, viewers)
	m.codeOptional(c)
}

// ChangeFrom is the Change that turns last into m.
func (m *Orders) ChangeFrom(last *Orders) *Change {
	change := &Change{Orders: *m, Since: last.ID, Gone: make([][]plan.ViewerID, len(m.Tables))}
	change.Tables = slices.Clone(m.Tables)
	change.Senders, change.SameLinks = m.Senders.Since(last.Senders)
	for i, whole := range m.Tables {
		t := &change.Tables[i]
		t.Grants = nil
		plan.Diff(last.Table(t.Link).Grants, whole.Grants,
			func(g *plan.Grant) { t.Grants = append(t.Grants, *g) },
			func(v plan.ViewerID) { change.Gone[i] = append(change.Gone[i], v) })
	}
	return change
}

// Apply returns the whole Orders. It leaves last as they are.
func (m *Change) Apply(last *Orders) (*Orders, error) {
	if m.Since != last.ID || len(m.Gone) != len(m.Tables) {
		return nil, ErrMisfit
	}
	whole := m.Orders
	if whole.Tables = slices.Clone(m.Tables); m.SameLinks {
		var fits bool
		if whole.Senders, fits = last.Senders.With(m.Senders); !fits {
			return nil, ErrMisfit
		}
	}
	for i, t := range m.Tables {
		if i > 0 && t.Link <= m.Tables[i-1].Link {
			return nil, ErrMisfit
		}
		var fits bool
		if whole.Tables[i].Grants, fits = merge(last.Table(t.Link).Grants, t.Grants, m.Gone[i]); !fits {
			return nil, ErrMisfit
		}
	}
	return &whole, nil
}

func merge(last, changed []plan.Grant, gone []plan.ViewerID) (grants []plan.Grant, fits bool) {
	grants = make([]plan.Grant, 0, len(last)+len(changed))
	for _, g := range last {
		for ; len(changed) > 0 && changed[0].Viewer < g.Viewer; changed = changed[1:] {
			grants = append(grants, changed[0])
		}
		switch {
		case len(gone) > 0 && gone[0] == g.Viewer:
			gone = gone[1:]
		case len(changed) == 0 || changed[0].Viewer != g.Viewer:
			grants = append(grants, g)
		}
	}
	grants = append(grants, changed...)
	return grants, len(gone) == 0 && len(grants) <= MaxViewersPerLink
}
