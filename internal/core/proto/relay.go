package proto

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// The messages that carry parts from origins to links and between links, and the origins' news. Their times are
// readings of the serving side's monotonic clock, counted from the start of the connection. Kinds 64 to 95 belong here.

// MaxInitBytes is the longest CMAF header.
const MaxInitBytes = 8 << 10

func init() {
	register[Subscribe]()
	register[Fetch]()
	register[Recall]()
	register[Rival]()
	register[Pulse]()
	register[Described]()
	register[Announced]()
	register[CaughtUp]()
	register[Bounded]()
	register[EventStarted]()
	register[Supplied]()
	register[Missing]()
	register[Probe]()
	register[Working]()
	register[Cancel]()
	register[Receipt]()
	register[AskReceipt]()
}

// Subscribe asks an origin for all that it has published, then CaughtUp, and then each change.
type Subscribe struct{}

func (*Subscribe) kind() byte  { return 64 }
func (*Subscribe) code(*coder) {}

// Fetch asks for a segment's parts from one on. Each is Supplied, in order, as soon as it exists, unless Missing comes first.
type Fetch struct {
	Ref  media.Ref
	From int
	// Orphan tells an origin that the link's parent has failed it.
	Orphan bool
}

func (*Fetch) kind() byte { return 65 }
func (m *Fetch) code(c *coder) {
	segment(c, &m.Ref)
	upTo(c, &m.From, media.MaxParts-1)
	flag(c, &m.Orphan)
}

func segment(c *coder, ref *media.Ref) {
	text(c, &ref.Feed, maxNameBytes)
	take(c, &ref.Take)
	upTo(c, &ref.Seq, media.MaxSeq)
	track := ref.Track()
	if upTo(c, &track, media.MaxTracks-1); c.reading {
		*ref = ref.ID().TrackRef(ref.Seq, track)
	}
}

// Recall is a link's word to an origin that a take has been withdrawn. Only what the proof covers is sent.
type Recall struct{ Withdrawn media.Description }

func (*Recall) kind() byte { return 67 }
func (m *Recall) code(c *coder) {
	d := &m.Withdrawn
	text(c, &d.Feed, maxNameBytes)
	take(c, &d.Take)
	upTo(c, &d.Kind, media.Cutoff)
	if blob(c, &d.Proof, media.MaxSignedBytes); c.reading {
		d.Removal = media.Withdrawn
	}
}

// Rival is a link's word to an origin of a replay that shares its short name with another play.
type Rival struct{ Statement []byte }

func (*Rival) kind() byte      { return 71 }
func (m *Rival) code(c *coder) { blob(c, &m.Statement, media.MaxSignedBytes) }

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
	upTo(c, &d.Retitled, media.MaxInstant)
	upTo(c, &d.Event, media.MaxInstant)
	upTo(c, &d.Kind, media.Cutoff)
	upTo(c, &d.Length, media.MaxLength)
	created := d.Created.UnixMilli()
	if upTo(c, &created, 1<<48); c.reading {
		d.Created = time.UnixMilli(created)
	}
	upTo(c, &d.Stamps.Low, math.MaxInt64)
	upTo(c, &d.Stamps.High, math.MaxInt64)
	upTo(c, &d.Claim, media.Settled)
	upTo(c, &d.Removal, media.Withdrawn)
	blob(c, &d.Proof, media.MaxSignedBytes)
	list(c, &d.Renditions, media.MaxTracks, rendition)
	cadence(c, &d.Cadence)
	blob(c, &d.LayoutProof, media.MaxSignedBytes)
	flag(c, &m.Saved)
	flag(c, &d.Broken)
	list(c, (*[]media.Date)(&d.Dates), media.MaxDates, func(c *coder, date *media.Date) {
		upTo(c, &date.Seq, media.MaxSeq)
		upTo(c, &date.Filmed, media.MaxInstant)
		flag(c, &date.Stated)
	})
	upTo(c, &d.FinalAt, media.MaxSeq)
	text(c, &d.Shot.Camera, 1024)
	upTo(c, &d.Shot.End, media.PositionOf(media.MaxLength, 0))
	text(c, &d.Shot.Lead.Feed, maxNameBytes)
	take(c, &d.Shot.Lead.Take)
	blob(c, &d.Shot.Picture, media.MaxPictureBytes)
	upTo(c, &d.Shot.Shortfall, media.PartTime)
	text(c, &d.Shot.Key, media.MaxKeyBytes)
	text(c, &d.Shot.Cut, media.MaxCutBytes)
	doubts(c, &d.Doubts)
	placeOf(c, d)
}

// MaxLabelBytes bounds each text of a track.
const MaxLabelBytes = maxNameBytes

func rendition(c *coder, r *media.Rendition) {
	exists := r.Exists()
	if flag(c, &exists); !exists {
		return
	}
	for _, field := range []*string{&r.Kind, &r.Label, &r.Language, &r.Role, &r.Codecs} {
		text(c, field, MaxLabelBytes)
	}
	count(c, &r.Kbps)
	blob(c, &r.Init, MaxInitBytes)
	blob(c, &r.Signed, media.MaxSignedBytes)
	count(c, &r.Width)
	count(c, &r.Height)
}

func doubts(c *coder, d *media.Doubts) {
	upTo(c, &d.Revision, media.MaxSeq)
	list(c, &d.Stretches, media.MaxDoubts, func(c *coder, s *media.Stretch) {
		upTo(c, &s.From, media.Ongoing)
		upTo(c, &s.To, media.Ongoing)
	})
	upTo(c, &d.Pending, media.Ongoing)
}

