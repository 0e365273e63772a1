// Package rtsp stands between an RTSP camera and ffmpeg, so that a step of the camera's clock reaches all tracks at once.
//
// ffmpeg stamps each track by that track's newest sender report, which ties its RTP time to the camera's clock. Reports come seconds
// apart, and not together. So when that clock is set, one track's stamps jump before the other's, and nothing after ffmpeg can tell a
// small jump from a loss. Here a report that shows a step is held back until every track has made a later one. Holding one does no
// harm: ffmpeg goes on by the last.
package rtsp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
)

const (
	// leastStep is more than two clocks drift apart between reports, and less than anybody notices.
	leastStep = 10 * time.Millisecond
	// longestHold is for a track that has stopped reporting. It is three times RTP's usual interval.
	longestHold = 15 * time.Second
	// mostBytes bounds a message of RTSP itself.
	mostBytes = 64 << 10
)

var errTooLong = errors.New("an RTSP message is too long")

// News says what a camera's reports are about to do to ffmpeg's stamps. Its reader clears it.
type News struct {
	// Related is set at a track's first report, if any track has begun without one. Until then ffmpeg starts each at its own first packet.
	Related atomic.Bool
	// Stepped is set when reports are passed on that show a step of the camera's clock.
	Stepped atomic.Bool
	// Marks has the capture times that the reports state.
	Marks decode.Marks
	// SDP is the last message that has described the tracks.
	SDP atomic.Pointer[string]

	setUp sync.Map // the number of each track, by the URL that ffmpeg has asked for it by
}

// Pass copies what a camera sends, until either end fails.
func Pass(ffmpeg io.Writer, camera io.Reader, news *News) error {
	return copyMessages(ffmpeg, camera, passer(news))
}

func passer(news *News) func([]byte) []byte {
	tracks := reports{tracks: map[byte]*track{}}
	marks := marker{news: news}
	news.Marks.Clear() // each ffmpeg has stamps of its own
	var guessed bool
	return func(m []byte) []byte {
		guessed = guessed || m[0] == '$' && m[1]%2 == 0 && tracks.tracks[m[1]+1] == nil
		known := len(tracks.tracks)
		if m = tracks.pass(time.Now(), m); guessed && len(tracks.tracks) > known {
			news.Related.Store(true)
		}
		if marks.see(m); tracks.released {
			tracks.released = false
			news.Stepped.Store(true)
		}
		return m
	}
}

func copyMessages(to io.Writer, from io.Reader, edit func([]byte) []byte) error {
	for in := bufio.NewReaderSize(from, mostBytes); ; {
		message, err := read(in)
		if err == nil {
			_, err = to.Write(edit(message))
		}
		if err != nil {
			return err
		}
	}
}

// read takes a request, an answer, or an interleaved packet: a $, a channel, and the length of the rest.
func read(in *bufio.Reader) (message []byte, err error) {
	head, err := in.Peek(4)
	if err != nil {
		return nil, err
	}
	rest := 4 + int(binary.BigEndian.Uint16(head[2:]))
	if head[0] != '$' {
		if message, rest, err = readHeaders(in); err != nil {
			return nil, err
		}
	}
	message = append(message, make([]byte, rest)...)
	_, err = io.ReadFull(in, message[len(message)-rest:])
	return message, err
}

func readHeaders(in *bufio.Reader) (headers []byte, bodyBytes int, err error) {
	for len(headers) <= mostBytes && bodyBytes <= mostBytes {
		line, err := in.ReadSlice('\n')
		headers = append(headers, line...)
		name, value, _ := strings.Cut(strings.TrimSpace(string(line)), ":")
		if err != nil || name == "" {
			return headers, bodyBytes, err
		}
		if strings.EqualFold(name, "Content-Length") {
			length, _ := strconv.ParseUint(strings.TrimSpace(value), 10, 31) // ffmpeg too takes nonsense for 0
			bodyBytes = int(length)
		}
	}
	return nil, 0, errTooLong
}

// reports follows the sender reports of one connection.
type reports struct {
	tracks    map[byte]*track // by the channel of their reports
	heldSince time.Time       // zero while none is held
	released  bool            // some that were held have just been passed on
}

type track struct {
	clock uint64  // of its last report, as in NTP
	rtp   uint32  // the same instant
	tick  float64 // the seconds in a unit of RTP time, by its last two reports; 0 until there have been two
	held  []byte
}

// pass returns what ffmpeg is to get in place of a message.
func (r *reports) pass(now time.Time, message []byte) []byte {
	clock, rtp, isReport := reportIn(message)
	if !isReport {
		return message
	}
	t := r.tracks[message[1]]
	if t == nil {
		r.tracks[message[1]] = &track{clock: clock, rtp: rtp}
		return message
	}
	seconds, ticks, tick := float64(int64(clock-t.clock))/(1<<32), float64(int32(rtp-t.rtp)), t.tick
	if t.clock, t.rtp = clock, rtp; ticks != 0 {
		t.tick = seconds / ticks
	}
	switch steady := math.Abs(seconds-ticks*tick) < leastStep.Seconds(); {
	case tick == 0: // nothing tells whether it shows a step
		return nil
	case r.heldSince.IsZero() && steady:
		return message
	case r.heldSince.IsZero():
		r.heldSince = now
	}
	t.held = message
	return r.release(now)
}

func (r *reports) release(now time.Time) (all []byte) {
	for _, t := range r.tracks {
		if t.held == nil && now.Sub(r.heldSince) < longestHold {
			return nil
		}
	}
	for _, t := range r.tracks {
		all, t.held = append(all, t.held...), nil
	}
	r.heldSince, r.released = time.Time{}, true
	return all
}
