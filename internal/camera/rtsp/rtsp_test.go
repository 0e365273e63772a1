package rtsp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

var rates = map[byte]float64{1: 90_000, 3: 48_000}

// report is made at some time of the stream, by a clock that is so far ahead.
func report(channel byte, at, ahead time.Duration) []byte {
	m := []byte{'$', channel, 0, 28, 0x80, 200, 0, 6, 0, 0, 0, 1}
	m = binary.BigEndian.AppendUint64(m, uint64((time.Hour+at+ahead).Seconds()*(1<<32)))
	return append(binary.BigEndian.AppendUint32(m, uint32(int64(at.Seconds()*rates[channel])-200_000)), make([]byte, 8)...)
}

// ffmpeg follows what is passed on, and keeps how far ahead each track's clock is.
type ffmpeg map[byte]time.Duration

func (f ffmpeg) take(passed []byte) {
	for in := bufio.NewReader(bytes.NewReader(passed)); ; {
		m, err := read(in)
		if err != nil {
			return
		}
		at := float64(binary.BigEndian.Uint32(m[20:])+200_000) / rates[m[1]]
		f[m[1]] = time.Duration((float64(binary.BigEndian.Uint64(m[12:]))/(1<<32)-at)*float64(time.Second)) - time.Hour
	}
}

func TestAStepOfTheClockReachesAllTracksAtOnce(t *testing.T) {
	for _, by := range []time.Duration{-time.Minute, -900 * ms, -50 * ms, 50 * ms, 150 * ms, 600 * ms, time.Hour} {
		for stepAt := 2500 * ms; stepAt < 30*time.Second; stepAt += time.Second {
			r, f := reports{tracks: map[byte]*track{}}, ffmpeg{}
			for at := time.Duration(0); at < time.Minute; at += time.Second {
				ahead := at / 5000 // it drifts too
				if at > stepAt {
					ahead += by
				}
				if channel := map[time.Duration]byte{0: 1, 2: 3}[at/time.Second%5]; channel != 0 {
					f.take(r.pass(time.Unix(0, 0).Add(at), report(channel, at, ahead)))
				}
				if (f[1] - f[3]).Abs() > leastStep {
					t.Fatalf("%v after a step of %v at %v, the tracks have %v", at-stepAt, by, stepAt, f)
				}
			}
			if (f[1] - by - 11*ms).Abs() > ms {
				t.Fatalf("after a step of %v at %v, the tracks end with %v", by, stepAt, f)
			}
		}
	}
}

func TestATrackThatStopsReportingHoldsNoOtherBackForLong(t *testing.T) {
	r, f := reports{tracks: map[byte]*track{}}, ffmpeg{}
	f.take(r.pass(time.Unix(0, 0), report(3, 0, 0)))
	for at := time.Duration(0); at <= 15*time.Second+longestHold; at += 5 * time.Second {
		f.take(r.pass(time.Unix(0, 0).Add(at), report(1, at, min(at/(15*time.Second), 1)*time.Second)))
	}
	if f[1].Round(ms) != time.Second {
		t.Errorf("the tracks have %v", f)
	}
}

func TestAllElsePassesAsItIs(t *testing.T) {
	const stream = "RTSP/1.0 200 OK\r\ncontent-length: 7\r\n\r\n$\x01\x00\x09\r\n\r" + "$\x00\x00\x03a\n\n" + "OPTIONS * RTSP/1.0\n\n"
	var passed strings.Builder
	if err := Pass(&passed, strings.NewReader(stream), new(News)); passed.String() != stream || !errors.Is(err, io.EOF) {
		t.Errorf("got %q: %v", &passed, err)
	}
	if err := Pass(io.Discard, strings.NewReader("RTSP/1.0 200 OK\r\nContent-Length: 2000000000\r\n\r\n"), new(News)); !errors.Is(err, errTooLong) {
		t.Errorf("a body of 2 GB gives %v", err)
	}
}

func FuzzPass(f *testing.F) {
	f.Add(bytes.Repeat(report(1, 0, 0), 3))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var passed bytes.Buffer
		if _ = Pass(&passed, bytes.NewReader(stream), new(News)); passed.Len() > len(stream) {
			t.Errorf("%d bytes became %d", len(stream), passed.Len())
		}
	})
}
