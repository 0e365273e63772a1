package edge

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
)

// A socket holds what the kernel would not take. Over chokedBytes it gets no more video, and over maxHeldBytes,
// which is far more than a path leaves unsent, it fails.
const chokedBytes, maxHeldBytes = 128 << 10, 2 << 20

var errNotReading = errors.New("the phone is not reading")

// Most writes fit one of buffers. One that grew by appends would leave four times its size in garbage.
var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, chokedBytes)) }}

// detachedSocket is a phone's socket, which only the tick touches, and which never blocks. Writes gather until offer, which makes all the
// records of a frame one system call.
type detachedSocket struct {
	fd    rawsock.FD
	heard *rate.Limiter
	bbr   bool
	// readable says that the kernel may have bytes. It saves the system call that would only find that it has no more.
	readable bool
	held     *[]byte // nil when there is nothing
	written  int64   // all that the kernel has taken
	writes   *int    // counts the system calls that gave it any
	failed   error
}

// Read returns unix.EAGAIN when it has no more. crypto/tls takes that for a temporary error, and carries on with a half-read record next time.
func (s *detachedSocket) Read(b []byte) (int, error) {
	if !s.readable {
		return 0, unix.EAGAIN
	}
	n, err := s.fd.Read(b)
	if s.readable = n == len(b); n > 0 && !s.heard.AllowN(time.Now(), n) {
		return 0, core.ErrFlood
	}
	return n, err
}

// holding is what to append to.
func (s *detachedSocket) holding() *[]byte {
	if s.held == nil {
		s.held = buffers.Get().(*[]byte)
	}
	return s.held
}

// offer hands the kernel what it will take.
func (s *detachedSocket) offer() {
	if s.held == nil {
		return
	}
	n, err := s.fd.Offer(*s.held)
	*s.writes += min(n, 1)
	s.written, s.failed = s.written+int64(n), cmp.Or(s.failed, err)
	if *s.held = (*s.held)[:copy(*s.held, (*s.held)[n:])]; len(*s.held) == 0 {
		if cap(*s.held) <= maxHeldBytes/4 {
			buffers.Put(s.held)
		}
		s.held = nil
	} else if len(*s.held) > maxHeldBytes {
		s.failed = errNotReading
	}
}

// meter is to follow an offer.
func (s *detachedSocket) meter() (pathrate.Reading, error) {
	r, err := readMeter(s.fd, s.written, s.bbr)
	if s.held != nil {
		r.Unsent += len(*s.held)
		r.Choked = r.Choked || len(*s.held) > chokedBytes
	}
	return r, cmp.Or(s.failed, err)
}
