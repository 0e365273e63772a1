package relay

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var (
	// ErrMissing means that no peer has the segment.
	ErrMissing = errors.New("no such segment")
	errLost    = errors.New("no connection")
	errAltered = errors.New("the segment is not what its origin signed")
)

// session is one connection of a Peer.
type session struct {
	conn  net.Conn
	in    *bufio.Reader
	keys  func() []ed25519.PublicKey
	news  media.Subscriber // nil unless subscribed
	clock remoteClock
	wake  chan struct{}
	tired atomic.Bool // by the peer's own word

	mu      sync.Mutex // guards the rest
	frames  []byte     // waiting to be sent
	fetches map[int]*fetch
	lastID  int
	ended   bool
	heard   time.Time // of the last frame
	// owed is since when the peer has owed a frame, and zero if it owes none. Abandoning a fetch leaves it set.
	owed     time.Time
	patience patience
}

type fetch struct {
	want  media.Want
	whole media.Whole // Bytes grows to its capacity; only the reader touches it until done
	done  chan error
}

func newSession(conn net.Conn, in *bufio.Reader, keys func() []ed25519.PublicKey, roundTrip time.Duration) *session {
	now := time.Now()
	return &session{
		conn: conn, in: in, keys: keys, patience: patience{least: leastPatience + roundTrip}, clock: remoteClock{zero: now, set: now},
		wake: make(chan struct{}, 1), fetches: map[int]*fetch{}, heard: now,
	}
}

func (s *session) subscribe(news media.Subscriber, withdrawn []media.Description) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.news = news
	for _, d := range withdrawn {
		s.queue(&proto.Recall{Withdrawn: d})
	}
	s.queue(&proto.Subscribe{})
}

// queue needs the lock.
func (s *session) queue(m proto.Message) {
	s.frames = proto.AppendFramed(s.frames, m)
	signal(s.wake)
}

// silent tells whether the peer should have said something by now. Its patience is cut to most, but covers its round trip.
func (s *session) silent(most time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	patience := max(s.patience.least, min(s.patience.at(now), most))
	return !s.owed.IsZero() && now.Sub(s.owed) > patience || now.Sub(s.heard) > idlePulse+4*patience
}

// get fetches a segment and checks it.
func (s *session) get(ctx context.Context, want media.Want) (*media.Whole, error) {
	f := &fetch{want: want, done: make(chan error, 1)}
	s.mu.Lock()
	if s.ended {
		s.mu.Unlock()
		return nil, errLost
	}
	if s.owed.IsZero() {
		s.owed = time.Now()
	}
	s.lastID++
	id := s.lastID
	s.fetches[id] = f
	s.queue(&proto.Fetch{ID: id, Ref: want.Ref})
	s.mu.Unlock()

	select {
	case err := <-f.done:
		if err != nil {
			return nil, err
		}
		if !f.whole.Manifest.Matches(f.whole.Bytes) {
			return nil, errAltered
		}
		return &f.whole, nil
	case <-ctx.Done():
		s.abandon(id, ctx.Err())
		return nil, ctx.Err()
	}
}

func (s *session) abandon(id int, why error) {
	if s.finish(id, why) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.queue(&proto.Abandon{ID: id})
	}
}

// finish ends a fetch, and tells whether it was still open.
func (s *session) finish(id int, err error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.fetches[id]
	if f == nil {
		return false
	}
	delete(s.fetches, id)
	if answered := err == nil || errors.Is(err, ErrMissing); answered && len(s.fetches) == 0 {
		s.owed = time.Time{}
	}
	f.done <- err
	return true
}

func (s *session) find(id int) *fetch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fetches[id]
}

// run reads until the connection fails, and then fails every open fetch.
func (s *session) run() (err error) {
	stop := make(chan struct{})
	go s.write(stop)
	for err == nil {
		s.conn.SetReadDeadline(time.Now().Add(deadAfter))
		err = readFrame(s.in, s.handle)
	}
	close(stop)
	s.mu.Lock()
	s.ended = true
	for _, f := range s.fetches {
		f.done <- errLost
	}
	clear(s.fetches)
	s.mu.Unlock()
	s.conn.Close()
	return err
}

func (s *session) write(stop chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-s.wake:
		}
		s.mu.Lock()
		frames := s.frames
		s.frames = nil
		s.mu.Unlock()
		s.conn.SetWriteDeadline(time.Now().Add(deadAfter))
		if _, err := s.conn.Write(frames); err != nil {
			s.conn.Close()
			return
		}
	}
}

func (s *session) handle(m proto.Message) error {
	now := time.Now()
	s.mu.Lock()
	if !s.owed.IsZero() {
		s.patience.observe(now.Sub(s.owed), now)
	}
	if s.heard, s.owed = now, now; len(s.fetches) == 0 {
		s.owed = time.Time{}
	}
	s.mu.Unlock()
	switch m := m.(type) {
	case *proto.Pulse:
		s.clock.observe(m.Now, now)
	case *proto.Tired:
		s.tired.Store(m.Is)
	case *proto.Missing:
		s.finish(m.ID, ErrMissing)
	case *proto.Found:
		s.found(m)
	case *proto.Stretch:
		return s.stretch(m)
	default:
		if s.news != nil {
			s.hear(m, now)
		}
	}
	return nil
}

func (s *session) found(m *proto.Found) {
	f := s.find(m.ID)
	if f == nil {
		return
	}
	manifest, err := media.Open(m.Signed, s.keys())
	if err != nil || !f.want.Fits(&manifest) {
		s.abandon(m.ID, errAltered)
		return
	}
	f.whole = media.Whole{Manifest: manifest, Signed: m.Signed, Bytes: make([]byte, 0, manifest.Bytes)}
}

func (s *session) stretch(m *proto.Stretch) error {
	f := s.find(m.ID)
	if f == nil {
		_, err := s.in.Discard(m.Bytes)
		return err
	}
	b := f.whole.Bytes
	if m.Bytes == 0 || m.Bytes > cap(b)-len(b) {
		return proto.ErrMalformed
	}
	f.whole.Bytes = b[:len(b)+m.Bytes]
	if _, err := io.ReadFull(s.in, f.whole.Bytes[len(b):]); err != nil {
		return err
	}
	if len(f.whole.Bytes) == cap(b) {
		s.finish(m.ID, nil)
	}
	return nil
}

func (s *session) hear(m proto.Message, now time.Time) {
	switch m := m.(type) {
	case *proto.Described:
		s.news.Describe(m.Description, m.Saved)
	case *proto.Announced:
		s.clock.observe(m.Born, now)
		s.news.Announce(media.Announcement{ID: m.ID, Seq: m.Seq, Born: s.clock.zero.Add(m.Born), Sizes: m.Sizes, Digests: m.Digests})
	case *proto.CaughtUp:
		s.news.CaughtUp(m.Whole)
	}
}
