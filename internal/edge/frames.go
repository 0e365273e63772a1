package edge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/tlsrecord"
)

// The server's side of WebSocket's framing (RFC 6455, section 5.2), with no extensions.

const (
	finalBit, reservedBits, opcodeBits = 0x80, 0x70, 0x0f // of the first byte
	maskedBit, length16, length64      = 0x80, 126, 127   // of the second
	maskBytes                          = 4
)

var errBadFrame = errors.New("a WebSocket frame is malformed or too long")

// appendHeader starts a frame that is a whole message.
func appendHeader(b []byte, opcode byte, length int) []byte {
	switch b = append(b, finalBit|opcode); {
	case length < length16:
		return append(b, byte(length))
	case length <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, length16), uint16(length))
	}
	return binary.BigEndian.AppendUint64(append(b, length64), uint64(length))
}

// frameReader reads a phone's messages without blocking. Between whole messages it holds no memory.
type frameReader struct {
	partial []byte // of a frame
	// These are of a message whose last fragment has yet to come. opcode is 0 if there is none.
	opcode    byte
	fragments []byte
}

// read calls handle for each message and control frame, until from returns unix.EAGAIN. handle must not keep the payload.
func (r *frameReader) read(from io.Reader, handle func(opcode byte, payload []byte) error) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], 2*proto.MaxPhoneFrame+tlsrecord.MostRecordBytes)
	for b := append(*buffer, r.partial...); ; {
		n, readErr := from.Read(b[len(b):cap(b)])
		rest, err := r.parse(b[:len(b)+n], handle)
		switch {
		case err != nil:
			return err
		case errors.Is(readErr, unix.EAGAIN):
			r.partial = nil
			if len(rest) > 0 {
				r.partial = bytes.Clone(rest)
			}
			return nil
		case readErr != nil:
			return readErr
		}
		b = append(b[:0], rest...)
	}
}

// parse handles the whole frames at the start of b, and returns the rest.
func (r *frameReader) parse(b []byte, handle func(opcode byte, payload []byte) error) ([]byte, error) {
	for len(b) >= 2+maskBytes {
		final, opcode, length, start := b[0]&finalBit != 0, b[0]&opcodeBits, int(b[1]&^maskedBit), 2+maskBytes
		control := opcode >= websocket.CloseMessage
		if b[0]&reservedBits != 0 || b[1]&maskedBit == 0 || length == length64 || control && (!final || length == length16) {
			return nil, errBadFrame
		}
		if length == length16 {
			length, start = int(binary.BigEndian.Uint16(b[2:])), start+2
		}
		if !control && (len(r.fragments)+length > proto.MaxPhoneFrame || (opcode == 0) == (r.opcode == 0)) {
			return nil, errBadFrame
		}
		if len(b) < start+length {
			break
		}
		mask, payload := b[start-maskBytes:start], b[start:start+length]
		for i := range payload {
			payload[i] ^= mask[i%maskBytes]
		}
		b = b[start+length:]
		if !final {
			r.opcode, r.fragments = r.opcode|opcode, append(r.fragments, payload...)
			continue
		}
		if opcode == 0 {
			opcode, payload, r.opcode, r.fragments = r.opcode, append(r.fragments, payload...), 0, nil
		}
		if err := handle(opcode, payload); err != nil {
			return nil, err
		}
	}
	return b, nil
}
