// Package witness is a second opinion on a drill. It tapes the messages on some phones' sockets, and the parts that those
// phones hand to their players, and afterwards holds the tapes against the promises.
//
// It times everything with its own clock, and compares video with what the drill's cameras sent. It shares the codec with
// the product, and none of its decisions. From the nodes' records it takes only what no phone can see: when plans were
// acknowledged, what new leaders found, and what links declared.
package witness

import (
	"bufio"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/wiretap"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// entry is one thing that happened on a phone. Exactly one of the fields after Link is set.
type entry struct {
	T      float64 // Unix seconds
	Viewer int
	Link   plan.LinkID // of a message

	Hello        bool // begins a connection
	Subscription *proto.Subscription
	Status       *proto.Status
	Piece        *piece
	Tap          *tap
	Handed       *handed

	// sentAfter is a time before which the link cannot have sent this message. Evidence.date works it out.
	sentAfter float64
}

// partID names a part. A drill's cameras never restart, so its bytes do not depend on the take, which is taped beside it.
type partID struct {
	Feed  string
	Seq   int
	Rung  plan.Rung
	Index int
}

func partOf(h *media.Header) partID { return partID{h.Ref.Feed, h.Ref.Seq, h.Ref.Rung, h.Index} }

func (p partID) position() media.Position { return media.PositionOf(p.Seq, p.Index) }

// video stands for some bytes. Only accidents alter them in a drill, so a CRC will do, and costs the phones little time.
type video struct {
	Bytes int
	CRC   uint32
}

func (v video) add(b []byte) video {
	return video{v.Bytes + len(b), crc32.Update(v.CRC, crc32.IEEETable, b)}
}

// piece is a proto.Piece. Its Part is zero if no origin signed its header.
type piece struct {
	Viewing, Number int
	Part            partID
	Slices          media.Slices
	Video           video
	Take            media.Take
}

// tap begins a viewing, or only ends one if Feed is empty.
type tap struct {
	Viewing int
	Feed    string
	Cue     viewer.Cue // zero unless it is a seek
}

// handed is a part that the phone gave to its player.
type handed struct {
	Viewing  int
	Part     partID
	Video    video
	Kept     []kept
	Plays    float64
	PlayTime time.Duration
	Skip     time.Duration
	Take     media.Take
}

// kept is a run of a handed part's bytes, and the link that the phone says brought it.
type kept struct {
	Link  plan.LinkID
	Bytes int
}

// Recorder writes the tape of one crowd process. It is safe for concurrent use.
type Recorder struct {
	every int
	clock record.Clock

	mu      sync.Mutex
	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder // nil once closed
	err     error
	headers map[string]*media.Header // by signed header, so that each signature is checked once
}

// NewRecorder starts a tape in dir, for the phones that begin the evening in reach of every so-manyth link.
func NewRecorder(dir string, every int) (*Recorder, error) {
	terms, err := record.TermsOf(dir)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "crowd.*.tape")
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, 1<<16)
	return &Recorder{every: every, clock: terms.Clock, file: file, buffer: buffer, encoder: gob.NewEncoder(buffer), headers: map[string]*media.Header{}}, nil
}

// Close ends the tape. Phones may still be running.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.encoder = nil
	return errors.Join(r.err, r.buffer.Flush(), r.file.Close())
}

// Open is a crowd.Open for real viewers.
func (r *Recorder) Open(config viewer.Config) (crowd.Phone, error) {
	if !slices.ContainsFunc(config.Paths, func(p viewer.Path) bool { return int(p.Link)%r.every == 0 }) {
		return crowd.Viewer(config)
	}
	var claims jwt.RegisteredClaims
	_, token := proto.SplitTicket(config.Ticket)
	token, _ = proto.SplitToken(token)
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil {
		return nil, err
	}
	p := &phone{recorder: r, id: int(trust.ViewerOf(claims.Subject)), keys: config.ManifestKeys}
	play := config.OnPart
	config.OnPart = func(part *viewer.Part) {
		p.hand(part)
		play(part)
	}
	var err error
	p.Phone, err = crowd.Tapped(crowd.Viewer, config, p.hook)
	return p, err
}

func (r *Recorder) write(e entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.encoder != nil && r.err == nil {
		r.err = r.encoder.Encode(e)
	}
}

// header is zero if no origin signed it.
func (r *Recorder) header(signed []byte, keys media.Keys) *media.Header {
	r.mu.Lock()
	defer r.mu.Unlock()
	header, known := r.headers[string(signed)]
	if !known {
		var err error
		if header, err = keys.Open(signed); err != nil {
			header = &media.Header{}
		}
		r.headers[string(signed)] = header
	}
	return header
}

// phone is a taped viewer.
type phone struct {
	crowd.Phone
	recorder *Recorder
	id       int
	keys     media.Keys
}

func (p *phone) seconds(t time.Time) float64 { return record.Seconds(p.recorder.clock.Date(t)) }

func (p *phone) now() entry { return entry{T: p.seconds(time.Now()), Viewer: p.id} }

func (p *phone) Watch(feed string) int { return p.Seek(feed, viewer.Cue{Live: true}) }

func (p *phone) Seek(feed string, cue viewer.Cue) int {
	e := p.now()
	e.Tap = &tap{p.Phone.Seek(feed, cue), feed, cue}
	p.recorder.write(e)
	return e.Tap.Viewing
}

func (p *phone) Leave() {
	e := p.now()
	e.Tap = &tap{}
	p.Phone.Leave()
	p.recorder.write(e)
}

func (p *phone) hand(part *viewer.Part) {
	e := p.now()
	h := &handed{Viewing: part.Viewing, Part: partOf(&part.Header), Plays: p.seconds(part.Plays), PlayTime: part.PlayTime, Skip: part.Skip, Take: part.Ref.Take}
	for _, run := range part.Pieces {
		h.Video, h.Kept = h.Video.add(run.Video), append(h.Kept, kept{run.Link, len(run.Video)})
	}
	e.Handed = h
	p.recorder.write(e)
}

func (p *phone) hook(link viewer.LinkID) wiretap.Hook {
	return func(frame []byte) {
		at := p.now()
		at.Link = link
		_ = proto.Each(frame, func(m proto.Message) error { // the viewer refuses a malformed frame too
			e := at
			switch m := m.(type) {
			case *proto.Hello:
				e.Hello = true
			case *proto.Subscription:
				e.Subscription = m
			case *proto.Status:
				e.Status = m
			case *proto.Piece:
				header := p.recorder.header(m.Signed, p.keys)
				e.Piece = &piece{m.Viewing, m.Number, partOf(header), m.Slices, video{}.add(m.Video), header.Ref.Take}
			default:
				return nil
			}
			p.recorder.write(e)
			return nil
		})
	}
}
