package rtsp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"regexp"
	"strings"
	"sync"
	"time"
)

// ErrUDP is why a camera that would not push over TCP has gone.
var ErrUDP = errors.New("the camera offered RTSP only over UDP: set its transport to TCP")

// Pushed stands between a camera that pushes and an ffmpeg that listens. It refuses an offer of UDP, after which cameras try TCP.
// Datagrams would go round both the sign-in and this package, and ffmpeg would ask for them on loopback.
//
// ffmpeg takes no gap in the requests' numbers. So it is asked for its options in place of that offer, and its answer becomes the refusal.
type Pushed struct {
	News News

	refused  sync.Map // the numbers of such requests
	answered sync.Map // those of all that have had an answer, which a second ffmpeg would repeat
}

// AnswerOptions reads the headers of an OPTIONS request, answers it in ffmpeg's place, and gives its number.
func AnswerOptions(camera io.Writer, in *bufio.Reader) (number string, _ error) {
	headers, err := textproto.NewReader(in).ReadMIMEHeader()
	if number = headers.Get("CSeq"); err == nil {
		_, err = fmt.Fprintf(camera, "RTSP/1.0 200 OK\r\nCSeq: %s\r\nPublic: OPTIONS, ANNOUNCE, PAUSE, SETUP, TEARDOWN, RECORD\r\n\r\n", number)
	}
	return number, err
}

// Answered gives a request that stands in for the one of AnswerOptions. The camera is spared its answer.
func (p *Pushed) Answered(number, url string) string {
	p.answered.Store(number, true)
	return fmt.Sprintf("OPTIONS %s RTSP/1.0\r\nCSeq: %s\r\n\r\n", url, number)
}

// recordMode has spellings of which ffmpeg knows only one.
var recordMode = regexp.MustCompile(`(?i); *mode="?record"?`)

// Requests is Pass.
func (p *Pushed) Requests(ffmpeg io.Writer, camera io.Reader) error {
	var udp bool
	pass := passer(&p.News)
	err := copyMessages(ffmpeg, camera, func(m []byte) []byte {
		rest, setsUp := bytes.CutPrefix(m, []byte("SETUP "))
		if !setsUp {
			return pass(m)
		}
		if udp = !strings.HasPrefix(strings.ToUpper(header(m, "Transport")), "RTP/AVP/TCP"); !udp {
			return recordMode.ReplaceAllLiteral(m, []byte(";mode=record"))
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
		if m[0] != '$' { // no standard has ffmpeg's word
			m = bytes.Replace(m, []byte(";mode=receive"), []byte(";mode=record"), 1)
		}
		return m
	})
}

// OwnSession wraps a connection to an ffmpeg that listens, to which each Write must be a whole message. Requests get the session that
// this ffmpeg has named, since the camera may know an earlier one's.
func OwnSession(ffmpeg net.Conn) net.Conn {
	return &session{Conn: ffmpeg, answers: bufio.NewReader(ffmpeg), named: make(chan struct{})}
}

type session struct {
	net.Conn
	answers *bufio.Reader
	unread  bytes.Buffer
	id      string
	naming  sync.Once
	named   chan struct{} // closed once id is set, or never will be
}

var sessionHeader = regexp.MustCompile(`(?im)^Session:[^\r\n]*`)

func (s *session) Read(b []byte) (int, error) {
	if s.unread.Len() == 0 {
		answer, err := read(s.answers)
		if id := header(answer, "Session"); id != "" || err != nil {
			s.naming.Do(func() {
				s.id = id
				close(s.named)
			})
		}
		if err != nil {
			return 0, err
		}
		s.unread.Write(answer)
	}
	return s.unread.Read(b)
}

func (s *session) Write(message []byte) (int, error) {
	size := len(message)
	if size > 0 && message[0] != '$' && sessionHeader.Match(message) {
		select {
		case <-s.named:
			message = sessionHeader.ReplaceAllLiteral(message, []byte("Session: "+s.id))
		case <-time.After(dialTime): // the camera has made one up before its first SETUP
		}
	}
	_, err := s.Conn.Write(message)
	return size, err
}

func header(message []byte, name string) string {
	_, rest, _ := bytes.Cut(message, []byte("\n"))
	headers, _ := textproto.NewReader(bufio.NewReader(bytes.NewReader(rest))).ReadMIMEHeader() // what cannot be read has none
	return headers.Get(name)
}
