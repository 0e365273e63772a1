package link

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// TestTraces plays the scripts in testdata. Run it with -rewrite to see what a change does to them.
//
//	fence epoch=E                      a majority's word on the epoch
//	plan id=(E,S) viewers=N rung=R     one plan that grants viewers 0 to N-1 that rung, and is age=DURATION old
//	govern viewers=N rung=R            such a plan every slot
//	ask viewer=V rung=R due=DURATION   a request for a whole segment, by a phone that connects if it must
//	row                                40 phones with paths of 3 Mbit/s, which each ask for 1 MB
//	wait for=DURATION                  prints the video sent, and the slots that end
//	carry kbps=K for=DURATION          the row's wire runs at that rate; prints what the link then offers
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{bench: newBench(t), phones: map[int]*ear{}}
		s.watch = s.note
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.do(t, d)
			s.endRun()
			defer s.out.Reset()
			return s.out.String()
		})
	})
}

type script struct {
	*bench
	phones map[int]*ear
	row    row
	out    strings.Builder
	// A run is video that goes to one phone with none to another between.
	runTo            *ear
	runFrom, runEnds time.Duration
	runBytes         int
}

func (s *script) printf(format string, args ...any) {
	s.endRun()
	fmt.Fprintf(&s.out, "%4d ms  %s\n", s.now/ms, fmt.Sprintf(format, args...))
}

func (s *script) endRun() {
	if s.runTo != nil {
		fmt.Fprintf(&s.out, "%4d ms  to viewer %d: %d kB, until %d ms\n", s.runFrom/ms, s.runTo.id, s.runBytes/1000, s.runEnds/ms)
	}
	s.runTo = nil
}

func (s *script) note(work Work) {
	for _, slot := range work.Slots {
		s.printf("slot ends under plan %v: granted %d of %d kbit/s, sent %d of %d kB",
			slot.Accepted, slot.GrantedKbps, slot.DeclaredKbps, slot.SentBytes/1000, slot.DeclaredKbps.Bytes(plan.Slot)/1000)
	}
	for _, send := range work.Sends {
		e := send.Path.Conn.(*ear)
		for _, message := range send.Messages {
			switch m := message.(type) {
			case *proto.Queued:
				s.printf("to viewer %d: its turn comes in %d ms", e.id, m.Wait/ms)
			case *proto.Refused:
				s.printf("to viewer %d: %s", e.id, [...]string{proto.NoPlan: "no plan", "no segment", "too many"}[m.Reason])
			case *proto.Chunk:
				if s.runTo != e {
					s.endRun()
					s.runTo, s.runFrom, s.runBytes = e, s.now, 0
				}
				s.runEnds, s.runBytes = s.now, s.runBytes+len(m.Bytes)
			}
		}
	}
}

func (s *script) do(t *testing.T, d *datadriven.TestData) {
	var viewer, viewers, rung, kbps int
	var span, due, age time.Duration
	var id plan.ID
	for name, to := range map[string]any{"viewer": &viewer, "viewers": &viewers, "rung": &rung, "kbps": &kbps, "epoch": (*uint64)(&id.Epoch)} {
		if d.HasArg(name) {
			d.ScanArgs(t, name, to)
		}
	}
	for name, to := range map[string]*time.Duration{"for": &span, "due": &due, "age": &age} {
		if d.HasArg(name) {
			var text string
			d.ScanArgs(t, name, &text)
			*to, _ = time.ParseDuration(text)
		}
	}
	switch d.Cmd {
	case "fence":
		_ = s.Control(s.now, &proto.Fence{Epoch: id.Epoch})
	case "plan":
		d.ScanArgs(t, "id", (*uint64)(&id.Epoch), &id.Slot)
		if err := s.Control(s.now, &proto.Part{ID: id, Born: s.now - age, Grants: s.grantsOf(viewers, plan.Rung(rung))}); err != nil {
			s.printf("refused: %v", err)
		}
		state := s.State(s.now)
		s.printf("plan %v is in force: %v, and grants %d kbit/s", state.Accepted, state.Fresh, state.GrantedKbps)
	case "govern":
		s.govern(viewers, plan.Rung(rung))
	case "ask":
		if s.phones[viewer] == nil {
			s.phones[viewer] = s.join(plan.ViewerID(viewer), "main")
		}
		s.phones[viewer].ask(int(s.now/ms), plan.Rung(rung), due)
	case "row":
		s.watch = nil
		s.row = s.busyRow()
	case "wait":
		s.wait(span)
	case "carry":
		paths := s.row.carry(plan.Kbps(kbps), span)
		status := s.Batch(s.now).Status
		s.printf("%d paths carry video; the link declares %d kbit/s and offers %d", paths, status.DeclaredKbps, status.BookableKbps)
	default:
		d.Fatalf(t, "no such command")
	}
}
