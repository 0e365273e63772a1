package tlsrecord

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type tapped struct {
	net.Conn
	*Transcript
}

func (c tapped) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.Received(b[:n])
	return n, err
}

func (c tapped) Write(b []byte) (int, error) {
	c.Sent(b)
	return c.Conn.Write(b)
}

// server answers one line through crypto/tls, and then takes over.
type server struct {
	net.Listener
	config *tls.Config
}

func newServer(t *testing.T) server {
	public, private, _ := ed25519.GenerateKey(nil)
	cert := must(x509.CreateCertificate(rand.Reader, &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}, &x509.Certificate{}, public, private))
	s := server{must(net.Listen("tcp", "127.0.0.1:0")), &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}}}}
	s.config.SetSessionTicketKeys([][32]byte{{1}})
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func (s server) accept(t *testing.T) (socket net.Conn, c Conn, ok bool) {
	socket = must(s.Accept())
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	transcript, config := &Transcript{}, s.config.Clone()
	config.KeyLogWriter = transcript
	secure := tls.Server(tapped{socket, transcript}, config)
	line := must(bufio.NewReader(secure).ReadString('\n'))
	must(io.WriteString(secure, "welcome\n"))
	c, received, ok := transcript.TakeOver(secure.ConnectionState())
	if _, _, again := transcript.TakeOver(secure.ConnectionState()); again || ok && string(received) != line {
		t.Fatalf("it has received %q after %q, and can take over again: %v", received, line, again)
	}
	return socket, c, ok
}

// echo sends back so many bytes, and calls each after every read.
func echo(socket net.Conn, c *Conn, bytes int, each func()) error {
	for b := make([]byte, 3*MostRecordBytes); bytes > 0; each() {
		n, err := c.Read(socket, b)
		if err != nil {
			return err
		}
		must(socket.Write(c.Seal(c.Append(c.Append(nil, b[:n/3]), b[n/3:n]))))
		bytes -= n
	}
	return nil
}

func TestGosClientGetsItsBytesBackThroughUpdatesOfTheKey(t *testing.T) {
	s, sessions := newServer(t), tls.NewLRUClientSessionCache(1)
	data := make([]byte, 1<<20)
	rand.Read(data)
	for _, resumes := range []bool{false, true} {
		done := make(chan error)
		go func() {
			client := must(tls.Dial("tcp", s.Addr().String(), &tls.Config{InsecureSkipVerify: true, ClientSessionCache: sessions}))
			defer func() { done <- client.Close() }()
			must(io.WriteString(client, "hello\n"))
			in := bufio.NewReader(client)
			must(in.ReadString('\n'))
			go func() { must(client.Write(data)) }()
			if got := must(io.ReadAll(io.LimitReader(in, int64(len(data))))); !bytes.Equal(got, data) || client.ConnectionState().DidResume != resumes {
				t.Errorf("%d bytes came back, and it has resumed: %v", len(got), client.ConnectionState().DidResume)
			}
		}()
		socket, c, ok := s.accept(t)
		if !ok {
			t.Fatal("it has not taken over")
		}
		first := c.out.secret
		if err := errors.Join(echo(socket, &c, len(data), func() { c.owesUpdate = true }), <-done); err != nil || bytes.Equal(first, c.out.secret) {
			t.Error("it has failed, or kept its key:", err)
		}
		if err := echo(socket, &c, 1, func() {}); !errors.Is(err, io.EOF) {
			t.Error("after the client's goodbye:", err)
		}
	}
}

