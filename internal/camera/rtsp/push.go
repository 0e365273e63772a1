package rtsp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"strings"
	"sync"
)

// ErrUDP is why a camera that would not push over TCP has gone.
var ErrUDP = errors.New("the camera offered RTSP only over UDP: set its transport to TCP")

// Pushed stands between a camera that pushes and an ffmpeg that listens. It refuses an offer of UDP, after which cameras try TCP.
// Datagrams would go round both the sign-in and this package, and ffmpeg would ask for them on loopback.
//
// ffmpeg takes no gap in the requests' numbers. So it is asked for its options in place of that offer, and its answer becomes the refusal.
type Pushed struct {
	refused  sync.Map // the numbers of such requests
	answered sync.Map // those of all that have had an answer, which a second ffmpeg would repeat
}

// Requests is Pass.
func (p *Pushed) Requests(ffmpeg io.Writer, camera io.Reader) error {
	var udp bool
	pass := passer()
	err := copyMessages(ffmpeg, camera, func(m []byte) []byte {
		rest, setsUp := bytes.CutPrefix(m, []byte("SETUP "))
		if !setsUp {
			return pass(m)
		}
		if udp = !strings.HasPrefix(strings.ToUpper(header(m, "Transport")), "RTP/AVP/TCP"); !udp {
			return m
		}
		p.refused.Store(header(m, "CSeq"), true)
		return append([]byte("OPTIONS "), rest...)
	})
	if udp {
		return ErrUDP
	}
	return err
}

// Answers copies what ffmpeg sends, until either end fails.
func (p *Pushed) Answers(camera io.Writer, ffmpeg io.Reader) error {
	return copyMessages(camera, ffmpeg, func(m []byte) []byte {
		number := header(m, "CSeq")
		if _, repeated := p.answered.LoadOrStore(number, true); repeated && m[0] != '$' {
			return nil
		}
		if _, refused := p.refused.LoadAndDelete(number); refused {
			return fmt.Appendf(nil, "RTSP/1.0 461 Unsupported Transport\r\nCSeq: %s\r\n\r\n", number)
		}
		return m
	})
}

func header(message []byte, name string) string {
	_, rest, _ := bytes.Cut(message, []byte("\n"))
	headers, _ := textproto.NewReader(bufio.NewReader(bytes.NewReader(rest))).ReadMIMEHeader() // what cannot be read has none
	return headers.Get(name)
}
