package camera

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// served plays so many seconds of what an ffmpeg writes, from a server that states no length. It tells how long that took.
func served(t *testing.T, path, args string, seconds int) (m movie, live bool, took time.Duration) {
	t.Helper()
	var readers atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if readers.Add(1) > 1 {
			t.Error("it is fetched a second time")
		}
		cmd := exec.CommandContext(r.Context(), "ffmpeg", strings.Fields(args+" -flush_packets 1 -")...)
		cmd.Stdout = flusher{w}
		_ = cmd.Run() // it ends when the reader hangs up
	}))
	defer server.Close()
	in, err := inputOf(server.URL+path, oneRung, frameRate)
	rig.Must(t, err)
	fetch, began := in.decode, time.Now()
	in.decode = func(ctx context.Context, d *decode.Decoder) error {
		defer func() { live = d.Live() }()
		return fetch(ctx, d)
	}
	coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default()}
	if err := coder.run(t.Context(), in, m.record(seconds)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	return m, live, time.Since(began)
}

type flusher struct{ io.Writer }

func (f flusher) Write(b []byte) (int, error) {
	defer f.Writer.(http.Flusher).Flush()
	return f.Writer.Write(b)
}

// gappedCamera sends nothing from 3.4 s to 4.6 s. If that were cut out, the next flash would come early.
const gappedCamera = flashes + beeps + "-vf realtime,select='not(between(t,3.4,4.6))' -af aselect='not(between(t,3.4,4.6))' -fps_mode passthrough" +
	x264 + "-tune zerolatency -c:a aac -f "

func TestALiveCameraByHTTPIsHeldAgainstTheClock(t *testing.T) {
	for path, format := range map[string]string{
		"/live.ts": "mpegts", "/live.flv": "flv", "/live": "nut", "/live.mp4": "mp4 -movflags empty_moov+delay_moov -frag_duration 100000",
	} {
		t.Run(strings.Fields(format)[0], func(t *testing.T) {
			t.Parallel()
			m, _, _ := served(t, path, gappedCamera+format, 8)
			m.wantInStep(t, 8, 0)
		})
	}
}

func TestAJPEGCameraPlaysAtItsOwnSpeed(t *testing.T) {
	for _, rate := range []string{"10", "50"} {
		t.Run(rate, func(t *testing.T) {
			t.Parallel()
			m, _, _ := served(t, "/video.mjpg", flashes+beeps+"-vf fps="+rate+",realtime -threads 1 -pix_fmt yuvj420p -f mpjpeg", 8)
			if seen, _ := m.flashesAndBeeps(t); len(seen) < 3 || len(seen) > 5 {
				t.Errorf("flashes at %.3f", seen)
			}
		})
	}
}

func TestARecordingByHTTPIsPaced(t *testing.T) {
	const recording = flashes + beeps + x264 + "-c:a aac -t 40 -f "
	t.Run("if it states no length", func(t *testing.T) {
		t.Parallel()
		m, _, took := served(t, "/clip", recording+"nut", 20)
		if m.wantInStep(t, 20, 0); took < 19*time.Second-maxStored {
			t.Errorf("20 s took %v", took)
		}
	})
	t.Run("if it comes at five times its speed", func(t *testing.T) {
		t.Parallel()
		m, _, took := served(t, "/clip.ts", recording+"mpegts -vf realtime=speed=5", 20)
		if m.wantInStep(t, 20, 0); took < 19*time.Second-maxStored {
			t.Errorf("20 s took %v", took)
		}
	})
	t.Run("if it is in fragments", func(t *testing.T) {
		t.Parallel()
		m, _, took := served(t, "/clip.mp4", recording+"mp4"+fragments+"+delay_moov", 20)
		if m.wantInStep(t, 20, 0); took < 19*time.Second-maxStored {
			t.Errorf("20 s took %v", took)
		}
	})
	t.Run("from its start if it states one", func(t *testing.T) {
		t.Parallel()
		if _, live, took := served(t, "/clip", recording+"matroska", 4); live || took < 3*time.Second {
			t.Errorf("4 s took %v, and live is %v", took, live)
		}
	})
}

