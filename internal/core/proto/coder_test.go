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
	&Tally{plan.Tally{Session: 1<<32 - 1, First: 7, Links: []plan.LinkID{665, 1}, Viewings: []plan.Viewing{
		{Feed: plan.KeyOf("goal"), Sought: true, Ended: true, WaitedMs: 90, StartMs: 40, PlayedMs: []int{0, 16_000}}, {},
	}}},
	&Welcome{Version: Version, Link: 59, Ladder: plan.Ladder{800, 1400}},
	&Latest{Statement: []byte("signed")},
	&Cameras{Takes: []Camera{{media.ID{Feed: "main", Take: 7}, 30, time.Second}}, ZeroAt: -time.Second},
	&Challenge{Stamp: time.Second, Nonce: []byte("nonce")},
	&Inquiry{Challenge{time.Second, []byte("nonce")}, []media.ID{{Feed: "goal", Take: 7}}},
	&Attestation{Challenge: Challenge{time.Second, []byte("nonce")}, Siblings: [][]byte{[]byte("hash")}, List: []byte("list"), Signed: []byte("signed")},
	&Subscription{
		Stamp: time.Hour, Viewing: 3, Feed: "goal", Take: media.MaxTake, Behind: time.Second, SignalKbps: 40_000, Seen: 77, PartTime: 800 * time.Millisecond,
		Wishes: []Wish{{Seq: 900_000_000, Rung: 4, Plays: -30 * time.Millisecond, Slices: PartSlices{media.AllSlices, 9: 6}}, {}},
	},
	&Status{
		Planned: true, Draining: true, PathKbps: 1, RoundTrip: 40 * time.Millisecond, Slack: -time.Second, Ceiling: NoCeiling, LiveDelay: time.Second,
		Granted: Granted{Plan: plan.ID{Epoch: 3, Slot: 1 << 40}, Born: -time.Millisecond, Grant: plan.Grant{
			Rung: 2, Base: 1, Tight: true, Waiting: true, Split: []plan.Share{{Link: 1, Kbps: 2000}, {Link: 7, Kbps: 400}},
		}},
		Viewing: 3, Lacks: true, Feed: Feed{Take: media.MaxTake, Kind: media.Replay, Start: 5, End: 61, EndAt: -time.Minute},
	},
	&Piece{Viewing: 3, Number: 78, Slices: media.AllSlices, Signed: bytes.Repeat([]byte{7}, 160), Video: bytes.Repeat([]byte{8}, 300)},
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

// A link charges its wire by Size, and never encodes a piece's video.
func TestSizeIsTheEncodedLength(t *testing.T) {
	for _, m := range phoneMessages {
		if Size(m) != len(frameOf(m)) {
			t.Errorf("%T has a size of %d, and is %d bytes", m, Size(m), len(frameOf(m)))
		}
	}
}

func TestPiecesOfEveryPrefixLength(t *testing.T) {
	for _, edge := range []int{5, 1 << 7, 1 << 14, 1 << 21} {
		for length := edge - 5; length <= edge; length++ {
			piece, after := &Piece{Viewing: 1, Number: 2, Signed: []byte{3}, Video: bytes.Repeat([]byte{9}, length)}, &Hello{Version: 4}
			wantMessages(t, frameOf(after, piece, after), after, piece, after)
		}
	}
}

func TestANewerPeerIsUnderstood(t *testing.T) {
	const unknownKind, helloKind = 255, 1
	wantMessages(t, []byte{unknownKind, 2, 1, 2, helloKind, 4, 9, 0, 0, 99}, &Hello{Version: 9})
}

func TestWhatIsOutOfRangeIsSentAsTheNearest(t *testing.T) {
	sent := &Subscription{Viewing: -1, Wishes: []Wish{{Rung: 99, Plays: -time.Microsecond}}}
	wantMessages(t, frameOf(sent), &Subscription{Wishes: []Wish{{Rung: plan.MaxRungs - 1, Plays: -time.Millisecond}}})
}

func TestMalformedFramesAreRefused(t *testing.T) {
	frames := map[string][]byte{
		"a rung above any ladder":     {6, 16, 11: 1, 0, plan.MaxRungs, 17: 0},
		"a list longer than its body": {16, 3, 1, 1, 9},
		"a text longer than its body": {1, 3, 0, 9, 'a'},
		"too many wishes":             append([]byte{6, 12 + 4*(MaxWishes+1), 11: MaxWishes + 1}, make([]byte, 2+4*(MaxWishes+1))...),
		"slices of too many parts":    append([]byte{6, 17 + media.MaxParts, 11: 1, 15: media.MaxParts + 1}, make([]byte, 3+media.MaxParts)...),
		"a body that ends early":      {1, 1, 9},
		"a length past all memory":    binary.AppendUvarint([]byte{1}, 1<<63),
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

func TestASuppliedPartKeepsItsVideo(t *testing.T) {
	part := &Supplied{Signed: []byte("header"), Video: []byte("video")}
	wantMessages(t, frameOf(part), part)
}
