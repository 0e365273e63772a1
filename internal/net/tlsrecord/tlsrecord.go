// Package tlsrecord is the record layer of TLS 1.3 (RFC 8446, section 5), for a server's connection that crypto/tls has opened. It does
// no I/O, and its cipher is Go's AES-GCM.
//
// crypto/tls copies all that it sends twice, and keeps a connection's state in a dozen objects, each a cache miss for a server that
// writes to thousands in turn. A Conn copies video once, into the buffer that goes to the kernel, and seals it there.
//
// The invariant is that no nonce is used twice. So a Conn's sequence numbers are not guessed: they come from opening every record that
// crypto/tls has sealed with the same key (transcript.go), which must never write again.
package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"hash"
	"io"
	"slices"
)

const (
	headerBytes, tagBytes, nonceBytes = 5, 16, 12
	mostContentBytes                  = 16 << 10
	// MostRecordBytes is the longest that a peer may send, with its header.
	MostRecordBytes = headerBytes + mostContentBytes + 256
	// mostRecords is how many one key may seal (section 5.5).
	mostRecords = 1 << 24

	alertContent, handshakeContent, dataContent = 21, 22, 23
	// A KeyUpdate is this and one byte, which says whether the other side is to send one too.
	keyUpdateHeader = "\x18\x00\x00\x01"

	unexpectedMessage, badRecordMAC, recordOverflow, illegalParameter tls.AlertError = 10, 20, 22, 47
)

// direction has the keys for what one side sends.
type direction struct {
	aead      cipher.AEAD
	sequence  uint64
	iv, nonce [nonceBytes]byte

	suite  suite
	secret []byte
}

type suite struct {
	hash     func() hash.Hash
	keyBytes int
}

// expand is HKDF-Expand-Label with no context (section 7.1).
func (d *direction) expand(label string, length int) []byte {
	info := append([]byte{0, byte(length), byte(len("tls13 ") + len(label))}, "tls13 "+label+"\x00"...)
	key, _ := hkdf.Expand(d.suite.hash, d.secret, string(info), length) // it fails only for far longer keys
	return key
}

// derive makes the keys of the secret. It fails only where Go's FIPS mode keeps GCM's nonces to itself.
func (d *direction) derive() (err error) {
	block, _ := aes.NewCipher(d.expand("key", d.suite.keyBytes)) // the length is valid
	d.sequence, d.iv = 0, [nonceBytes]byte(d.expand("iv", nonceBytes))
	d.aead, err = cipher.NewGCM(block)
	return err
}

func (d *direction) update() {
	d.secret = d.expand("traffic upd", len(d.secret))
	_ = d.derive() // it has worked before
}

func (d *direction) nextNonce() []byte {
	d.nonce = [nonceBytes]byte{}
	binary.BigEndian.PutUint64(d.nonce[nonceBytes-8:], d.sequence)
	subtle.XORBytes(d.nonce[:], d.nonce[:], d.iv[:])
	d.sequence++
	return d.nonce[:]
}

// begin appends a record's header, but for its length.
func begin(out []byte) []byte { return append(out, dataContent, 3, 3, 0, 0) }

// seal encrypts the record that ends out, which has a header and so much content.
func (d *direction) seal(out []byte, contentBytes int, kind byte) []byte {
	body := len(out) - contentBytes
	out = append(slices.Grow(out, 1+tagBytes), kind)
	binary.BigEndian.PutUint16(out[body-2:], uint16(contentBytes+1+tagBytes))
	return d.aead.Seal(out[:body], d.nextNonce(), out[body:], out[body-headerBytes:body])
}

// send appends a whole record.
func (d *direction) send(out, content []byte, kind byte) []byte {
	return d.seal(append(begin(out), content...), len(content), kind)
}

// open decrypts a whole record in place.
func (d *direction) open(record []byte) (content []byte, kind byte, err error) {
	header, body := record[:headerBytes], record[headerBytes:]
	if header[0] != dataContent {
		return nil, 0, unexpectedMessage
	}
	inner, err := d.aead.Open(body[:0], d.nextNonce(), body, header)
	if err != nil {
		return nil, 0, badRecordMAC
	} else if len(inner) > mostContentBytes+1 {
		return nil, 0, recordOverflow
	}
	if inner = bytes.TrimRight(inner, "\x00"); len(inner) == 0 {
		return nil, 0, unexpectedMessage
	}
	return inner[:len(inner)-1], inner[len(inner)-1], nil
}

