package inbound

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
)

// script is a listener with one connection, whose caller sends some bytes in pieces and then hangs up.
type script struct {
	net.Conn
	sent     *bytes.Reader
	piece    int
	accepted bool
	closed   chan struct{}
	closing  sync.Once
}

func (s *script) Accept() (net.Conn, error) {
	if !s.accepted {
		s.accepted = true
		return s, nil
	}
	<-s.closed
	return nil, net.ErrClosed
}

func (s *script) Addr() net.Addr              { return s.LocalAddr() }
func (s *script) Read(b []byte) (int, error)  { return s.sent.Read(b[:min(len(b), s.piece)]) }
func (s *script) Write(b []byte) (int, error) { return len(b), nil }

func (s *script) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

// handled is what a server's handler gets of a script, and the most fields that any request had. It hijacks at /up, and
// reads no body at /deaf.
func handled(serve func(*http.Server, net.Listener) error, sent []byte, piece int) (got []string, most int) {
	conn, _ := net.Pipe()
	_ = serve(&http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fields := strings.Count(r.URL.RawQuery, "&") + len(r.Cookies())
		for name, values := range r.Header {
			if name != "Cookie" && name != "Cache-Control" { // net/http adds that one for a Pragma
				fields += len(values) + strings.Count(strings.Join(values, ""), ",")
			}
		}
		most = max(most, fields)
		var body []byte
		switch r.URL.Path {
		case "/up":
			taken, buffer, _ := http.NewResponseController(w).Hijack()
			defer taken.Close()
			body, _ = io.ReadAll(buffer)
		case "/deaf":
		default:
			body, _ = io.ReadAll(r.Body)
		}
		got = append(got, fmt.Sprintf("%s %q %q %q", r.Method, r.RequestURI, r.Header, body))
	})}, &script{Conn: conn, sent: bytes.NewReader(sent), piece: piece, closed: make(chan struct{})})
	return got, most
}

// FuzzServe holds Serve to net/http: it hands on the same requests, up to one that has too many fields or a chunked body.
// In the input, @ stands for as many lines as a header may have, and ^ for as many items.
func FuzzServe(f *testing.F) {
	const host = " HTTP/1.1\r\nHost: h\r\n"
	for _, first := range []string{
		"GET /" + host + "\r\n", "GET /up" + host + "\r\n@\n^", "POST /" + host + "Content-Length: 4\r\n\r\n\n\n,\n\r\n",
		"PUT /deaf" + host + "Content-Length: 768\n\n@", "OPTIONS *" + host + "Content-Length: 3\r\n\r\n\n\na",
		"PUT /" + host + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\na: b\r\n\r\n",
		"PUT /" + host + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\na", "GET /" + host + "a: b\r\n \r\n\r\r\n",
	} {
		for _, next := range []string{"GET /?a&b" + host + "Cookie: a=b; c=d\r\n\r\n", "GET /" + host + "@\r\n", "GET /?^" + host + "a: ^\r\n\r\n"} {
			f.Add(first+next, uint16(0))
			f.Add(first+next, uint16(5000))
		}
	}
	expand := strings.NewReplacer("@", strings.Repeat("a:\n", maxFields), "^", strings.Repeat("&,", maxFields))
	f.Fuzz(func(t *testing.T, text string, piece uint16) {
		sent := expand.Replace(text)
		if len(sent) > maxHeaderBytes {
			t.Skip()
		}
		want, _ := handled((*http.Server).Serve, []byte(sent), int(piece)+1)
		got, most := handled(Serve, []byte(sent), int(piece)+1)
		if most > maxFields {
			t.Errorf("a handler got %d fields", most)
		}
		marks := len(sent) - len(strings.NewReplacer("\n", "", "&", "", ",", "", ";", "").Replace(sent))
		mayEnd := marks > maxFields || strings.Contains(strings.ToLower(sent), "chunked") || strings.Contains(sent, "PRI ")
		if !slices.Equal(got, want) && (!mayEnd || len(got) > len(want) || !slices.Equal(got, want[:len(got)])) {
			t.Errorf("the handler got %q, and without Serve %q", got, want)
		}
	})
}

// A link's host is often under the domain of the venue's web site, and so gets that site's cookies. Chrome keeps up to 180,
// and those of consent banners and trackers hold queries and lists of their own.
func TestABrowserWithManyCookiesGetsIn(t *testing.T) {
	cookies := `consent=` + strings.Repeat("k=v&", 20) + `; visits={` + strings.Repeat(`"k":1,`, 30) + `}` + strings.Repeat("; _ga_0=GS1.1.17", 178)
	request := "GET /?utm_source=a&utm_medium=b HTTP/1.1\r\nHost: h\r\nConnection: keep-alive\r\n" +
		`sec-ch-ua: "Chromium";v="140", "Not=A?Brand";v="24", "Google Chrome";v="140"` + "\r\nsec-ch-ua-mobile: ?1\r\nsec-ch-ua-platform: \"Android\"\r\n" +
		"Upgrade-Insecure-Requests: 1\r\nUser-Agent: Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0\r\n" +
		"Accept: text/html,application/xhtml+xml,application/xml;q=0.9,image/avif,image/webp,image/apng,*/*;q=0.8,application/signed-exchange;v=b3;q=0.7\r\n" +
		"Sec-Fetch-Site: same-site\r\nSec-Fetch-Mode: navigate\r\nSec-Fetch-User: ?1\r\nSec-Fetch-Dest: document\r\n" +
		"Referer: https://hall.example/?a=1&b=2&c=3\r\nAccept-Encoding: gzip, deflate, br, zstd\r\n" +
		"Accept-Language: de-CH,de;q=0.9,fr-CH;q=0.8,fr;q=0.7,en-US;q=0.6,en;q=0.5\r\nCookie: " + cookies + "\r\n\r\n"
	for _, piece := range []int{1, 4096} {
		if got, _ := handled(Serve, []byte(request+request), piece); len(got) != 2 {
			t.Errorf("in pieces of %d, %d of 2 requests were served", piece, len(got))
		}
	}
}
