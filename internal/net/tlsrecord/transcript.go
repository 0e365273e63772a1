package tlsrecord

import (
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/hex"
	"strings"
	"sync"
)

// mostTranscriptBytes allows for a chain of certificates, or a long request.
const mostTranscriptBytes = 16 << 10

var suites = map[uint16]suite{tls.TLS_AES_128_GCM_SHA256: {sha256.New, 16}, tls.TLS_AES_256_GCM_SHA384: {sha512.New384, 32}}

// Transcript is what a Conn needs to take over from crypto/tls: the secrets, which it gets as the connection's KeyLogWriter, and all that
// has crossed the socket since they were made. The zero Transcript is ready for use, and is safe for concurrent use.
type Transcript struct {
	mu             sync.Mutex // guards the rest
	client, server []byte     // the secrets
	received, sent []byte
	forgotten      bool
}

// Write takes in a line of a key log.
func (t *Transcript) Write(line []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if fields := strings.Fields(string(line)); len(fields) == 3 && !t.forgotten {
		switch secret, _ := hex.DecodeString(fields[2]); fields[0] {
		case "CLIENT_TRAFFIC_SECRET_0":
			t.client = secret
		case "SERVER_TRAFFIC_SECRET_0":
			t.server = secret
		}
	}
	return len(line), nil
}

// Received must be given all that crypto/tls reads from the socket.
func (t *Transcript) Received(b []byte) { t.add(&t.received, b) }

// Sent must be given all that it writes.
func (t *Transcript) Sent(b []byte) { t.add(&t.sent, b) }

func (t *Transcript) add(stream *[]byte, b []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(*stream)+len(b) > mostTranscriptBytes {
		t.forget()
	} else if t.server != nil {
		*stream = append(*stream, b...)
	}
}

// Forget leaves the connection to crypto/tls for good.
func (t *Transcript) Forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forget()
}

func (t *Transcript) forget() {
	t.client, t.server, t.received, t.sent, t.forgotten = nil, nil, nil, nil, true
}

// TakeOver returns a Conn that goes on where crypto/tls is, and all the data that the client has sent so far. The caller may use the Conn
// only if it has read all of that, and never uses crypto/tls's again.
//
// It is not ok for TLS 1.2, for ChaCha20, or unless the client has sent only whole records of data. A second call never is.
func (t *Transcript) TakeOver(state tls.ConnectionState) (c Conn, received []byte, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.forget()
	suite, known := suites[state.CipherSuite]
	c.in, c.out = direction{suite: suite, secret: t.client}, direction{suite: suite, secret: t.server}
	if !known || t.client == nil || t.server == nil || c.in.derive() != nil || c.out.derive() != nil {
		return Conn{}, nil, false
	}
	received, onlyData, whole := c.in.replay(t.received)
	if _, _, sentWhole := c.out.replay(t.sent); !onlyData || !whole || !sentWhole {
		return Conn{}, nil, false
	}
	return c, received, true
}

// replay skips the handshake's records, which have other keys. It is whole if some record opens, and all after that.
func (d *direction) replay(stream []byte) (data []byte, onlyData, whole bool) {
	for onlyData = true; len(stream) > 0; {
		record, rest, _ := cut(stream)
		if record == nil {
			return nil, false, false
		}
		content, kind, err := d.open(record)
		if stream = rest; err == nil {
			data, onlyData, whole = append(data, content...), onlyData && kind == dataContent, true
		} else if whole {
			return nil, false, false
		} else {
			d.sequence = 0
		}
	}
	return data, onlyData, whole
}
