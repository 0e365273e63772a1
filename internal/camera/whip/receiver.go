package whip

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/pion/interceptor/pkg/nack"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
)

const (
	// holdTime is for how long packets wait behind one that is lost, while it is sent again.
	holdTime = 200 * time.Millisecond
	// queuedPackets may wait for a decoder that is behind: about 4 s at 20 Mbit/s.
	queuedPackets = 8192
)

var nackOptions = []nack.GeneratorOption{nack.GeneratorInterval(resendTime), nack.GeneratorSize(2048), nack.GeneratorMaxNacksPerPacket(uint16(holdTime / resendTime))}

// receiver brings all that a peer sends to one goroutine.
type receiver struct {
	connected context.Context
	peer      *webrtc.PeerConnection
	arrivals  chan arrival
}

// arrival has either RTP or RTCP.
type arrival struct {
	track  *webrtc.TrackRemote
	packet *rtp.Packet
	rtcp   []rtcp.Packet
}

func newReceiver(connected context.Context, hangUp context.CancelCauseFunc, peer *webrtc.PeerConnection) *receiver {
	r := &receiver{connected, peer, make(chan arrival, queuedPackets)}
	peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateClosed || state == webrtc.PeerConnectionStateFailed {
			hangUp(io.EOF)
		}
	})
	peer.OnTrack(func(track *webrtc.TrackRemote, from *webrtc.RTPReceiver) {
		go r.pass(func() (a arrival, err error) {
			if a.track = track; track.RID() == "" {
				a.rtcp, _, err = from.ReadRTCP()
			} else {
				a.rtcp, _, err = from.ReadSimulcastRTCP(track.RID())
			}
			return a, err
		})
		r.pass(func() (arrival, error) {
			packet, _, err := track.ReadRTP()
			return arrival{track: track, packet: packet}, err
		})
	})
	return r
}

func (r *receiver) pass(read func() (arrival, error)) {
	const mostFailures = 100 // in a row. One may be of a packet that is not well-formed.
	for failures := 0; failures < mostFailures; failures++ {
		if a, err := read(); err == nil {
			select {
			case r.arrivals <- a:
				failures = 0
			case <-r.connected.Done():
				return
			}
		}
	}
}

// receive runs until the camera hangs up or stalls, or ctx ends.
func (r *receiver) receive(ctx context.Context, session *depacket.Session) (err error) {
	type track struct {
		*depacket.Track
		reorderer
	}
	for _, offered := range r.peer.GetTransceivers() {
		if offered.Kind() == webrtc.RTPCodecTypeVideo && offered.Direction() == webrtc.RTPTransceiverDirectionRecvonly {
			session.Pictured()
		}
	}
	tracks := map[*webrtc.TrackRemote]*track{}
	for silence := time.NewTimer(stall.Time); err == nil; {
		var a arrival
		select {
		case a = <-r.arrivals:
		case <-silence.C:
			if len(tracks) == 0 {
				return fmt.Errorf("%w: the camera must reach this port by UDP too", stall.Err)
			}
			return stall.Err
		case <-r.connected.Done():
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
		t := tracks[a.track]
		if t == nil {
			codec := a.track.Codec()
			kind, name, _ := strings.Cut(codec.MimeType, "/")
			t = &track{Track: session.Add(kind, uint8(codec.PayloadType), fmt.Sprint(name, "/", codec.ClockRate, "/", codec.Channels), codec.SDPFmtpLine)}
			tracks[a.track] = t
		}
		for _, p := range a.rtcp {
			if report, ok := p.(*rtcp.SenderReport); ok && report.SSRC == uint32(a.track.SSRC()) {
				t.RTCP(report)
			}
		}
		if a.packet == nil {
			continue
		}
		silence.Reset(stall.Time)
		due, lost := t.add(a.packet, time.Now())
		if lost && t.IsPicture() { // a browser sends a key frame only when it is asked
			_ = r.peer.WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: uint32(a.track.SSRC())}}) // the next loss asks again
		}
		for i := 0; i < len(due) && err == nil; i++ {
			err = t.RTP(due[i])
		}
	}
	return err
}

// reorderer puts a track's packets in order.
type reorderer struct {
	next  uint16
	held  map[uint16]*rtp.Packet // nil until the first has come
	since time.Time              // when the next was first missed
}

// add gives the packets that are now due. It tells whether any before them is given up, as may be so of the very first.
func (r *reorderer) add(p *rtp.Packet, now time.Time) (due []*rtp.Packet, lost bool) {
	if lost = r.held == nil; lost {
		r.next, r.held = p.SequenceNumber, map[uint16]*rtp.Packet{}
	}
	if behind := int16(r.next - p.SequenceNumber); 0 < behind && behind < queuedPackets {
		return nil, false
	}
	if len(r.held) == 0 {
		r.since = now
	}
	for r.held[p.SequenceNumber] = p; len(r.held) > 0; r.next++ {
		if next := r.held[r.next]; next != nil {
			due = append(due, next)
			delete(r.held, r.next)
		} else if now.Sub(r.since) < holdTime && len(r.held) < queuedPackets {
			break
		} else {
			lost = true
		}
	}
	if len(due) > 0 {
		r.since = now
	}
	return due, lost
}
