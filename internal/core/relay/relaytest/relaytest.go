// Package relaytest is for tests. It films takes, with real digests and signatures, and supplies them to a relay as an
// origin would, but with no network in between.
package relaytest

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
)

// Take is one run of a camera, or one replay.
type Take struct {
	media.ID
	// Length is a replay's number of segments, and 0 for a camera.
	Length int
	// A replay is published at From. A camera films from then, and stops at Until unless that is zero.
	From, Until time.Duration
	// Short has, for each segment that ends short, the number of its parts that have bytes.
	Short     map[int]int
	Withdrawn bool
	// Lost has the seqs of a camera that the origin does not have.
	Lost []int
	// Lacks has, for some seqs, the rungs that the origin does not have.
	Lacks map[int]media.Tracks
	// Order replaces a camera's usual one, by which later takes are higher.
	Order uint64
	// Ago makes it a recording that a thief shows: its statements are so much older than they seem.
	Ago time.Duration
	// Whole means that a camera's encoder sends each segment in one piece.
	Whole bool
	// SoundKbps, unless it is 0, makes it sound alone, of that rate.
	SoundKbps plan.Kbps
}

// Live is a camera's take of the feed "main".
func Live(take media.Take, from, until time.Duration) *Take {
	return &Take{ID: media.ID{Feed: "main", Take: take}, From: from, Until: until}
}

// Replay is a take of the feed "main" that has always been there.
func Replay(take media.Take, length int) *Take {
	return &Take{ID: media.ID{Feed: "main", Take: take}, Length: length}
}

// End is the position after the newest part that has been published at some time.
func (t *Take) End(now time.Duration) media.Position {
	if t.Until != 0 {
		now = min(now, t.Until)
	}
	switch {
	case now < t.From:
		return 0
	case t.Length > 0:
		return media.PositionOf(t.Length, 0)
	case t.Whole:
		return media.PositionOf(int((now-t.From)/plan.SegmentTime), 0)
	}
	return media.Position((now - t.From) / media.PartTime)
}

// FilmedAt is when the camera began on a part.
func (t *Take) FilmedAt(at media.Position) time.Duration { return t.From + media.Position(0).Until(at) }

func (t *Take) order() uint64 { return cmp.Or(t.Order, uint64(time.Hour+t.From)) }

// AsOf is the origins' time at a time of the test.
func AsOf(now time.Duration) media.Instant { return media.Instant(1 << 40).Add(now) }

// Description is what an origin says of the take. Later takes have higher stamps.
func (t *Take) Description() media.Description {
	d := media.Description{Feed: t.Feed, Take: t.Take, Kind: media.Live, Stamps: media.Stamps{High: t.order()}}
	if t.Length > 0 {
		d.Kind, d.Length, d.Claim = media.Replay, t.Length, media.Settled
	}
	if t.SoundKbps > 0 {
		d.Renditions = []media.Rendition{{Kind: media.Sound}}
	}
	if t.Withdrawn {
		d.Removal = media.Withdrawn
	}
	if t.Length > 0 || t.Withdrawn {
		s := d.Statement()
		if !t.Withdrawn {
			s.AsOf = AsOf(t.From - t.Ago)
		}
		d.Proof = Sign(s)
	}
	return d
}

// Statement is what an origin signs of a camera that has filmed up to a position.
func (t *Take) Statement(end media.Position) []byte {
	s := &media.Statement{ID: t.ID, Kind: media.Live, Order: t.order(), Front: end.Seq(), Window: WindowSeqs}
	s.AsOf = AsOf(t.FilmedAt(media.PositionOf(s.Front, 0)) - t.Ago)
	var held []int
	for seq := max(0, s.Front-WindowSeqs); seq < s.Front; seq++ {
		if !slices.Contains(t.Lost, seq) {
			held = append(held, seq)
		}
	}
	s.Hold(held)
	return Sign(s)
}

// Sign signs a statement as an origin.
func Sign(s *media.Statement) []byte {
	name := fmt.Sprint(s.ID, s.Kind, s.Removal, int64(s.AsOf), s.Order, s.Front, s.Oldest, s.Gaps, s.Window) // an Instant prints with no date
	if signed, known := statements.Load(name); known {
		return signed.([]byte)
	}
	signed := s.Sign(key)
	header, _ := media.ReadHeader(signed)
	headers.Store(string(signed), header)
	statements.Store(name, signed)
	return signed
}

// bytesUpTo is the length of a segment's first parts. A whole one has its rung's nominal length, and its key frame is
// twice as long as the other parts.
func (t *Take) bytesUpTo(seq, parts int, bitrate plan.Kbps) int {
	if filled, short := t.Short[seq]; short {
		parts = min(parts, filled)
	}
	bytes := cmp.Or(t.SoundKbps, bitrate).Bytes(plan.SegmentTime)
	if parts == 0 || parts == media.Parts {
		return bytes * parts / media.Parts
	}
	return bytes * (parts + 1) / (media.Parts + 1) / media.PartAlign * media.PartAlign
}