// placeOf codes where a take stands among the other takes, and their withdrawals.
func placeOf(c *coder, d *media.Description) {
	upTo(c, &d.AfterCutoff, uint64(media.MaxTake))
	upTo(c, &d.Hold, media.Cleared)
	upTo(c, &d.Stage, media.Answered)
	made := func(c *coder, n *media.Count) {
		upTo(c, &n.Life, math.MaxInt64)
		upTo(c, &n.Number, math.MaxInt64)
	}
	made(c, &d.Lineage.Made)
	list(c, &d.Lineage.After, media.MaxLives, made)
	if d.Kind == media.Live {
		numbering(c, &d.Numbering, &d.NumberingProof)
	} else if c.reading && len(c.b) > 0 || d.Review != 0 || d.Shot.Source != "" {
		upTo(c, &d.Review, media.Approved)
		text(c, &d.Shot.Source, maxNameBytes)
	}
}

// Announced carries an announcement, which was made At a reading of the origin's clock.
type Announced struct {
	media.Announcement
	At time.Duration
}

func (*Announced) kind() byte { return 82 }
func (m *Announced) code(c *coder) {
	text(c, &m.Feed, maxNameBytes)
	take(c, &m.Take)
	upTo(c, &m.Seq, media.MaxSeq)
	millis(c, &m.At)
	cadence(c, &m.Cadence)
	tracks(c, &m.Sides)
	size := func(c *coder, bytes *int) { upTo(c, bytes, media.MaxBytes) }
	list(c, &m.Cuts, media.MaxTracks, func(c *coder, cuts *[]int) { list(c, cuts, media.MaxParts, size) })
	list(c, &m.Sizes, media.MaxTracks, size)
	list(c, &m.Digests, media.MaxTracks, func(c *coder, d *media.Digest) {
		exists := *d != media.Digest{}
		if flag(c, &exists); exists {
			array(c, d[:])
		}
	})
	list(c, &m.Fingerprints, media.MaxTracks*media.MaxParts, func(c *coder, f *media.Fingerprint) { array(c, f[:]) })
	blob(c, &m.Statement, media.MaxSignedBytes)
}

// array codes bytes of a fixed length.
func array(c *coder, all []byte) {
	b := all
	if blob(c, &b, len(all)); c.reading {
		copy(all, b)
	}
}

// Bounded tells another origin the bounds in this one's venue file.
type Bounded struct{ media.Bounds }

func (*Bounded) kind() byte { return 95 }
func (m *Bounded) code(c *coder) {
	upTo(c, &m.SetAt, math.MaxInt64)
	count(c, &m.Replays)
	upTo(c, &m.Bytes, math.MaxInt)
}

// EventStarted tells of the newest event, before any replay and whenever it changes. A link gives it back to each origin that it connects to.
type EventStarted struct {
	media.Event
	Proof []byte
}

func (*EventStarted) kind() byte { return 94 }
func (m *EventStarted) code(c *coder) {
	upTo(c, &m.Number, math.MaxInt64)
	text(c, &m.Title, 1024)
	start := m.Start()
	if upTo(c, &start, media.MaxInstant); c.reading && start > 0 {
		m.Started = time.UnixMilli(int64(start)).UTC()
	}
	if c.reading && len(c.b) > 0 || len(m.Proof) > 0 {
		if blob(c, &m.Proof, media.MaxSignedBytes); c.reading && len(m.Proof) == 0 {
			m.Proof = nil
		}
	}
}

// CaughtUp says that the origin has told of all that it holds. Unless Whole, its disk may have more that it cannot read.
type CaughtUp struct{ Whole bool }

func (*CaughtUp) kind() byte      { return 83 }
func (m *CaughtUp) code(c *coder) { flag(c, &m.Whole) }

// Supplied is one part of a fetched segment, with the header that an origin signed.
type Supplied struct {
	Signed []byte
	Video  []byte // the rest of the body, with no length before it
}

func (*Supplied) kind() byte { return 84 }
func (m *Supplied) code(c *coder) {
	if blob(c, &m.Signed, media.MaxSignedBytes); c.reading {
		m.Video = c.b
	}
}

// Missing says that the serving side cannot get the rest of a segment.
type Missing struct{ Ref media.Ref }

func (*Missing) kind() byte      { return 86 }
func (m *Missing) code(c *coder) { segment(c, &m.Ref) }

// Probe asks a link that is late with a part whether it is still Working. One that is not says nothing.
type Probe struct{}

func (*Probe) kind() byte  { return 68 }
func (*Probe) code(*coder) {}

// Working says that a link is running and hears the origins, so that it will go round its own source if that has failed.
type Working struct{}

func (*Working) kind() byte  { return 87 }
func (*Working) code(*coder) {}

// Cancel ends a Fetch. Parts that have left already still arrive.
type Cancel struct{ Ref media.Ref }

func (*Cancel) kind() byte      { return 69 }
func (m *Cancel) code(c *coder) { segment(c, &m.Ref) }

// AskReceipt follows a batch of an origin's parts, and is answered with a Receipt as soon as it is read.
type AskReceipt struct{}

func (*AskReceipt) kind() byte  { return 88 }
func (*AskReceipt) code(*coder) {}

// Receipt says that all before an AskReceipt has arrived.
type Receipt struct{}

func (*Receipt) kind() byte  { return 70 }
func (*Receipt) code(*coder) {}
