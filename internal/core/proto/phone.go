package proto

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The messages of a path: one WebSocket between a phone and a link, with one frame in each binary message.
// A Stamp is a reading of the phone's monotonic clock. Kinds 1 to 31 belong here.

const (
	// PathURL is where a link accepts paths.
	PathURL = "/v1/path"
	// MaxPhoneFrame and MaxLinkFrame are the longest frames that each side sends.
	MaxPhoneFrame = 8 << 10
	MaxLinkFrame  = 256 << 10
)

func init() {
	register[Hello]()
	register[Report]()
	register[Watch]()
	register[Request]()
	register[Cancel]()
	register[Welcome]()
	register[Tick]()
	register[Granted]()
	register[Listed]()
	register[Queued]()
	register[Manifest]()
	register[Chunk]()
	register[Refused]()
	register[Picked]()
}

// Hello is the first message of a phone's greeting.
type Hello struct {
	Version int
	Ticket  string
	Stamp   time.Duration
}

func (*Hello) kind() byte { return 1 }
func (m *Hello) code(c *coder) {
	count(c, &m.Version)
	text(c, &m.Ticket, 4096)
	millis(c, &m.Stamp)
}

// Report goes to one of the phone's links every slot. That link passes it on, and answers with a Tick and the grant.
type Report struct {
	Stamp  time.Duration
	Report plan.Report
}

// ReportEvery is the time between a phone's reports. A link that is overloaded gets half as many.
func ReportEvery(overloaded bool) time.Duration {
	if overloaded {
		return 2 * plan.Slot
	}
	return plan.Slot
}

func (*Report) kind() byte { return 2 }
func (m *Report) code(c *coder) {
	millis(c, &m.Stamp)
	report(c, &m.Report)
}

// Watch names the feed that later requests are for, and the empty name stops watching. A change of feed or of
// Viewing cancels all earlier requests. The link answers at once with a Tick and Listed.
type Watch struct {
	Stamp time.Duration
	// Viewing counts the fan's taps, and comes back in Listed.
	Viewing    int
	Feed       string
	SignalKbps plan.Kbps // of this path; 0 if the phone cannot read it
}

func (*Watch) kind() byte { return 3 }
func (m *Watch) code(c *coder) {
	millis(c, &m.Stamp)
	count(c, &m.Viewing)
	text(c, &m.Feed, maxNameBytes)
	count(c, &m.SignalKbps)
}

// Request asks for some pieces of a segment, or adds pieces to the open request with the same ID. The link answers
// at once with Queued or Refused.
type Request struct {
	ID       int
	Take     media.Take // of the watched feed
	Seq      int
	Rung     plan.Rung
	Pieces   media.Pieces
	Due      time.Duration // from now
	Manifest bool          // whether to send the manifest first
	// Opening leaves Take and Seq to the link, which picks the segment at which a viewing starts, and says so with Picked.
	Opening bool
}

func (*Request) kind() byte { return 4 }
func (m *Request) code(c *coder) {
	count(c, &m.ID)
	take(c, &m.Take)
	upTo(c, &m.Seq, maxSeq)
	rung(c, &m.Rung)
	upTo(c, &m.Pieces, math.MaxUint32)
	millis(c, &m.Due)
	flag(c, &m.Manifest)
	flag(c, &m.Opening)
}

// Cancel takes pieces out of a request. Bytes that have already left still arrive.
type Cancel struct {
	ID     int
	Pieces media.Pieces
}

func (*Cancel) kind() byte { return 5 }
func (m *Cancel) code(c *coder) {
	count(c, &m.ID)
	upTo(c, &m.Pieces, math.MaxUint32)
}

// Welcome is a link's answer to a good Hello. A bad one closes the WebSocket, with the reason.
type Welcome struct {
	Version int
	Link    plan.LinkID
	Ladder  plan.Ladder
}

func (*Welcome) kind() byte { return 16 }
func (m *Welcome) code(c *coder) {
	count(c, &m.Version)
	linkID(c, &m.Link)
	list(c, (*[]plan.Kbps)(&m.Ladder), plan.MaxRungs, count)
}

