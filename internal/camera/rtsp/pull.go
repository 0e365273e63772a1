package rtsp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"sync"
	"time"
)

const dialTime = 5 * time.Second

// Pull dials the camera of an rtsp or rtsps URL, and calls read with a URL on loopback that leads to it, for one caller after another.
// It hangs up when read returns.
func Pull(ctx context.Context, source *url.URL, read func(url string) error) error {
	meeting, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	var passing sync.WaitGroup
	defer passing.Wait()
	defer meeting.Close()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	camera, err := dial(ctx, source)
	if err != nil {
		return err
	}
	defer camera.Close()
	local := *source
	local.Scheme, local.Host = "rtsp", meeting.Addr().String()
	passing.Go(func() {
		for ffmpeg, err := meeting.Accept(); err == nil; ffmpeg, err = meeting.Accept() {
			if camera == nil {
				camera, err = dial(ctx, source)
			}
			if err == nil {
				join(ctx, ffmpeg, camera, readdress("rtsp://"+local.Host, source.Scheme+"://"+source.Host))
			}
			camera, _ = nil, ffmpeg.Close() // ffmpeg tells how it ended
		}
	})
	return read(local.String())
}

// join passes messages both ways until either end hangs up, and then closes both.
func join(ctx context.Context, ffmpeg, camera net.Conn, editRequest func([]byte) []byte) {
	ctx, hangUp := context.WithCancel(ctx)
	var passing sync.WaitGroup
	defer passing.Wait()
	defer ffmpeg.Close()
	defer camera.Close()
	passing.Go(func() {
		defer hangUp()
		_ = copyMessages(camera, ffmpeg, editRequest)
		_, _ = io.Copy(io.Discard, ffmpeg) // if the camera has gone, its last pictures are still to be passed
	})
	passing.Go(func() {
		defer hangUp()
		_ = Pass(ffmpeg, camera)
	})
	<-ctx.Done()
}

func dial(ctx context.Context, source *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	if source.Scheme == "rtsp" {
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(source.Hostname(), cmp.Or(source.Port(), "554")))
	}
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}} // cameras sign their own certificates, and ffmpeg checks none either
	return dialer.DialContext(ctx, "tcp", net.JoinHostPort(source.Hostname(), cmp.Or(source.Port(), "322")))
}

// readdress gives a request the camera's own name, unless a digest of the password covers the one that it has.
func readdress(from, to string) func([]byte) []byte {
	return func(m []byte) []byte {
		if m[0] == '$' || bytes.Contains(m, []byte("Authorization: Digest")) {
			return m
		}
		return bytes.Replace(m, []byte(from), []byte(to), 1)
	}
}
