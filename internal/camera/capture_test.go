package camera

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// Each camera here has a key frame every 2 s from when it begins to film, and is about 1.3 s late from its first picture on.
const (
	alwaysLate = 1300 * time.Millisecond
	timedMovie = flashes + beeps + "-t 40 -c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -c:a aac "
)

// A timedCamera gives its source, and what starts it once the encoder runs. That tells when its first picture was filmed.
type timedCamera func(t *testing.T) (source string, start func() time.Time)

//suite:test cores=4 takes=40s
func TestALateCameraIsTimedByWhatItStates(t *testing.T) {
	t.Parallel()
	for name, camera := range map[string]timedCamera{
		"SEI by RTMP":                 pushesSEI("rtmp://0.0.0.0:PORT", "-f flv rtmp://127.0.0.1:PORT/live/KEY", 0),
		"SEI by SRT":                  pushesSEI("srt://0.0.0.0:PORT", "-f mpegts srt://127.0.0.1:PORT?passphrase=KEY", 0),
		"reports of one pushed track": pushesReports("-an"),
		"reports of pushed tracks":    pushesReports(""),
		"reports after RTP-Info":      servesReports,
		"PROGRAM-DATE-TIME":           servesPlaylist("m3u8"),
		"prft":                        servesPlaylist("mpd"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got, replay, began := timeCamera(t, venue.Feed{}, camera)
			for _, d := range got.Dates {
				if off := d.Filmed.Sub(media.InstantOf(began)); !d.Stated || (off-off.Round(2*time.Second)).Abs() > 50*time.Millisecond || off < -time.Second {
					t.Errorf("it began at %d, and has the capture times %+v", began.UnixMilli(), got.Dates)
				}
			}
			if got.CaptureTimes != ingest.TimesStated || replay.ByArrival != nil {
				t.Errorf("its capture times are called %q, and its replay is %+v", got.CaptureTimes, replay)
			}
		})
	}
}

//suite:test takes=20s
func TestACameraWhoseTimesAreNotBelievedIsSaidToBeTimedByArrival(t *testing.T) {
	t.Parallel()
	for wrongBy, feed := range map[time.Duration]venue.Feed{time.Minute: {}, -time.Minute: {}, 0: {CaptureTime: venue.ByArrival}} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			t.Parallel()
			got, replay, began := timeCamera(t, feed, pushesSEI("rtmp://0.0.0.0:PORT", "-f flv rtmp://127.0.0.1:PORT/live/KEY", wrongBy))
			if late := got.Dates[0].Filmed.Sub(media.InstantOf(began)); late < alwaysLate-mostError || late > 10*time.Second || got.Dates[0].Stated {
				t.Errorf("it began at %d, and has the capture times %+v", began.UnixMilli(), got.Dates)
			}
			if got.CaptureTimes != ingest.TimesByArrival || !slices.Equal(replay.ByArrival, []string{"main"}) {
				t.Errorf("its capture times are called %q, and its replay is %+v", got.CaptureTimes, replay)
			}
		})
	}
}

// cameraKey stands in for the master key.
func cameraKey() string { return testKey }

// timeCamera runs one until its capture times are final, and cuts its last seconds.
func timeCamera(t *testing.T, feed venue.Feed, camera timedCamera) (got ingest.Camera, _ ingest.Replay, began time.Time) {
	r := rig.New(t, 1, func(v *venue.Venue) { v.Ladder = oneRung })
	r.StartOrigins()
	source, start := camera(t)
	encoder, operator := r.ClientOf(r.Venue, node.EncoderFolder), r.Client(node.OperatorFolder)
	feed.Name, feed.Source, feed.Preset = "main", source, "ultrafast"
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := Run(t.Context(), encoder, r.Venue, feed, cameraKey, new(node.Loop)); err != nil {
			t.Error(err)
		}
	})
	began = start()
	for limit := time.Now().Add(time.Minute); got.FinalAt == 0 || got.End.Seq() <= got.FinalAt; time.Sleep(media.PartTime) {
		if all, _ := operator.Cameras(t.Context()); len(all) > 0 {
			got = all[0]
		}
		if time.Now().After(limit) {
			t.Fatalf("after a minute it is %+v", got)
		}
	}
	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 2})
	rig.Must(t, err)
	t.Logf("its first capture time is %v after it began, and its doubts are %v", got.Dates[0].Filmed.Sub(media.InstantOf(began)), got.Doubts)
	return got, replay, began
}

