package camera

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/cmplx"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// chord is an input with a channel for each of some tones, in hundreds of hertz.
func chord(pitches ...int) string {
	var channels []string
	for _, pitch := range pitches {
		channels = append(channels, fmt.Sprintf("0.3*sin(2*PI*%d00*t)", pitch))
	}
	return " -f lavfi -i aevalsrc=" + strings.Join(channels, "|") + ":s=48000 "
}

// threePairs has AAC describe its channels by a PCE.
const threePairs = " -af channelmap=channel_layout=6.0(front)"

// upTo gives the tones of so many channels: 3, 4 and so on.
func upTo(channels int) (pitches []int) {
	for i := range channels {
		pitches = append(pitches, 3+i)
	}
	return pitches
}

// tonesAt gives those that are over -40 dB on the left and on the right, in the tenth of a second from some instant.
func (m movie) tonesAt(t *testing.T, second float64) string {
	const rate, samples = 8000, 800
	sound := ff(t, m, fmt.Sprint("-i - -ss ", second, " -ar ", rate, " -f s16le -"))
	var heard [2][]int
	for side := range heard {
		for pitch := 1; pitch < 20; pitch++ {
			var sum complex128
			for i := range samples {
				sum += cmplx.Rect(float64(int16(binary.LittleEndian.Uint16(sound[4*i+2*side:]))), 2*math.Pi*float64(100*pitch*i)/rate)
			}
			if cmplx.Abs(sum)/(samples/2) > math.MaxInt16/100 {
				heard[side] = append(heard[side], pitch)
			}
		}
	}
	return fmt.Sprint(heard[0], heard[1])
}

func heardWith(t *testing.T, file string, choice decode.Choice) (m movie, book *logbook) {
	book, coder := new(logbook), toldCoder(decode.Told{})
	coder.log, coder.sound, coder.frames = slog.New(slog.NewTextHandler(book, nil)), choice, 9*frameRate
	if err := coder.run(t.Context(), onceInput(file), m.record(2)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	return m, book
}

func TestOfUnorderedChannelsOnlyTheFirstTwoAreHeard(t *testing.T) {
	const smpte302 = "s302m -strict -2"
	for _, c := range []struct {
		suffix, codec string
		counts        []int
	}{
		{"ts", smpte302, []int{4, 6, 8}}, {"nut", "pcm_s16le", []int{6}},
		{"mkv", "pcm_s16le", []int{3, 4, 6, 8, 16}}, {"ts", "aac" + threePairs, []int{6}}, {"flv", "aac" + threePairs, []int{6}},
		{"mkv", "libopus -mapping_family 255", []int{6}}, {"mov", "pcm_s24le", []int{4}}, {"avi", "pcm_s16le", []int{4}}, {"mp4", "aac", []int{4}},
		{"vob", "pcm_s16be", []int{6}}, {"mxf", "pcm_s24le -r 25 -c:v mpeg2video", []int{6, 8}},
	} {
		for _, count := range c.counts {
			t.Run(fmt.Sprint(c.suffix, " ", c.codec, " ", count), func(t *testing.T) {
				t.Parallel()
				m, book := heardWith(t, fileOf(t, c.suffix, flashes+chord(upTo(count)...)+x264+"-t 2 -c:a "+c.codec), decode.Choice{})
				if book.wantSaid(t, "sound_channels picks others"); m.tonesAt(t, 1) != "[3] [4]" {
					t.Errorf("fans hear %s", m.tonesAt(t, 1))
				}
			})
		}
	}
}

func TestSMPTE302MInAPlaylistKeepsItsTalkbackToo(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "m3u8", flashes+chord(upTo(6)...)+x264+"-t 2 -c:a s302m -strict -2 -hls_playlist_type vod")
	if m, _ := heardWith(t, file, decode.Choice{}); m.tonesAt(t, 1) != "[3] [4]" {
		t.Errorf("fans hear %s", m.tonesAt(t, 1))
	}
}

func TestPCMByRTSPKeepsItsTalkbackToo(t *testing.T) {
	t.Parallel()
	filmed, book := film(t, "rtsp://0.0.0.0:PORT", flashes+chord(upTo(6)...)+"-t 80 -vf realtime"+x264+
		"-tune zerolatency -c:a pcm_s24be -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY", 2)
	select {
	case m := <-filmed:
		if got := m.tonesAt(t, 1.5); got != "[3] [4]" {
			t.Errorf("fans hear %s", got)
		}
	case <-time.After(time.Minute):
		book.wantSaid(t, errEnough.Error())
	}
}