// Signing is slow under the race detector, so all tests of a package share what has been filmed.
var (
	key   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	noise = sync.OnceValue(func() []byte {
		b := make([]byte, 4<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(b)
		return b
	})
	segments, headers, statements sync.Map
)

// Parts returns one segment's, filmed or not. They must not be changed.
func (t *Take) Parts(ladder plan.Ladder, seq int, rung plan.Rung) []*media.Part {
	return t.film(ladder, seq, rung, 0)
}

// Refilmed is Parts with other bytes, as from an encoder that has broken its rule.
func (t *Take) Refilmed(ladder plan.Ladder, seq int, rung plan.Rung) []*media.Part {
	return t.film(ladder, seq, rung, 1)
}

func (t *Take) film(ladder plan.Ladder, seq int, rung plan.Rung, attempt uint32) []*media.Part {
	type recipe struct {
		ref           media.Ref
		length, bytes int
		attempt       uint32
	}
	r := recipe{t.Ref(seq, rung), t.Length, t.bytesUpTo(seq, media.Parts, ladder[rung]), attempt}
	if parts, filmed := segments.Load(r); filmed {
		return parts.([]*media.Part)
	}
	video := noise()[crc32.ChecksumIEEE([]byte(r.ref.String()))%(1<<20)+attempt:]
	describer, parts := media.NewDescriber(media.Header{Ref: r.ref, Length: t.Length}), make([]*media.Part, media.Parts)
	for i := range parts {
		p := &media.Part{Video: video[t.bytesUpTo(seq, i, ladder[rung]):t.bytesUpTo(seq, i+1, ladder[rung])]}
		p.Header = describer.Next(p.Video)
		p.Signed, parts[i] = p.Sign(key), p
		headers.Store(string(p.Signed), &p.Header)
	}
	segments.Store(r, parts)
	return parts
}

// Checker is a media.Checker that hashes every byte, and takes no time over a signature that was made here.
type Checker struct{ media.Keys }

// Open implements media.Checker.
func (Checker) Open(signed []byte) (*media.Header, error) {
	if h, known := headers.Load(string(signed)); known {
		return h.(*media.Header), nil
	}
	return media.Keys{key.Public().(ed25519.PublicKey)}.Open(signed)
}

// WindowSeqs is how far back the origin holds each camera.
const WindowSeqs = 15

// Origin is the only source of one relay.
type Origin struct {
	Relay *relay.Relay
	Takes []*Take
	// Lag is how late its news and its parts are. While it is Stopped it sends neither.
	Lag     time.Duration
	Stopped bool
	// While it is Apart, the relay hears only the second origin of NewOrigins, which no camera reaches.
	Apart bool
	// Attests, if set, has the takes that it attests. Any others among its Takes are a thief's recordings.
	Attests []*Take
	// Expired has the replays that it has let expire.
	Expired []media.ID
	// Requests is all that the relay has asked for.
	Requests []relay.Request

	origins int
	ladder  plan.Ladder
	told    map[media.ID]media.Position
	open    []relay.Request
	roots   []root // that it has yet to attest
}

// NewOrigin returns an origin with a new relay.
func NewOrigin(ladder plan.Ladder, takes ...*Take) *Origin { return NewOrigins(1, ladder, takes...) }

// NewOrigins is NewOrigin for one that speaks for so many.
func NewOrigins(origins int, ladder plan.Ladder, takes ...*Take) *Origin {
	r := relay.New(relay.Config{Links: 1, Origins: origins, Ladder: ladder, Checker: Checker{}, MaxBytes: 1 << 30})
	return &Origin{Relay: r, Takes: takes, origins: origins, ladder: ladder, told: map[media.ID]media.Position{}}
}

// Supply tells the relay all that has been published, and answers its requests. It returns the segments that have grown.
func (o *Origin) Supply(now time.Duration) (grown []media.Ref) {
	o.Relay.Advance(now)
	asked := o.Relay.Work()
	o.Requests, o.open = append(o.Requests, asked.Requests...), append(o.open, asked.Requests...)
	if o.Stopped {
		return nil
	}
	for place := 1; place < o.origins; place++ {
		o.Relay.Pulsed(now, relay.Source{Origin: true, Place: place})
	}
	if o.Apart {
		return nil
	}
	o.attest(now, asked.Challenges)
	for _, t := range o.Takes {
		o.told[t.ID] = Tell(o.Relay, now, o.ladder, t, o.told[t.ID], t.End(now-o.Lag))
	}
	o.Relay.CaughtUp()
	o.Relay.Pulsed(now, relay.Source{Origin: true})
	for i := range o.open {
		o.answer(now, &o.open[i])
	}
	o.open = slices.DeleteFunc(o.open, func(r relay.Request) bool { return r.From == media.Parts })
	work := o.Relay.Work()
	o.Requests, o.open = append(o.Requests, work.Requests...), append(o.open, work.Requests...)
	return work.Grown
}

type root struct {
	*proto.Inquiry
	at time.Duration
}

func (o *Origin) attest(now time.Duration, challenges []*proto.Inquiry) {
	for _, m := range challenges {
		o.roots = append(o.roots, root{m, now})
	}
	takes := o.Takes
	if o.Attests != nil {
		takes = o.Attests
	}
	for ; len(o.roots) > 0 && now >= o.roots[0].at+o.Lag; o.roots = o.roots[1:] {
		m, all := o.roots[0].Inquiry, filming(o.roots[0].at, takes)
		for _, id := range m.Replays {
			if slices.Contains(o.Expired, id) {
				all = append(all, media.ExpiredLine(id))
			}
		}
		o.Relay.Attested(AttestList(&m.Challenge, all...))
	}
}

// Attest is the answer of an origin that has some takes.
func Attest(now time.Duration, m *proto.Challenge, takes ...*Take) *proto.Attestation {
	return AttestList(m, filming(now, takes)...)
}

func filming(now time.Duration, takes []*Take) (all []media.Filming) {
	feeds := map[string][]candidate{}
	for _, t := range takes {
		feeds[t.Feed] = append(feeds[t.Feed], candidate{t, now})
	}
	for _, t := range takes {
		if named, _ := media.Current(feeds[t.Feed]); t.Length == 0 && !t.Withdrawn && t.End(now) > 0 {
			all = append(all, media.Filming{ID: t.ID, Seq: int((now - t.From) / plan.SegmentTime), Named: named.Take == t})
		}
	}
	return all
}

// AttestList is an answer with any list.
func AttestList(m *proto.Challenge, all ...media.Filming) *proto.Attestation {
	answer := &proto.Attestation{Challenge: *m}
	answer.List, answer.Signed = media.Attest(key, m.Nonce, all)
	return answer
}

type candidate struct {
	*Take
	now time.Duration
}

func (c candidate) Candidacy() (_ *media.Description, newest time.Time) {
	if end := c.End(c.now); end > 0 {
		newest = time.Unix(0, 0).Add(c.FilmedAt(end))
	}
	return new(c.Description()), newest
}

func (o *Origin) answer(now time.Duration, r *relay.Request) {
	i := slices.IndexFunc(o.Takes, func(t *Take) bool {
		return t.ID == r.Ref.ID() && !t.Withdrawn && !slices.Contains(t.Lost, r.Ref.Seq) && !t.Lacks[r.Ref.Seq].Has(r.Ref.Track())
	})
	if i < 0 {
		o.Relay.Refused(now, r.To, r.Ref)
		r.From = media.Parts
	}
	for ; r.From < media.Parts && media.PositionOf(r.Ref.Seq, r.From) < o.told[r.Ref.ID()]; r.From++ {
		part := o.Takes[i].Parts(o.ladder, r.Ref.Seq, r.Ref.Rung)[r.From]
		o.Relay.Receive(now, r.To, part.Signed, part.Video)
	}
}

// Tell gives a relay the news of a take's parts between two positions, and returns how far it has now been told.
func Tell(r *relay.Relay, now time.Duration, ladder plan.Ladder, t *Take, from, end media.Position) media.Position {
	if from == 0 && end > 0 || t.Withdrawn && r.Knows(t.ID) {
		r.Describe(now, "origin", t.Description())
	}
	if t.Length == 0 {
		from = max(from, end-(WindowSeqs+1)*media.Parts)
	}
	for at := from; at < end; at++ {
		n := relay.News{ID: t.ID, Seq: at.Seq(), Index: at.Index(), Age: now - t.From}
		if t.Length == 0 {
			n.Age, n.Statement = now-t.FilmedAt(at+1), t.Statement(at+1)
			if t.Whole {
				n.Age = now - t.FilmedAt(media.PositionOf(n.Seq+1, 0))
			}
		} else if n.Index < media.Parts-1 {
			continue
		}
		for _, bitrate := range ladder {
			n.Sizes = append(n.Sizes, t.bytesUpTo(n.Seq, n.Index+1, bitrate))
		}
		for rung := range t.Lacks[n.Seq].All() {
			n.Sizes[rung], n.Behind[rung] = 0, int8(n.Index+1)
		}
		r.Hear(now, n)
	}
	return max(from, end)
}
