package rtsp

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestACameraThatOffersUDPIsAskedForTCP(t *testing.T) {
	const (
		udp     = "SETUP rtsp://host/KEY RTSP/1.0\r\nCSeq: 3\r\nTransport: RTP/AVP;unicast;client_port=5000-5001\r\n\r\n"
		tcp     = "SETUP rtsp://host/KEY RTSP/1.0\r\nCSeq: 4\r\ntransport: RTP/AVP/TCP;interleaved=0-1\r\n\r\n"
		refusal = "RTSP/1.0 461 Unsupported Transport\r\nCSeq: 3\r\n\r\n"
	)
	for then, want := range map[string]error{tcp: io.EOF, "": ErrUDP} {
		var passed, answers strings.Builder
		var p Pushed
		err := p.Requests(&passed, strings.NewReader(udp+then))
		_ = p.Answers(&answers, strings.NewReader("RTSP/1.0 200 OK\r\nCSeq: 3\r\n\r\n"))
		if passed.String() != strings.Replace(udp, "SETUP", "OPTIONS", 1)+then || answers.String() != refusal || !errors.Is(err, want) {
			t.Errorf("ffmpeg gets %q, and the camera %q: %v", &passed, &answers, err)
		}
	}
}