// listings has the two kinds of six channels that AAC describes by a PCE, by what fans should hear of each.
var listings = map[string]string{"[3 5 7] [4 5 8]": " -af channelmap=channel_layout=5.1(side)", "[3] [4]": threePairs}

func wantFilmedTones(t *testing.T, source, output, want string) {
	t.Helper()
	filmed, book := film(t, source, flashes+chord(upTo(6)...)+"-t 80 -vf realtime"+x264+"-tune zerolatency -c:a aac"+listings[want]+output, 2)
	select {
	case m := <-filmed:
		if got := m.tonesAt(t, 1.5); got != want {
			t.Errorf("fans hear %s", got)
		}
	case <-time.After(time.Minute):
		book.wantSaid(t, errEnough.Error())
	}
}

func TestAACThatListsItsCentreKeepsItByRTSP(t *testing.T) {
	for want := range listings {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			wantFilmedTones(t, "rtsp://0.0.0.0:PORT", " -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY", want)
		})
	}
}

// ffmpeg lists the channels only in the first frame, so the camera ends and starts again until the encoder has heard that.
func TestAACThatListsItsCentreKeepsItInMPEGTSByRTP(t *testing.T) {
	if knownbug.MayFail(t, "N-camera-10", "fans hear") { // a newer ffmpeg than 5.1 may name the layout itself
		return
	}
	wantFilmedTones(t, "rtp://127.0.0.1:PORT", " -t 8 -f rtp_mpegts -rtp_muxer_options rtpflags=skip_rtcp rtp://127.0.0.1:PORT", "[3 5 7] [4 5 8]")
}

func TestAACThatListsItsCentreKeepsItInMPEGTSByRTSP(t *testing.T) {
	for want := range listings {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			pull, push := serveMPEGTSByRTSP(t)
			wantFilmedTones(t, pull, " -f mpegts "+push, want)
		})
	}
}

func TestAACThatListsItsCentreKeepsItInALivePlaylist(t *testing.T) {
	for name, output := range map[string]string{
		"ts.m3u8":   " -f segment -segment_time 1 -segment_list_flags live -segment_list FILE FILE%d.ts", // which lists them in each segment
		"fmp4.m3u8": " -hls_time 1 -hls_segment_type fmp4 FILE",
		"dash.mpd":  " -seg_duration 1 FILE",
	} {
		for want := range listings {
			t.Run(name+want, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				server := httptest.NewServer(http.FileServer(http.Dir(dir)))
				t.Cleanup(server.Close)
				wantFilmedTones(t, server.URL+"/"+name, " -force_key_frames expr:gte(t,n_forced)"+strings.ReplaceAll(output, "FILE", filepath.Join(dir, name)), want)
			})
		}
	}
}

func TestStatedSurroundSoundKeepsItsCentre(t *testing.T) {
	const listed = "aac -af channelmap=channel_layout=5.1(side)"
	for name, codec := range map[string]string{
		"ts": "ac3", "mp4": "aac", "mov": "pcm_s24le", "mkv": "flac",
		"pce.ts": listed, "pce.flv": listed, "pce.mp4": listed, "pce.mkv": listed,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, _, err := published(t, fileOf(t, name, flashes+chord(upTo(6)...)+x264+"-t 2 -c:a "+codec))
			if rig.Must(t, err); m.tonesAt(t, 1) != "[3 5 7] [4 5 8]" {
				t.Errorf("fans hear %s", m.tonesAt(t, 1))
			}
		})
	}
}

func TestTheRarerLayoutsOfSurroundSoundKeepTheirCentre(t *testing.T) {
	for layout, c := range map[string]struct {
		channels int
		want     string
	}{"4.1": {5, "[3 5 7] [4 5 7]"}, "hexagonal": {6, "[3 5 6 8] [4 5 7 8]"}, "7.0(front)": {7, "[3 5 6 8] [4 5 7 9]"}, "octagonal": {8, "[3 5 6 8 9] [4 5 7 8 10]"}} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, "avi", flashes+chord(upTo(c.channels)...)+x264+"-t 2 -c:a pcm_s16le -af channelmap=channel_layout="+layout)
			if m, _ := heardWith(t, file, decode.Choice{}); m.tonesAt(t, 1) != c.want {
				t.Errorf("fans hear %s", m.tonesAt(t, 1))
			}
		})
	}
}

