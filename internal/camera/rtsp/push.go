package rtsp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"strings"
)

// ErrUDP is why a camera that would not push over TCP has gone.
var ErrUDP = errors.New("the camera offered RTSP only over UDP: set its transport to TCP")

// PassPushed is Pass for a camera that pushes. It answers an offer of UDP itself, with a refusal after which cameras try TCP.
// Datagrams would go round both the sign-in and this package, and ffmpeg would ask for them on loopback.
func PassPushed(ffmpeg io.Writer, camera io.Reader, answers io.Writer) error {
	var refused bool
	pass := passer()
	err := copyMessages(ffmpeg, camera, func(m []byte) []byte {
		if !bytes.HasPrefix(m, []byte("SETUP ")) {
			return pass(m)
		}
		_, rest, _ := bytes.Cut(m, []byte("\n"))
		headers, _ := textproto.NewReader(bufio.NewReader(bytes.NewReader(rest))).ReadMIMEHeader() // what cannot be read offers no TCP
		if refused = !strings.HasPrefix(strings.ToUpper(headers.Get("Transport")), "RTP/AVP/TCP"); !refused {
			return m
		}
		_, _ = fmt.Fprintf(answers, "RTSP/1.0 461 Unsupported Transport\r\nCSeq: %s\r\n\r\n", headers.Get("CSeq")) // if it fails, so does the next read
		return nil
	})
	if refused {
		return ErrUDP
	}
	return err
}
