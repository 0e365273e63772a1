package wiretap

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net/http"
	"slices"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// stream finds the messages in one direction of a WebSocket (RFC 6455). One message holds one of the protocol's frames,
// and the phone's HTTP head holds its first.
type stream struct {
	upgraded bool   // the HTTP head has passed
	held     []byte // from the start of a message that is not yet whole
	message  []byte // scratch
}

// room is where to put the stream's next bytes. It has space for a TLS record.
func (s *stream) room() []byte {
	s.held = slices.Grow(s.held, 16<<10)
	return s.held[len(s.held):cap(s.held)]
}

// take is took for bytes that lie elsewhere.
func (s *stream) take(b []byte, show Hook) {
	s.held = append(s.held, b...)
	s.took(0, show)
}

// took adds n bytes from room, shows each message that is now whole, and returns the stream up to the last one's end.
func (s *stream) took(n int, show Hook) (whole []byte) {
	s.held = s.held[:len(s.held)+n]
	end := 0
	if !s.upgraded {
		head, _, found := bytes.Cut(s.held, []byte("\r\n\r\n"))
		if !found {
			return nil
		}
		s.upgraded, end = true, len(head)+4
		if request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(s.held[:end]))); err == nil { // else it is the link's side
			show(proto.Greeting(websocket.Subprotocols(request)))
		}
	}
	var fragments []fragment // of the message that begins at end
	for at := end; ; {
		f, ok := parse(s.held[at:])
		if !ok {
			break
		}
		if at += f.length; !f.control {
			if fragments = append(fragments, f); f.final {
				s.showJoined(fragments, show)
				fragments = fragments[:0]
			}
		}
		if len(fragments) == 0 {
			end = at
		}
	}
	whole, s.held = s.held[:end], s.held[end:]
	return whole
}

func (s *stream) showJoined(fragments []fragment, show Hook) {
	s.message = s.message[:0]
	for _, f := range fragments {
		for i := 0; f.mask != nil && i < len(f.payload); i++ {
			f.payload[i] ^= f.mask[i%4]
		}
		s.message = append(s.message, f.payload...)
	}
	show(s.message)
	rest := s.message
	for _, f := range fragments {
		rest = rest[copy(f.payload, rest):]
	}
}

// fragment is what the RFC calls a frame.
type fragment struct {
	final, control bool
	length         int    // with its header
	mask, payload  []byte // only a client masks
}

func parse(b []byte) (f fragment, ok bool) {
	var head [10]byte
	copy(head[:], b)
	at, size := 2, uint64(head[1]&0x7f)
	switch size {
	case 126:
		at, size = 4, uint64(binary.BigEndian.Uint16(head[2:]))
	case 127:
		at, size = 10, binary.BigEndian.Uint64(head[2:])
	}
	masked := head[1]&0x80 != 0
	if masked {
		at += 4
	}
	if len(b) < at || uint64(len(b)-at) < size {
		return f, false
	}
	f = fragment{final: head[0]&0x80 != 0, control: head[0]&0x08 != 0, length: at + int(size)}
	if f.payload = b[at:f.length]; masked {
		f.mask = b[at-4 : at]
	}
	return f, true
}
