package proto

import (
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
	MaxLinkFrame  = 512 << 10
)

func init() {
	register[Hello]()
	register[Report]()
	register[Welcome]()
	register[Latest]()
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

// Report goes to one of the phone's links every slot. That link passes it on.
type Report struct {
	Stamp  time.Duration
	Report plan.Report
}

func (*Report) kind() byte { return 2 }
func (m *Report) code(c *coder) {
	millis(c, &m.Stamp)
	report(c, &m.Report)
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

// Latest is the latest signed media.Statement that its sender has, of any feed, and so shows how far the origins' time has got. A link
// sends it to a phone after the Welcome, and to origins. A phone sends it to a link whose origins seem to be behind.
type Latest struct{ Statement []byte }

func (*Latest) kind() byte      { return 9 }
func (m *Latest) code(c *coder) { blob(c, &m.Statement, media.MaxSignedBytes) }

// Granted is a viewer's grant, as a Status carries it.
type Granted struct {
	Plan plan.ID
	// Born is a time on the phone's own clock at which the plan had not yet been made.
	Born  time.Duration
	Grant plan.Grant
}

func (m *Granted) code(c *coder) {
	planID(c, &m.Plan)
	millis(c, &m.Born)
	grant(c, &m.Grant)
}