func runCamera(t *testing.T, movie []byte, output string) {
	camera := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -re -f flv -i - -c copy "+output)...)
	camera.Stdin, camera.Stderr = bytes.NewReader(movie), t.Output()
	rig.Must(t, camera.Start())
	t.Cleanup(func() { _ = camera.Wait() }) // it is killed
}

func timedFLV(t *testing.T, options string) []byte {
	flv, err := os.ReadFile(fileOf(t, "flv", timedMovie+options))
	rig.Must(t, err)
	return flv
}

func withPort(t *testing.T) func(string) string {
	_, port, err := net.SplitHostPort(freeport.Address(t))
	rig.Must(t, err)
	return strings.NewReplacer("PORT", port, "KEY", testKey).Replace
}

// awaitPort leaves an encoder the time to listen.
func awaitPort() (began time.Time) {
	time.Sleep(time.Second)
	return time.Now().Add(-alwaysLate)
}

// pushesSEI has B-frames, and a clock that is wrong by so much.
func pushesSEI(source, output string, wrongBy time.Duration) timedCamera {
	return func(t *testing.T) (string, func() time.Time) {
		fill, flv := withPort(t), timedFLV(t, "-bf 2")
		return fill(source), func() time.Time {
			began := awaitPort()
			runCamera(t, withSEI(flv, began.Add(wrongBy)), fill(output))
			return began
		}
	}
}

// withSEI gives each picture its time as MISB ST 0604 has it.
func withSEI(flv []byte, began time.Time) []byte {
	out, first := slices.Clone(flv[:13]), int64(-1)
	for rest := flv[13:]; len(rest) > 0; {
		size := binary.BigEndian.Uint32(rest) & 0xffffff
		head, body := slices.Clone(rest[:11]), rest[11:11+size]
		if rest = rest[15+size:]; head[0] == 9 && body[1] == 1 {
			shown := int64(binary.BigEndian.Uint32(head[3:])&0xffffff + binary.BigEndian.Uint32(body[1:])&0xffffff)
			if first < 0 {
				first = shown
			}
			at := binary.BigEndian.AppendUint64(nil, uint64(began.UnixMicro()+1000*(shown-first)))
			body = slices.Concat(body[:5], []byte("\x00\x00\x00\x20\x06\x05\x1cMISPmicrosectime\x1f"),
				bytes.Join(slices.Collect(slices.Chunk(at, 2)), []byte{0xff}), []byte{0x80}, body[5:])
			binary.BigEndian.PutUint32(head, 9<<24|uint32(len(body)))
		}
		out = binary.BigEndian.AppendUint32(append(append(out, head...), body...), uint32(11+len(body)))
	}
	return out
}

func reportsFrom(began time.Time) string {
	return fmt.Sprintf(" -start_time_realtime %d -f rtsp -rtsp_transport tcp ", began.UnixMicro())
}

// firstStamp is that of timedFLV's first picture, which waits for the sound's priming.
const firstStamp = 21 * time.Millisecond

func pushesReports(options string) timedCamera {
	return func(t *testing.T) (string, func() time.Time) {
		fill, flv := withPort(t), timedFLV(t, "")
		return fill("rtsp://0.0.0.0:PORT"), func() time.Time {
			began := awaitPort()
			runCamera(t, flv, options+reportsFrom(began)+fill("rtsp://127.0.0.1:PORT/KEY"))
			return began.Add(firstStamp)
		}
	}
}

// servesReports is fetched. Its answer to PLAY has a Range from 7 s, and bases that lie 3 s before its first reports.
func servesReports(t *testing.T) (string, func() time.Time) {
	const atPlay = "Range: npt=7.000-\r\nRTP-Info: url=URL/streamid=0;seq=1;rtptime=1000,url=URL/streamid=1;seq=1;rtptime=1000\r\n"
	pull, push := serveRTSP(t, "rtsp", atPlay, func(to io.Writer, from io.Reader) {
		var shift [2]uint32
		for head := make([]byte, 4); ; {
			_, err := io.ReadFull(from, head)
			packet, track := make([]byte, binary.BigEndian.Uint16(head[2:])), head[1]/2%2
			if _, _ = io.ReadFull(from, packet); err != nil || head[0] != '$' {
				return
			}
			stamp := packet[4+12*(head[1]%2):]
			if shift[track] == 0 {
				shift[track] = 1000 + 3*[]uint32{90_000, 48_000}[track] - binary.BigEndian.Uint32(stamp)
			}
			binary.BigEndian.PutUint32(stamp, binary.BigEndian.Uint32(stamp)+shift[track])
			if _, err := to.Write(append(head[:4:4], packet...)); err != nil {
				return
			}
		}
	})
	flv := timedFLV(t, "")
	return pull, func() time.Time {
		began := awaitPort()
		runCamera(t, flv, reportsFrom(began)+push)
		return began.Add(firstStamp)
	}
}