// Tick shows that the link is alive, and says what it knows of the path.
type Tick struct {
	// Planned is whether the link holds a fresh plan. Without one it serves only the lowest rung.
	Planned bool
	// Draining asks the phone to use its other links.
	Draining bool
	// Overloaded says that the link is short of processor time. See ReportEvery.
	Overloaded bool
	// PathKbps is the payload that the path carries, as far as the link knows.
	PathKbps plan.Kbps
	// SpareKbps is the part of the link that start-ups leave free: the most that one more can expect.
	SpareKbps plan.Kbps
	// Backlog is how long the link needs for all that it has been asked for.
	Backlog time.Duration
	// Slack is by how much it expects to beat the tightest deadline of those that wait long in that backlog.
	Slack time.Duration
	// Next is the longest that the link will now stay quiet.
	Next time.Duration
	// Omitted says that the link holds a fresh plan, and that this has no grant for the viewer.
	Omitted bool
}

func (*Tick) kind() byte { return 17 }
func (m *Tick) code(c *coder) {
	flag(c, &m.Planned)
	flag(c, &m.Draining)
	flag(c, &m.Overloaded)
	count(c, &m.PathKbps)
	count(c, &m.SpareKbps)
	millis(c, &m.Backlog)
	millis(c, &m.Slack)
	millis(c, &m.Next)
	flag(c, &m.Omitted)
}

// Granted carries the phone's grant.
type Granted struct {
	Plan plan.ID
	// Born is a time on the phone's own clock at which the plan had not yet been made.
	Born  time.Duration
	Grant plan.Grant
}

func (*Granted) kind() byte { return 18 }
func (m *Granted) code(c *coder) {
	planID(c, &m.Plan)
	millis(c, &m.Born)
	grant(c, &m.Grant)
}

// Listed tells of the watched feed's segments: first its recent ones, then each new one.
type Listed struct {
	Viewing int
	Listing media.Listing
}

func (*Listed) kind() byte { return 19 }
func (m *Listed) code(c *coder) {
	count(c, &m.Viewing)
	listing(c, &m.Listing)
}

// Picked names the segment that a link has picked for an opening request. It comes after the Listed that has that
// segment, and before anything else about the request.
type Picked struct {
	ID   int
	Take media.Take
	Seq  int
}

func (*Picked) kind() byte { return 24 }
func (m *Picked) code(c *coder) {
	count(c, &m.ID)
	take(c, &m.Take)
	upTo(c, &m.Seq, maxSeq)
}

// Queued says how long a request will wait for others before its turn. It is sent again if that grows to matter.
type Queued struct {
	ID   int
	Wait time.Duration
}

func (*Queued) kind() byte { return 20 }
func (m *Queued) code(c *coder) {
	count(c, &m.ID)
	millis(c, &m.Wait)
}

// Manifest carries the signed manifest of a request's segment.
type Manifest struct {
	ID     int
	Signed []byte
}

func (*Manifest) kind() byte { return 21 }
func (m *Manifest) code(c *coder) {
	count(c, &m.ID)
	blob(c, &m.Signed, media.MaxSignedBytes)
}

// Chunk carries a run of a segment's bytes, which may start and end inside a piece. A piece's bytes come in order.
type Chunk struct {
	ID     int
	Offset int
	Bytes  []byte // the rest of the body, with no length before it
}

func (*Chunk) kind() byte { return 22 }
func (m *Chunk) code(c *coder) {
	count(c, &m.ID)
	if upTo(c, &m.Offset, media.MaxBytes); c.reading {
		m.Bytes = c.b
	}
}

// Reason is why a link will not serve a request.
type Reason uint8

const (
	// NoPlan means that the link has no fresh plan, and serves only the lowest rung.
	NoPlan Reason = iota + 1
	// NoSegment means that the link cannot get the segment.
	NoSegment
	// TooMany means that the phone has too many requests open, has had one open too long, or has caused too many fetches.
	TooMany
)

// Refused ends a request.
type Refused struct {
	ID     int
	Reason Reason
}

func (*Refused) kind() byte { return 23 }
func (m *Refused) code(c *coder) {
	count(c, &m.ID)
	upTo(c, &m.Reason, math.MaxUint8)
}
