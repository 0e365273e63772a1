package decode

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

var hd = Size{1920, 1080}

func TestTheLogsOfOldAndNewFfmpegsTellTheSameFrames(t *testing.T) {
	for version, log := range map[string]string{
		"5": `[info]   Stream #0:0 -> #0:0 (hevc (native) -> rawvideo (native))
[Parsed_showinfo_2 @ 0x1] [info] n:   0 pts:-40000 pts_time:-0.04    pos:      564 fmt:yuv420p sar:1/1 s:640x180 i:B iskey:1 type:I 
[Parsed_ashowinfo_1 @ 0x2] [info] n:0 pts:1000 pts_time:0.001 pos:3948 fmt:s16 channels:2 chlayout:stereo rate:48000 nb_samples:480 checksum:5605B04E
[Parsed_showinfo_2 @ 0x1] [info] color_range:pc color_space:bt709 color_primaries:unknown color_trc:arib-std-b67
[Parsed_ashowinfo_1 @ 0x2] [info] n:1 pts:NOPTS pts_time:NOPTS pos:-1 fmt:s16 channels:2 chlayout:stereo rate:48000 nb_samples:48 checksum:5605B04E`,
		"9": `[info]   Stream #0:0 -> #0:0 (hevc (native) -> rawvideo (native))
[Parsed_showinfo_2 @ 0x1] [info] n:   0 pts: -40000 pts_time:-0.04 duration:  20000 duration_time:0.02    fmt:yuv420p cl:left sar:1/1 s:640x180 i:B iskey:1 type:I ` +
			`n:0 pts:1000 pts_time:0.001 fmt:s16 channels:2 chlayout:stereo rate:48000 nb_samples:480 checksum:5605B04E
[Parsed_showinfo_2 @ 0x1] [info] color_range:pc color_space:bt709 color_primaries:unknown color_trc:arib-std-b67
[Parsed_ashowinfo_1 @ 0x2] [info] n:1 pts:11000 pts_time:0.011 fmt:s16 channels:2 chlayout:stereo rate:48000 nb_samples:48 checksum:5605B04E`,
		"9, when threads interrupt each other": `[info]   Stream #0:0 -> #0:0 (hevc (native) -> rawvideo (native))
[Parsed_showinfo_2 @ 0x1] [info] n:   0 pts: -40000 pts_time:-0.04 fmt:yuv420p cl:left sar:1/1 s:640x180 i:B iskey:1 type:I 
[Parsed_showinfo_2 @ 0x1] [info] color_range:pcn:0 pts:1000 pts_time:0.001 fmt:s16 channels:2 chlayout:stereo rate:48000 nb_samples:480 checksum:5605B04E
[Parsed_showinfo_2 @ 0x1] [info]  color_space:bt709plane_checksums: [  color_primaries:unknown color_trc:arib-std-b675605B04E ]
[Parsed_ashowinfo_1 @ 0x2] [info] n:1 pts:11000 pts_time:0.011 fmt:s16 channels:2 chlayout:stereo rate:48000 nb_samples:48 checksum:5605B04E`,
	} {
		var got []entry
		keep := func(e entry) { got = append(got, e) }
		l := frameLog{picture: keep, sound: keep}
		for line := range strings.SplitSeq(log, "\n") {
			l.read(line)
		}
		format := Format{Size: Size{640, 180}, Pixel: Size{1, 1}, Field: BottomField, Layout: "yuv420p", FullRange: true, Matrix: "bt709", Transfer: "arib-std-b67"}
		if want := []entry{{stamp: time.Millisecond, samples: 480, channels: 2, layout: "stereo"}, {stamp: -40 * time.Millisecond, format: format, key: true}, {stamp: 11 * time.Millisecond, samples: 48, channels: 2, layout: "stereo"}}; !slices.Equal(got, want) {
			t.Errorf("ffmpeg %s: got %+v", version, got)
		}
	}
}

func TestAnOrdinaryCameraNeedsNoConversion(t *testing.T) {
	for _, f := range []Format{
		{Size: Size{1280, 720}},
		{Size: Size{1440, 1080}, Pixel: Size{4, 3}, Matrix: "bt709", Primaries: "bt709", Transfer: "iec61966-2-1"},
		{Size: Size{1920, 540}, Field: TopField},
	} {
		if filters, err := f.colourFilters(); filters != "" || err != nil || f.fit(hd) != hd {
			t.Errorf("%+v gets %q at %v: %v", f, filters, f.fit(hd), err)
		}
	}
}

