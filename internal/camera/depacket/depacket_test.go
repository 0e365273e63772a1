package depacket

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

const ms = time.Millisecond

// camera has pictures and sound, whose RTP times count from bases of their own.
type camera struct {
	Session
	at      time.Duration
	tracks  [2]*Track
	last    [2]tracks.Packet
	filmed  time.Time // as was last stated
	related int
	number  uint16
}

func newCamera() *camera {
	c := new(camera)
	c.Now, c.Related, c.Stream = func() time.Time { return time.Unix(0, 0).Add(c.at) }, func() { c.related++ }, io.Discard
	c.Take = func(p tracks.Packet) error {
		if !p.Track.IsPicture() {
			c.last[1] = p
		} else if c.last[0] = p; !p.Filmed.IsZero() {
			c.filmed = p.Filmed
		}
		return nil
	}
	c.tracks = [2]*Track{c.Add("video", 96, "H264/90000", "sprop-parameter-sets=Z0I=,aM4="), c.Add("audio", 96, "L16/48000", "")}
	return c
}

func (c *camera) rtpTime(track int, at time.Duration) uint32 {
	return uint32(int64(at.Seconds()*[]float64{90_000, 48_000}[track]) - 200_000*int64(track+1))
}

// send has a packet that was made so long ago.
func (c *camera) send(track int, ago time.Duration, marker bool, payload ...byte) {
	c.number++
	_ = c.tracks[track].RTP(&rtp.Packet{Header: rtp.Header{PayloadType: 96, Marker: marker, SequenceNumber: c.number, Timestamp: c.rtpTime(track, c.at-ago)}, Payload: payload})
}

// report is by a clock that is so far ahead.
func (c *camera) report(track int, ahead time.Duration) {
	c.tracks[track].RTCP(&rtcp.SenderReport{NTPTime: uint64((2_208_988_800*time.Second + time.Hour + c.at + ahead).Seconds() * (1 << 32)), RTPTime: c.rtpTime(track, c.at)})
}

// skew is how much later the sound is stamped than a picture of the same instant.
func (c *camera) skew() time.Duration {
	c.send(0, 0, true, 1)
	c.send(1, 0, true, 0, 0)
	return c.last[1].Stamp - c.last[0].Stamp
}

func TestAStepOfTheClockMovesOnlyTheCaptureTimes(t *testing.T) {
	for _, by := range []time.Duration{-time.Minute, -900 * ms, -50 * ms, 50 * ms, 150 * ms, 600 * ms, time.Hour} {
		for stepAt := 2500 * ms; stepAt < 30*time.Second; stepAt += time.Second {
			c := newCamera()
			for ; c.at < time.Minute; c.at += time.Second {
				ahead := c.at / 5000 // it drifts too
				if c.at > stepAt {
					ahead += by
				}
				if track, due := map[time.Duration]int{0: 0, 2: 1}[c.at/time.Second%5]; due {
					c.report(track, ahead)
				}
				if skew := c.skew(); skew.Abs() > leastStep || (c.last[0].Stamp-firstStamp-c.at).Abs() > ms || c.related > 0 {
					t.Fatalf("%v after a step of %v at %v, the picture has %v, and the sound %v more", c.at-stepAt, by, stepAt, c.last[0].Stamp, skew)
				}
			}
			if ahead := c.filmed.Sub(time.Unix(3600+55, 0)); (ahead - by - 11*ms).Abs() > ms {
				t.Fatalf("after a step of %v at %v, the capture times are %v ahead", by, stepAt, ahead)
			}
		}
	}
}

func TestATrackThatStopsReportingHoldsNoOtherBack(t *testing.T) {
	c := newCamera()
	c.report(1, 0)
	for ; c.at <= 15*time.Second; c.at += 5 * time.Second {
		c.report(0, c.at/(15*time.Second)*time.Second)
		if skew := c.skew(); skew.Abs() > ms {
			t.Errorf("at %v the sound is %v late", c.at, skew)
		}
	}
	if ahead := c.filmed.Sub(time.Unix(3600+15, 0)); ahead.Round(ms) != time.Second {
		t.Errorf("the capture times are %v ahead", ahead)
	}
}

// The first picture comes 0.3 s late, so its arrival misleads.
func TestOnlyAReportAfterATrackHasBegunRelatesItLate(t *testing.T) {
	for name, before := range map[string]func(*camera){
		"nothing":  nil,
		"reports":  func(c *camera) { c.report(0, 0); c.report(1, 0) },
		"RTP-Info": func(c *camera) { c.tracks[0].Begins(c.rtpTime(0, 0)); c.tracks[1].Begins(c.rtpTime(1, 0)) },
	} {
		c, guessed := newCamera(), before == nil
		if !guessed {
			before(c)
		}
		c.at = time.Second
		c.send(1, 0, true, 0, 0)
		c.send(0, 300*ms, true, 5)
		first := c.skew()
		c.report(1, 0)
		c.report(0, 0)
		if then := c.skew(); first.Abs() > ms != guessed || then.Abs() > ms || c.related > 0 != guessed {
			t.Errorf("after %s the sound is %v late, and then %v, with %d corrections", name, first, then, c.related)
		}
	}
}

func TestAPictureIsWholeHoweverItIsMarked(t *testing.T) {
	c := newCamera()
	c.send(0, 0, true, 6, 6)
	for range 68 {
		c.send(0, 0, false, 5, 5)
	}
	c.at += 40 * ms
	c.send(0, 0, false, 1, 1)
	if want := append([]byte("\x00\x00\x01\x67\x42\x00\x00\x01\x68\xce\x00\x00\x01\x06\x06"), bytes.Repeat([]byte{0, 0, 1, 5, 5}, 68)...); !bytes.Equal(c.last[0].Bytes, want) || c.last[0].Damaged {
		t.Errorf("got %+v", c.last[0])
	}
	c.number++
	if c.send(0, 0, true, 1, 1); !c.last[0].Damaged {
		t.Error("a lost packet is not noticed")
	}
}

func FuzzPackets(f *testing.F) {
	for _, rtpmap := range []string{"H264/90000", "H265/0", "AV1", "VP8", "VP9", "JPEG", "MPV", "MPEG4-GENERIC/1", "MP4A-LATM", "MPA", "AC3", "G726-40/8000", "L24"} {
		f.Add(rtpmap, "config=40002300;sizelength=13", []byte("\x00\x10\x00\x08\xff\x01"))
	}
	f.Fuzz(func(_ *testing.T, rtpmap, fmtp string, payload []byte) {
		c := newCamera()
		c.tracks = [2]*Track{c.Add("video", 96, rtpmap, fmtp), c.Add("audio", 96, rtpmap, fmtp)}
		for _, marker := range []bool{false, true} { // it must not panic
			c.send(0, 0, marker, payload...)
			c.send(1, 0, marker, payload...)
		}
	})
}
