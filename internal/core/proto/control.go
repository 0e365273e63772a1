package proto

import (
	"io"
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The messages between an edge and a controller. They travel on a plain stream, in frames that follow their length.

const (
	// MaxViewersPerLink is the most reports in a LinkBatch, and the most grants in a Table.
	MaxViewersPerLink = 1 << 17
	// MaxControlFrame holds the longest Batch or Orders.
	MaxControlFrame = 16 << 20
	maxLinks        = 1 << 16
	signatureBytes  = 64
	// ControlSilence is how long either side waits to hear from the other before it closes the connection. Dialling
	// again is faster than waiting out TCP's backoff.
	ControlSilence = 3 * plan.Slot
)

func init() {
	register[Join]()
	register[Batch]()
	register[Rosters]()
	register[Goodbyes]()
	register[Heard]()
	register[Fence]()
}

// Join is an edge's first message to a controller.
type Join struct {
	Version int
	// Clock is a reading of the edge's monotonic clock.
	Clock time.Duration
	// WantsFence asks for a Fence.
	WantsFence bool
	// Ladder is the edge's. A controller with another refuses it.
	Ladder plan.Ladder
}

func (*Join) kind() byte { return 32 }
func (m *Join) code(c *coder) {
	if count(c, &m.Version); c.reading && m.Version != Version { // it is refused by that number, whatever follows
		return
	}
	millis(c, &m.Clock)
	flag(c, &m.WantsFence)
	list(c, (*[]plan.Kbps)(&m.Ladder), plan.MaxRungs, count)
}

// Batch is what an edge tells every controller every slot.
type Batch struct {
	Clock time.Duration
	// Epoch, Slot and Signature repeat the newest Orders that the edge has been sent or, with Slot 0, its Fence.
	Epoch     plan.Epoch
	Slot      uint64
	Signature string
	// Starved says that the edge's next plan is overdue.
	Starved bool
	// Lapsed says that one of the edge's certificates is outside its dates. Controllers never see the public one.
	Lapsed bool
	Status plan.EdgeStatus
	// Lost says when earlier processes of the edge got tallies that they may never have passed on.
	Lost []Stretch
	// Links has those that the edge sends on, or has phones of.
	Links []LinkBatch
}

// LinkBatch is one link's part of a Batch.
type LinkBatch struct {
	Status  plan.Status
	Reports []plan.Report
	Tallies []plan.Tally
	// Kept says when the link got the tallies that it has yet to repeat, and Dropped when it last had no room for some.
	Kept, Dropped Stretch
	// Summed counts the reports that went into the status's Demand, and are not among Reports.
	Summed int
	// Reclaimed are those of them whose viewers the last plan granted itself. They come with the batch, so that the next plan counts nobody twice.
	Reclaimed []plan.Report
	// Census is nil unless there is a Demand. It is not sent with the batch.
	Census *LinkCensus
}

func (*Batch) kind() byte { return 33 }
func (m *Batch) code(c *coder) {
	millis(c, &m.Clock)
	upTo(c, &m.Epoch, math.MaxUint64)
	upTo(c, &m.Slot, math.MaxUint64)
	text(c, &m.Signature, signatureBytes)
	flag(c, &m.Starved)
	flag(c, &m.Lapsed)
	list(c, &m.Lost, MaxLost, stretch)
	planID(c, &m.Status.Accepted)
	flag(c, &m.Status.Leaving)
	flag(c, &m.Status.Overloaded)
	flag(c, &m.Status.Deaf)
	count(c, &m.Status.BusyPercent)
	flag(c, &m.Status.Slow)
	flag(c, &m.Status.Lagging)
	list(c, &m.Links, maxLinks, func(c *coder, l *LinkBatch) { l.code(c) })
}

func (m *LinkBatch) code(c *coder) {
	linkID(c, &m.Status.Link)
	count(c, &m.Status.BookableKbps)
	count(c, &m.Status.DeclaredKbps)
	count(c, &m.Status.GrantedKbps)
	count(c, &m.Status.SentKbps)
	count(c, &m.Status.WireKbps)
	planID(c, &m.Status.Accepted)
	count(c, &m.Status.Phones)
	flag(c, &m.Status.Draining)
	flag(c, &m.Status.LowestOnly)
	flag(c, &m.Status.Unsupplied)
	flag(c, &m.Status.Pressed)
	flag(c, &m.Status.Guest)
	count(c, &m.Status.NeedKbps)
	count(c, &m.Status.LowestKbps)
	upTo(c, &m.Status.Behind.Phones, MaxViewersPerLink)
	count(c, &m.Status.Behind.MedianMs)
	count(c, &m.Status.Behind.P95Ms)
	r := &m.Status.Radio
	for _, air := range [...]*plan.Air{&r.Declared, &r.Free, &r.Usual, &r.Bookable, &r.Granted, &r.Used} {
		upTo(c, air, plan.AllAir)
	}
	count(c, &r.QueueMs)
	flag(c, &m.Status.Unlocated)
	optional(c, &m.Status.Demand, demand)
	upTo(c, &m.Summed, MaxViewersPerLink)
	reports(c, &m.Reclaimed)
	reports(c, &m.Reports)
	tallies(c, &m.Tallies)
	stretch(c, &m.Kept)
	stretch(c, &m.Dropped)
}

func reports(c *coder, all *[]plan.Report) {
	list(c, all, MaxViewersPerLink, func(c *coder, r *plan.Report) {
		upTo(c, &r.Viewer, math.MaxUint64)
		report(c, r)
	})
}

func tallies(c *coder, all *[]plan.Tally) {
	list(c, all, MaxViewersPerLink, func(c *coder, t *plan.Tally) {
		upTo(c, &t.Viewer, math.MaxUint64)
		tally(c, t)
		flag(c, &t.Nameless)
		millis(c, &t.Age)
	})
}

// MaxGoodbyes is the most that an edge keeps.
const MaxGoodbyes = 1 << 14

// Goodbyes names the phones that have stopped watching at an edge. A roster does not tell those from the ones that have lost their way to it.
// A new connection is sent all that the edge has kept.
type Goodbyes struct{ List []Goodbye }

// Goodbye is one of them.
type Goodbye struct {
	Viewer plan.ViewerID
	Ago    time.Duration
}

func (*Goodbyes) kind() byte { return 35 }
func (m *Goodbyes) code(c *coder) {
	list(c, &m.List, MaxGoodbyes, func(c *coder, g *Goodbye) {
		upTo(c, &g.Viewer, math.MaxUint64)
		millis(c, &g.Ago)
	})
}

// Rosters tells a controller what has changed among the edge's viewers since the last Rosters on this connection. It goes
// ahead of a Batch.
type Rosters struct{ Links []Roster }

func (*Rosters) kind() byte { return 34 }
func (m *Rosters) code(c *coder) {
	list(c, &m.Links, maxLinks, func(c *coder, r *Roster) { r.code(c) })
}

// Roster is one link's part of that.
type Roster struct {
	Link plan.LinkID
	// Left counts first, so that those who have gone make room in the controller's quota.
	Left, Joined []plan.ViewerID
	// Measurements count last. A viewer that has just joined has none until then.
	Measurements []Measurement
}

// Measurement is a viewer's plan.Rates on the link. It replaces the last.
type Measurement struct {
	Viewer         plan.ViewerID
	Kbps, SoloKbps plan.Kbps
}

func (m *Roster) code(c *coder) {
	linkID(c, &m.Link)
	viewers(c, &m.Left)
	viewers(c, &m.Joined)
	measurements(c, &m.Measurements)
}

func measurements(c *coder, all *[]Measurement) {
	list(c, all, MaxViewersPerLink, func(c *coder, p *Measurement) {
		upTo(c, &p.Viewer, math.MaxUint64)
		count(c, &p.Kbps)
		count(c, &p.SoloKbps)
	})
}

// Heard is every controller's answer to a Batch. It shows the edge that the connection works.
type Heard struct{}

func (*Heard) kind() byte  { return 48 }
func (*Heard) code(*coder) {}

// Fence is the epoch that a majority of replicas confirmed after the Join arrived.
type Fence struct {
	Epoch plan.Epoch
	// Signature is the controller's, of the plan ID that has this epoch and slot 0.
	Signature string
}

func (*Fence) kind() byte { return 49 }
func (m *Fence) code(c *coder) {
	upTo(c, &m.Epoch, math.MaxUint64)
	text(c, &m.Signature, signatureBytes)
}

func viewers(c *coder, all *[]plan.ViewerID) {
	list(c, all, MaxViewersPerLink, func(c *coder, v *plan.ViewerID) { upTo(c, v, math.MaxUint64) })
}

// ReadControl calls handle for every message of a stream that AppendFramed made, until the first error.
func ReadControl(stream io.Reader, handle func(Message) error) error {
	var frame []byte
	for {
		var err error
		if frame, err = ReadFramed(stream, frame, MaxControlFrame); err != nil {
			return err
		}
		if err := Each(frame, handle); err != nil {
			return err
		}
	}
}
