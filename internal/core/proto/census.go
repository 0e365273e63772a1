package proto

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func init() { register[Census]() }

const (
	// CensusAfter is how long after its batch a Census is sent. The plan has left by then, and the next batch is as far off.
	CensusAfter = plan.Slot / 2
	// MaxCensusGap is the most slots that a viewer with no news is left out of it.
	MaxCensusGap = 3
)

// Census has all that goes by the viewer on the radios where an edge deals the grants. No plan waits for it: it is for the status, the night's report and
// the placement of links.
type Census struct {
	// Clock is its batch's.
	Clock time.Duration
	Links []LinkCensus
}

// LinkCensus is one link's part of that.
type LinkCensus struct {
	Link plan.LinkID
	// Gap is for how many slots it leaves out a viewer with no news.
	Gap     int
	Reports []plan.Report
	// Dealt has an entry for each report.
	Dealt   []Dealt
	Tallies []plan.Tally
}

// Dealt is a viewer's last grant on a radio. It is zero if there is none.
type Dealt struct {
	Rung, Base plan.Rung
	Waiting    bool
	Kbps       plan.Kbps
}

// Grant is false if there is none.
func (d Dealt) Grant(viewer plan.ViewerID, link plan.LinkID) (plan.Grant, bool) {
	g := plan.Grant{Viewer: viewer, Rung: d.Rung, Base: d.Base, Waiting: d.Waiting}
	if d.Kbps > 0 {
		g.Split = []plan.Share{{Link: link, Kbps: d.Kbps}}
	}
	return g, d != Dealt{}
}

// Census is what follows the batch, or nil.
func (m *Batch) Census() *Census {
	census := &Census{Clock: m.Clock}
	for i := range m.Links {
		if l := m.Links[i].Census; l != nil {
			census.Links = append(census.Links, *l)
		}
	}
	if census.Links == nil {
		return nil
	}
	return census
}

func (*Census) kind() byte { return 36 }
func (m *Census) code(c *coder) {
	millis(c, &m.Clock)
	list(c, &m.Links, maxLinks, func(c *coder, l *LinkCensus) {
		linkID(c, &l.Link)
		upTo(c, &l.Gap, MaxCensusGap)
		reports(c, &l.Reports)
		list(c, &l.Dealt, MaxViewersPerLink, func(c *coder, d *Dealt) {
			rung(c, &d.Rung)
			rung(c, &d.Base)
			flag(c, &d.Waiting)
			count(c, &d.Kbps)
		})
		if tallies(c, &l.Tallies); c.reading && len(l.Dealt) != len(l.Reports) {
			c.fail()
		}
	})
}

// demand codes each point as its rise from the one before, which is one byte where the curve is flat.
func demand(c *coder, d *plan.Demand) {
	upTo(c, &d.Viewers, MaxViewersPerLink)
	count(c, &d.Playing)
	upTo(c, &d.Granted, plan.AllAir)
	var before plan.Air
	for i := range d.Air {
		rise := d.Air[i] - before
		if upTo(c, &rise, math.MaxInt32-before); c.reading {
			d.Air[i] = before + rise
		}
		before += min(max(rise, 0), math.MaxInt32-before)
	}
}

func level(c *coder, l *plan.Level) {
	linkID(c, &l.Link)
	upTo(c, &l.Time, plan.AllAir)
	upTo(c, &l.Air, plan.AllAir)
	upTo(c, &l.Usual, plan.AllAir)
	count(c, &l.Kbps)
	flag(c, &l.LowestOnly)
}

// optional codes a field that may be nil.
func optional[T any](c *coder, field **T, code func(*coder, *T)) {
	present := *field != nil
	if flag(c, &present); !present {
		return
	}
	if c.reading {
		*field = new(T)
	}
	code(c, *field)
}
