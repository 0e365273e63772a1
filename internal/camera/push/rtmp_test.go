package push

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
)

func command(t *testing.T, more string, words ...any) []byte {
	body, err := amf0.Data(words).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return rtmpMessage{kind: message.TypeCommandAMF0, body: append(body, more...)}.plainChunks()
}

// The sender says no more after each command, as one that awaits its answer.
func TestEachCallOfAnRTMPSenderIsAnsweredBeforeItPublishes(t *testing.T) {
	const date = "\x0b\x00\x00\x00\x00\x00\x00\x00\x00\x00" // cut short
	connect := command(t, "", "connect", 1.0, amf0.Object{{Key: "app", Value: "live"}, {Key: "tcUrl", Value: "rtmp://hall/live"}})
	for want, call := range map[string][]byte{
		"[_result 2]":                 command(t, "", "releaseStream", 2.0, nil, key),
		"[_result 3 onFCPublish 0]":   command(t, "", "FCPublish", 3.0, nil, key),
		"[onFCPublish 0]":             command(t, "", "FCPublish", 0.0, nil, key),
		"[_result 4 onFCUnpublish 0]": command(t, "", "FCUnpublish", 4.0, nil, key),
		"[_result 5 onBWDone 0]":      command(t, "", "_checkbw", 5.0, nil),
		"[_result 6]":                 command(t, date, "aVendorsOwn", 6.0, nil),
		"[_result 7]":                 command(t, "", "createStream", 7.0, nil),
		"[]":                          command(t, "", "deleteStream", 8.0, nil, 1.0),
	} {
		var heard bytes.Buffer
		said := slices.Concat(rtmpGreeting(t, "/live/main")[:handshakeBytes], connect, call)
		if _, _, err := signIn(saying{bytes.NewReader(said), &heard}, greetRTMP, []string{key}); err == nil {
			t.Errorf("%s: it is let in, though it has not published", want)
		}
		_, _ = io.CopyN(io.Discard, &heard, handshakeBytes)
		var answers []any
		for in := newChunkReader(&heard, 1<<20); ; {
			m, err := in.next(func(uint32) error { return nil })
			if err != nil {
				break
			} else if name, transaction, _ := readCommand(m.body); m.kind == message.TypeCommandAMF0 {
				answers = append(answers, name, transaction)
			}
		}
		if got := fmt.Sprint(answers[2:]); got != want {
			t.Errorf("after connect's result it hears %s, want %s", got, want)
		}
	}
}

func TestACamerasMetadataIsKept(t *testing.T) {
	var flv strings.Builder
	if err := (rtmpMessage{kind: message.TypeDataAMF0, body: []byte("videocodecid")}).writeTags(&flv); err != nil || !strings.Contains(flv.String(), "videocodecid") {
		t.Errorf("got %q: %v", flv.String(), err)
	}
}
