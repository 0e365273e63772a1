// Package witness is a second opinion on a drill. It tapes what real viewers send and get back at their sockets, and
// holds the tapes against the promises. It shares no code with the judge, the phone's logic or the studio, and believes
// a node's own record only where no phone can see: when a plan was acknowledged, and what a link declared.
package witness

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/wiretap"
	"github.com/kestrel-fabric/kestrel/viewer"
)

type kind uint8

// A tap is the fan's, and a segment is what the viewer hands its player. The rest are messages.
const (
	tap kind = iota + 1
	handed
	hello
	request
	queued
	granted
	tick
	manifest
	chunk
)

// entry is one thing on a tape. Times are Unix seconds.
type entry struct {
	T             float64
	Kind          kind
	Viewer        int
	Link          plan.LinkID
	Viewing       int                 // tap, handed, request
	ID            int                 // of the request
	Ref           media.Ref           // a tap has only the feed, and none if the fan leaves
	Pieces        media.Pieces        // request
	Offset, Bytes int                 // chunk; manifest and handed have only Bytes
	Good          bool                // the bytes are the camera's, the manifest is signed and names Ref, or the tick has a plan
	Plan          plan.ID             // granted
	Born          float64             // granted
	Grant         *plan.Grant         // granted
	Kept          map[plan.LinkID]int // handed
}

// Tape records the phones of one crowd process.
type Tape struct {
	every int
	file  *os.File

	mu      sync.Mutex // guards everything below, and the taped phones
	buffer  *bufio.Writer
	encoder *gob.Encoder // nil once closed
	err     error
}

// NewTape starts a tape in a folder, of the phones that begin in reach of every so-manyth link. So it has all that those
// links say to anyone.
func NewTape(dir string, every int) (*Tape, error) {
	file, err := os.CreateTemp(dir, "*.tape")
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, 1<<16)
	return &Tape{every: every, file: file, buffer: buffer, encoder: gob.NewEncoder(buffer)}, nil
}

// Close ends the tape. The phones may go on.
func (t *Tape) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.encoder = nil
	return errors.Join(t.err, t.buffer.Flush(), t.file.Close())
}

// Open is a crowd.Open.
func (t *Tape) Open(config viewer.Config) (crowd.Phone, error) {
	if !slices.ContainsFunc(config.Paths, func(p viewer.Path) bool { return int(p.Link)%t.every == 0 }) {
		return crowd.Viewer(config)
	}
	var claims jwt.RegisteredClaims
	_, token := proto.SplitTicket(config.Ticket)
	_, _, err := jwt.NewParser().ParseUnverified(token, &claims)
	if err != nil {
		return nil, err
	}
	p := &taped{tape: t, config: config, watches: map[plan.LinkID]proto.Watch{}, asked: map[ask]media.Ref{}, openings: map[ask]entry{}}
	if p.viewer, err = strconv.Atoi(claims.Subject); err != nil {
		return nil, err
	}
	config.OnSegment = p.onSegment
	p.Phone, err = crowd.Tapped(crowd.Viewer, config, func(link plan.LinkID) wiretap.Hook {
		return func(frame []byte) { p.onFrame(link, frame) }
	})
	return p, err
}

// ask names a request among those of one phone.
type ask struct {
	link plan.LinkID
	id   int
}

type taped struct {
	crowd.Phone
	tape    *Tape
	config  viewer.Config
	viewer  int
	zero    time.Time // of the phone's clock, or up to a millisecond later
	watches map[plan.LinkID]proto.Watch
	asked   map[ask]media.Ref
	// openings are the requests that left the segment to the link, with its pick once that has come.
	openings map[ask]entry
}

func (p *taped) Leave() { p.Watch("") }

func (p *taped) Watch(feed string) int {
	now := time.Now()
	viewing := p.Phone.Watch(feed)
	p.tape.mu.Lock()
	defer p.tape.mu.Unlock()
	p.write(now, entry{Kind: tap, Viewing: viewing, Ref: media.Ref{Feed: feed}})
	return viewing
}

func (p *taped) onSegment(s *viewer.Segment) {
	now, ref := time.Now(), media.Ref{Feed: s.Feed, Take: s.Take, Seq: s.Seq, Rung: s.Rung}
	e := entry{Kind: handed, Viewing: s.Viewing, Ref: ref, Bytes: len(s.Bytes), Good: filmed(ref, 0, s.Bytes), Kept: s.Links}
	p.config.OnSegment(s)
	p.tape.mu.Lock()
	defer p.tape.mu.Unlock()
	p.write(now, e)
}