func TestALightRecordingOnASlowWireStaysInStep(t *testing.T) {
	clip := ff(t, nil, flashes+beeps+x264+"-s 64x36 -c:a mp2 -t 150 -f mpegts -")
	for _, length := range []string{"", strconv.Itoa(len(clip))} {
		t.Run("length "+length, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if length != "" {
					w.Header().Set("Content-Length", length)
				}
				for some := range slices.Chunk(clip, len(clip)/12) {
					_, _ = flusher{w}.Write(some)
					time.Sleep(time.Second / 8)
				}
			}))
			defer server.Close()
			var m movie
			coder, began := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default()}, time.Now()
			if err := coder.run(t.Context(), httpInput(server.URL), m.record(14)); !errors.Is(err, errEnough) {
				t.Fatalf("the source ended early: %v", err)
			}
			if m.wantInStep(t, 14, 0); length != "" && time.Since(began) < 13*time.Second {
				t.Errorf("14 s took %v", time.Since(began))
			}
		})
	}
}

func TestAnUntaggedCameraIsFetchedOnlyOnce(t *testing.T) {
	t.Parallel()
	m, _, _ := served(t, "/live.webm", flashes+beeps+"-vf realtime -c:v libvpx -deadline realtime -f webm -cluster_time_limit 100", 2)
	m.wantInStep(t, 2, 0)
}

func TestACameraInFragmentedMP4IsTakenForLive(t *testing.T) {
	t.Parallel()
	if _, live, _ := served(t, "/live.mp4", flashes+beeps+"-vf realtime"+x264+fragments+" -f mp4", 2); !live {
		t.Error("it is taken for a recording")
	}
}

func TestAnMP4ThatStatesItsLengthOrItsSizeIsNeverLive(t *testing.T) {
	for flags, sized := range map[string]bool{" -movflags faststart": false, fragments: true} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			clip, err := os.ReadFile(fileOf(t, "mp4", flashes+beeps+x264+"-bf 3 -t 4"+flags))
			rig.Must(t, err)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if sized {
					w.Header().Set("Content-Length", strconv.Itoa(len(clip)))
				}
				_, _ = flusher{w}.Write(clip)
			}))
			defer server.Close()
			in, err := inputOf(server.URL, oneRung, frameRate)
			rig.Must(t, err)
			coder, began := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default()}, time.Now()
			if err := coder.run(t.Context(), in, new(movie).record(4)); !errors.Is(err, errEnough) || time.Since(began) < 3900*time.Millisecond {
				t.Errorf("4 s took %v: %v", time.Since(began), err)
			}
		})
	}
}

func TestAGapInALivePlaylistTakesItsTime(t *testing.T) {
	playlist := filepath.Join(t.TempDir(), "live.m3u8")
	camera := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(gappedCamera+"hls -hls_time 2 -hls_list_size 0 "+playlist)...)
	rig.Must(t, camera.Start())
	t.Cleanup(func() { _ = camera.Wait() }) // it is killed
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, err := os.Stat(playlist); err != nil && r.Context().Err() == nil; _, err = os.Stat(playlist) {
			time.Sleep(time.Second / 10)
		}
		http.FileServer(http.Dir(filepath.Dir(playlist))).ServeHTTP(w, r)
	}))
	defer server.Close()
	in, err := inputOf(server.URL+"/live.m3u8", oneRung, frameRate)
	rig.Must(t, err)
	var m movie
	coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default()}
	if err := coder.run(t.Context(), in, m.record(8)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	m.wantInStep(t, 8, 0)
}

func TestALongFragmentAfterAGapKeepsItsSound(t *testing.T) {
	camera := strings.ReplaceAll(gappedCamera, "3.4,4.6", "8.01,10.9")
	m, _, _ := served(t, "/live.mp4", camera+"mp4 -movflags empty_moov+delay_moov -frag_duration 2000000", 14)
	if seen, heard := m.flashesAndBeeps(t); len(heard) < len(seen) {
		t.Errorf("flashes at %.3f, and beeps at %.3f", seen, heard)
	}
}

func httpInput(source string) input {
	in, _ := inputOf(source, oneRung, frameRate) // it is a test server's
	return in
}
