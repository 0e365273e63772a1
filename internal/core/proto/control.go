package proto

import (
	"io"
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The messages between a link and a controller. They travel on a plain stream, in frames that follow their length.

const (
	// MaxViewersPerLink is the most reports in a Batch, and the most grants in a Table.
	MaxViewersPerLink = 1 << 17
	// MaxControlFrame holds the longest Batch or Table.
	MaxControlFrame = 16 << 20
	signatureBytes  = 64
	// ControlSilence is how long either side waits to hear from the other before it closes the connection. Dialling
	// again is faster than waiting out TCP's backoff.
	ControlSilence = 3 * plan.Slot
)

func init() {
	register[Join]()
	register[Batch]()
	register[Roster]()
	register[Heard]()
	register[Fence]()
	register[Table]()
}

// Join is a link's first message to a controller.
type Join struct {
	Version int
	// Clock is a reading of the link's monotonic clock.
	Clock time.Duration
	// WantsFence asks for a Fence.
	WantsFence bool
}

func (*Join) kind() byte { return 32 }
func (m *Join) code(c *coder) {
	count(c, &m.Version)
	millis(c, &m.Clock)
	flag(c, &m.WantsFence)
}

// Batch is what a link tells every controller every slot.
type Batch struct {
	Clock time.Duration
	// Epoch, Slot and Signature repeat the newest Table that the link has been sent or, with Slot 0, its Fence.
	Epoch     plan.Epoch
	Slot      uint64
	Signature string
	// Starved says that the link's next plan is overdue.
	Starved bool
	// Lapsed says that one of the link's certificates is outside its dates. Controllers never see the public one.
	Lapsed bool
	// Status travels without its Link, which the controller knows from the certificate.
	Status  plan.Status
	Reports []plan.Report
}

func (*Batch) kind() byte { return 33 }
func (m *Batch) code(c *coder) {
	millis(c, &m.Clock)
	upTo(c, &m.Epoch, math.MaxUint64)
	flag(c, &m.Starved)
	flag(c, &m.Lapsed)
	count(c, &m.Status.BookableKbps)
	count(c, &m.Status.DeclaredKbps)
	count(c, &m.Status.GrantedKbps)
	count(c, &m.Status.SentKbps)
	planID(c, &m.Status.Accepted)
	count(c, &m.Status.Phones)
	flag(c, &m.Status.Draining)
	flag(c, &m.Status.LowestOnly)
	list(c, &m.Reports, MaxViewersPerLink, func(c *coder, r *plan.Report) {
		upTo(c, &r.Viewer, math.MaxUint64)
		report(c, r)
	})
	upTo(c, &m.Slot, math.MaxUint64)
	text(c, &m.Signature, signatureBytes)
	upTo(c, &m.Status.Behind.Phones, MaxViewersPerLink)
	count(c, &m.Status.Behind.MedianMs)
	count(c, &m.Status.Behind.P95Ms)
	flag(c, &m.Status.Unsupplied)
}

// Roster tells a controller what has changed among the link's viewers since the last Roster on this connection. It goes
// ahead of a Batch.
type Roster struct {
	// Left counts first, so that those who have gone make room in the controller's quota.
	Left, Joined []plan.ViewerID
	// Measurements count last. A viewer that has just joined has none until then.
	Measurements []Measurement
}

// Measurement is the payload that the link's own path to a viewer carries, and zero if that is no longer known.
type Measurement struct {
	Viewer plan.ViewerID
	Kbps   plan.Kbps
}

func (*Roster) kind() byte { return 34 }
func (m *Roster) code(c *coder) {
	viewer := func(c *coder, id *plan.ViewerID) { upTo(c, id, math.MaxUint64) }
	list(c, &m.Left, MaxViewersPerLink, viewer)
	list(c, &m.Joined, MaxViewersPerLink, viewer)
	list(c, &m.Measurements, MaxViewersPerLink, func(c *coder, p *Measurement) {
		upTo(c, &p.Viewer, math.MaxUint64)
		count(c, &p.Kbps)
	})
}

// Heard is every controller's answer to a Batch. It shows the link that the connection works.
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

// Table is one link's part of an acknowledged plan.
type Table struct {
	ID plan.ID
	// Signature is the controller's, of ID. The link only hands it back.
	Signature string
	// Born is a time on the link's own clock at which the plan had not been acknowledged.
	Born  time.Duration
	Drain bool
	// SetAside says that the link gets no video while most do, and is given only the viewers who have no other link.
	SetAside bool
	// Spares are those of the link's two neighbours that are up, and neither draining nor set aside.
	Spares []plan.LinkID
	Grants []plan.Grant // sorted by viewer
}

func (*Table) kind() byte { return 50 }
func (m *Table) code(c *coder) {
	planID(c, &m.ID)
	millis(c, &m.Born)
	flag(c, &m.Drain)
	flag(c, &m.SetAside)
	list(c, &m.Spares, 2, func(c *coder, link *plan.LinkID) { upTo(c, link, math.MaxUint16) })
	list(c, &m.Grants, MaxViewersPerLink, func(c *coder, g *plan.Grant) {
		upTo(c, &g.Viewer, math.MaxUint64)
		grant(c, g)
	})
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
