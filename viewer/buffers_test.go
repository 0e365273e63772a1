package viewer

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func FuzzAFrameIsCutIntoItsMessages(f *testing.F) {
	frame := proto.Append(proto.Append(nil, &proto.Status{}), &proto.Piece{Video: make([]byte, 20_000)})
	for _, length := range []int{0, 1, 2, len(frame) - 20_000, len(frame) - 1, len(frame)} {
		f.Add(frame[:length])
	}
	f.Add([]byte{25, 3})
	f.Add([]byte{25, 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, frame []byte) {
		var r messageReader
		var joined []byte
		from := iotest.HalfReader(bytes.NewReader(frame))
		message, err := r.next(from)
		for ; err == nil; message, err = r.next(from) {
			joined = append(joined, message.bytes...)
		}
		whole := errors.Is(err, io.EOF)
		if whole != bytes.Equal(joined, frame) || !whole && proto.Each(frame, func(proto.Message) error { return nil }) == nil {
			t.Errorf("read %d of %d bytes, and then %v", len(joined), len(frame), err)
		}
	})
}

func TestABufferIsKeptUntilAllItsVideoHasPlayed(t *testing.T) {
	var lent loans
	first, second := newBuffer(100), newBuffer(100)
	lent.add(0, first, 90)
	lent.add(0, second, 90)
	lent.takeBack(second.bytes[10:40])
	lent.takeBack(first.bytes[10:70])
	lent.takeBack(make([]byte, 30))
	if len(lent) != 2 {
		t.Fatal("a buffer was freed while the phone had some of it")
	}
	lent.takeBack(second.bytes[40:])
	if len(lent) != 1 || lent[0].buffer != first {
		t.Fatalf("these are still lent: %v", lent)
	}
	for range 2 * mostLoans {
		lent.add(0, newBuffer(100), 90)
	}
	if len(lent) > mostLoans {
		t.Errorf("%d buffers are kept for video that never plays", len(lent))
	}
	lent.add(2*proto.MostBuffer, newBuffer(100), 90)
	if len(lent) != 1 {
		t.Errorf("%d buffers are kept long after they would have played", len(lent)-1)
	}
}

func TestAHeaderThatOneViewerHasOpenedIsNoGoodWithOtherKeys(t *testing.T) {
	ours, key, err := ed25519.GenerateKey(nil)
	must(t, err)
	theirs, _, err := ed25519.GenerateKey(nil)
	must(t, err)
	header := media.NewDescriber(media.Header{Ref: media.Ref{Feed: "main"}}).Next([]byte("video"))
	signed := header.Sign(key)
	first, err := checker{media.Keys{ours}}.Open(signed)
	must(t, err)
	if again, _ := (checker{media.Keys{ours}}).Open(signed); again != first {
		t.Error("the signature was checked twice")
	}
	if _, err := (checker{media.Keys{theirs}}).Open(signed); err == nil {
		t.Error("a viewer took a header that none of its keys signed")
	}
}
