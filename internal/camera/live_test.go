package camera

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// The tests in this file have a real ffmpeg stand in for a camera, over each protocol.

const testKey = "the-key-of-the-cameras"

func testKeys() []string { return []string{testKey} }

// logbook keeps what is logged.
type logbook struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *logbook) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *logbook) wantSaid(t *testing.T, words string) {
	t.Helper()
	rig.Eventually(t, func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !strings.Contains(l.text.String(), words) {
			return fmt.Errorf("the log does not say %q: %s", words, &l.text)
		}
		return nil
	})
}

// film runs a camera's command, again whenever it ends, until one take of a source has lasted for so many seconds. PORT and KEY are filled in.
func film(t *testing.T, source, camera string, seconds int) (<-chan movie, *logbook) {
	_, port, err := net.SplitHostPort(freeport.Address(t))
	rig.Must(t, err)
	fill := strings.NewReplacer("PORT", port, "KEY", testKey).Replace
	book, filmed := new(logbook), make(chan movie, 1)
	log := slog.New(slog.NewTextHandler(book, nil))
	take, err := open(t.Context(), fill(source), oneRung, frameRate, testKeys, log)
	rig.Must(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	again := func(try func(context.Context) (done bool)) {
		running.Go(func() {
			for !try(t.Context()) && sleep.For(t.Context(), restartPause) {
				continue
			}
		})
	}
	again(func(ctx context.Context) bool {
		said, err := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-nostdin -v error "+fill(camera))...).CombinedOutput()
		log.Info("the camera ended", "error", err, "said", said)
		return false
	})
	again(func(ctx context.Context) bool {
		var m movie
		err := take(ctx, func(in input) error {
			return transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: log}.run(ctx, in, m.record(seconds))
		})
		if log.Info("a take ended", "why", err); errors.Is(err, errEnough) {
			filmed <- m
		}
		return errors.Is(err, errEnough)
	})
	return filmed, book
}

// The camera paces itself by its true time, and its stamps jump after that.
func TestALiveSourceKeepsItsPaceAndItsSoundOverAJump(t *testing.T) {
	const camera = flashes + beeps + "-t 80 -vf realtime,setpts='PTS+60/TB*gte(T,2)' -af asetpts='PTS+60/TB*gte(T,2)' -fps_mode passthrough" +
		x264 + "-tune zerolatency -pix_fmt yuv420p -c:a aac "
	for name, c := range map[string]struct{ source, output string }{
		"SRT pushed":    {"srt://0.0.0.0:PORT", "-f mpegts srt://127.0.0.1:PORT?passphrase=KEY"},
		"SRT over IPv6": {"srt://0.0.0.0:PORT", "-f mpegts srt://[::1]:PORT?passphrase=KEY"},
		"SRT pulled":    {"srt://127.0.0.1:PORT", "-f mpegts srt://127.0.0.1:PORT?mode=listener"},
		"RTMP pushed":   {"rtmp://0.0.0.0:PORT", "-f flv rtmp://127.0.0.1:PORT/live/KEY"},
		"RTMP pulled":   {"rtmp://127.0.0.1:PORT/live/main", "-f flv -listen 1 rtmp://127.0.0.1:PORT/live/main"},
		"RTSP pushed":   {"rtsp://0.0.0.0:PORT", "-f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY"},
		"HTTP pulled":   {"http://127.0.0.1:PORT/main.ts", "-f mpegts -listen 1 http://127.0.0.1:PORT/main.ts"},
		"NUT over SRT":  {"srt://127.0.0.1:PORT", "-f nut srt://127.0.0.1:PORT?mode=listener"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if strings.Contains(c.output, "[::1]") {
				probe, err := net.ListenPacket("udp6", "[::1]:0")
				if err != nil {
					t.Skip("this machine has no IPv6:", err)
				}
				rig.Must(t, probe.Close())
			}
			filmed, book := film(t, c.source, camera+c.output, 4)
			select {
			case m := <-filmed:
				m.wantInStep(t, 4, 0)
			case <-time.After(time.Minute):
				book.wantSaid(t, errEnough.Error())
			}
		})
	}
}

