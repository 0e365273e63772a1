package push

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"
)

func tag(kind message.Type, stamp uint32, body string) string {
	var flv strings.Builder
	_ = rtmpMessage{kind: kind, stamp: stamp, body: []byte(body)}.writeTag(&flv)
	return flv.String()
}

func relayed(chunks string) (string, error) {
	var flv strings.Builder
	in := newChunkReader(strings.NewReader(chunks), 1<<20)
	_, err := io.Copy(&flv, asFLV(func() (rtmpMessage, error) { return nextMessage(in, func(message.Message) error { return nil }) }))
	return strings.TrimPrefix(flv.String(), flvHeader), err
}

const (
	videoAt5  = "\x00\x00\x05\x00\x00\x02\x09\x01\x00\x00\x00" // of 2 bytes
	chunksOf1 = "\x02\x00\x00\x00\x00\x00\x04\x01\x00\x00\x00\x00\x00\x00\x00\x01"
)

var chunkForms = map[string]struct{ chunks, want string }{
	"ids of two and three bytes": {"\x00\x00" + videoAt5 + "ab\x01\xff\xff" + videoAt5 + "cd\xc1\x00\x00ef", tag(9, 5, "ab") + tag(9, 5, "cd") + tag(9, 10, "ef")},
	"each type of header": {
		"\x04" + videoAt5 + "ab\x44\x00\x00\x02\x00\x00\x01\x08c\x84\x00\x00\x03d\xc4e", tag(9, 5, "ab") + tag(8, 7, "c") + tag(8, 10, "d") + tag(8, 13, "e"),
	},
	"interleaved":  {chunksOf1 + "\x04" + videoAt5 + "a\x05" + videoAt5 + "c\xc5d\xc4b", tag(9, 5, "cd") + tag(9, 5, "ab")},
	"a long stamp": {chunksOf1 + "\x04\xff\xff\xff" + videoAt5[3:] + "\x81\x00\x00\x00a\xc4\x81\x00\x00\x00b", tag(9, 0x81000000, "ab")},
	"a long stamp that is not repeated": {
		chunksOf1 + "\x04\xff\xff\xff" + videoAt5[3:] + "\x81\x00\x00\x00a\xc4b\x04" + videoAt5 + "c\xc4d", tag(9, 0x81000000, "ab") + tag(9, 5, "cd"),
	},
	"an abort": {
		chunksOf1 + "\x04" + videoAt5 + "a\x42\x00\x00\x00\x00\x00\x04\x02\x00\xc2\x00\xc2\x00\xc2\x04\x04" + videoAt5 + "c\xc4d", tag(9, 5, "cd"),
	},
	"an empty message": {"\x04\x00\x00\x05\x00\x00\x00\x08\x01\x00\x00\x00\x04" + videoAt5 + "ab", tag(8, 5, "") + tag(9, 5, "ab")},
	"an aggregate":     {"\x04\x00\x00\x05\x00\x00\x21\x16\x01\x00\x00\x00" + tag(9, 900, "ab") + tag(8, 920, "c"), tag(9, 5, "ab") + tag(8, 25, "c")},
}

func TestEveryFormOfRTMPIsRead(t *testing.T) {
	for name, c := range chunkForms {
		if got, err := relayed(c.chunks); got != c.want || err != nil {
			t.Errorf("%s gives %q: %v", name, got, err)
		}
	}
}

func TestBadRTMPIsCalledThat(t *testing.T) {
	for _, chunks := range []string{
		"\xc4a", chunksOf1[:15] + "\x00", chunksOf1 + "\x04" + videoAt5 + "a\x04" + videoAt5, "\x04\x00\x00\x05\xff\xff\xff" + videoAt5[6:],
		"\x04\x00\x00\x05\x00\x00\x0c\x16\x01\x00\x00\x00" + tag(9, 0, "ab"),
	} {
		if _, err := relayed(chunks); !errors.Is(err, errRTMP) {
			t.Errorf("%q gives %v", chunks, err)
		}
	}
}

func TestACameraSignsInOnAnyChunkStreamAndInAMF3(t *testing.T) {
	greeting := rtmpGreeting(t, "/live/"+key)
	said := append(bytes.Clone(greeting[:handshakeBytes]), chunksOf1[:13]+"\x01\x00\x00"...)
	for in := newChunkReader(bytes.NewReader(greeting[handshakeBytes:]), signInBytes); ; {
		m, err := in.next(func(uint32) error { return nil })
		if err != nil {
			break
		} else if size := len(m.body) + 1; m.kind == message.TypeCommandAMF0 {
			said = append(append(said, 1, 7, 7, 0, 0, 0, 0, byte(size>>8), byte(size), byte(message.TypeCommandAMF3), 0, 0, 0, 0, 0), m.body...)
		}
	}
	if !signsIn("rtmp", said) {
		t.Error("it is turned away")
	}
}

func FuzzRelayRTMP(f *testing.F) {
	for _, c := range chunkForms {
		f.Add(c.chunks)
	}
	f.Fuzz(func(t *testing.T, chunks string) {
		flv, _ := relayed(chunks)
		for flv != "" {
			size := tagHeaderBytes + bigEndian([]byte(flv[1:4]))
			if bigEndian([]byte(flv[size:][:tagTrailerBytes])) != size {
				t.Fatalf("a tag is not whole: %q", flv)
			}
			flv = flv[size+tagTrailerBytes:]
		}
	})
}
