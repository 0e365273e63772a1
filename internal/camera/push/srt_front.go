package push

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/datarhei/gosrt/packet"

	"github.com/kestrel-fabric/kestrel/internal/net/datagram"
)

// gosrt turns away a caller that has tlpktdrop or nakreport off, though those say only how the caller would receive, or that it
// resends for longer. libsrt takes it, and guides for encoders often advise it. So gosrt listens on loopback, behind a front that turns
// those flags on in the handshake.
//
//   - Handshakes pass for anyone, and their answers find the way back by the caller's socket ID.
//   - All else passes only from and to the camera that is on air, whose address no stranger can displace.

const (
	// mostCallers bounds the memory, since strangers can make up socket IDs. A caller that is forgotten repeats its handshake.
	mostCallers = 4096
	// frontBuffer holds a key frame that comes in one burst.
	frontBuffer = 8 << 20
	// goodbyeTime is for the library's last packets to get through.
	goodbyeTime = 20 * time.Millisecond

	// Where a packet has its destination's socket ID, and a handshake its type, its sender's ID, its first extension, and the flags of that.
	destinationAt, typeAt, socketAt, extensionAt, flagsAt = 12, 36, 40, 64, 72
	requiredFlags                                         = packet.SRTFLAG_TSBPDSND | packet.SRTFLAG_TSBPDRCV | packet.SRTFLAG_TLPKTDROP | packet.SRTFLAG_PERIODICNAK
)

type srtFront struct {
	outer, inner *net.UDPConn
	closed       chan struct{}

	mu              sync.Mutex
	recent, earlier map[uint32]datagram.Sender // by socket ID
	onAir           datagram.Sender
}

// listenInFront opens an address, and passes on what comes there to a listener.
func listenInFront(address string, listener net.Addr) (*srtFront, error) {
	outer, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	inner, err := net.Dial("udp", listener.String())
	if err != nil {
		return nil, errors.Join(err, outer.Close())
	}
	f := &srtFront{outer: outer.(*net.UDPConn), inner: inner.(*net.UDPConn), closed: make(chan struct{}), recent: map[uint32]datagram.Sender{}}
	_ = f.outer.SetReadBuffer(frontBuffer) // SRT resends what a smaller one drops
	datagram.NoteDestinations(f.outer)
	go f.passIn()
	go f.passOut()
	return f, nil
}

func isHandshake(p []byte) bool {
	const control = 1 << 15
	return len(p) >= extensionAt && binary.BigEndian.Uint16(p) == control|uint16(packet.CTRLTYPE_HANDSHAKE)
}

func (f *srtFront) passIn() {
	for buffer := make([]byte, 1<<16); ; {
		n, from, _, err := datagram.Receive(f.outer, buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && f.lets(buffer[:n], from) {
			_, _ = f.inner.Write(buffer[:n]) // SRT resends what is lost
		}
	}
}

// lets tells whether a packet may pass, and may change it.
func (f *srtFront) lets(p []byte, from datagram.Sender) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !isHandshake(p) || binary.BigEndian.Uint32(p[destinationAt:]) != 0 {
		return f.onAir.Address != nil && f.onAir.Address.AddrPort() == from.Address.AddrPort()
	}
	if len(f.recent) >= mostCallers {
		f.recent, f.earlier = map[uint32]datagram.Sender{}, f.recent
	}
	f.recent[binary.BigEndian.Uint32(p[socketAt:])] = from
	if len(p) >= flagsAt+4 && binary.BigEndian.Uint16(p[extensionAt:]) == uint16(packet.EXTTYPE_HSREQ) {
		binary.BigEndian.PutUint32(p[flagsAt:], binary.BigEndian.Uint32(p[flagsAt:])|requiredFlags)
	}
	return true
}

func (f *srtFront) passOut() {
	defer close(f.closed)
	defer f.outer.Close()
	defer f.inner.Close()
	for buffer := make([]byte, 1<<16); ; {
		n, err := f.inner.Read(buffer)
		if err != nil { // only once the listener has closed
			return
		}
		f.mu.Lock()
		to := f.onAir
		f.mu.Unlock()
		if isHandshake(buffer[:n]) {
			if binary.BigEndian.Uint32(buffer[typeAt:]) == uint32(busy) {
				continue
			}
			to = f.caller(binary.BigEndian.Uint32(buffer[destinationAt:]))
		}
		_, _, _ = f.outer.WriteMsgUDP(buffer[:n], to.AsAsked, to.Address) // it fails for a caller that is forgotten
	}
}

// caller is zero if it is forgotten.
func (f *srtFront) caller(socket uint32) datagram.Sender {
	f.mu.Lock()
	defer f.mu.Unlock()
	if from, ok := f.recent[socket]; ok {
		return from
	}
	return f.earlier[socket]
}

func (f *srtFront) putOnAir(camera datagram.Sender) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.onAir = camera
}

// close returns once the port is free.
func (f *srtFront) close() {
	_ = f.inner.SetReadDeadline(time.Now().Add(goodbyeTime)) // it fails only if it is closed already
	<-f.closed
}
