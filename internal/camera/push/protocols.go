package push

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"syscall"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/kestrel-fabric/kestrel/internal/camera/rtsp"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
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
		go func() { _, _ = io.Copy(camera, ffmpeg) }()
		return rtsp.PassPushed(ffmpeg, io.MultiReader(strings.NewReader(line), in), camera)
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

// greetRTMP has to answer for itself, since the key comes only after several round trips. So it relays messages,
// to an ffmpeg that calls as a player.
func greetRTMP(camera io.ReadWriter) (*url.URL, relay, error) {
	in, err := answerRTMP(camera)
	if err != nil {
		return nil, nil, err
	}
	if !in.Publish {
		return nil, nil, errors.New("not a publisher")
	}
	return in.URL, func(_ context.Context, meeting net.Listener) error { return relayRTMP(in, meeting) }, nil
}

func answerRTMP(caller io.ReadWriter) (*gortmplib.ServerConn, error) {
	conn := &gortmplib.ServerConn{RW: caller}
	if err := conn.Initialize(); err != nil {
		return nil, err
	}
	return conn, conn.AcceptConn()
}

func relayRTMP(in *gortmplib.ServerConn, meeting net.Listener) error {
	ffmpeg, err := meeting.Accept()
	if err != nil {
		return err
	}
	defer ffmpeg.Close()
	out, err := answerRTMP(ffmpeg)
	if err != nil {
		return err
	}
	if err := errors.Join(out.AcceptAction(), in.AcceptAction()); err != nil {
		return err
	}
	// Closing with ffmpeg's acknowledgements unread would reset the connection, and lose the last of the video.
	go func() { _, _ = io.Copy(io.Discard, ffmpeg) }()
	for {
		m, err := in.Read()
		if err != nil {
			return nameCodec(err)
		}
		switch m.(type) {
		case *message.Video, *message.VideoExSequenceStart, *message.VideoExCodedFrames, *message.VideoExFramesX,
			*message.Audio, *message.AudioExSequenceStart, *message.AudioExCodedFrames, *message.DataAMF0:
			if err := out.Write(m); err != nil {
				return err
			}
		}
	}
}

var errCodec = errors.New("set the camera to H.264 and AAC")

// nameCodec puts a name to the number of a codec that the RTMP library refuses.
func nameCodec(err error) error {
	var id byte
	body, kind := make([]byte, tracks.FLVCodecBytes), tracks.Picture
	if n, _ := fmt.Sscanf(err.Error(), "unsupported video codec: %d", &id); n == 1 {
		body[0] = id
	} else if n, _ := fmt.Sscanf(err.Error(), "unsupported audio codec: %d", &id); n == 1 {
		body[0], kind = id<<4, tracks.Sound
	} else {
		return err
	}
	return fmt.Errorf("%s cannot be pushed by RTMP: %w", tracks.FLVCodec(kind, body), errCodec)
}
