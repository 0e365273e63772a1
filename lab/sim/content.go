package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Match night moves 400 GB, and copying and hashing them would take most of a run. So no byte of a segment is ever read.
// Each segment has a number from 1, and its bytes are the part of one untouched array that starts at that offset. Wherever
// the cores slice them, a run's capacity and its offset in the segment then tell which segment it is from. A phone's room
// notes that number for each piece, so bytes of another segment, or from another place, fail the check as real ones would.

// contents has every segment that has been published.
type contents struct {
	real    bool // they have bytes after all
	array   []byte
	wholes  map[media.Ref]*media.Whole
	digests []media.Digest // by number; the first is of a mixture
	opened  map[string]media.Manifest
	key     ed25519.PrivateKey
}

func newContents(s *scenario.Scenario, real bool) contents {
	segments, longest := 0, 0
	for _, feed := range s.Feeds {
		segments += max(feed.Segments, int(s.DurationS+zero.Seconds())/2+1) * len(s.Ladder)
	}
	for seq := range max(1, len(s.SizeFactors)) {
		longest = max(longest, s.SegmentBytes(seq, s.Ladder.Top()))
	}
	return contents{
		real:  real,
		array: make([]byte, 2+segments+longest), wholes: map[media.Ref]*media.Whole{}, digests: make([]media.Digest, 1),
		opened: map[string]media.Manifest{}, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
	}
}

// add makes a segment. Its digest begins with its number.
func (c *contents) add(ref media.Ref, length, bytes int) *media.Whole {
	if c.real {
		noise := make([]byte, bytes)
		_, _ = rand.NewChaCha8(sha256.Sum256([]byte(ref.String()))).Read(noise)
		c.wholes[ref] = &media.Whole{Manifest: media.Describe(ref, noise), Bytes: noise}
		c.wholes[ref].Manifest.Length = length
		return c.wholes[ref]
	}
	number := len(c.digests)
	m := media.Manifest{Ref: ref, Length: length, Bytes: bytes, Digest: sha256.Sum256([]byte(ref.String()))}
	binary.BigEndian.PutUint32(m.Digest[:], uint32(number))
	m.Seams = slices.Repeat([]media.Seam{media.Seam(m.Digest)}, m.Layout().Count()-1)
	c.digests, c.wholes[ref] = append(c.digests, m.Digest), &media.Whole{Manifest: m, Bytes: c.array[number:][:bytes]}
	return c.wholes[ref]
}

// signed returns a segment with its signature, which is made when it is first needed, or nil if there is no such segment.
func (c *contents) signed(ref media.Ref) *media.Whole {
	whole := c.wholes[ref]
	if whole != nil && whole.Signed == nil {
		whole.Signed = whole.Manifest.Sign(c.key)
		c.opened[string(whole.Signed)] = whole.Manifest
	}
	return whole
}

// open is media.Open, but takes no time for what was signed here.
func (c *contents) open(signed []byte, keys []ed25519.PublicKey) (media.Manifest, error) {
	if m, ok := c.opened[string(signed)]; ok {
		return m, nil
	}
	return media.Open(signed, keys)
}

// numberOf tells which segment a run is from, if it is at that offset.
func (c *contents) numberOf(run []byte, offset int) int { return len(c.array) - cap(run) - offset }

// altered is the same run of the next segment or, if it has bytes, the run with one bit flipped.
func (c *contents) altered(run []byte, random *rand.Rand) []byte {
	if !c.real {
		return run[1 : len(run)+1]
	}
	run = slices.Clone(run)
	run[random.IntN(len(run))] ^= 1
	return run
}

// digestOf is the SHA-256 of what a room returned, or stands in for it.
func (c *contents) digestOf(bytes []byte) media.Digest {
	if c.real {
		return sha256.Sum256(bytes)
	}
	return c.digests[min(c.numberOf(bytes, 0), len(c.digests)-1)]
}

func hexOf(d media.Digest) string { return hex.EncodeToString(d[:]) }

// room is a media.Room that keeps, for each piece, the number of the segment that its bytes are from, or 0 for a mixture.
type room struct {
	contents *contents
	layout   media.Layout
	pieces   [32]int32
}

func (c *contents) newRoom(bytes int) media.Room {
	if c.real {
		return media.NewBuffer(bytes)
	}
	return &room{contents: c, layout: media.Layout(bytes)}
}

func (r *room) Put(offset int, run []byte) {
	piece, number := &r.pieces[offset/r.layout.PieceBytes()], int32(max(0, r.contents.numberOf(run, offset)))
	if offset%r.layout.PieceBytes() != 0 && *piece != number {
		number = 0
	}
	*piece = number
}

func (r *room) Hash(m *media.Manifest, i int) media.Seam {
	if uint32(r.pieces[i]) != binary.BigEndian.Uint32(m.Digest[:]) {
		return media.Seam{}
	}
	return m.End(i)
}

func (r *room) Bytes() []byte {
	number := r.pieces[0]
	if slices.ContainsFunc(r.pieces[:r.layout.Count()], func(n int32) bool { return n != number }) {
		number = 0
	}
	return r.contents.array[number:][:r.layout]
}

func (*room) Free() {}

// announce makes a seq at every rung.
func (c *contents) announce(s *scenario.Scenario, d media.Description, seq int) media.Announcement {
	a := media.Announcement{ID: d.ID(), Seq: seq}
	for rung := range plan.Rung(len(s.Ladder)) {
		m := c.add(a.Ref(seq, rung), d.Length, s.SegmentBytes(seq, rung)).Manifest
		a.Sizes, a.Digests = append(a.Sizes, m.Bytes), append(a.Digests, m.Digest)
	}
	return a
}
