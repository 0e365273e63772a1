package sim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Match night moves 400 GB, and copying and hashing them would take most of a run. So no byte of a segment is ever read.
// Each segment has a number from 1, and its bytes are the stretch of one untouched array that starts at that offset. Wherever
// the cores slice them, a run's capacity and its offset in the segment then tell which segment it is from. So bytes of another
// segment, or from another place, fail their check as real ones would.

// contents has every segment that has been filmed. It is a media.Checker.
type contents struct {
	real     bool // they have bytes after all
	array    []byte
	wrong    []byte // longer than array, so that no stretch of it passes for a segment's
	segments map[media.Ref][]*media.Part
	opened   map[string]*media.Header
	key      ed25519.PrivateKey
	keys     media.Keys
}

func newContents(s *scenario.Scenario, real bool) contents {
	segments, longest := 0, 0
	for _, feed := range s.Feeds {
		segments += max(feed.Segments, int(s.DurationS+zero.Seconds())/2+2) * len(s.Ladder)
	}
	for seq := range max(1, len(s.SizeFactors)) {
		longest = max(longest, s.SegmentBytes(seq, s.Ladder.Top()))
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	array := make([]byte, 2+segments+longest)
	return contents{
		real: real, array: array, wrong: slices.Clip(bytes.Repeat([]byte{1}, len(array)+1)), segments: map[media.Ref][]*media.Part{},
		opened: map[string]*media.Header{}, key: key, keys: media.Keys{key.Public().(ed25519.PublicKey)},
	}
}

// film makes the parts of a segment, of a take that has length segments, unless that is done. Each seam begins with its number.
func (c *contents) film(s *scenario.Scenario, ref media.Ref, length int) []*media.Part {
	if parts := c.segments[ref]; parts != nil {
		return parts
	}
	number, name := len(c.segments)+1, sha256.Sum256([]byte(ref.String()))
	video, describer := c.array[number:][:s.SegmentBytes(ref.Seq, ref.Rung)], media.NewDescriber(media.Header{Ref: ref, Length: length})
	if c.real {
		video = make([]byte, len(video))
		_, _ = rand.NewChaCha8(name).Read(video)
	}
	parts, offset := make([]*media.Part, media.Parts), 0
	for i := range parts {
		end := len(video)
		if i < media.Parts-1 {
			end = s.PartsBytes(ref.Seq, ref.Rung, i+1) / media.PartAlign * media.PartAlign
		}
		h := media.Header{Ref: ref, Index: i, Length: length, Offset: offset, Bytes: end - offset, Start: name}
		binary.BigEndian.PutUint32(h.Start[:], uint32(number))
		h.Digest = (&media.Header{Start: h.Start, Offset: end}).Before() // so that the next part follows this one
		if c.real {
			h = describer.Next(video[offset:end])
		}
		parts[i], offset = &media.Part{Header: h, Video: video[offset:end]}, end
	}
	c.segments[ref] = parts
	return parts
}

// signed gives a part its signature, which is made when it is first needed.
func (c *contents) signed(part *media.Part) *media.Part {
	if part.Signed == nil {
		part.Signed = part.Sign(c.key)
		c.opened[string(part.Signed)] = &part.Header
	}
	return part
}

// state signs a statement.
func (c *contents) state(s *media.Statement) []byte {
	signed := s.Sign(c.key)
	c.opened[string(signed)], _ = media.ReadHeader(signed)
	return signed
}

// Open implements media.Checker, and takes no time for what was signed here.
func (c *contents) Open(signed []byte) (*media.Header, error) {
	if h := c.opened[string(signed)]; h != nil {
		return h, nil
	}
	return c.keys.Open(signed)
}

// Matches implements media.Checker.
func (c *contents) Matches(h *media.Header, runs [][]byte) bool {
	if c.real {
		return h.Matches(runs)
	}
	return c.genuine(h, runs)
}

// genuine tells whether some runs are a part's bytes, by comparing them with what was filmed.
func (c *contents) genuine(h *media.Header, runs [][]byte) bool {
	if c.real {
		parts := c.segments[h.Ref]
		return parts != nil && slices.Equal(slices.Concat(runs...), parts[h.Index].Video)
	}
	at := int(binary.BigEndian.Uint32(h.Start[:])) + h.Offset
	end := at + h.Bytes
	for _, run := range runs {
		if len(run) > 0 && len(c.array)-cap(run) != at {
			return false
		}
		at += len(run)
	}
	return at == end
}

// altered is as many bytes that are not zero or, if the run has real bytes, the run with one bit flipped.
func (c *contents) altered(run []byte, random *rand.Rand) []byte {
	switch {
	case len(run) == 0:
		return run
	case !c.real:
		return c.wrong[:len(run)]
	}
	run = slices.Clone(run)
	run[random.IntN(len(run))] ^= 1
	return run
}

func hexOf(d media.Digest) string { return hex.EncodeToString(d[:]) }