// servesPlaylist lists each segment late.
func servesPlaylist(kind string) timedCamera {
	return func(t *testing.T) (string, func() time.Time) {
		dir := t.TempDir()
		ff(t, nil, timedMovie+"-an -f dash -seg_duration 2 -init_seg_name init.mp4 -media_seg_name $Number$.m4s "+filepath.Join(dir, "all.mpd"))
		began := time.Now().Add(-8 * time.Second)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			count, number := int((time.Since(began)-alwaysLate)/(2*time.Second)), 0
			switch r.URL.Path {
			case "/live.m3u8":
				fmt.Fprintf(w, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-PROGRAM-DATE-TIME:%s\n", began.Format("2006-01-02T15:04:05.000-0700"))
				for i := range count {
					fmt.Fprintf(w, "#EXTINF:2.000,\n%d.m4s\n", i+1)
				}
			case "/live.mpd":
				fmt.Fprintf(w, `<MPD type="dynamic"><Period><AdaptationSet contentType="video"><Representation id="0"><SegmentTemplate timescale="1000" initialization="init.mp4" `+
					`media="$Number$.m4s"><SegmentTimeline><S t="0" d="2000" r="%d"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period></MPD>`, count-1)
			default:
				if _, err := fmt.Sscanf(r.URL.Path, "/%d.m4s", &number); err == nil && kind == "mpd" {
					const scale, from1900 = 15360, 2_208_988_800
					at := began.Add(time.Duration(number-1) * 2 * time.Second)
					_ = binary.Write(w, binary.BigEndian, []uint32{ // the encoder reports a failure
						32, 'p'<<24 | 'r'<<16 | 'f'<<8 | 't', 1 << 24, 1, uint32(at.Unix() + from1900), uint32(int64(at.Nanosecond()) << 32 / 1e9), 0, uint32(number-1) * 2 * scale,
					})
				}
				file, _ := os.ReadFile(filepath.Join(dir, filepath.Base(r.URL.Path))) // likewise
				_, _ = w.Write(file)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL + "/live." + kind, func() time.Time { return began }
	}
}

// The camera's own clock is right, and it sends each picture as it is filmed.
func TestAPromptCameraIsTimedAlikeByArrivalAndByWhatItStates(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"", venue.ByArrival} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			got, _, began := timeCamera(t, venue.Feed{CaptureTime: how, SourceKind: venue.LiveSource}, servesPromptly)
			if off := got.Dates[0].Filmed.Sub(media.InstantOf(began)); off.Abs() > mostError || got.Dates[0].Stated != (how == "") {
				t.Errorf("it is %v off, with the capture times %+v", off, got.Dates)
			}
		})
	}
}

func servesPromptly(t *testing.T) (string, func() time.Time) {
	flv, called := timedFLV(t, ""), make(chan time.Time, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		select {
		case called <- began.Add(firstStamp):
		default:
		}
		rest := withSEI(flv, began.Add(firstStamp))
		for size := 13; len(rest) > size; size = 15 + int(binary.BigEndian.Uint32(rest)&0xffffff) {
			_, _ = w.Write(rest[:size]) // the encoder reports a failure
			_ = http.NewResponseController(w).Flush()
			rest = rest[size:]
			if !sleep.For(r.Context(), time.Until(began.Add(time.Duration(binary.BigEndian.Uint32(rest[3:])&0xffffff)*time.Millisecond))) {
				return
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, func() time.Time { return <-called }
}

//suite:test takes=15s
func TestACameraThatIsPassedThroughIsTimedAsWell(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		camera timedCamera
		how    string
	}{
		"SEI by SRT":        {camera: pushesSEI("srt://0.0.0.0:PORT", "-f mpegts srt://127.0.0.1:PORT?passphrase=KEY", 0)},
		"reports":           {camera: pushesReports("")},
		"PROGRAM-DATE-TIME": {camera: servesPlaylist("m3u8")},
		"by arrival":        {servesPromptly, venue.ByArrival},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got, _, began := timeCamera(t, venue.Feed{PassthroughKbps: oneRung, CaptureTime: c.how, SourceKind: venue.LiveSource}, c.camera)
			for _, d := range got.Dates {
				if off := d.Filmed.Sub(media.InstantOf(began)); d.Stated != (c.how == "") || (off-off.Round(2*time.Second)).Abs() > mostError || off < -time.Second {
					t.Errorf("it began at %d, and has the capture times %+v", began.UnixMilli(), got.Dates)
				}
			}
		})
	}
}
