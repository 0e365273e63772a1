package cmaf

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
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

// Origins of different versions split the same saved replay, so the digest here must never change.
func TestSplittingGivesAlignedPartsWithTheSameFrames(t *testing.T) {
	h, segment := header(t), cmaftest.Segment{Start: 6}.Bytes()
	parts, err := h.Split(segment, 3)
	for index, part := range parts {
		if _, err := h.Check(part, media.Usual.At(3, index), 1); err != nil || len(part)%media.PartAlign != 0 {
			t.Errorf("part %d has %d bytes: %v", index, len(part), err)
		}
	}
	before, _ := h.tracks(segment)
	after, _ := h.tracks(slices.Concat(parts...))
	if err != nil || len(parts) != media.Parts || !reflect.DeepEqual(before, after) {
		t.Errorf("its %d parts have other frames: %v", len(parts), err)
	}
	if got := fmt.Sprintf("%.8x", sha256.Sum256(slices.Concat(parts...))); got != "581def4de96f49cc" {
		t.Errorf("their digest is %s", got)
	}
}

func TestOnlyAMarkedHeaderIsSwitchable(t *testing.T) {
	plain := cmaftest.Header()
	marked := MarkSwitchable(plain)
	if h, err := ParseHeader(marked); err != nil || !reflect.DeepEqual(h, header(t)) || !Switchable(marked) {
		t.Errorf("marked, it reads as %+v: %v", h, err)
	}
	if Switchable(plain) || Switchable(append(plain, switchableBrand...)) || Switchable(nil) {
		t.Error("a header with no such brand is switchable")
	}
	if init := ForAnyRung(marked); len(init) != len(marked) || bytes.Count(init, []byte("avc3")) != 1 {
		t.Errorf("for any rung it is %q", init)
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(cmaftest.Header())
	f.Fuzz(func(t *testing.T, init []byte) {
		if Switchable(init) {
			ForAnyRung(init)
		}
		if h, err := ParseHeader(init); err == nil {
			_, _ = h.Check(cmaftest.Segment{}.Bytes(), 0, media.Parts) // it must not panic
		}
	})
}

// Whatever an origin accepts, it can cut into a replay that it would accept too.
func FuzzCheck(f *testing.F) {
	h := header(f)
	f.Add(cmaftest.Segment{Start: 10}.Bytes())
	f.Fuzz(func(t *testing.T, segment []byte) {
		if _, err := h.Check(segment, media.Usual.At(5, 0), media.Parts); err != nil {
			return
		}
		_, _ = h.Split(segment, 5) // it must not panic
		moved, err := h.Move(segment, -5)
		if err == nil {
			_, err = h.Check(moved, 0, media.Parts)
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestAPictureMayHaveManySlices(t *testing.T) {
	h := header(t)
	tracks, _ := h.tracks(cmaftest.Segment{}.Bytes())
	tracks[0].Samples[0].Payload = bytes.Repeat(tracks[0].Samples[0].Payload, 68)
	segment, _ := Chunk(0, tracks...)
	if _, err := h.Check(segment, 0, media.Parts); err != nil {
		t.Error(err)
	}
}
