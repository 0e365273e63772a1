package proto

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func controlStream() (messages []Message, stream []byte) {
	id := plan.ID{Epoch: 3, Slot: 1 << 40}
	messages = []Message{
		&Join{Version: Version, Clock: time.Hour, WantsFence: true},
		&Rosters{Links: []Roster{{Link: 7, Left: []plan.ViewerID{2}, Joined: []plan.ViewerID{1 << 63}, Measurements: []Measurement{{Viewer: 1 << 63, Kbps: 900}}}}},
		&Batch{
			Clock: time.Second, Epoch: 4, Slot: 8, Signature: "signed", Starved: true, Lapsed: true, Lost: []Stretch{{time.Hour, time.Minute}},
			Status: plan.EdgeStatus{Accepted: id, Leaving: true, Deaf: true},
			Links: []LinkBatch{{
				Status:  plan.Status{Link: 7, Guest: true, BookableKbps: 1, DeclaredKbps: 2, GrantedKbps: 3, SentKbps: 4, Accepted: id, Phones: 5, Draining: true},
				Reports: []plan.Report{{Viewer: 1 << 63, Phase: plan.Playing, Paths: []plan.Path{{Link: 7, SignalKbps: 9000}}}},
				Tallies: []plan.Tally{{Viewer: 9, Nameless: true, Age: time.Minute}}, Kept: Stretch{time.Minute, time.Second},
			}},
		},
		&Heard{},
		&Fence{Epoch: 3, Signature: "signed"},
		&Orders{ID: id, Signature: "signed", Born: -time.Second, Senders: plan.Senders{{Link: 7, Edge: 1, Backup: 2, Pending: true, Stage: plan.Final}}, Tables: []Table{{Link: 7, Drain: true, SetAside: true, Spares: []plan.LinkID{8, 6}, Grants: []plan.Grant{{Viewer: 9, Rung: 2, Base: 1, Split: []plan.Share{{Link: 7, Kbps: 2400}}}}}}},
	}
	for _, m := range messages {
		stream = AppendFramed(stream, m)
	}
	return messages, stream
}

func TestControlMessagesSurviveTheStream(t *testing.T) {
	want, stream := controlStream()
	var got []Message
	err := ReadControl(bytes.NewReader(stream), func(m Message) error { got = append(got, m); return nil })
	if !errors.Is(err, io.EOF) || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if err := ReadControl(bytes.NewReader([]byte{0xff, 0, 0, 0}), nil); !errors.Is(err, ErrMalformed) {
		t.Errorf("a frame of 4 GB: %v", err)
	}
}

func TestAJoinOfAnotherVersionGivesItsNumberWhateverFollows(t *testing.T) {
	var got Message
	err := Each([]byte{32, 3, 1, 0, 1}, func(m Message) error { got = m; return nil })
	if want := (&Join{Version: 1}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzReadControl(f *testing.F) {
	_, stream := controlStream()
	f.Add(stream)
	f.Fuzz(func(t *testing.T, stream []byte) {
		if ReadControl(bytes.NewReader(stream), func(Message) error { return nil }) == nil {
			t.Error("a stream ended without an error")
		}
	})
}
