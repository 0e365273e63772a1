package push

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// RTMP's chunks are read here, since the library takes no chunk stream over 63, and gives a chunk of type 3 after one of type 0 no step.

const (
	firstChunkBytes = 128
	// maxHeldBytes bounds the messages that have begun and not ended. It is two of the longest.
	maxHeldBytes = 32 << 20
	// longStamp in a chunk's header says that the stamp follows it.
	longStamp = 0xffffff
)

var errRTMP = errors.New("the camera's RTMP is not well-formed")

type rtmpMessage struct {
	kind          message.Type
	stamp, stream uint32
	body          []byte
}

// chunkStream has what a chunk leaves out if it is as in the last one, and the body so far.
type chunkStream struct {
	rtmpMessage
	step   uint32
	length int
	long   bool
}

// chunkReader joins chunks into messages, and itself acts on those that are about chunks.
type chunkReader struct {
	counted    *bytecounter.Reader
	in         *bufio.Reader
	streams    map[uint32]*chunkStream
	chunkBytes int
	room       int    // for further messages to begin in
	window     uint32 // after how many bytes the camera wants an acknowledgement; 0 for never
	acked      uint32
}

func newChunkReader(camera io.Reader, room int) *chunkReader {
	counted := bytecounter.NewReader(camera)
	return &chunkReader{counted: counted, in: bufio.NewReader(counted), streams: map[uint32]*chunkStream{}, chunkBytes: firstChunkBytes, room: room}
}

// next calls acknowledge whenever that is due, also within a message.
func (r *chunkReader) next(acknowledge func(bytes uint32) error) (rtmpMessage, error) {
	for {
		s, err := r.chunk()
		if count := uint32(r.counted.Count()); err == nil && r.window > 0 && count-r.acked >= r.window {
			r.acked, err = count, acknowledge(count)
		}
		if err != nil {
			return rtmpMessage{}, err
		} else if len(s.body) < s.length {
			continue
		}
		m := s.rtmpMessage
		r.end(s)
		switch value := bigEndian(m.body[:min(4, len(m.body))]); m.kind {
		case message.TypeSetChunkSize:
			if r.chunkBytes = int(min(value, longStamp)); value == 0 {
				return m, fmt.Errorf("%w: it asks for chunks of no bytes", errRTMP)
			}
		case message.TypeAbortMessage:
			if aborted := r.streams[value]; aborted != nil && aborted.body != nil {
				r.end(aborted)
			}
		case message.TypeSetWindowAckSize:
			r.window = value
		default:
			return m, nil
		}
	}
}

func (r *chunkReader) end(s *chunkStream) { r.room, s.body = r.room+s.length, nil }

func (r *chunkReader) chunk() (*chunkStream, error) {
	form, id, err := r.basicHeader()
	if err != nil {
		return nil, err
	}
	s := r.streams[id]
	switch {
	case s == nil && form > 1: // some senders begin with type 1, from stamp 0
		return nil, fmt.Errorf("%w: chunk stream %d begins with no header", errRTMP, id)
	case s == nil:
		s = new(chunkStream)
		r.streams[id] = s
	case s.body != nil && form != 3:
		return nil, fmt.Errorf("%w: chunk stream %d begins a message within another", errRTMP, id)
	}
	if err := r.messageHeader(s, form); err != nil {
		return nil, err
	}
	if s.body == nil {
		if s.stamp, r.room = s.stamp+s.step, r.room-s.length; r.room < 0 {
			return nil, fmt.Errorf("%w: its unfinished messages are too long", errRTMP)
		}
	}
	had, size := len(s.body), min(r.chunkBytes, s.length-len(s.body))
	s.body = slices.Grow(s.body, size)[:had+size]
	_, err = io.ReadFull(r.in, s.body[had:])
	return s, err
}

func (r *chunkReader) basicHeader() (form byte, id uint32, err error) {
	first, err := r.in.ReadByte()
	if form, id = first>>6, uint32(first&0x3f); err != nil || id > 1 {
		return form, id, err
	}
	var more [2]byte
	_, err = io.ReadFull(r.in, more[:id+1])
	return form, 64 + uint32(binary.LittleEndian.Uint16(more[:])), err
}

// messageHeader has, as far as its form goes: a stamp or a step, a length, a type, and a message stream.
func (r *chunkReader) messageHeader(s *chunkStream, form byte) error {
	var h [11]byte
	if _, err := io.ReadFull(r.in, h[:[]int{11, 7, 3, 0}[form]]); err != nil {
		return err
	}
	if form == 0 {
		s.stamp, s.stream = 0, binary.LittleEndian.Uint32(h[7:])
	}
	if form <= 1 {
		s.length, s.kind = int(bigEndian(h[3:6])), message.Type(h[6])
	}
	if form <= 2 {
		s.step = bigEndian(h[:3])
		s.long = s.step == longStamp
	}
	if !s.long {
		return nil
	}
	if form == 3 { // older senders do not repeat it
		if next, err := r.in.Peek(4); err != nil || !slices.Contains([]uint32{s.step, s.stamp, s.stamp + s.step}, bigEndian(next)) {
			return err
		}
	}
	_, err := io.ReadFull(r.in, h[:4])
	if form <= 2 {
		s.step = bigEndian(h[:4])
	}
	return err
}

func bigEndian(b []byte) (n uint32) {
	for _, digit := range b {
		n = n<<8 | uint32(digit)
	}
	return n
}

// plainChunks writes a message in the simplest way.
func (m rtmpMessage) plainChunks() []byte {
	const id, goesOn = 3, 3 << 6
	out := binary.BigEndian.AppendUint32([]byte{id, 0, 0, 0}, uint32(len(m.body))<<8|uint32(m.kind))
	out = binary.LittleEndian.AppendUint32(out, m.stream)
	for i := 0; i < len(m.body); i += firstChunkBytes {
		if i > 0 {
			out = append(out, goesOn|id)
		}
		out = append(out, m.body[i:min(len(m.body), i+firstChunkBytes)]...)
	}
	return out
}
