package rtsp

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
)

// ffmpeg relates the tracks by RTP-Info only if that names them as its own requests did.
func TestRTPInfoNamesTracksAsFfmpegKnowsThem(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	source := &url.URL{Scheme: "rtsp", Host: server.Addr().String(), Path: "/live"}
	info := func(base string) string { return fmt.Sprintf("url=%s/0;rtptime=5,url=%[1]s/1;rtptime=9", base) }
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			_ = copyMessages(conn, conn, func([]byte) []byte {
				return []byte("RTSP/1.0 200 OK\r\nRTP-Info: " + info(source.String()) + "\r\n\r\n")
			})
			_ = conn.Close()
		}
	}()
	for _, hasBase := range []bool{false, true} {
		err := Pull(t.Context(), source, new(stall.Watch), new(News), func(_ context.Context, base string) error {
			conn, err := net.Dial("tcp", strings.Split(base, "/")[2])
			if err != nil {
				return err
			}
			defer conn.Close()
			if hasBase {
				base = source.String()
			}
			fmt.Fprintf(conn, "SETUP %s/0 RTSP/1.0\r\n\r\n", base)
			answer, err := read(bufio.NewReader(conn))
			if got := header(answer, "RTP-Info"); got != info(base) {
				t.Errorf("it asked for %s, and is told %s", base, got)
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestAModeMayBeInCapitalsOrQuotes(t *testing.T) {
	const setUp = "SETUP rtsp://hall/key RTSP/1.0\r\nTransport: RTP/AVP/TCP;unicast;interleaved=0-1;%s\r\n\r\n"
	for _, mode := range []string{"mode=RECORD", `mode="RECORD"`, "mode=record"} {
		var got strings.Builder
		_ = new(Pushed).Requests(&got, strings.NewReader(fmt.Sprintf(setUp, mode))) // it ends with its input
		if got.String() != fmt.Sprintf(setUp, "mode=record") {
			t.Errorf("ffmpeg gets %q", &got)
		}
	}
}

func TestACameraIsAnsweredWithAModeThatItKnows(t *testing.T) {
	const answer = "RTSP/1.0 200 OK\r\nCSeq: 3\r\nTransport: RTP/AVP/TCP;unicast;mode=%s;interleaved=0-1\r\n\r\n"
	var got strings.Builder
	_ = new(Pushed).Answers(&got, strings.NewReader(fmt.Sprintf(answer, "receive"))) // it ends with its input
	if got.String() != fmt.Sprintf(answer, "record") {
		t.Errorf("the camera gets %q", &got)
	}
}