func TestSoundGoesOnAfterItsDecoderHasEnded(t *testing.T) {
	ts, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i sine=d=1 -f mpegts -")...).Output()
	if err != nil {
		t.Fatal(err)
	}
	d := New(hd, true, slog.Default())
	opened, err := d.opener(t.Context())(tracks.Track{Kind: tracks.Sound, Format: "mpegts", Resume: ts[:3*188]})
	if err != nil {
		t.Fatal(err)
	}
	sound := opened.(*track)
	sound.running.Close()
	sound.started = sound.started.Add(-restartEvery)
	for some := range slices.Chunk(ts, 1000) {
		if _, err := sound.Write(some); err != nil {
			t.Fatal(err)
		}
	}
	if err := sound.Close(); err != nil || len(d.Sound) < 30 {
		t.Errorf("%d frames of about 39: %v", len(d.Sound), err)
	}
}

// The picture is noise, within the range of colours that a camera sees, so that few look-ups share a cache line.
func BenchmarkToneMappingAnHDPicture(b *testing.B) {
	noise, c := make([]byte, hd.Bytes()), Converter{Size: hd}
	defer c.Close()
	for i := range noise {
		noise[i] = byte(96 + rand.IntN(64))
	}
	picture := Frame{Format: Format{Size: hd, Transfer: "arib-std-b67"}, Bytes: slices.Clone(noise)}
	convert := func() {
		copy(picture.Bytes, noise)
		if err := c.Convert(b.Context(), picture); err != nil {
			b.Fatal(err)
		}
	}
	began := time.Now()
	convert()
	first := time.Since(began)
	for b.Loop() {
		convert()
	}
	b.ReportMetric(first.Seconds(), "s/first")
}

func TestOnlyAACThatListsOneSingleChannelBesideAPairInFrontHasACentre(t *testing.T) {
	for front, want := range map[string]bool{"01": true, "10": true, "011": true, "111": false, "000000": false, "100": false, "0": false} {
		text := fmt.Sprintf("0001000110000000%010b%04b%020b", 0, len(front), 0)
		for _, isPair := range front {
			text += string(isPair) + "0000"
		}
		var config []byte
		for eight := range slices.Chunk([]byte(text+"0000000"), 8) {
			value, _ := strconv.ParseUint(string(eight), 2, 8)
			config = append(config, byte(value))
		}
		if configHasCentre(config) != want {
			t.Errorf("with the pairs %s, want %v", front, want)
		}
	}
}

func TestOnlyTheChosenTracksConfigInAnSDPGivesItACentre(t *testing.T) {
	type described [2]string // its rtpmap and its fmtp
	var (
		surround = described{"mpeg4-generic/48000/6", "mode=AAC-hbr;config=118004C844002000C400"}
		pairs    = described{"mpeg4-generic/48000/6", "mode=AAC-hbr;config=118004CC000021194000"}
		short    = described{"mpeg4-generic/48000/6", "mode=AAC-hbr;config=11"}
		latm     = described{"MP4A-LATM/48000/6", "cpresent=0; config=40002300099088004001880"}
		pcm      = described{"L24/48000/6"}
	)
	for _, c := range []struct {
		sounds []described
		track  int
		want   bool
	}{
		{[]described{surround}, 0, true}, {[]described{latm}, 1, true}, {[]described{pairs, surround}, 2, true},
		{[]described{pairs, surround}, 0, false}, {[]described{surround, pairs}, 2, false}, {[]described{pcm, surround}, 1, false},
		{[]described{surround}, 2, false}, {[]described{short}, 1, false}, {nil, 0, false},
	} {
		var centre bool
		receiver := tracks.Splitter{Sound: c.track, Open: func(opened tracks.Track) (io.WriteCloser, error) {
			centre = opened.Codec == "AAC" && configHasCentre(opened.Config)
			return Skip(opened)
		}}.Receiver()
		var session depacket.Session
		session.Add("video", 96, "H264/90000", "")
		for _, sound := range c.sounds {
			if err := receiver.Take(tracks.Packet{Track: &session.Add("audio", 97, sound[0], sound[1]).Described}); err != nil {
				t.Fatal(err)
			}
		}
		if centre != c.want {
			t.Errorf("of track %d in %q, want %v", c.track, c.sounds, c.want)
		}
	}
}
