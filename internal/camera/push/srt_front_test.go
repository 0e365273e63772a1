package push

import (
	"encoding/binary"
	"net"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/net/datagram"
)

func TestStrangersHandshakesNeitherDisplaceAnSRTCameraNorFillTheMemory(t *testing.T) {
	from := func(port int) datagram.Sender {
		return datagram.Sender{Address: &net.UDPAddr{IP: net.IPv6loopback, Port: port}}
	}
	f := &srtFront{recent: map[uint32]datagram.Sender{}}
	f.putOnAir(from(1))
	handshake, video := make([]byte, extensionAt), make([]byte, 1316)
	handshake[0] = 0x80
	for socket := range uint32(5 * mostCallers) {
		binary.BigEndian.PutUint32(handshake[socketAt:], socket)
		if !f.lets(handshake, from(2)) || f.caller(socket).Address.Port != 2 {
			t.Fatalf("handshake %d gets no answer", socket)
		}
	}
	if kept := len(f.recent) + len(f.earlier); kept > 2*mostCallers {
		t.Errorf("%d callers are kept", kept)
	}
	if camera, stranger := f.lets(video, from(1)), f.lets(video, from(2)); !camera || stranger {
		t.Errorf("the camera's video passes: %v, and a stranger's: %v", camera, stranger)
	}
}
