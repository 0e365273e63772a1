package rtsp

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
)

// ErrUDP is why a camera that would not push over TCP has gone. Datagrams would go round the sign-in.
var ErrUDP = errors.New("the camera offered RTSP only over UDP: set its transport to TCP")

// Public lists the methods of a port that cameras push to.
const Public = "OPTIONS, ANNOUNCE, SETUP, RECORD, GET_PARAMETER, TEARDOWN"

var firstChannel = regexp.MustCompile(`(?i)RTP/AVP/TCP[^,]*?(?:interleaved=(\d{1,3})|,|$)`)

// pushed is the state of a camera that pushes. The library's own server would want the port, whose strangers package push keeps in check.
type pushed struct {
	session    *depacket.Session
	media      []medium
	channels   map[int]medium // by that of their RTP, whose RTCP has the next
	offeredUDP bool
}

// Serve takes a camera that has signed in, from its first request until it ends.
func Serve(camera io.ReadWriter, session *depacket.Session) (err error) {
	p := &pushed{session: session, channels: map[int]medium{}}
	for c := conn.NewConn(bufio.NewReader(withCRLF(camera)), camera); err == nil; {
		var message any
		message, err = c.Read()
		switch m := message.(type) {
		case nil:
		case *base.InterleavedFrame:
			if err == nil {
				err = p.take(m)
			}
		case *base.Request:
			if err == nil {
				err = p.answer(c, m)
			}
		}
	}
	if p.offeredUDP {
		return ErrUDP
	} else if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (p *pushed) take(frame *base.InterleavedFrame) error {
	if m := p.channels[frame.Channel]; m.Track != nil {
		if packet := new(rtp.Packet); packet.Unmarshal(frame.Payload) == nil {
			return m.RTP(packet)
		}
	} else if m := p.channels[frame.Channel-1]; m.Track != nil {
		if report := new(rtcp.SenderReport); report.Unmarshal(frame.Payload) == nil {
			m.RTCP(report)
		}
	}
	return nil
}

func (p *pushed) answer(c *conn.Conn, request *base.Request) (end error) {
	answer := &base.Response{StatusCode: base.StatusOK, Header: base.Header{"CSeq": request.Header["CSeq"], "Session": {"1"}}}
	switch request.Method {
	case base.Options:
		answer.Header = base.Header{"CSeq": request.Header["CSeq"], "Public": {Public}}
	case base.Announce:
		if p.media != nil {
			answer.StatusCode = base.StatusMethodNotValidInThisState
		} else if p.media, _ = describe(p.session, string(request.Body)); p.media == nil {
			answer.StatusCode, end = base.StatusBadRequest, errors.New("the camera's SDP has no media")
		}
	case base.Setup:
		p.setUp(request, answer)
	case base.Teardown:
		end = io.EOF
	case base.Describe, base.Play:
		answer.StatusCode = base.StatusMethodNotAllowed
	}
	if err := c.WriteResponse(answer); end == nil {
		return err
	}
	return end
}

// setUp refuses an offer of UDP, after which cameras try TCP. A medium that is not named is the next.
func (p *pushed) setUp(request *base.Request, answer *base.Response) {
	offer := firstChannel.FindStringSubmatch(strings.Join(request.Header["Transport"], ","))
	i := slices.IndexFunc(p.media, func(m medium) bool { return request.URL != nil && m.isAt(request.URL.String()) })
	if i < 0 {
		i = len(p.channels)
	}
	if p.offeredUDP = offer == nil; p.offeredUDP {
		answer.StatusCode = base.StatusUnsupportedTransport
		return
	} else if i >= len(p.media) {
		answer.StatusCode = base.StatusNotFound
		return
	}
	channel, err := strconv.Atoi(offer[1])
	if err != nil {
		channel = 2 * i
	}
	p.channels[channel] = p.media[i]
	answer.Header["Transport"] = base.HeaderValue{fmt.Sprintf("RTP/AVP/TCP;unicast;interleaved=%d-%d;mode=record", channel, channel+1)}
}
