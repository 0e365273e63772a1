package rtsp

import (
	"cmp"
	"encoding/binary"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// A sender report states the time of day of some RTP time. ffmpeg keeps that to itself, so its stamp for that instant is worked out here:
//
//   - A track's stamps count from its base: that of RTP-Info, or else its first packet or report. They begin where PLAY's Range does.
//   - Of several tracks, each that has reported goes by the reports' clock, which is tied to the stamps by the first report of any.

var (
	rateOfTrack = regexp.MustCompile(`\na=rtpmap:\d+ [^/]+/(\d+)`)
	isMPEGTS    = regexp.MustCompile(`(?i)^\S+ \S+ \S+ 33\b|MP2T/`) // whose stamps are its own
	rangeStart  = regexp.MustCompile(`^npt= *([\d.]+)`)
	infoOfTrack = regexp.MustCompile(`url=([^;,]+)[^,]*;rtptime=(\d+)`)
)

// marker follows what one ffmpeg gets.
type marker struct {
	news   *News
	tracks []markedTrack // as they are described, which is how their channels are numbered
	start  time.Duration
	zero   time.Time // of the stamps, by the first report
}

type markedTrack struct {
	pictures bool
	rate     float64
	rtp      uint32 // its base, and then that of its last report. As in ffmpeg, 0 is none.
	ticks    int64  // from the one to the other
}

// see takes in one message, or some interleaved packets.
func (k *marker) see(m []byte) {
	if len(m) > 0 && m[0] != '$' {
		k.seeText(m)
		return
	}
	for len(m) > 0 {
		end := 4 + int(binary.BigEndian.Uint16(m[2:]))
		if track := int(m[1] / 2); track < len(k.tracks) {
			k.seePacket(&k.tracks[track], m[:end])
		}
		m = m[end:]
	}
}

func (k *marker) seeText(m []byte) {
	if sections := strings.Split(string(m), "\nm=")[1:]; len(sections) > 0 {
		k.tracks = nil
		k.news.SDP.Store(new(string(m)))
		for _, section := range sections {
			t := markedTrack{pictures: strings.HasPrefix(section, "video") && !isMPEGTS.MatchString(section), rate: 8000}
			if rate := rateOfTrack.FindStringSubmatch(section); rate != nil {
				t.rate, _ = strconv.ParseFloat(rate[1], 64) // the pattern has matched digits
			} else if t.pictures {
				t.rate = 90_000
			}
			k.tracks = append(k.tracks, t)
		}
	}
	if start := rangeStart.FindStringSubmatch(header(m, "Range")); start != nil && strings.HasPrefix(string(m), "RTSP/") {
		k.start, _ = time.ParseDuration(start[1] + "s") // ffmpeg too takes nonsense for 0
	}
	for _, info := range infoOfTrack.FindAllStringSubmatch(header(m, "RTP-Info"), -1) {
		base, _ := strconv.ParseUint(info[2], 10, 64) // the pattern has matched digits
		if track, ok := k.news.setUp.Load(info[1]); ok && track.(int) < len(k.tracks) {
			k.tracks[track.(int)].rtp = uint32(base)
		}
	}
}

func (k *marker) seePacket(t *markedTrack, p []byte) {
	clock, rtp, isReport := reportIn(p)
	if !isReport {
		if p[1]%2 == 0 && len(p) >= 12 {
			t.rtp = cmp.Or(t.rtp, binary.BigEndian.Uint32(p[8:]))
		}
		return
	}
	filmed := timeline.TimeOfNTP(clock)
	t.rtp, t.ticks = rtp, t.ticks+int64(int32(rtp-cmp.Or(t.rtp, rtp)))
	if k.zero.IsZero() || len(k.tracks) == 1 {
		k.zero = filmed.Add(-k.start - time.Duration(float64(t.ticks)/max(1, t.rate)*float64(time.Second)))
	}
	if t.pictures {
		k.news.Marks.Add(timeline.Mark{Stamp: filmed.Sub(k.zero), Filmed: filmed})
	}
}

// reportIn reads a message that is a sender report: the camera's clock, as in NTP, and the same instant in RTP time.
func reportIn(message []byte) (clock uint64, rtp uint32, ok bool) {
	const senderReport, reportBytes = 200, 32
	if len(message) < reportBytes || message[0] != '$' || message[1]%2 == 0 || message[5] != senderReport {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(message[12:]), binary.BigEndian.Uint32(message[20:]), true
}
