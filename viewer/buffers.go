package viewer

import (
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Each message is read into a buffer of its own, where its video stays until it is played. So video is never copied, and a
// viewer makes next to no garbage.

// buffer holds one message. Its capacity is a power of two.
type buffer struct{ bytes []byte }

// pools[i] holds buffers of 1<<i bytes, shared by all the viewers of a process.
var pools [32]sync.Pool

func newBuffer(length int) *buffer {
	class := bits.Len(uint(length - 1))
	b, ok := pools[class].Get().(*buffer)
	if !ok {
		b = &buffer{make([]byte, 1<<class)}
	}
	b.bytes = b.bytes[:length]
	return b
}

func (b *buffer) free() { pools[bits.Len(uint(cap(b.bytes)-1))].Put(b) }

// holds tells whether a slice, which is not empty, lies in the buffer.
func (b *buffer) holds(s []byte) bool {
	return &b.bytes[:cap(b.bytes)][cap(b.bytes)-1] == &s[:cap(s)][cap(s)-1]
}

// messageReader cuts frames into their messages.
type messageReader struct {
	head [1 + binary.MaxVarintLen32]byte // a kind and a length
}

// next reads a frame's next message. It returns io.EOF after the last.
func (r *messageReader) next(frame io.Reader) (*buffer, error) {
	read, err := io.ReadFull(frame, r.head[:2])
	for ; err == nil && r.head[read-1] >= 0x80 && read < len(r.head); read++ {
		_, err = io.ReadFull(frame, r.head[read:read+1])
	}
	if read == 0 {
		return nil, err
	}
	length, n := binary.Uvarint(r.head[1:read])
	if err != nil || n <= 0 || length > proto.MaxLinkFrame {
		return nil, proto.ErrMalformed
	}
	b := newBuffer(read + int(length))
	if _, err = io.ReadFull(frame, b.bytes[copy(b.bytes, r.head[:read]):]); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return b, err
}

// loans has the buffers whose video the phone was given, oldest first. The phone does not say what it drops. So a buffer
// is used again only once every byte of its video has been played, and the others are left to the garbage collector.
type loans []loan

type loan struct {
	*buffer
	unplayed int
	since    time.Duration
}

// mostLoans is two pieces for each part that a phone can hold.
const mostLoans = 2 * proto.MaxWishes * media.MaxParts

func (l *loans) add(now time.Duration, b *buffer, videoBytes int) {
	if videoBytes == 0 {
		b.free()
		return
	}
	for len(*l) == mostLoans || len(*l) > 0 && now > (*l)[0].since+proto.MostBuffer {
		*l = slices.Delete(*l, 0, 1)
	}
	*l = append(*l, loan{b, videoBytes, now})
}

func (l *loans) takeBack(played []byte) {
	i := slices.IndexFunc(*l, func(o loan) bool { return len(played) > 0 && o.holds(played) })
	if i < 0 {
		return
	}
	(*l)[i].unplayed -= len(played)
	if (*l)[i].unplayed == 0 {
		(*l)[i].free()
		*l = slices.Delete(*l, i, i+1)
	}
}