func TestFourPairsKeepTheirTalkbackWhateverTheyAreLabelled(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "avi", flashes+chord(upTo(8)...)+x264+"-t 2 -c:a pcm_s16le -af channelmap=channel_layout=FL+FR+BL+BR+FLC+FRC+SL+SR")
	for want, channels := range map[string][]int{"[3] [4]": nil, "[7] [8]": {5, 6}, "[3 5 7] [4 5 8]": {1, 2, 3, 4, 5, 6}} {
		if m, _ := heardWith(t, file, decode.Choice{Channels: channels}); m.tonesAt(t, 1) != want {
			t.Errorf("of the channels %v, fans hear %s", channels, m.tonesAt(t, 1))
		}
	}
}

func TestSixNamedChannelsAreMixedDown(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "ts", flashes+chord(upTo(8)...)+x264+"-t 2 -c:a s302m -strict -2")
	if m, _ := heardWith(t, file, decode.Choice{Channels: []int{3, 4, 5, 6, 7, 8}}); m.tonesAt(t, 1) != "[5 7 9] [6 7 10]" {
		t.Errorf("fans hear %s", m.tonesAt(t, 1))
	}
}

func TestTalkbackThatIsAddedMidwayIsNotHeard(t *testing.T) {
	t.Parallel()
	const piece = x264 + "-t 2 -c:a aac "
	m := movieOf(t, fileOf(t, "ts", flashes+chord(3, 4)+piece, flashes+chord(upTo(6)...)+piece+threePairs+" -output_ts_offset 2.021"), 4)
	if got := m.tonesAt(t, 3); got != "[3] [4]" {
		t.Errorf("fans hear %s", got)
	}
}

func TestMonoTracksAreTheChannelsOfOne(t *testing.T) {
	const tracks = "-map 0 -map 1 -map 2 -map 3 -map 4 -t 2 -r 25 -c:v mpeg2video -c:a "
	for _, c := range []struct {
		suffix, args string
		decode.Choice
		want, said string
	}{
		{suffix: "mxf", args: "pcm_s24le", want: "[3] [4]", said: "left and right"},
		{suffix: "mov", args: "pcm_s24le", Choice: decode.Choice{Track: 1}, want: "[3] [4]"},
		{suffix: "mov", args: "pcm_s16le -filter:a:0 pan=FL|c0=c0 -filter:a:1 pan=FR|c0=c0,atrim=end=1.5", want: "[3] [4]"},
		{suffix: "mxf", args: "pcm_s24le", Choice: decode.Choice{Channels: []int{4, 3}}, want: "[6] [5]"},
		{suffix: "mxf", args: "pcm_s24le", Choice: decode.Choice{Channels: []int{1}}, want: "[3] [3]"},
		{suffix: "mxf", args: "pcm_s24le", Choice: decode.Choice{Track: 2}, want: "[4] [4]"},
		{suffix: "mov", args: "pcm_s24le -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra", want: "[3] [3]", said: "sound_channels 1,2"},
		{suffix: "mp4", args: "aac", want: "[3] [3]", said: "sound_channels 1,2"},
		{suffix: "mp4", args: "aac", Choice: decode.Choice{Track: 2, Channels: []int{1, 2}}, want: "[4] [5]"},
	} {
		t.Run(fmt.Sprint(c.suffix, " ", c.args, c.Choice), func(t *testing.T) {
			t.Parallel()
			m, book := heardWith(t, fileOf(t, c.suffix, flashes+chord(3)+chord(4)+chord(5)+chord(6)+tracks+c.args), c.Choice)
			if book.wantSaid(t, c.said); m.tonesAt(t, 1) != c.want || m.tonesAt(t, 1.7)[:3] != c.want[:3] {
				t.Errorf("fans hear %s and then %s, want %s", m.tonesAt(t, 1), m.tonesAt(t, 1.7), c.want)
			}
		})
	}
}

func TestAC3ThatIsCarriedAsPCMIsNotHeardAsNoise(t *testing.T) {
	bursts := fileOf(t, "spdif", chord(3, 4)+"-t 3 -c:a ac3")
	for suffix, codec := range map[string]string{"ts": "s302m -strict -2", "mov": "pcm_s24le"} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, suffix, flashes+"-f s16le -ar 48000 -ac 2 -i "+bursts+x264+"-t 2 -c:a "+codec)
			m, book := heardWith(t, file, decode.Choice{})
			if book.wantSaid(t, "carried as PCM"); slices.ContainsFunc(ff(t, m, "-i - -f u8 -"), func(level byte) bool { return level < 127 || level > 128 }) {
				t.Error("fans hear it")
			}
			if _, _, err := published(t, file); !errors.Is(err, decode.ErrBitstream) {
				t.Errorf("it is published: %v", err)
			}
		})
	}
}
