package proto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// phoneMessages has every field of every message of a path set, so that one which code forgets is noticed.
var phoneMessages = []Message{
	&Hello{Version: Version, Ticket: "a.b.c", Stamp: 90 * time.Minute},
	&Report{Stamp: time.Second, Report: plan.Report{
		Phase: plan.Playing, MaxRung: 5, Held: 2, BufferMs: 3900, WaitedMs: 20,
		Paths: []plan.Path{{Link: 665, State: plan.Corrupt, SignalKbps: 40_000}, {}},
		Seal:  plan.Seal{DateMs: 1_900_000_000_000, MAC: [8]byte{1, 7: 8}},
	}},
	&Watch{Stamp: time.Second, Viewing: 3, Feed: "goal", SignalKbps: 40_000},
	&Request{ID: 9, Seq: 900_000_000, Rung: 4, Pieces: 0x8000_0001, Due: -30 * time.Millisecond, Manifest: true},
	&Cancel{ID: 9, Pieces: 6},
	&Welcome{Version: Version, Link: 59, Ladder: plan.Ladder{800, 1400}},
	&Tick{Planned: true, Draining: true, PathKbps: 1, SpareKbps: 2, Slack: -time.Second, Omitted: true},
	&Granted{Plan: plan.ID{Epoch: 3, Slot: 1 << 40}, Born: -time.Millisecond, Grant: plan.Grant{
		Rung: 2, Base: 1, Waiting: true, Split: []plan.Share{{Link: 1, Kbps: 2000}, {Link: 7, Kbps: 400}},
	}},
	&Listed{Viewing: 3, Listing: media.Listing{
		Feed: "goal", Kind: media.Replay, Length: 8, Entries: []media.Entry{{Seq: 1, Age: time.Second, Sizes: []int{200_000, 350_000}}},
	}},
	&Queued{ID: 9, Wait: 40 * time.Millisecond},
	&Manifest{ID: 9, Signed: bytes.Repeat([]byte{7}, 600)},
	&Chunk{ID: 9, Offset: 1 << 20, Bytes: bytes.Repeat([]byte{8}, 300)},
	&Refused{ID: 9, Reason: TooMany},
}

func frameOf(messages ...Message) (frame []byte) {
	for _, m := range messages {
		frame = Append(frame, m)
	}
	return frame
}

func messagesOf(frame []byte) (messages []Message, err error) {
	err = Each(frame, func(m Message) error {
		messages = append(messages, m)
		return nil
	})
	return messages, err
}

func wantMessages(t *testing.T, frame []byte, want ...Message) {
	t.Helper()
	got, err := messagesOf(frame)
	if err != nil || len(got) != len(want) {
		t.Fatalf("decoded %d messages, want %d: %v", len(got), len(want), err)
	}
	for i := range got {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Errorf("decoded %#v, want %#v", got[i], want[i])
		}
	}
}

func TestPhoneMessagesSurviveTheWire(t *testing.T) {
	wantMessages(t, frameOf(phoneMessages...), phoneMessages...)
}

func TestChunksOfEveryPrefixLength(t *testing.T) {
	for _, edge := range []int{3, 1 << 7, 1 << 14, 1 << 21} {
		for length := edge - 3; length <= edge; length++ {
			chunk, after := &Chunk{ID: 1, Offset: 2, Bytes: bytes.Repeat([]byte{9}, length)}, &Cancel{ID: 4}
			wantMessages(t, frameOf(after, chunk, after), after, chunk, after)
		}
	}
}

func TestANewerPeerIsUnderstood(t *testing.T) {
	const unknownKind, cancelKind = 255, 5
	wantMessages(t, []byte{unknownKind, 2, 1, 2, cancelKind, 3, 9, 6, 99}, &Cancel{ID: 9, Pieces: 6})
}

func TestWhatIsOutOfRangeIsSentAsTheNearest(t *testing.T) {
	wantMessages(t, frameOf(&Request{ID: -1, Rung: 99, Due: -time.Microsecond}), &Request{Rung: plan.MaxRungs - 1, Due: -time.Millisecond})
}

func TestMalformedFramesAreRefused(t *testing.T) {
	frames := map[string][]byte{
		"a rung above any ladder":     {4, 6, 0, 0, plan.MaxRungs, 0, 0, 0},
		"a list longer than its body": {16, 3, 1, 1, 9},
		"a text longer than its body": {3, 4, 0, 0, 9, 'a'},
		"a body that ends early":      {5, 1, 9},
		"a length past all memory":    binary.AppendUvarint([]byte{5}, 1<<63),
	}
	for name, frame := range frames {
		if got, err := messagesOf(frame); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: decoded %v, %v", name, got, err)
		}
	}
	for _, m := range phoneMessages {
		frame := frameOf(m)
		for length := 1; length < len(frame); length++ {
			if _, err := messagesOf(frame[:length]); !errors.Is(err, ErrMalformed) {
				t.Errorf("%T cut to %d bytes: %v", m, length, err)
			}
		}
	}
}

// FuzzEach covers every kind of message that is registered: what decodes must encode to what decodes the same.
func FuzzEach(f *testing.F) {
	for _, m := range phoneMessages {
		f.Add(frameOf(m))
	}
	for _, empty := range kinds {
		if empty != nil {
			f.Add(frameOf(empty()))
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if messages, err := messagesOf(slices.Clip(frame)); err == nil {
			wantMessages(t, frameOf(messages...), messages...)
		}
	})
}
