// Package depacket makes RTP, by whatever protocol that has come, into time-stamped packets.
//
// Each track counts from a base of its own, and sender reports tie those to the camera's clock. A stamp here is a track's RTP time plus an
// offset, and a track that has begun to lead never changes its offset. So when that clock is set, no stamp jumps: only the capture times move.
//
// The other tracks get theirs from the reports. Those come seconds apart, and not together, so a step of the clock shows in one track before
// the other. Two tracks are therefore related only when each has reported since the other's last step.
package depacket

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

const (
	// firstStamp leaves room for tracks that prove to have begun earlier.
	firstStamp = time.Hour
	// leastStep is more than two clocks drift apart between reports, and less than anybody notices.
	leastStep = 10 * time.Millisecond
	// maxFrameBytes is more than any camera's picture.
	maxFrameBytes = 32 << 20
)

// Session is one connection of a camera. It is safe for concurrent use, and makes one call at a time. Set its exported fields first.
type Session struct {
	Take func(tracks.Packet) error
	// Stream gets the bytes of a track that is MPEG-TS.
	Stream io.Writer
	// Related is called when the reports have moved the stamps of a track that has begun.
	Related func()
	// Pictured, unless nil, is called when a track of pictures is described.
	Pictured func()
	Now      func() time.Time
	// Relay, unless nil, gets all packets in place of Take if any track's codec is unknown.
	Relay *Relay

	mu     sync.Mutex
	tracks []*Track
	began  time.Time // when the first packet came
}

// Track is one of a session's.
type Track struct {
	session *Session
	format
	sdp string // its lines

	seen   bool
	rtp    uint32 // the last RTP time
	ticks  int64  // the same, unwrapped
	placed bool   // it has an offset
	begun  bool   // it has given stamps by that
	offset time.Duration

	zero    time.Time // when RTP time 0 was, by its last report
	stale   bool      // another track has shown a step since
	unheard bool      // no packet has stated that report's time yet

	number  uint16 // of the last packet
	pending tracks.Packet
}

// Add describes the next track, by its lines of SDP without their payload type, as in "video", 96, "H264/90000" and "packetization-mode=1".
func (s *Session) Add(kind string, payloadType uint8, rtpmap, fmtp string) *Track {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &Track{session: s, format: formatOf(kind, payloadType, rtpmap, fmtp)}
	t.sdp = fmt.Sprintf("m=%s 0 RTP/AVP %d\r\n", kind, payloadType)
	for _, line := range [][2]string{{"rtpmap", rtpmap}, {"fmtp", fmtp}} {
		if line[1] != "" {
			t.sdp += fmt.Sprintf("a=%s:%d %s\r\n", line[0], payloadType, line[1])
		}
	}
	for _, other := range append(s.tracks, t) {
		if other.IsPicture() == t.IsPicture() {
			t.Number++
		}
	}
	if s.tracks = append(s.tracks, t); t.IsPicture() && s.Pictured != nil {
		s.Pictured()
	}
	return t
}

// timeOf unwraps an RTP time.
func (t *Track) timeOf(rtp uint32) time.Duration {
	if t.seen {
		t.ticks += int64(int32(rtp - t.rtp))
	}
	t.seen, t.rtp = true, rtp
	return time.Duration(t.ticks/t.clock)*time.Second + time.Duration(t.ticks%t.clock)*time.Second/time.Duration(t.clock)
}

// Begins gives the RTP time at which all tracks begin together, as RTP-Info does. It counts until they have reported.
func (t *Track) Begins(rtp uint32) {
	t.session.mu.Lock()
	defer t.session.mu.Unlock()
	if !t.begun {
		t.offset, t.placed = firstStamp-t.timeOf(rtp), true
	}
}

