package camera

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// goesOnAir tells whether any picture of a camera comes of the source of the feed "north". PORT is filled in.
func goesOnAir(t *testing.T, source, output string) bool {
	_, port, err := net.SplitHostPort(freeport.Address(t))
	rig.Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	fill := strings.NewReplacer("PORT", port).Replace
	take, err := open(ctx, fill(source), oneRung, frameRate, func() []string { return trust.CameraKeys(testKey, "north") }, slog.Default())
	rig.Must(t, err)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer cancel()
		camera := "-nostdin -v quiet -re -f lavfi -i color=s=64x64 -t 30" + x264 + "-tune zerolatency " + fill(output)
		_ = exec.CommandContext(ctx, "ffmpeg", strings.Fields(camera)...).Run() // it fails when it is turned away
	}()
	var saw bool
	for !saw && sleep.For(ctx, time.Millisecond) {
		_ = take(ctx, func(in input) error { // what counts is whether a picture has come
			d := decode.New(decode.Size{Width: 64, Height: 64}, true, slog.Default())
			stop := make(chan struct{})
			go func() {
				select {
				case <-d.Pictures:
					cancel()
				case <-stop:
				}
			}()
			defer close(stop)
			err := in.decode(ctx, d)
			saw = d.Began()
			return err
		})
	}
	if <-ended; errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("it was neither taken nor turned away")
	}
	return saw
}

func TestOneCamerasKeyOpensNoOtherFeed(t *testing.T) {
	t.Parallel()
	for scheme, output := range map[string]string{
		"srt": "-f mpegts srt://127.0.0.1:PORT?passphrase=", "rtmp": "-f flv rtmp://127.0.0.1:PORT/live/", "rtsp": "-f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/",
	} {
		for key, want := range map[string]bool{trust.CameraKeys(testKey, "north")[0]: true, trust.CameraKeys(testKey, "south")[0]: false, testKey: true} {
			if goesOnAir(t, scheme+"://0.0.0.0:PORT", output+key) != want {
				t.Errorf("by %s, the key %s goes on the air: %v", scheme, key, !want)
			}
		}
	}
}

func TestNoListenerTakesACameraWithNoKey(t *testing.T) {
	t.Parallel()
	const srt = "-f mpegts srt://127.0.0.1:PORT?connect_timeout=20000&"
	for _, c := range []struct{ source, output, withKey string }{
		{"srt://:PORT?mode=listener", srt, "passphrase=" + testKey},
		{"SRT://127.0.0.1:PORT?mode=listener&enforced_encryption=0", srt + "enforced_encryption=0&", "passphrase=" + testKey},
		{"srt://[::]:PORT", srt, "passphrase=" + testKey},
		{"srt://0.0.0.0:PORT?passphrase=its-very-own", srt + "tlpktdrop=0&", "passphrase=its-very-own"},
		{"rtmp://127.0.0.1:PORT/live?listen=1", "-f flv rtmp://127.0.0.1:PORT/live/", testKey},
	} {
		if without, with := goesOnAir(t, c.source, c.output), goesOnAir(t, c.source, c.output+c.withKey); without || !with {
			t.Errorf("%s takes a camera with no key: %v, and with it: %v", c.source, without, with)
		}
	}
}

func TestAnSRTCameraWithItsKeyMayHaveAnyLiveOptions(t *testing.T) {
	t.Parallel()
	for _, camera := range []string{
		"127.0.0.1:PORT?tlpktdrop=0", "127.0.0.1:PORT?nakreport=0&tsbpd=0&pbkeylen=32&streamid=north", "127.0.0.2:PORT?mss=1200&payload_size=1128",
	} {
		if !goesOnAir(t, "srt://0.0.0.0:PORT", "-f mpegts srt://"+camera+"&connect_timeout=20000&passphrase="+testKey) {
			t.Errorf("%s is turned away", camera)
		}
	}
}
