package rtsp

import (
	"bufio"
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/icholy/digest"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

const (
	sdp = "v=0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\na=control:one\r\nm=application 0 RTP/AVP 107\r\na=rtpmap:107 vnd.onvif.metadata/90000\r\na=control:two\r\n" +
		"m=audio 0 RTP/AVP 97\r\na=rtpmap:97 MPEG4-GENERIC/8000\r\na=fmtp:97 sizelength=13;indexlength=3;config=ffff\r\na=control:three\r\n"
	// A picture on channel 0, and sound on channel 2. Their RTP times are 90 and 80.
	packets = "$\x00\x00\x0e\x80\xe0\x00\x01\x00\x00\x00\x5a\x00\x00\x00\x01\x05\x05" + "$\x02\x00\x11\x80\xe1\x00\x01\x00\x00\x00\x50\x00\x00\x00\x02\x00\x10\x00\x08\x07"
)

func listening(got *[]tracks.Packet) *depacket.Session {
	return &depacket.Session{Now: time.Now, Related: func() {}, Stream: io.Discard, Take: func(p tracks.Packet) error {
		*got = append(*got, p)
		return nil
	}}
}

func push(said string) (answers string, got []tracks.Packet, _ error) {
	var heard strings.Builder
	err := Serve(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(said), &heard}, listening(&got))
	return heard.String(), got, err
}

var announce = fmt.Sprintf("ANNOUNCE rtsp://hall/key RTSP/1.0\r\nCSeq: 1\r\nContent-Length: %d\r\n\r\n%s", len(sdp), sdp)

func setUp(track, transport string) string {
	return "SETUP rtsp://hall/key/" + track + " RTSP/1.0\r\nCSeq: 3\r\ntransport: RTP/AVP" + transport + "\r\n\r\n"
}

func TestAModeMayBeInCapitalsOrQuotesAndIsAnsweredAsTheStandardHasIt(t *testing.T) {
	for _, mode := range []string{"mode=RECORD", `mode="RECORD"`, "mode=record"} {
		answers, got, err := push(announce + setUp("three", "/TCP;unicast;interleaved=2-3;"+mode) + setUp("one", "/TCP;"+mode+";interleaved=0-1") + packets)
		if err != nil || len(got) != 2 || !got[0].Track.IsPicture() || got[1].Track.Name != "AAC" || !strings.Contains(answers, "interleaved=2-3;mode=record") {
			t.Errorf("with %s the camera gets %q, and gives %+v: %v", mode, answers, got, err)
		}
	}
}

func TestACameraThatOffersUDPIsAskedForTCP(t *testing.T) {
	for then, want := range map[string]error{setUp("one", "/TCP;interleaved=0-1"): nil, "": ErrUDP} {
		answers, _, err := push(announce + setUp("one", ";unicast;client_port=5000-5001") + then)
		if !strings.Contains(answers, "RTSP/1.0 461 Unsupported Transport\r\nCSeq: 3\r\n") || !errors.Is(err, want) {
			t.Errorf("the camera gets %q: %v", answers, err)
		}
	}
}

func TestAHugeRequestIsRefused(t *testing.T) {
	if _, _, err := push("ANNOUNCE rtsp://hall/key RTSP/1.0\r\nContent-Length: 2000000000\r\n\r\n"); err == nil || !strings.Contains(err.Error(), "Content-Length") {
		t.Errorf("a body of 2 GB gives %v", err)
	}
}

func FuzzServe(f *testing.F) {
	f.Add(announce + setUp("one", "/TCP") + setUp("any", "/TCP") + packets)
	f.Fuzz(func(_ *testing.T, said string) { _, _, _ = push(said) }) // it must not panic
}

// oddSDP has lines that are wrong or that the library refuses, and sound that is marked as if it were for the camera's loudspeaker.
var oddSDP = strings.NewReplacer("v=0\r\n", "v=0\no=camera\nb=AS:lots\nm=data 0 udp klv\n", "a=control:one", "a=mid:video-1\na=control:one",
	"a=control:three", "a=sendonly\na=control:three", "a=rtpmap:96", "a=rtpmap: 96").Replace(sdp)

