package edge

import (
	"bytes"
	"crypto/tls"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestAPhoneOfEitherVersionOfTLSGetsItsVideoAndOnlyTheOlderStaysWithTheLibrary(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		h := newHall(t)
		d := dialer(proto.Subprotocols(h.hello(1)))
		d.TLSClientConfig.MaxVersion = version
		ws, _, err := d.Dial(h.url, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer ws.Close()
		_ = ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, tap(1)))
		if video, err := readVideo(ws, segmentBytes); !bytes.Equal(video, benchBytes[:segmentBytes]) {
			t.Errorf("%s: %d bytes: %v", tls.VersionName(version), len(video), err)
		}
		aes := ws.NetConn().(*tls.Conn).ConnectionState().CipherSuite == tls.TLS_AES_128_GCM_SHA256
		h.tell(func(time.Duration) {
			for _, phone := range h.workers[0].phones {
				if stays := phone.tls != nil; stays == aes {
					t.Errorf("%s stays with crypto/tls: %v", tls.VersionName(version), stays)
				}
			}
		})
	}
}