// RTCP takes in a packet of any kind.
func (t *Track) RTCP(p rtcp.Packet) {
	report, ok := p.(*rtcp.SenderReport)
	if !ok {
		return
	}
	s := t.session
	s.mu.Lock()
	defer s.mu.Unlock()
	zero := timeline.TimeOfNTP(report.NTPTime).Add(-t.timeOf(report.RTPTime))
	if !t.zero.IsZero() && !t.stale && zero.Sub(t.zero).Abs() > leastStep {
		for _, other := range s.tracks {
			other.stale = true
		}
	}
	t.zero, t.stale, t.unheard = zero, false, true
	s.relate()
}

// relate gives each track its offset by the lead's. That is the first picture that has begun, or else the first sound.
func (s *Session) relate() {
	var lead *Track
	for _, t := range s.tracks {
		if t.begun && (lead == nil || t.IsPicture() && !lead.IsPicture()) {
			lead = t
		}
	}
	for _, t := range s.tracks {
		if lead == nil || lead.zero.IsZero() || t.zero.IsZero() || lead.stale || t.stale {
			continue
		}
		offset := lead.offset + t.zero.Sub(lead.zero)
		switch moved := (offset - t.offset).Abs(); {
		case (offset + t.timeOf(t.rtp) - lead.offset - lead.timeOf(lead.rtp)).Abs() > firstStamp/2: // each has a clock of its own
			continue
		case t.begun && moved > leastStep:
			s.Related()
		}
		t.offset, t.placed = offset, true
	}
}

// RTP takes in the next packet. They must come in order.
func (t *Track) RTP(p *rtp.Packet) error {
	s := t.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.PayloadType != t.payloadType {
		return nil
	} else if t.unpack == nil {
		_, err := s.Stream.Write(p.Payload)
		return err
	}
	at, lost := t.timeOf(p.Timestamp), t.begun && p.SequenceNumber != t.number+1
	if t.number = p.SequenceNumber; !t.begun {
		t.begin(at)
	}
	stamp := max(0, at+t.offset)
	if s.relays() {
		if t.unheard && t.IsPicture() && t.Number == 1 {
			s.Relay.Mark(timeline.Mark{Stamp: stamp, Filmed: t.zero.Add(at)})
		}
		t.unheard = false
		return s.Relay.send(s.tracks, slices.Index(s.tracks, t), *p, stamp)
	}
	if t.pending.Damaged = t.pending.Damaged || lost; t.pending.Stamp != stamp { // some cameras mark no picture's end
		if err := t.flush(); err != nil {
			return err
		}
	}
	t.pending.Stamp = stamp
	if t.unheard {
		t.pending.Filmed, t.unheard = t.zero.Add(at), false
	}
	for _, piece := range t.unpack(p) {
		t.pending.Bytes = append(t.pending.Bytes, piece...)
		if t.IsPicture() {
			continue
		} else if err := t.flush(); err != nil {
			return err
		}
		t.pending.Stamp += t.frameTime
	}
	if len(t.pending.Bytes) > maxFrameBytes {
		t.pending.Bytes, t.pending.Damaged = nil, true
	}
	if p.Marker {
		return t.flush()
	}
	return nil
}

// relays is false for a session with MPEG-TS, which is a source by itself.
func (s *Session) relays() bool {
	return s.Relay != nil && slices.ContainsFunc(s.tracks, func(t *Track) bool { return t.Codec == unknownPicture || t.Codec == unknownSound }) &&
		!slices.ContainsFunc(s.tracks, func(t *Track) bool { return t.unpack == nil })
}

// begin places a track by when its first packet has come, if nothing better has.
func (t *Track) begin(at time.Duration) {
	s := t.session
	if s.began.IsZero() {
		s.began = s.Now()
	}
	if s.relate(); !t.placed {
		t.offset, t.placed = firstStamp+s.Now().Sub(s.began)-at, true
	}
	t.begun = true
}

func (t *Track) flush() error {
	p := t.pending
	if len(p.Bytes) == 0 {
		return nil
	}
	if t.finish != nil {
		if p.Bytes = t.finish(p.Bytes); p.Bytes == nil { // what it has goes with the next
			return nil
		}
	}
	p.Track, t.pending = &t.Described, tracks.Packet{Stamp: p.Stamp}
	return t.session.Take(p)
}
