package crowd

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// segment is what a phone has handed over of one segment, less the video.
//
// To check a part, a viewer hashes it from the state at which the header says that it starts. Where that is the state at
// which the last part ended, the checks add up to one SHA-256 over the joined bytes, and it is that which is written down.
type segment struct {
	first viewer.Part // without its pieces
	parts []part
	kept  []kept
	// afresh hashes the bytes once more, if it is not nil. The viewer's own hash would not show a fault in its checks.
	afresh hash.Hash
	broken bool // some part did not start where the last one ended
}

type part struct {
	done, plays time.Time
	skip        time.Duration
	digest      media.Digest // of the segment up to its end
	wasted      int
}

// kept is a piece of one of the parts.
type kept struct {
	part, bytes int
	link        plan.LinkID
}

func newSegment(first *viewer.Part, hashAfresh bool) *segment {
	s := &segment{first: *first, parts: make([]part, 0, media.Parts), kept: make([]kept, 0, 2*media.Parts), broken: first.Offset > 0}
	s.first.Pieces, s.first.Sides = nil, nil
	if hashAfresh || len(first.Sides) > 0 { // the header's digest leaves out the sound
		s.afresh = sha256.New()
	}
	return s
}

// continuedBy tells whether p is a later part of the segment.
func (s *segment) continuedBy(p *viewer.Part) bool {
	return p.Index > 0 && p.Viewing == s.first.Viewing && p.Ref == s.first.Ref
}

func (s *segment) add(p *viewer.Part) {
	n, digest := len(s.parts), p.Digest
	s.broken = s.broken || n > 0 && p.Before() != s.parts[n-1].digest
	for _, piece := range p.Pieces {
		s.kept = append(s.kept, kept{n, len(piece.Video), piece.Link})
		if s.afresh != nil {
			s.afresh.Write(piece.Video)
		}
	}
	if s.afresh != nil {
		digest = media.Digest(s.afresh.Sum(nil))
	} else if s.broken {
		digest = media.Digest{}
	}
	s.parts = append(s.parts, part{p.Done, p.Plays, p.Skip, digest, p.Wasted})
}

// lastCrossed names the link of all of the last part.
func (s *segment) lastCrossed(link plan.LinkID) {
	for i := len(s.kept) - 1; i >= 0 && s.kept[i].part == len(s.parts)-1; i-- {
		s.kept[i].link = link
	}
}

// playedBefore counts the parts that began to play before t.
func (s *segment) playedBefore(t time.Time) (n int) {
	for n < len(s.parts) && s.parts[n].plays.Before(t) {
		n++
	}
	return n
}

func (s *segment) wasted() (bytes int) {
	for _, p := range s.parts {
		bytes += p.wasted
	}
	return bytes
}

// line is the record of the first n parts, but for whose they are and what was wasted.
func (s *segment) line(n int, seconds func(time.Time) float64, links []venue.Link) record.Segment {
	first := &s.first
	line := record.Segment{
		Feed: first.Ref.Feed, Seq: first.Ref.Seq, Rung: first.Ref.Rung, SHA256: hex.EncodeToString(s.parts[n-1].digest[:]),
		Requested: seconds(first.Requested), Epoch: first.Plan.Epoch, Slot: first.Plan.Slot, GrantedRung: first.GrantedRung,
		Links: map[string]int{},
	}
	for _, p := range s.parts[:n] {
		line.AddPart(seconds(p.done), seconds(p.plays))
		line.Skipped(p.skip, first.Cadence.PartTime())
	}
	for _, k := range s.kept {
		if k.part < n && k.bytes > 0 {
			line.Links[links[k.link].Name] += k.bytes
			line.Bytes += k.bytes
		}
	}
	return line
}
