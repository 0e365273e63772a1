package push

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// srtPort is busy until its Next is called. A caller repeats its handshake until it is answered, or its patience ends.
func srtPort(t *testing.T) (_ *SRTPort, call func(patience time.Duration) error) {
	const passphrase = "the-key-of-the-camera"
	address := freeport.Address(t)
	port, err := ListenSRT(t.Context(), &url.URL{Host: address}, func() []string { return []string{passphrase} }, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	return port, func(patience time.Duration) error {
		to := fmt.Sprintf("srt://%s?passphrase=%s&connect_timeout=%d", address, passphrase, patience.Milliseconds())
		return exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-nostdin -f lavfi -i color=s=64x64 -frames 1 -f mpegts "+to)...).Run()
	}
}

// It would keep the camera's next call out for as long as silence is borne, and that call would leave such a handshake too.
func TestAnSRTCallerThatHasGivenUpIsNotPutOnTheAir(t *testing.T) {
	t.Parallel()
	port, call := srtPort(t)
	if call(time.Second) == nil {
		t.Fatal("a busy port takes a caller")
	}
	time.Sleep(200 * time.Millisecond) // for what it has sent to arrive
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := port.Next(ctx, func(io.ReadCloser) error { return errors.New("it is put on the air") }); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

func TestAnSRTCallerGetsThePortAsSoonAsThatIsFree(t *testing.T) {
	t.Parallel()
	port, call := srtPort(t)
	time.AfterFunc(2*time.Second, func() {
		_ = port.Next(t.Context(), func(stream io.ReadCloser) error { // the caller tells how it went
			_, err := io.Copy(io.Discard, stream)
			return err
		})
	})
	if err := call(20 * time.Second); err != nil {
		t.Error(err)
	}
}