// enhanced relabels an FLV file's pictures as a codec of Enhanced RTMP.
func enhanced(t *testing.T, name, fourCC string) string {
	flv, err := os.ReadFile(name)
	rig.Must(t, err)
	for tag := flv[13:]; len(tag) > 0; tag = tag[15+binary.BigEndian.Uint32(tag)&0xffffff:] {
		if tag[0] == 9 {
			copy(tag[11:], "\x91"+fourCC)
		}
	}
	rig.Must(t, os.WriteFile(name, flv, 0o600))
	return name
}

func TestTheLogSaysWhyACameraIsTurnedAway(t *testing.T) {
	const (
		srt, rtmp = "srt://0.0.0.0:PORT", "rtmp://0.0.0.0:PORT"
		camera    = "-re" + flashes + beeps + "-t 5" + x264
		toRTMP    = " rtmp://127.0.0.1:PORT/live/KEY"
	)
	for words, c := range map[string]struct{ source, camera string }{
		"passphrase is not the camera's key": {srt, camera + "-f mpegts srt://127.0.0.1:PORT?passphrase=another-passphrase"},
		"transtype=file":                     {srt, camera + "-f mpegts srt://127.0.0.1:PORT?transtype=file&passphrase=KEY"},
		"no SRT passphrase":                  {srt, camera + "-f mpegts srt://127.0.0.1:PORT"},
		"AV1":                                {rtmp, "-f data -i " + enhanced(t, fileOf(t, "flv", flashes+"-t 5"+x264), "av01") + " -map 0 -c copy -f data" + toRTMP},
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			_, book := film(t, c.source, c.camera, 4)
			book.wantSaid(t, words)
		})
	}
}

// A source has startTime for its first picture from when it is given to be read.
func TestAnSRTCamerasTimeBeginsWhenItCalls(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	source := "srt://" + strings.Replace(freeport.Address(t), "127.0.0.1", "0.0.0.0", 1)
	take, err := open(ctx, source, oneRung, frameRate, testKeys, slog.Default())
	rig.Must(t, err)
	if err := take(ctx, func(input) error { return errors.New("it is read, though nobody has called") }); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

func TestAnRTSPCameraMaySendItsFirstPictureLongAfterItsSound(t *testing.T) {
	filmed, _ := film(t, "rtsp://0.0.0.0:PORT", "-re"+flashes+"-re"+beeps+"-t 80"+x264+"-tune zerolatency -c:a aac -bsf:v noise=drop='lt(n,120)'"+
		" -max_interleave_delta 1 -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY", 2)
	select {
	case m := <-filmed:
		if seen, heard := m.flashesAndBeeps(t); len(seen) == 0 || len(heard) == 0 || math.Abs(seen[0]-heard[0]) > 0.045 {
			t.Errorf("flashes at %.3f, and beeps at %.3f", seen, heard)
		}
	case <-time.After(time.Minute):
		t.Error("it is never taken")
	}
}

func TestAnyAACAndTheOlderCodecsPlayByRTMP(t *testing.T) {
	for _, codec := range []string{
		"-af aformat=channel_layouts=5.1(side)", "-af aformat=channel_layouts=quad", "-profile:a aac_main", "-c:v flv", "-c:a nellymoser -ar 44100",
	} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			filmed, book := film(t, "rtmp://0.0.0.0:PORT",
				flashes+beeps+"-t 80 -vf realtime"+x264+"-tune zerolatency -c:a aac "+codec+" -f flv rtmp://127.0.0.1:PORT/live/KEY", 4)
			select {
			case m := <-filmed:
				m.wantInStep(t, 4, 0)
			case <-time.After(time.Minute):
				book.wantSaid(t, errEnough.Error())
			}
		})
	}
}

// The camera stops sending after 8 s, and stays connected. So a longer probe would never end.
func TestAnRTSPCameraWithAMuteTrackIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	filmed, _ := film(t, "rtsp://0.0.0.0:PORT", flashes+beeps+"-t 80 -vf realtime"+x264+"-tune zerolatency -c:a mp2 -bsf:a noise=drop=1 -bsf:v noise=drop='gt(n,240)'"+
		" -max_interleave_delta 1 -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY", 2)
	select {
	case <-filmed:
	case <-time.After(time.Minute):
		t.Error("it is never taken")
	}
}
