package push

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
)

const (
	// A caller's handshake is its version and two blocks. Other versions are encrypted.
	plainRTMP, handshakeBytes       = 3, 1 + 2*1536
	flvHeader                       = "FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"
	tagHeaderBytes, tagTrailerBytes = 11, 4
)

// greetRTMP has to answer for itself, since the key comes only after several round trips. The library that does so would also parse
// the video and sound, and drop or refuse what it does not know. So it gets only the handshake and the commands.
func greetRTMP(camera io.ReadWriter) (*url.URL, rest, error) {
	in := newChunkReader(camera, signInBytes)
	if version, err := in.in.Peek(1); err != nil || version[0] != plainRTMP {
		return nil, nil, errors.New("not plain RTMP")
	}
	conn := new(gortmplib.ServerConn)
	answer := func(m message.Message) error {
		_ = conn.Write(m) // a camera that has gone may have left pictures to read
		return nil
	}
	next := func() (rtmpMessage, error) { return nextMessage(in, answer) }
	conn.RW = readWriter{io.MultiReader(io.LimitReader(in.in, handshakeBytes), &messages{next: next, write: rtmpMessage.writeCommand}), camera}
	if err := conn.Initialize(); err != nil {
		return nil, nil, err
	}
	if err := conn.AcceptConn(); err != nil {
		return nil, nil, err
	}
	if !conn.Publish {
		return nil, nil, errors.New("not a publisher")
	}
	return conn.URL, func() (io.Reader, error) {
		in.room += maxHeldBytes
		return asFLV(next), cmp.Or(conn.Write(&message.UserControlStreamBegin{StreamID: 1}), conn.AcceptAction())
	}, nil
}

// nextMessage answers pings and calls on its way.
func nextMessage(in *chunkReader, answer func(message.Message) error) (rtmpMessage, error) {
	m, err := in.next(func(bytes uint32) error { return answer(&message.Acknowledge{Value: bytes}) })
	if err == nil && m.kind == message.TypeUserControl && len(m.body) == 6 && message.UserControlType(bigEndian(m.body[:2])) == message.UserControlTypePingRequest {
		err = answer(&message.UserControlPingResponse{ServerTime: bigEndian(m.body[2:])})
	}
	if m.kind == message.TypeCommandAMF3 { // which begins in AMF0, after one byte
		m.kind, m.body = message.TypeCommandAMF0, bytes.TrimPrefix(m.body, []byte{0})
	}
	if err == nil && m.kind == message.TypeCommandAMF0 {
		for _, a := range answersTo(m.body) {
			err = cmp.Or(err, answer(a))
		}
	}
	return m, err
}

// libraryCommands are those that the library answers.
var libraryCommands = []string{"connect", "createStream", "publish", "play"}

// readCommand gives the arguments only if it can read them all.
func readCommand(body []byte) (name string, transaction float64, arguments amf0.Data) {
	const stringHeader, numberBytes = 3, 9
	arguments, err := amf0.Unmarshal(body)
	if err != nil && len(body) >= stringHeader {
		arguments, _ = amf0.Unmarshal(body[:min(len(body), stringHeader+int(bigEndian(body[1:stringHeader]))+numberBytes)]) // or it has no name
	}
	if len(arguments) < 2 {
		return "", 0, nil
	}
	name, _ = arguments[0].(string)
	transaction, _ = arguments[1].(float64)
	return name, transaction, arguments[2:]
}

