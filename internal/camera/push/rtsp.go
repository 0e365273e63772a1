package push

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/rtsp"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// greetRTSP needs only the first line, such as OPTIONS rtsp://host/KEY RTSP/1.0.
func greetRTSP(camera io.ReadWriter) (*url.URL, relay, error) {
	in := bufio.NewReader(camera)
	line, err := in.ReadString('\n')
	if err != nil {
		return nil, nil, err
	}
	words := strings.Fields(line)
	if len(words) != 3 {
		return nil, nil, errors.New("not a request")
	}
	to, err := url.Parse(words[1])
	return to, func(ctx context.Context, meeting net.Listener) error {
		ffmpeg, err := dialInstead(ctx, meeting)
		if err != nil {
			return err
		}
		defer ffmpeg.Close()
		var pushed rtsp.Pushed
		go func() { _ = pushed.Answers(camera, ffmpeg) }()
		return pushed.Requests(ffmpeg, io.MultiReader(strings.NewReader(line), in))
	}, err
}

// dialInstead leaves the listener's address to ffmpeg, which takes longer to start than this does to let go.
func dialInstead(ctx context.Context, meeting net.Listener) (net.Conn, error) {
	// Any child that is just starting holds the listener too, and would take the dial if it were only closed.
	if raw, err := meeting.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) }) // it fails only if closed already
	}
	_ = meeting.Close() // if it stays open, ffmpeg says that it cannot listen
	for sleep.For(ctx, 10*time.Millisecond) {
		if ffmpeg, err := net.Dial("tcp", meeting.Addr().String()); err == nil {
			return ffmpeg, nil
		}
	}
	return nil, ctx.Err()
}