// A line of K has OpenSSL update its key and ask for the same, and k only update it.
func TestOpenSSLsClientUpdatesKeysOrIsLeftToGo(t *testing.T) {
	for options, want := range map[string]bool{
		"-ciphersuites TLS_AES_128_GCM_SHA256":                     true,
		"-ciphersuites TLS_AES_256_GCM_SHA384 -record_padding 512": true,
		"-ciphersuites TLS_CHACHA20_POLY1305_SHA256":               false,
		"-tls1_2": false,
	} {
		s := newServer(t)
		client := exec.CommandContext(t.Context(), "openssl", strings.Fields("s_client -brief -connect "+s.Addr().String()+" "+options)...)
		typed, shown, said := must(client.StdinPipe()), bufio.NewReader(must(client.StdoutPipe())), bufio.NewReader(must(client.StderrPipe()))
		if err := client.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Wait() })
		fmt.Fprintln(typed, "hello")
		socket, c, ok := s.accept(t)
		if must(shown.ReadString('\n')); ok != want {
			t.Fatalf("%s: it has taken over: %v", options, ok)
		} else if !ok {
			continue
		}
		for _, command := range []string{"K", "k", "K"} {
			in, out := c.in.secret, c.out.secret
			fmt.Fprintln(typed, command)
			for !strings.Contains(must(said.ReadString('\n')), "KEYUPDATE") { // it drops what comes with a command
			}
			fmt.Fprintln(typed, "more")
			if err := echo(socket, &c, len("more\n"), func() {}); err != nil {
				t.Fatal(options, err)
			}
			if got := must(shown.ReadString('\n')); got != "more\n" || bytes.Equal(in, c.in.secret) || bytes.Equal(out, c.out.secret) != (command == "k") {
				t.Errorf("%s: after %s it has %q, or the wrong keys have changed", options, command, got)
			}
		}
	}
}

func TestGosClientIsToldOfARecordThatWasChanged(t *testing.T) {
	s, heard := newServer(t), make(chan error)
	go func() {
		client := must(tls.Dial("tcp", s.Addr().String(), &tls.Config{InsecureSkipVerify: true}))
		must(io.WriteString(client, "hello\n"))
		must(client.Read(make([]byte, 64)))
		must(client.NetConn().Write(append([]byte{dataContent, 3, 3, 0, 32}, make([]byte, 32)...)))
		_, err := client.Read(make([]byte, 1))
		heard <- err
	}()
	socket, c, _ := s.accept(t)
	alert, _ := errors.AsType[tls.AlertError](echo(socket, &c, 1, func() {}))
	must(socket.Write(c.Alert(nil, alert)))
	if err := <-heard; !strings.Contains(err.Error(), "remote error: tls: bad record MAC") {
		t.Error(err)
	}
}

// newConn has one secret for both ways, so that one can read what another sends.
func newConn() *Conn {
	d := direction{suite: suites[tls.TLS_AES_128_GCM_SHA256], secret: make([]byte, 32)}
	_ = d.derive()
	return &Conn{in: d, out: d}
}

// readAll describes what comes of a stream that arrives so many bytes at a time.
func readAll(c *Conn, stream []byte, atOnce int) (got string) {
	b := make([]byte, MostRecordBytes)
	for chunk := range slices.Chunk(stream, atOnce) {
		for socket := bytes.NewReader(chunk); socket.Len() > 0; {
			n, err := c.Read(socket, b)
			if got += string(b[:n]); err != nil {
				return got + err.Error()
			}
		}
	}
	return got
}