// answersTo gives what a sender may wait for after a command that the library passes over. By the specification, any call whose transaction
// is not 0 awaits a result. Encoders also await the notices that Adobe's servers send. None of this lets a caller in.
func answersTo(body []byte) (answers []message.Message) {
	name, transaction, arguments := readCommand(body)
	add := func(name string, transaction float64, arguments ...any) {
		answers = append(answers, &message.CommandAMF0{ChunkStreamID: 3, Name: name, CommandID: int(transaction), Arguments: arguments})
	}
	var stream string
	if len(arguments) > 1 {
		stream, _ = arguments[1].(string)
	}
	status := func(code string) amf0.Object {
		return amf0.Object{{Key: "level", Value: "status"}, {Key: "code", Value: code}, {Key: "description", Value: stream}}
	}
	if slices.Contains(libraryCommands, name) || slices.Contains([]string{"", "_result", "_error", "deleteStream", "closeStream"}, name) {
		return nil
	}
	if transaction != 0 {
		add("_result", transaction, nil, nil)
	}
	switch name {
	case "FCPublish":
		add("onFCPublish", 0, nil, status("NetStream.Publish.Start"))
	case "FCUnpublish":
		add("onFCUnpublish", 0, nil, status("NetStream.Unpublish.Success"))
	case "checkbw", "_checkbw", "checkBandwidth":
		add("onBWDone", 0, nil)
	}
	return answers
}

// messages reads as what write makes of each.
type messages struct {
	next   func() (rtmpMessage, error)
	write  func(rtmpMessage, io.Writer) error
	unread bytes.Buffer
	err    error
}

func (r *messages) Read(b []byte) (int, error) {
	for r.unread.Len() == 0 {
		var m rtmpMessage
		if r.err != nil {
			return 0, r.err
		} else if m, r.err = r.next(); r.err == nil {
			r.err = r.write(m, &r.unread)
		}
	}
	return r.unread.Read(b)
}

// writeCommand leaves out all but libraryCommands, and writes those in AMF0.
func (m rtmpMessage) writeCommand(library io.Writer) (err error) {
	if name, _, _ := readCommand(m.body); m.kind == message.TypeCommandAMF0 && slices.Contains(libraryCommands, name) {
		_, err = library.Write(m.plainChunks())
	}
	return err
}

// asFLV reads what a camera sends.
func asFLV(next func() (rtmpMessage, error)) io.Reader {
	return io.MultiReader(strings.NewReader(flvHeader), &messages{next: next, write: rtmpMessage.writeTags})
}

// writeTags leaves out all but video, sound and metadata. An aggregate holds tags, whose stamps count from its own at the first.
func (m rtmpMessage) writeTags(flv io.Writer) error {
	const aggregate = 22
	if m.kind != aggregate {
		return m.writeTag(flv)
	}
	stampOf := func(tag []byte) uint32 { return uint32(tag[7])<<24 | bigEndian(tag[4:7]) }
	for rest := m.body; len(rest) > 0; {
		if len(rest) < tagHeaderBytes || len(rest) < tagHeaderBytes+int(bigEndian(rest[1:4])) {
			return fmt.Errorf("%w: an aggregate ends within one of its messages", errRTMP)
		}
		end := tagHeaderBytes + int(bigEndian(rest[1:4]))
		part := rtmpMessage{kind: message.Type(rest[0]), stamp: m.stamp + stampOf(rest) - stampOf(m.body), body: rest[tagHeaderBytes:end]}
		if err := part.writeTag(flv); err != nil {
			return err
		}
		rest = rest[min(len(rest), end+tagTrailerBytes):]
	}
	return nil
}

// writeTag writes a type and a size, a stamp with its top byte last, a stream of 0, the body, and its own size.
func (m rtmpMessage) writeTag(flv io.Writer) error {
	if m.kind != message.TypeVideo && m.kind != message.TypeAudio && m.kind != message.TypeDataAMF0 {
		return nil
	}
	tag := binary.BigEndian.AppendUint32(nil, uint32(m.kind)<<24|uint32(len(m.body)))
	tag = slices.Concat(binary.BigEndian.AppendUint32(tag, m.stamp<<8|m.stamp>>24), []byte{0, 0, 0}, m.body)
	_, err := flv.Write(binary.BigEndian.AppendUint32(tag, uint32(len(tag))))
	return err
}
