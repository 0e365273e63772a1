package push

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/url"
	"slices"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
)

const (
	// A caller's handshake is its version and two blocks. Other versions are encrypted.
	plainRTMP, handshakeBytes = 3, 1 + 2*1536
	flvHeader                 = "FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"
)

// greetRTMP has to answer for itself, since the key comes only after several round trips. The library that does so would also parse
// the video and sound, and drop or refuse what it does not know. So the relay reads all from the start again, as raw messages.
func greetRTMP(camera io.ReadWriter) (*url.URL, relay, error) {
	var said bytes.Buffer
	conn := &gortmplib.ServerConn{RW: readWriter{io.TeeReader(camera, &said), camera}}
	if err := conn.Initialize(); err != nil {
		return nil, nil, err
	}
	if err := conn.AcceptConn(); err != nil {
		return nil, nil, err
	}
	if !conn.Publish || said.Bytes()[0] != plainRTMP {
		return nil, nil, errors.New("not a publisher of plain RTMP")
	}
	return conn.URL, func(_ context.Context, meeting net.Listener) error {
		ffmpeg, err := meeting.Accept()
		if err != nil {
			return err
		}
		defer ffmpeg.Close()
		if err := conn.AcceptAction(); err != nil {
			return err
		}
		return relayRTMP(ffmpeg, io.MultiReader(&said, camera), conn.Write)
	}, nil
}

// relayRTMP writes what a camera sends as FLV.
func relayRTMP(flv io.Writer, camera io.Reader, answer func(message.Message) error) error {
	counted := bytecounter.NewReader(camera)
	_, err := io.CopyN(io.Discard, counted, handshakeBytes)
	if err != nil {
		return err
	}
	in := rawmessage.NewReader(counted, counted, func(count uint32) error { return answer(&message.Acknowledge{Value: count}) })
	for _, err = io.WriteString(flv, flvHeader); err == nil; {
		var m *rawmessage.Message
		if m, err = in.Read(); err != nil {
			break
		}
		if kind := message.Type(m.Type); kind == message.TypeVideo || kind == message.TypeAudio {
			_, err = flv.Write(flvTag(m))
		} else {
			err = control(in, m, answer)
		}
	}
	return err
}

// control acts on the messages that are about the connection itself.
func control(in *rawmessage.Reader, m *rawmessage.Message, answer func(message.Message) error) error {
	var body [6]byte
	copy(body[:], m.Body)
	switch kind, value := message.Type(m.Type), binary.BigEndian.Uint32(body[:]); {
	case kind == message.TypeSetChunkSize:
		return in.SetChunkSize(value)
	case kind == message.TypeAbortMessage:
		in.AbortChunkStream(value)
	case kind == message.TypeSetWindowAckSize:
		in.SetWindowAckSize(value)
	case kind == message.TypeUserControl && message.UserControlType(value>>16) == message.UserControlTypePingRequest:
		return answer(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
	}
	return nil
}

// flvTag has a type and a size, a stamp with its top byte last, a stream of 0, the body, and its own size.
func flvTag(m *rawmessage.Message) []byte {
	stamp := uint32(m.Timestamp.Milliseconds())
	tag := binary.BigEndian.AppendUint32(nil, uint32(m.Type)<<24|uint32(len(m.Body)))
	tag = slices.Concat(binary.BigEndian.AppendUint32(tag, stamp<<8|stamp>>24), []byte{0, 0, 0}, m.Body)
	return binary.BigEndian.AppendUint32(tag, uint32(len(tag)))
}