func TestRecordsAreReadOrRefusedHoweverTheyArrive(t *testing.T) {
	const update, data, handshake = keyUpdateHeader, "\x17", "\x16"
	full := strings.Repeat("x", mostContentBytes)
	for _, c := range []struct {
		records []string // each is some content, its type and any padding; the key changes at each ""
		want    string
	}{
		{[]string{"a" + data, data, "b\x00" + data + "\x00\x00", full + data}, "ab\x00" + full},
		{[]string{update + "\x00" + handshake, "", "a" + data}, "a"},
		{[]string{update[:2] + handshake, update[2:] + "\x01" + handshake, "", "a" + data}, "a"},
		{[]string{"a" + data, "\x01\x00\x15", "b" + data}, "aEOF"},
		{[]string{update + "\x00" + handshake, "a" + data}, badRecordMAC.Error()},
		{[]string{update + "\x02" + handshake}, illegalParameter.Error()},
		{[]string{update + "\x00" + update + "\x00" + handshake}, unexpectedMessage.Error()},
		{[]string{update + handshake, "a" + data}, unexpectedMessage.Error()},
		{[]string{"\x01\x00\x00\x01\x00" + handshake}, unexpectedMessage.Error()},
		{[]string{handshake}, unexpectedMessage.Error()},
		{[]string{"\x01\x14"}, unexpectedMessage.Error()},
		{[]string{"\x00\x00"}, unexpectedMessage.Error()},
		{[]string{full + data + "\x00"}, recordOverflow.Error()},
		{[]string{full + full + data}, recordOverflow.Error()},
	} {
		client, stream := newConn().out, []byte(nil)
		for _, inner := range c.records {
			if inner == "" {
				client.update()
			} else {
				stream = client.send(stream, []byte(inner[:len(inner)-1]), inner[len(inner)-1])
			}
		}
		for _, atOnce := range []int{1, 7, len(stream)} {
			if got := readAll(newConn(), stream, atOnce); got != c.want {
				t.Errorf("%.20q, by %d: got %.40q, want %.40q", c.records, atOnce, got, c.want)
			}
		}
	}
}

func TestARecordThatIsRepeatedOrInTheClearIsRefused(t *testing.T) {
	record := newConn().out.send(nil, []byte("a"), dataContent)
	for stream, want := range map[string]tls.AlertError{string(record): badRecordMAC, "\x15\x03\x03\x00\x02\x01\x00": unexpectedMessage, "\x17\x03\x03\x00\x00": badRecordMAC} {
		if got := readAll(newConn(), slices.Concat(record, []byte(stream)), 64); got != "a"+want.Error() {
			t.Errorf("%q: %s", stream, got)
		}
	}
}

func TestAKeyIsReplacedBeforeItWearsOut(t *testing.T) {
	from, to := newConn(), newConn()
	from.out.sequence, to.in.sequence = mostRecords-2, mostRecords-2
	data := strings.Repeat("x", 3*mostContentBytes)
	if got := readAll(to, from.Seal(from.Append(nil, []byte(data))), 1000); got != data || from.out.sequence != 2 {
		t.Errorf("%d bytes arrived, and the key has sealed %d records", len(got), from.out.sequence)
	}
}

func TestItTakesOverOnlyWhereItCanAccountForEveryRecord(t *testing.T) {
	handshake := "\x14\x03\x03\x00\x01\x01\x17\x03\x03\x00\x20" + strings.Repeat("x", 32)
	d := newConn().out
	first, second := string(d.send(nil, []byte("a"), dataContent)), string(d.send(nil, []byte("b"), dataContent))
	d.sequence = 1
	update := string(d.send(nil, []byte(keyUpdateHeader+"\x01"), handshakeContent))
	for _, c := range []struct {
		received, sent string
		want           bool
	}{
		{first, first + second, true},
		{first + second[:9], first + second, false},
		{first + update, first + second, false},
		{first, first + handshake, false},
		{first, second, false},
		{first, strings.Repeat(handshake, 500) + first + second, false},
	} {
		transcript := Transcript{client: d.secret, server: d.secret}
		transcript.Received([]byte(handshake + c.received))
		transcript.Sent([]byte(handshake + c.sent))
		conn, _, ok := transcript.TakeOver(tls.ConnectionState{CipherSuite: tls.TLS_AES_128_GCM_SHA256})
		if ok != c.want || ok && (conn.in.sequence != 1 || conn.out.sequence != 2) {
			t.Errorf("%.60q and %.60q: %v, at %d and %d", c.received, c.sent, ok, conn.in.sequence, conn.out.sequence)
		}
	}
}
