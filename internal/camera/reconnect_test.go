package camera

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// The feed is withdrawn after 20 s. A second later the source connects again, and begins with so much in store.
func TestARelaysStoreBringsNoWithdrawnFootageBack(t *testing.T) {
	for _, stored := range []time.Duration{0, 5 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			zero, filmed := time.Now(), [100]time.Duration{}
			s, seqs := withdrawnAt(t, zero.Add(20*time.Second))
			connection := func(from, to time.Duration) {
				defer s.endShort()
				for at := from; at < to; at += media.PartTime {
					time.Sleep(max(media.PartTime/5, time.Until(zero.Add(at+media.PartTime))))
					if s.next.Index() == 0 {
						filmed[s.next.Seq()] = at
					}
					_ = s.sendLive(onePart(), time.Now()) // which is well-formed
				}
			}
			connection(0, 20400*time.Millisecond)
			time.Sleep(time.Second)
			connection(21400*time.Millisecond-stored, 40*time.Second)
			s.stop()
			if first := filmed[(*seqs)[0]]; first < 20*time.Second || first > 29*time.Second {
				t.Errorf("with %v in store, the new take begins at %v", stored, first)
			}
		})
	}
}

func TestANewConnectionShowsNoPictureAgain(t *testing.T) {
	coder := transcoder{fps: frameRate, ladder: oneRung, log: slog.Default(), repeats: new(repeats)}
	format := decode.Format{Size: topSize(oneRung), Layout: "yuv420p", Matrix: "bt709"}
	for _, c := range []struct {
		what                   string
		from, to, speed, first int
	}{
		{"the camera", 0, 150, 1, 0}, {"a store that goes further", 60, 200, 10, 150}, {"a dead camera's store", 60, 200, 10, 200},
		{"a test card that begins anew", 0, 100, 1, 31},
	} {
		var shown []byte
		f := coder.newFeeder(input{live: true}, io.Discard, time.NewTimer(startTime))
		for i := range c.to - c.from {
			stamp := coder.timeOf(i)
			rig.Must(t, f.see(t.Context(), decode.Frame{
				Stamp: stamp, Arrived: seqZero.Add(stamp / time.Duration(c.speed)), Format: format, Bytes: bytes.Repeat([]byte{byte(c.from + i)}, format.Bytes()),
			}))
			if f.out.frames > len(shown) {
				shown = append(shown, f.shown.Bytes[0])
			}
		}
		if len(shown) != c.to-c.first || len(shown) > 0 && int(shown[0]) != c.first {
			t.Errorf("of %s it shows %v", c.what, shown)
		}
	}
}

func TestASourceThatHangsBeforeItsFirstPictureIsDropped(t *testing.T) {
	t.Parallel()
	ended := make(chan error)
	sources := map[string]string{
		"http://HOST/mute": "", "http://HOST/live": "HTTP/1.0 200 OK\r\n\r\n", "rtsp://HOST/live": "", "tcp://HOST": "G",
		"rtsp://0.0.0.0:PORT": "OPTIONS rtsp://hall/" + testKey + " RTSP/1.0\r\nCSeq: 1\r\n\r\n",
	}
	for source, words := range sources {
		address := freeport.Address(t)
		source = strings.NewReplacer("HOST", address, "PORT", address[strings.Index(address, ":")+1:]).Replace(source)
		take, err := open(t.Context(), source, oneRung, frameRate, testKeys, slog.Default())
		rig.Must(t, err)
		connect := func() (net.Conn, error) { return net.Dial("tcp", address) }
		if !strings.Contains(source, "0.0.0.0") {
			server, err := net.Listen("tcp", address)
			rig.Must(t, err)
			defer server.Close()
			connect = server.Accept
		}
		go func() {
			if camera, err := connect(); err == nil {
				defer camera.Close()
				if strings.HasPrefix(source, "http") {
					_, _ = camera.Read(make([]byte, 1))
				}
				_, _ = io.WriteString(camera, words)
				<-t.Context().Done()
			}
		}()
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), startTime/2)
			defer cancel()
			coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default()}
			ended <- fmt.Errorf("%s: %w", source, errors.Join(take(ctx, func(in input) error { return coder.run(ctx, in, new(movie).record(1)) }), ctx.Err()))
		}()
	}
	for range sources {
		if err := <-ended; !errors.Is(err, stall.Err) || errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	}
}

func TestTracksAreFollowedWhateverAURLEndsIn(t *testing.T) {
	t.Parallel()
	const piece = flashes + beeps + x264 + "-c:a aac -f mpegts "
	file := fileOf(t, "ts", piece+"-t 8 -an", piece+"-t 6 -output_ts_offset 8 -tables_version 1")
	m, _, _ := served(t, "/stream", "-f data -i "+file+" -map 0 -c copy -f data", 10)
	m.wantInStep(t, 10, 4)
}

func TestBareVideoByHTTPPlaysAtItsOwnSpeed(t *testing.T) {
	t.Parallel()
	m, _, _ := served(t, "/video", flashes+"-vf fps=10,realtime -threads 1 -pix_fmt yuvj420p -f mjpeg", 8)
	if seen, _ := m.flashesAndBeeps(t); len(seen) > 7 {
		t.Errorf("flashes at %.3f", seen)
	}
}

func TestFootageThatItsSourceCannotDateIsDoubted(t *testing.T) {
	s := newSender()
	for at := range media.PositionOf(8, 0) {
		s.audit.unsure = at.Seq() == 6
		rig.Must(t, s.send(onePart(), seqZero.Add(media.Position(0).Until(at+1))))
	}
	if got := s.feed.Doubts.Stretches; !slices.Equal(got, []media.Stretch{{From: media.PositionOf(6, 0), To: media.PositionOf(7, 0)}}) {
		t.Errorf("it doubts %v", got)
	}
}

func TestALongFirstFragmentKeepsItsSound(t *testing.T) {
	t.Parallel()
	m, _, _ := served(t, "/live.mp4", flashes+beeps+"-vf realtime"+x264+"-c:a aac -f mp4 -movflags empty_moov+delay_moov -frag_duration 4000000", 6)
	m.wantInStep(t, 6, 0)
}

// Its sound begins at once, and its pictures after 2 s.
func TestAnRTSPCamerasFirstPictureIsNotShownBeforeItsTime(t *testing.T) {
	t.Parallel()
	filmed, book := film(t, "rtsp://0.0.0.0:PORT", "-itsoffset 2"+flashes+beeps+"-t 80 -vf realtime -fps_mode passthrough"+x264+
		"-tune zerolatency -c:a aac -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY", 2)
	select {
	case m := <-filmed:
		m.wantInStep(t, 2, 0)
	case <-time.After(time.Minute):
		book.wantSaid(t, errEnough.Error())
	}
}