func TestACameraThatPushesMayHaveAnOddDescriptionAndEndItsLinesWithLF(t *testing.T) {
	said := fmt.Sprintf("ANNOUNCE rtsp://hall/key RTSP/1.0\nCSeq: 1\ncontent-length: %d\n\n%s", len(oddSDP), oddSDP) +
		strings.ReplaceAll(setUp("one", "/TCP;interleaved=0-1")+setUp("three", "/TCP;interleaved=2-3"), "\r", "")
	if answers, got, err := push(said + "$\x08\x00\x03a\n\n" + packets); err != nil || len(got) != 2 || got[0].Track.Name != "H.264" || got[1].Track.Name != "AAC" {
		t.Errorf("the camera gets %q, and gives %+v: %v", answers, got, err)
	}
}

func TestAllButTheEndsOfAHeadersLinesPassesAsItIs(t *testing.T) {
	const stream = "RTSP/1.0 200 OK\r\ncontent-length: 7\r\n\r\n$\x01\x00\x09\n\n\r" + "$\x00\x00\x03a\n\n" + "\x00\n"
	if got, err := io.ReadAll(withCRLF(strings.NewReader(stream + "OPTIONS * RTSP/1.0\n\n"))); err != nil || string(got) != stream+"OPTIONS * RTSP/1.0\r\n\r\n" {
		t.Errorf("got %q: %v", got, err)
	}
}

// fetched is a camera's ways.
type fetched struct {
	sdp     string
	qop     bool
	renews  bool // its nonce, once it has been described
	lineEnd string
}

func TestAFetchedCameraGetsADigestOfItsOwnAddressAndRelatesItsTracksByRTPInfo(t *testing.T) {
	for name, camera := range map[string]fetched{
		"plain": {}, "with a qop": {qop: true}, "with a new nonce": {qop: true, renews: true}, "with an odd description": {sdp: oddSDP}, "with LF": {lineEnd: "\n"},
	} {
		t.Run(name, camera.fetch)
	}
}

// By RTP-Info, the picture is 1 ms into the stream and the sound 10.
func (camera fetched) fetch(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	own := "rtsp://" + server.Addr().String() + "/live"
	sum := func(text string) string { return fmt.Sprintf("%x", md5.Sum([]byte(text))) }
	go func() {
		socket, err := server.Accept()
		if err != nil {
			return
		}
		defer socket.Close()
		c := conn.NewConn(bufio.NewReader(socket), socket)
		count, nonce, fields := 0, "n", map[bool]string{true: `, algorithm="MD5", qop="auth"`}[camera.qop]
		for r, err := c.ReadRequest(); err == nil; r, err = c.ReadRequest() {
			answer := &base.Response{StatusCode: base.StatusOK, Header: base.Header{"CSeq": r.Header["CSeq"], "Session": {"1"}, "Transport": r.Header["Transport"]}}
			var counted string
			if given, err := digest.ParseCredentials(strings.Join(r.Header["Authorization"], "")); err == nil && camera.qop && given.Nonce == nonce {
				count++
				counted = fmt.Sprintf("%08x:%s:auth:", count, given.Cnonce)
			}
			signed := sum(sum("admin:hall:se same") + ":" + nonce + ":" + counted + sum(fmt.Sprint(r.Method, ":", r.URL)))
			switch {
			case !strings.HasPrefix(r.URL.String(), own) || !strings.Contains(fmt.Sprint(r.Header["Authorization"]), signed):
				answer.StatusCode, answer.Header["WWW-Authenticate"] = base.StatusUnauthorized, base.HeaderValue{`Digest realm="hall", nonce="` + nonce + `"` + fields}
			case r.Method == base.Describe:
				if answer.Body = []byte(cmp.Or(camera.sdp, sdp)); camera.renews {
					count, nonce = 0, "m"
				}
			case r.Method == base.Play:
				answer.Header["RTP-Info"] = base.HeaderValue{fmt.Sprintf("url=%s/one;seq=1;rtptime=0,url=%[1]s/three;rtptime=0", own)}
			}
			text, _ := answer.Marshal()
			header, body, _ := strings.Cut(string(text), "\r\n\r\n")
			if fmt.Fprint(socket, strings.ReplaceAll(header+"\r\n\r\n", "\r\n", cmp.Or(camera.lineEnd, "\r\n")), body); r.Method == base.Play {
				socket.Write([]byte(packets))
				return
			}
		}
	}()
	var got []tracks.Packet
	source, _ := url.Parse(own)
	source.User = url.UserPassword("admin", "se same")
	if err := Pull(t.Context(), source, new(stall.Watch), listening(&got)); len(got) != 2 || got[1].Stamp-got[0].Stamp != 9*time.Millisecond {
		t.Errorf("got %+v: %v", got, err)
	}
}
