package push

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/rtsp"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

var aboutServer = regexp.MustCompile(`^OPTIONS (\*|rtsp://[^/ ]*/?) `)

// greetRTSP needs only the first line that has a path, such as OPTIONS rtsp://host/KEY RTSP/1.0.
func greetRTSP(camera io.ReadWriter) (*url.URL, relay, error) {
	in := bufio.NewReader(camera)
	line, err := in.ReadString('\n')
	var asked string
	if err == nil && aboutServer.MatchString(line) {
		if asked, err = rtsp.AnswerOptions(camera, in); err == nil {
			line, err = in.ReadString('\n')
		}
	}
	if err != nil {
		return nil, nil, err
	}
	words := strings.Fields(line)
	if len(words) != 3 {
		return nil, nil, errors.New("not a request")
	}
	to, err := url.Parse(words[1])
	return to, func(ctx context.Context, meeting net.Listener, pushed *rtsp.Pushed) error {
		ffmpeg := &redialler{dial: func() (net.Conn, error) {
			conn, err := dialInstead(ctx, meeting)
			if err != nil {
				return nil, err
			}
			conn = rtsp.OwnSession(conn)
			go func() { _ = pushed.Answers(camera, conn) }()
			return conn, nil
		}}
		if err := ffmpeg.connect(); err != nil {
			return err
		}
		defer func() { _ = ffmpeg.conn.Close() }()
		if asked != "" {
			line = pushed.Answered(asked, words[1]) + line
		}
		return pushed.Requests(ffmpeg, io.MultiReader(strings.NewReader(line), in))
	}, err
}

// maxReplayBytes is more than a camera sends while ffmpeg first probes it.
const maxReplayBytes = 32 << 20

// redialler lets a camera that pushes be opened again, as the decoder does if the first picture is late. The next ffmpeg gets all from the start.
type redialler struct {
	dial    func() (net.Conn, error)
	conn    net.Conn
	written int
	kept    [][]byte // each message that was written, unless they are over maxReplayBytes
}

func (r *redialler) connect() error {
	conn, err := r.dial()
	if err == nil {
		r.conn = conn
	}
	for i := 0; i < len(r.kept) && err == nil; i++ {
		_, err = conn.Write(r.kept[i])
	}
	return err
}

func (r *redialler) Write(b []byte) (int, error) {
	if r.written += len(b); r.written > maxReplayBytes {
		r.kept = nil
		return r.conn.Write(b)
	}
	r.kept = append(r.kept, slices.Clone(b))
	if _, err := r.conn.Write(b); err != nil {
		_ = r.conn.Close() // it has failed already
		return len(b), r.connect()
	}
	return len(b), nil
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
