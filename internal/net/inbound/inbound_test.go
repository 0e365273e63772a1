package inbound

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(t *testing.T, port Port) *Listener {
	l := must(port.Listen("127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	return l
}

// dial calls from the address 127.0.1.from.
func dial(t *testing.T, l net.Listener, from byte) net.Conn {
	conn := must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, from)}}).Dial("tcp", l.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

// open tells whether the listener's end of a connection can still be written to.
func open(accepted net.Conn) bool {
	_, err := accepted.Write([]byte{0})
	return err == nil
}

func TestAFullPortClosesTheOldestOfWhoeverHasTheMost(t *testing.T) {
	l := listen(t, Port{Strangers: 4})
	var accepted []net.Conn
	for i, from := range []byte{9, 1, 2, 2, 2, 2, 3, 4, 5} {
		dial(t, l, from)
		if accepted = append(accepted, must(l.Accept())); i == 0 {
			SignedIn(accepted[0])
		}
	}
	var left []int
	for i, conn := range accepted {
		if open(conn) {
			left = append(left, i)
		}
		conn.Close()
	}
	if want := []int{0, 5, 6, 7, 8}; !slices.Equal(left, want) {
		t.Errorf("the connections %v are open, want %v", left, want)
	}
	if kept := l.strangers.Len() + l.named.Len() + len(l.strangers.held); kept > 0 {
		t.Errorf("after all have closed it keeps %d", kept)
	}
}

func TestANodeKeepsOnlyAFewConnectionsAndOnlyWhileItIsTrusted(t *testing.T) {
	dir := t.TempDir()
	authority, folders := must(trust.NewAuthority(dir)), map[string]string{}
	issue := func(name string) *trust.Keys {
		if folders[name] == "" {
			folders[name] = t.TempDir()
		}
		must(0, authority.Issue(folders[name], trust.Identity{Role: trust.Link, Name: name}))
		return must(trust.Load(folders[name]))
	}
	keys := issue("server")
	l := listen(t, Port{Strangers: 4, TLS: keys.ServerTLS(trust.Link)})
	l.Follow(keys)
	call := func(as *trust.Keys) (caller, accepted net.Conn) {
		conn := tls.Client(dial(t, l, 1), as.ClientTLS(trust.Link))
		shaken := make(chan error)
		go func() { shaken <- conn.Handshake() }()
		return conn, must(must(l.Accept()), <-shaken)
	}
	wantHungUp := func(caller net.Conn, who string) {
		if _, err := io.Copy(io.Discard, caller); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s is still connected", who)
		}
	}

	old, oldAccepted := call(issue("old"))
	stolen := issue("stolen")
	first, _ := call(stolen)
	var last net.Conn
	for range placesPerLink {
		last, _ = call(stolen)
	}
	wantHungUp(first, "a link's oldest connection of too many")

	keys.Revoke([]string{"stolen"})
	wantHungUp(last, "a revoked link")
	if !open(oldAccepted) {
		t.Error("another link was hung up on")
	}

	must(0, trust.RotateRoots(dir))
	authority = must(trust.OpenAuthority(dir))
	_, newAccepted := call(issue("new"))
	must(0, trust.DropOldRoots(dir))
	authority = must(trust.OpenAuthority(dir))
	issue("server")
	must(0, keys.Reload())
	wantHungUp(old, "a link whose root was dropped")
	if !open(newAccepted) {
		t.Error("a link of the new roots was hung up on")
	}
}

func TestOneAddressGetsOnlySoManyHandshakes(t *testing.T) {
	l := listen(t, Port{Strangers: 4, TLS: &tls.Config{}})
	go func() { _, _ = l.Accept() }()
	heard := func(from byte) bool { // a handshake that has begun answers plain HTTP
		conn := dial(t, l, from)
		_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		answer, _ := io.ReadAll(conn)
		return len(answer) > 0
	}
	if !heard(1) {
		t.Fatal("the first call is refused")
	}
	l.mu.Lock()
	for _, pace := range l.paces {
		pace.SetLimit(0) // or it would fill again
		pace.AllowN(time.Now(), int(pace.Tokens()))
	}
	l.mu.Unlock()
	if heard(1) || !heard(2) {
		t.Error("an address that has spent its allowance is heard, or another is not")
	}
}

func TestALongHandshakeIsNotGathered(t *testing.T) {
	l := listen(t, Port{Strangers: 1, TLS: &tls.Config{}})
	go func() { _, _ = l.Accept() }()
	conn := dial(t, l, 1)
	record := append([]byte{22, 3, 1, 0x20, 0, 1, 0, 0xff, 0xff}, make([]byte, 0x2000-4)...) // opens a ClientHello of 64 kB
	_, _ = conn.Write(slices.Repeat(record, 3))
	_ = conn.SetDeadline(time.Now().Add(handshakeTime - time.Second))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the listener waits for the rest")
	}
}

func TestNoRequestOfManyFieldsReachesAHandler(t *testing.T) {
	l := listen(t, Port{Strangers: 64})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprint(w, len(body))
	})}
	defer server.Close()
	go func() { _ = Serve(server, l) }()

	const get = "GET / HTTP/1.1\r\nHost: h\r\n"
	lines, body := strings.Repeat("a:\n", maxFields), strings.Repeat("a,\n", 5000)
	post := fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	chunks := fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	for name, c := range map[string]struct{ sent, answers string }{
		"a long field":            {get + "a: " + strings.Repeat("a", 12_000) + "\r\n\r\n", "0 "},
		"several at once":         {get + "\r\n" + post + post + get + lines[:3*200] + "\n", "0 15000 15000 0 "},
		"many lines":              {get + lines + "\r\n", ""},
		"a long query":            {"GET /?" + strings.Repeat("a&", maxFields) + " HTTP/1.1\r\nHost: h\r\n\r\n", ""},
		"a long list":             {get + "Range: " + strings.Repeat("0-0,", maxFields) + "\r\n\r\n", ""},
		"many cookies":            {get + "Cookie: " + strings.Repeat("a;", maxFields) + "\r\n\r\n", ""},
		"many lines after a GET":  {get + "\r\n" + get + lines + "\r\n", "0 "},
		"many lines after a body": {post + get + lines + "\r\n", "15000 "},
		"many lines after chunks": {chunks + get + lines + "\r\n", "15000 "},
	} {
		conn, answers := dial(t, l, 1), ""
		_, _ = io.WriteString(conn, c.sent)
		_ = conn.(*net.TCPConn).CloseWrite()
		for in := bufio.NewReader(conn); ; {
			response, err := http.ReadResponse(in, nil)
			if err != nil || response.StatusCode != http.StatusOK {
				break
			}
			answers += string(must(io.ReadAll(response.Body))) + " "
			response.Body.Close()
		}
		if answers != c.answers {
			t.Errorf("%s: the handler got bodies of %q, want %q", name, answers, c.answers)
		}
	}
}
