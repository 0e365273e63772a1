package proto

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The messages that carry segments from origins to links, between links, and between origins. Their times are
// readings of the serving side's monotonic clock, counted from the start of the connection. Kinds 64 to 95 belong here.

// MaxInitBytes is the longest CMAF header.
const MaxInitBytes = 8 << 10

func init() {
	register[Subscribe]()
	register[Fetch]()
	register[Abandon]()
	register[Recall]()
	register[Pulse]()
	register[Described]()
	register[Announced]()
	register[CaughtUp]()
	register[Found]()
	register[Stretch]()
	register[Missing]()
	register[Tired]()
}

// Subscribe asks an origin for all that it has published, then CaughtUp, and then each change.
type Subscribe struct{}

func (*Subscribe) kind() byte  { return 64 }
func (*Subscribe) code(*coder) {}

// Fetch asks for a whole segment. The answer is Missing, or Found and then every Stretch in order.
type Fetch struct {
	ID  int
	Ref media.Ref
}

func (*Fetch) kind() byte { return 65 }
func (m *Fetch) code(c *coder) {
	upTo(c, &m.ID, maxSeq)
	text(c, &m.Ref.Feed, maxNameBytes)
	take(c, &m.Ref.Take)
	upTo(c, &m.Ref.Seq, maxSeq)
	rung(c, &m.Ref.Rung)
}

// Abandon ends a Fetch early.
type Abandon struct{ ID int }

func (*Abandon) kind() byte      { return 66 }
func (m *Abandon) code(c *coder) { upTo(c, &m.ID, maxSeq) }

// Recall is a link's word to an origin that a take has been withdrawn. Only what the proof covers is sent.
type Recall struct{ Withdrawn media.Description }

func (*Recall) kind() byte { return 67 }
func (m *Recall) code(c *coder) {
	d := &m.Withdrawn
	text(c, &d.Feed, maxNameBytes)
	take(c, &d.Take)
	upTo(c, &d.Kind, media.Replay)
	if blob(c, &d.Proof, media.MaxSignedBytes); c.reading {
		d.Removal = media.Withdrawn
	}
}

// Pulse shows that the serving side is alive, and what its clock reads.
type Pulse struct{ Now time.Duration }

func (*Pulse) kind() byte      { return 80 }
func (m *Pulse) code(c *coder) { millis(c, &m.Now) }

// Described tells of a take, before any of its segments and again whenever its description changes.
type Described struct {
	Description media.Description
	// Saved says that the origin has this description on its disk.
	Saved bool
}

func (*Described) kind() byte { return 81 }
func (m *Described) code(c *coder) {
	d := &m.Description
	text(c, &d.Feed, maxNameBytes)
	take(c, &d.Take)
	text(c, &d.Title, 1024)
	upTo(c, &d.Kind, media.Replay)
	upTo(c, &d.Length, maxEntries)
	created := d.Created.UnixMilli()
	if upTo(c, &created, 1<<48); c.reading {
		d.Created = time.UnixMilli(created)
	}
	upTo(c, &d.Stamps.Low, math.MaxInt64)
	upTo(c, &d.Stamps.High, math.MaxInt64)
	upTo(c, &d.Claim, media.Settled)
	upTo(c, &d.Removal, media.Withdrawn)
	blob(c, &d.Proof, media.MaxSignedBytes)
	list(c, &d.Renditions, plan.MaxRungs, func(c *coder, r *media.Rendition) {
		blob(c, &r.Init, MaxInitBytes)
		blob(c, &r.Signed, media.MaxSignedBytes)
		text(c, &r.Codecs, maxNameBytes)
		count(c, &r.Width)
		count(c, &r.Height)
	})
	flag(c, &m.Saved)
	flag(c, &d.Broken)
}

// Announced carries a media.Announcement.
type Announced struct {
	ID      media.ID
	Seq     int
	Born    time.Duration
	Sizes   []int
	Digests []media.Digest
}

func (*Announced) kind() byte { return 82 }
func (m *Announced) code(c *coder) {
	text(c, &m.ID.Feed, maxNameBytes)
	take(c, &m.ID.Take)
	upTo(c, &m.Seq, maxSeq)
	millis(c, &m.Born)
	list(c, &m.Sizes, plan.MaxRungs, func(c *coder, size *int) { upTo(c, size, media.MaxBytes) })
	list(c, &m.Digests, plan.MaxRungs, func(c *coder, d *media.Digest) {
		b := d[:]
		if blob(c, &b, len(d)); c.reading {
			copy(d[:], b)
		}
	})
}

// CaughtUp says that the origin has told of all that it holds. Unless Whole, its disk may have more that it cannot read.
type CaughtUp struct{ Whole bool }

func (*CaughtUp) kind() byte      { return 83 }
func (m *CaughtUp) code(c *coder) { flag(c, &m.Whole) }

// Found carries the signed manifest of a fetched segment.
type Found struct {
	ID     int
	Signed []byte
}

func (*Found) kind() byte { return 84 }
func (m *Found) code(c *coder) {
	upTo(c, &m.ID, maxSeq)
	blob(c, &m.Signed, media.MaxSignedBytes)
}

// Stretch is the last message of its frame. The segment's next Bytes bytes follow the frame bare, so that neither side
// has to copy them.
type Stretch struct {
	ID    int
	Bytes int
}

func (*Stretch) kind() byte { return 85 }
func (m *Stretch) code(c *coder) {
	upTo(c, &m.ID, maxSeq)
	upTo(c, &m.Bytes, media.MaxBytes)
}

// Missing says that the serving side cannot get the segment.
type Missing struct{ ID int }

func (*Missing) kind() byte      { return 86 }
func (m *Missing) code(c *coder) { upTo(c, &m.ID, maxSeq) }

// Tired says that the serving side has become short of processor time, or no longer is. It answers either way.
type Tired struct{ Is bool }

func (*Tired) kind() byte      { return 87 }
func (m *Tired) code(c *coder) { flag(c, &m.Is) }