// cut takes the first record off a stream. That is nil if it is not whole.
func cut(stream []byte) (record, rest []byte, err error) {
	if len(stream) < headerBytes {
		return nil, stream, nil
	}
	switch length := headerBytes + int(binary.BigEndian.Uint16(stream[3:])); {
	case length > MostRecordBytes:
		return nil, nil, recordOverflow
	case length > len(stream):
		return nil, stream, nil
	default:
		return stream[:length], stream[length:], nil
	}
}

// Conn is the server's side of one connection. It is not safe for concurrent use.
type Conn struct {
	out        direction
	unsealed   int  // the content of the record that is being filled
	owesUpdate bool // the client has asked for one

	in        direction
	partial   []byte // of a record
	handshake []byte // of a KeyUpdate, which may come in several records
}

// Append adds data to out, in records that are as long as can be. The last is left in the clear for more, so out must not be sent until
// it has been given to Seal.
func (c *Conn) Append(out, data []byte) []byte {
	for len(data) > 0 {
		if c.unsealed == 0 {
			out = begin(c.renew(out))
		}
		n := min(len(data), mostContentBytes-c.unsealed)
		out, data = append(out, data[:n]...), data[n:]
		if c.unsealed += n; c.unsealed == mostContentBytes {
			out = c.Seal(out)
		}
	}
	return out
}

// Seal ends the record that is being filled, if there is one.
func (c *Conn) Seal(out []byte) []byte {
	if c.unsealed > 0 {
		out, c.unsealed = c.out.seal(out, c.unsealed, dataContent), 0
	}
	return out
}

// renew comes before each record of data.
func (c *Conn) renew(out []byte) []byte {
	if c.owesUpdate || c.out.sequence >= mostRecords-1 {
		out = c.out.send(out, []byte(keyUpdateHeader+"\x00"), handshakeContent)
		c.out.update()
		c.owesUpdate = false
	}
	return out
}

// Alert appends the record that tells the client why Read has failed.
func (c *Conn) Alert(out []byte, why tls.AlertError) []byte {
	const fatal = 2
	return c.out.send(c.Seal(out), []byte{fatal, byte(why)}, alertContent)
}

// Read reads once from a socket, and leaves in b the data of all records that are then whole, which may be none. b must have
// MostRecordBytes. The socket's errors are passed on, and any alert of the client's is io.EOF. After that, or a tls.AlertError, the
// connection must be closed.
func (c *Conn) Read(socket io.Reader, b []byte) (n int, err error) {
	held := copy(b, c.partial)
	read, err := socket.Read(b[held:])
	if read == 0 {
		return 0, err
	}
	for stream := b[:held+read]; ; {
		record, rest, err := cut(stream)
		if record == nil {
			c.partial = append([]byte(nil), rest...)
			return n, err
		}
		data, err := c.receive(record)
		if err != nil {
			return n, err
		}
		n, stream = n+copy(b[n:], data), rest
	}
}

func (c *Conn) receive(record []byte) (data []byte, err error) {
	switch content, kind, err := c.in.open(record); {
	case err != nil:
		return nil, err
	case kind == alertContent:
		return nil, io.EOF
	case kind == dataContent && c.handshake == nil:
		return content, nil
	case kind == handshakeContent && len(content) > 0:
		return nil, c.receiveKeyUpdate(content)
	}
	return nil, unexpectedMessage
}

// receiveKeyUpdate takes in some of the only message of a handshake that a client may still send. It must end its record.
func (c *Conn) receiveKeyUpdate(fragment []byte) error {
	c.handshake = append(c.handshake, fragment...)
	if len(c.handshake) <= len(keyUpdateHeader) {
		return nil
	}
	asks, ok := bytes.CutPrefix(c.handshake, []byte(keyUpdateHeader))
	if !ok || len(asks) > 1 {
		return unexpectedMessage
	} else if asks[0] > 1 {
		return illegalParameter
	}
	c.in.update()
	c.handshake, c.owesUpdate = nil, c.owesUpdate || asks[0] == 1
	return nil
}
