// Package proto holds the messages between nodes, and between phones and links, and their encoding.
//
// A frame is a run of messages. A message is its kind (1 byte), its body's length (a varint) and its body: the
// fields in order, numbers as varints, strings and lists after their length. A reader skips kinds that it does not
// know and fields after those that it knows, so both can be added without a new Version.
package proto

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"
)

// PhoneVersion is in a Hello and a Welcome. Apps are not upgraded with the venue, so it does not follow Version. Their messages may gain
// kinds, and fields at their ends, since a reader passes over both. Read such a field only if bytes are left.
const PhoneVersion = 12

// Version is sent in the first message of every connection between nodes. Those of different versions refuse each other.
const Version = 12

// ErrMalformed is returned for bytes that are not a message.
var ErrMalformed = errors.New("malformed message")

// Message is anything that can be sent.
type Message interface {
	kind() byte
	// code lists the fields once, for both writing and reading.
	code(c *coder)
}

// kinds makes an empty message of each kind.
var kinds [256]func() Message

func register[M any, P interface {
	*M
	Message
}]() {
	kinds[P(new(M)).kind()] = func() Message { return P(new(M)) }
}

// Append adds m to a frame.
func Append(frame []byte, m Message) []byte {
	frame, video := AppendFields(frame, m)
	return append(frame, video...)
}

// AppendFields adds all of m to a frame but its video, which must follow.
func AppendFields(frame []byte, m Message) (fields, video []byte) {
	start := len(frame) + 2
	c := coder{b: append(frame, m.kind(), 0)}
	m.code(&c)
	length := len(c.b) - start + len(videoOf(m))
	var prefix [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(prefix[:], uint64(length))
	c.b = append(c.b, prefix[1:n]...)
	copy(c.b[start+n-1:], c.b[start:])
	copy(c.b[start-1:], prefix[:n])
	return c.b, videoOf(m)
}

// videoOf is the rest of a message's body, which follows its fields with no length before it.
func videoOf(m Message) []byte {
	switch m := m.(type) {
	case *Piece:
		return m.Video
	case *Supplied:
		return m.Video
	}
	return nil
}

// Size is the length of a frame of the messages. It does not touch their video.
func Size(messages ...Message) (bytes int) {
	c := sizers.Get().(*coder)
	defer sizers.Put(c)
	for _, m := range messages {
		c.b = c.b[:0]
		m.code(c)
		length := len(c.b) + len(videoOf(m))
		bytes += 1 + len(binary.AppendUvarint(c.b[:0], uint64(length))) + length
	}
	return bytes
}

var sizers = sync.Pool{New: func() any { return new(coder) }}

// AppendFramed adds m to a stream's bytes, as a frame of its own after its length (4 bytes, big-endian).
func AppendFramed(stream []byte, m Message) []byte {
	stream, video := AppendFramedFields(stream, m)
	return append(stream, video...)
}

// AppendFramedFields is AppendFramed but for m's video, which must follow.
func AppendFramedFields(stream []byte, m Message) (fields, video []byte) {
	start := len(stream)
	stream, video = AppendFields(append(stream, 0, 0, 0, 0), m)
	binary.BigEndian.PutUint32(stream[start:], uint32(len(stream)+len(video)-start-4))
	return stream, video
}

// ReadFramed reads the next frame of a stream that AppendFramed made, into the memory of scratch if that is enough.
func ReadFramed(stream io.Reader, scratch []byte, mostBytes uint32) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(stream, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length > mostBytes {
		return nil, ErrMalformed
	}
	frame := slices.Grow(scratch[:0], int(length))[:length]
	_, err := io.ReadFull(stream, frame)
	return frame, err
}

// Each decodes a frame and calls handle for every message, until the first error. A message's byte slices point
// into the frame.
func Each(frame []byte, handle func(Message) error) error {
	for len(frame) > 0 {
		length, n := binary.Uvarint(frame[1:])
		if n <= 0 || length > uint64(len(frame)-1-n) {
			return ErrMalformed
		}
		empty, c := kinds[frame[0]], coder{b: frame[1+n:][:length], reading: true}
		if frame = frame[1+n:][length:]; empty == nil {
			continue
		}
		m := empty()
		if m.code(&c); c.failed {
			return ErrMalformed
		}
		if err := handle(m); err != nil {
			return err
		}
	}
	return nil
}

// coder appends fields to b, or takes them from it. After a failure every field reads as zero.
type coder struct {
	b       []byte
	reading bool
	failed  bool
}

func (c *coder) fail() { c.b, c.failed = nil, true }

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// upTo codes a number from 0 to most. It writes a number outside that range as the nearest one inside.
func upTo[N integer](c *coder, n *N, most N) {
	if !c.reading {
		c.b = binary.AppendUvarint(c.b, uint64(min(max(*n, 0), most)))
		return
	}
	v, length := binary.Uvarint(c.b)
	if length <= 0 || v > uint64(most) {
		c.fail()
		return
	}
	*n, c.b = N(v), c.b[length:]
}

// count codes a number that is small enough for sums and products of it not to overflow.
func count[N ~int](c *coder, n *N) { upTo(c, n, math.MaxInt32) }

// millis codes a duration, or a reading of a monotonic clock, rounded down to whole milliseconds. It may be negative.
func millis(c *coder, d *time.Duration) {
	ms := int64(*d / time.Millisecond)
	if *d%time.Millisecond < 0 {
		ms--
	}
	zigzag := uint64(ms<<1 ^ ms>>63)
	if upTo(c, &zigzag, 1<<41); c.reading {
		*d = time.Duration(int64(zigzag>>1)^-int64(zigzag&1)) * time.Millisecond
	}
}

func flag(c *coder, yes *bool) {
	var n uint8
	if *yes {
		n = 1
	}
	if upTo(c, &n, 1); c.reading {
		*yes = n == 1
	}
}

func blob(c *coder, b *[]byte, most int) {
	length := len(*b)
	switch upTo(c, &length, most); {
	case !c.reading:
		c.b = append(c.b, (*b)[:min(length, most)]...)
	case length > len(c.b):
		c.fail()
	default:
		*b, c.b = c.b[:length], c.b[length:]
	}
}

func text(c *coder, s *string, most int) {
	b := []byte(*s)
	if blob(c, &b, most); c.reading {
		*s = string(b)
	}
}

// list codes at most most items, each of which takes at least one byte.
func list[T any](c *coder, items *[]T, most int, item func(*coder, *T)) {
	length := min(len(*items), most)
	if upTo(c, &length, most); c.reading {
		if length > len(c.b) {
			c.fail()
			return
		}
		if *items = nil; length > 0 {
			*items = make([]T, length)
		}
	}
	for i := range length {
		item(c, &(*items)[i])
	}
}

// trimmed codes an array of numbers as a list, without the zeros at its end.
func trimmed[N integer](c *coder, array []N, length int, most N) {
	used := length
	for used > 0 && array[used-1] == 0 {
		used--
	}
	upTo(c, &used, length)
	for i := range used {
		upTo(c, &array[i], most)
	}
}

// trailing codes a message's last field, which begins with a flag, and takes no bytes if it is nil. A later version that adds
// fields after it writes a byte over 1 for nil, so that they are not read as this one.
func trailing[T any](c *coder, field **T, code func(*coder, *T)) {
	if c.reading && len(c.b) > 0 && c.b[0] <= 1 {
		*field = new(T)
	}
	if *field != nil {
		code(c, *field)
	}
}
