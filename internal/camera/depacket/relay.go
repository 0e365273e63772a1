package depacket

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/pion/rtp"

	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// Relay leaves it to ffmpeg to unpack a session that has a codec which the library lacks, such as H.263 or AMR. ffmpeg reads RTP only from
// the network, so this is an RTSP server on loopback. It sends no reports: each RTP time is the packet's stamp, so ffmpeg has nothing to relate.
type Relay struct {
	// Read is called at the first packet, with the URL. It may open that several times, one after the other, and must return once that fails.
	Read func(url string) error
	Mark func(timeline.Mark)

	listener net.Listener
	players  chan net.Conn // that have asked to play
	player   net.Conn
	ended    chan struct{} // closed once Read has returned, with err
	err      error
	serving  sync.WaitGroup
}

// send waits for a player, so that none misses the first key frame. Its track is at an index among all.
func (r *Relay) send(all []*Track, index int, p rtp.Packet, stamp time.Duration) error {
	if r.listener == nil {
		if err := r.start(all); err != nil {
			return err
		}
	}
	clock := all[index].clock
	p.Timestamp = uint32(int64(stamp/time.Second)*clock + (int64(stamp%time.Second)*clock+int64(time.Second/2))/int64(time.Second))
	packet, err := p.Marshal()
	if err == nil {
		packet, err = base.InterleavedFrame{Channel: 2 * index, Payload: packet}.Marshal()
	}
	for err == nil {
		if r.player != nil {
			if _, err := r.player.Write(packet); err == nil {
				return nil
			}
		}
		select {
		case r.player = <-r.players:
		case <-r.ended:
			err = cmp.Or(r.err, io.ErrClosedPipe)
		}
	}
	return err
}

func (r *Relay) start(all []*Track) (err error) {
	if r.listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return err
	}
	url, sdp, starts := fmt.Sprintf("rtsp://%s/%s", r.listener.Addr(), rand.Text()), "v=0\r\n", []string{}
	for i, t := range all {
		sdp += fmt.Sprintf("%sa=control:%s/%d\r\n", t.sdp, url, i)
		starts = append(starts, fmt.Sprintf("url=%s/%d;rtptime=1", url, i)) // ffmpeg takes 0 for none
	}
	r.players, r.ended = make(chan net.Conn), make(chan struct{})
	r.serving.Go(func() {
		for player, err := r.listener.Accept(); err == nil; player, err = r.listener.Accept() {
			r.serve(player, url, sdp, strings.Join(starts, ","))
		}
	})
	go func() {
		r.err = r.Read(url)
		close(r.ended)
	}()
	return nil
}

// serve agrees to each request of a caller that knows the URL, and returns when that has gone.
func (r *Relay) serve(player net.Conn, url, sdp, starts string) {
	defer player.Close()
	_ = player.SetDeadline(time.Now().Add(stall.Time)) // if it fails, so does the read
	c := conn.NewConn(bufio.NewReader(player), player)
	for method := base.Options; method != base.Play; {
		request, err := c.ReadRequest()
		if err != nil || request.URL == nil || !strings.HasPrefix(request.URL.String(), url) {
			return
		}
		answer := &base.Response{StatusCode: base.StatusOK, Header: base.Header{"CSeq": request.Header["CSeq"], "Session": {"1"}, "Transport": request.Header["Transport"]}}
		if method = request.Method; method == base.Describe {
			answer.Body = []byte(sdp)
		} else if method == base.Play {
			answer.Header["RTP-Info"] = base.HeaderValue{starts}
		}
		_ = c.WriteResponse(answer) // likewise
	}
	_ = player.SetDeadline(time.Time{})
	select {
	case r.players <- player:
		_, _ = io.Copy(io.Discard, player) // which needs no answer
	case <-r.ended:
	}
}

// Close follows the session's last packet, and waits for Read.
func (r *Relay) Close() error {
	if r.listener == nil {
		return nil
	}
	_ = r.listener.Close() // it is closed only here
	for player := r.player; ; {
		if player != nil {
			_ = player.(*net.TCPConn).CloseWrite() // it may have gone
		}
		select {
		case player = <-r.players:
		case <-r.ended:
			r.serving.Wait()
			return r.err
		}
	}
}
