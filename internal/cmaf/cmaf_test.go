package cmaf

import (
	"bytes"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
)

func header(t testing.TB) *Header {
	h, err := ParseHeader(cmaftest.Header())
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestAHeaderNamesItsCodecAndSize(t *testing.T) {
	if h := header(t); h.Codecs != "avc1.42c00c" || h.Width != 256 || h.Height != 144 {
		t.Errorf("got %+v", h)
	}
}

func TestMovingChangesOnlyTheTime(t *testing.T) {
	const seq = 900_000_000
	moved, err := header(t).Move(cmaftest.Segment{Start: 2 * seq}.Bytes(), 3-seq)
	if err != nil || !bytes.Equal(moved, cmaftest.Segment{Start: 6}.Bytes()) {
		t.Errorf("it is not the segment made at 6 s: %v", err)
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(cmaftest.Header())
	f.Fuzz(func(t *testing.T, init []byte) {
		if h, err := ParseHeader(init); err == nil {
			_, _ = h.Check(cmaftest.Segment{}.Bytes(), 0) // it must not panic
		}
	})
}

// Whatever an origin accepts, it can cut into a replay that it would accept too.
func FuzzCheck(f *testing.F) {
	h := header(f)
	f.Add(cmaftest.Segment{Start: 10}.Bytes())
	f.Fuzz(func(t *testing.T, segment []byte) {
		if _, err := h.Check(segment, 5); err != nil {
			return
		}
		moved, err := h.Move(segment, -5)
		if err == nil {
			_, err = h.Check(moved, 0)
		}
		if err != nil {
			t.Error(err)
		}
	})
}
