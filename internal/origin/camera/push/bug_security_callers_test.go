package push

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// Someone with no key opens a few hundred connections from one address, and says nothing on them.
func TestBugAStrangerCannotKeepACameraOffTheAir(t *testing.T) {
	if knownbug.MayFail(t, "S9") {
		return
	}
	const cameraKey = "K3Y5EVENTEEN"
	address := freeport.Address(t)
	port, err := Listen(t.Context(), &url.URL{Scheme: "rtsp", Host: address}, func() string { return cameraKey })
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
	if err := port.Next(ctx, func([]string) error { return nil }); err != nil {
		t.Errorf("a camera with the key is not on air 15 s after it called: %v", err)
	}
}