func (p *taped) onFrame(link plan.LinkID, frame []byte) {
	now := time.Now()
	p.tape.mu.Lock()
	defer p.tape.mu.Unlock()
	err := proto.Each(frame, func(m proto.Message) error {
		if e := p.read(now, link, m); e.Kind != 0 {
			e.Link = link
			p.write(now, e)
		}
		return nil
	})
	p.tape.err = errors.Join(p.tape.err, err)
}

func (p *taped) read(now time.Time, link plan.LinkID, m proto.Message) entry {
	switch m := m.(type) {
	case *proto.Hello:
		return entry{Kind: hello}
	case *proto.Watch:
		p.watches[link] = *m
		if zero := now.Add(-m.Stamp); p.zero.IsZero() || zero.Before(p.zero) {
			p.zero = zero
		}
	case *proto.Request:
		ref := media.Ref{Feed: media.ParseID(p.watches[link].Feed).Feed, Take: m.Take, Seq: m.Seq, Rung: m.Rung}
		e := entry{Kind: request, Link: link, Viewing: p.watches[link].Viewing, ID: m.ID, Ref: ref, Pieces: m.Pieces}
		if m.Opening {
			e.T = record.Seconds(now)
			p.openings[ask{link, m.ID}], e.Pieces = e, 0 // its pieces have no lengths until the pick
		} else {
			p.asked[ask{link, m.ID}] = ref
		}
		return e
	case *proto.Picked:
		e := p.openings[ask{link, m.ID}]
		e.Ref.Take, e.Ref.Seq = m.Take, m.Seq
		p.openings[ask{link, m.ID}] = e
		return e
	case *proto.Queued:
		return entry{Kind: queued, ID: m.ID}
	case *proto.Granted:
		return entry{Kind: granted, Plan: m.Plan, Born: record.Seconds(p.zero.Add(m.Born)), Grant: &m.Grant}
	case *proto.Tick:
		return entry{Kind: tick, Good: m.Planned}
	case *proto.Manifest:
		signed, err := media.Open(m.Signed, p.config.ManifestKeys)
		ref, good := p.answers(ask{link, m.ID}, func(ref media.Ref) bool { return err == nil && signed.Ref == ref })
		return entry{Kind: manifest, ID: m.ID, Ref: ref, Bytes: signed.Bytes, Good: good}
	case *proto.Chunk:
		ref, good := p.answers(ask{link, m.ID}, func(ref media.Ref) bool { return filmed(ref, m.Offset, m.Bytes) })
		return entry{Kind: chunk, ID: m.ID, Ref: ref, Offset: m.Offset, Bytes: len(m.Bytes), Good: good}
	}
	return entry{}
}

// answers finds the segment that a message is about, and tells whether it fits. A request can stand for two in turn: the
// link's pick for an opening, and another that the phone named before it had heard of that.
func (p *taped) answers(request ask, fits func(media.Ref) bool) (ref media.Ref, good bool) {
	ref, named := p.asked[request]
	if opening, ok := p.openings[request]; ok && (!named || opening.Ref != ref && fits(opening.Ref)) {
		ref = opening.Ref
	}
	return ref, fits(ref)
}

func (p *taped) write(now time.Time, e entry) {
	if t := p.tape; t.encoder != nil && t.err == nil {
		e.T, e.Viewer = cmp.Or(e.T, record.Seconds(now)), p.viewer
		t.err = t.encoder.Encode(&e)
	}
}

// filmed tells whether a run of bytes is what a drill's camera made at that offset. The content is AES-CTR under a
// hash of the segment's name, so any run can be made again without asking an origin.
func filmed(ref media.Ref, offset int, run []byte) bool {
	seed := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", ref.Feed, ref.Seq, ref.Rung))
	block, _ := aes.NewCipher(seed[:16]) // fails only on a key's length
	// No segment is long enough for a carry into the counter's upper half to be likely.
	binary.BigEndian.PutUint64(seed[24:], binary.BigEndian.Uint64(seed[24:])+uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, seed[16:])
	var scratch [4096]byte
	stream.XORKeyStream(scratch[:offset%aes.BlockSize], scratch[:offset%aes.BlockSize])
	for part := range slices.Chunk(run, len(scratch)) {
		stream.XORKeyStream(scratch[:], part)
		if bytes.Count(scratch[:len(part)], []byte{0}) != len(part) {
			return false
		}
	}
	return true
}
