package push

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"

	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

const key = "K3Y5EVENTEEN"

// rtmpGreeting is all that a publisher says until it waits to be let on air.
func rtmpGreeting(t testing.TB, path string) []byte {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client := gortmplib.Client{URL: &url.URL{Scheme: "rtmp", Host: listener.Addr().String(), Path: path}, Publish: true}
	go func() { _ = client.Initialize(t.Context()) }()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var said bytes.Buffer
	if _, _, err := greetRTMP(saying{io.TeeReader(conn, &said), conn}); err != nil {
		t.Fatal(err)
	}
	return said.Bytes()
}

type saying struct {
	io.Reader
	io.Writer
}

func signsIn(scheme string, said []byte) bool {
	_, _, err := signIn(saying{bytes.NewReader(said), io.Discard}, protocols[scheme].greet, []string{key})
	return err == nil
}

func rtspGreeting(path string) []byte { return []byte("OPTIONS rtsp://hall" + path + " RTSP/1.0\r\n") }

func TestOnlyAURLThatEndsInTheKeySignsIn(t *testing.T) {
	for path, want := range map[string]bool{"/live/" + key: true, "/live/main": false, "/" + key + "/main": false, "/live/" + key[1:]: false} {
		if rtmp, rtsp := signsIn("rtmp", rtmpGreeting(t, path)), signsIn("rtsp", rtspGreeting(path)); rtmp != want || rtsp != want {
			t.Errorf("%s signs in by RTMP: %v, and by RTSP: %v", path, rtmp, rtsp)
		}
	}
}

func FuzzSignIn(f *testing.F) {
	f.Add(rtmpGreeting(f, "/live/main"))
	f.Add(rtspGreeting("/main"))
	f.Fuzz(func(t *testing.T, said []byte) {
		for scheme := range protocols {
			if signsIn(scheme, said) && !bytes.Contains(said, []byte(key)) {
				t.Errorf("%s let in a caller without the key", scheme)
			}
		}
	})
}

// Someone with no key opens a few hundred connections from one address, and says nothing on them.
func TestAStrangerCannotKeepACameraOffTheAir(t *testing.T) {
	const cameraKey = "K3Y5EVENTEEN"
	address := freeport.Address(t)
	port, err := Listen(t.Context(), &url.URL{Scheme: "rtsp", Host: address}, func() []string { return []string{cameraKey} }, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	stranger := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1)}}
	for range 300 {
		if conn, err := stranger.Dial("tcp", address); err == nil {
			defer conn.Close()
		}
	}

	camera, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer camera.Close()
	fmt.Fprintf(camera, "OPTIONS rtsp://%s/%s RTSP/1.0\r\n", address, cameraKey)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if err := port.Next(ctx, func(Camera) error { return nil }); err != nil {
		t.Errorf("a camera with the key is not on air 15 s after it called: %v", err)
	}
}

// patient is a caller that has stopped sending. It notes that it was waited for.
type patient struct{ awaited bool }

func (p *patient) Read([]byte) (int, error) {
	p.awaited = true
	return 0, io.EOF
}

// RTMP's reader sets aside whatever a chunk says that it has, and holds that while it waits.
func TestAStrangersWordSetsNoMemoryAside(t *testing.T) {
	const handshake = 1 + 2*1536
	chunksOf10MB := []byte{2, 0, 0, 0, 0, 0, 4, 1, 0, 0, 0, 0, 0, 0xa0, 0, 0}
	commandOf10MB := []byte{3, 0, 0, 0, 0xa0, 0, 0, 20, 0, 0, 0, 0}
	said, rest := slices.Concat(rtmpGreeting(t, "/live/main")[:handshake], chunksOf10MB, commandOf10MB), &patient{}
	if _, _, err := signIn(saying{io.MultiReader(bytes.NewReader(said), rest), io.Discard}, greetRTMP, []string{key}); err == nil || rest.awaited {
		t.Errorf("it waited for the rest: %v, and then said: %v", rest.awaited, err)
	}
}
