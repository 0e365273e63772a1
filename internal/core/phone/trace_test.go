package phone_test

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// TestTraces plays the scripts in testdata. Each command is followed by all that the phone heard and did because of it, but
// for reports and statuses that have no news. `go test -run Traces -rewrite` writes the outputs afresh.
//
//	seat              a new phone, connected to the two links of newSeat
//	tap               the fan taps a replay of ten segments
//	run DURATION      time passes
//	skip DURATION     the same, unprinted
//	finish            the rest of the replay, unprinted, which must play with no stall
//	link LINK FAULT   a link is dead, frozen or corrupt from now on
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "seat" {
				s = &script{hall: untappedSeat(t), said: map[string]string{}}
				s.watch, s.overhear = s.printWork, s.printHeard
				return ""
			}
			s.log.Reset()
			if s.do(t, d); d.Cmd == "skip" || d.Cmd == "finish" {
				return ""
			}
			return s.log.String()
		})
	})
}

type script struct {
	*hall
	log  strings.Builder
	said map[string]string // the last line on each subject
}

func (s *script) do(t *testing.T, d *datadriven.TestData) {
	switch d.Cmd {
	case "tap":
		s.tap("main")
	case "finish":
		s.playsToTheEnd()
	case "run", "skip":
		span, err := time.ParseDuration(d.CmdArgs[0].Key)
		if err != nil {
			d.Fatalf(t, "%v", err)
		}
		s.run(span)
	case "link":
		id, err := strconv.Atoi(d.CmdArgs[0].Key)
		if err != nil {
			d.Fatalf(t, "%v", err)
		}
		n := s.links[id]
		if n.dead, n.paused = d.HasArg("dead"), d.HasArg("frozen"); d.HasArg("corrupt") {
			n.lie = lies["one bad byte"]
		}
	default:
		d.Fatalf(t, "unknown command %q", d.Cmd)
	}
}

func (s *script) say(format string, args ...any) {
	fmt.Fprintf(&s.log, "%6.3f %s\n", (s.now - s.tapped).Seconds(), fmt.Sprintf(format, args...))
}

// isNews tells whether a line differs from the last on its subject.
func (s *script) isNews(subject, line string) bool {
	news := s.said[subject] != line
	s.said[subject] = line
	return news
}

func (s *script) printHeard(from plan.LinkID, message proto.Message) {
	switch m := message.(type) {
	case *proto.Piece:
		h := headerOf(m)
		s.say("from %d: Piece of segment %d, rung %d: part %s", from, h.Ref.Seq, h.Ref.Rung, partText(h.Index, m.Slices))
	case *proto.Status:
		line := fmt.Sprintf("from %d: Status: take %d", from, uint64(m.Feed.Take))
		if m.Granted.Plan.Epoch != 0 {
			line += fmt.Sprintf(", and a grant of rung %d", m.Granted.Grant.Rung)
		}
		if s.isNews(fmt.Sprint("status ", from), line) {
			s.say("%s", line)
		}
	}
}

func (s *script) printWork(work phone.Work) {
	for _, p := range work.Parts {
		if p.Index == 0 || p.Wasted > 0 {
			s.say("the player gets part %d of segment %d, for %.3f, after %d wasted bytes", p.Index, p.Ref.Seq, (p.Plays - s.tapped).Seconds(), p.Wasted)
		}
	}
	for _, send := range work.Sends {
		for _, message := range send.Messages {
			switch m := message.(type) {
			case *proto.Subscription:
				s.say("to %d: Subscription to %s", send.Link, wishesText(m))
			case *proto.Report:
				if line := reportText(m.Report); s.isNews("report", line) {
					s.say("to %d: Report: %s", send.Link, line)
				}
			}
		}
	}
	for _, link := range work.Hangups {
		s.say("hang up on %d", link.Link)
	}
	for _, link := range work.Dials {
		s.say("dial %d", link.Link)
	}
}

func reportText(r plan.Report) string {
	text := map[plan.Phase]string{plan.Idle: "idle", plan.Starting: "starting", plan.Playing: "playing"}[r.Phase]
	for _, p := range r.Paths {
		text += fmt.Sprintf(", %d is %s", p.Link, map[plan.PathState]string{plan.Up: "up", plan.Down: "down", plan.Corrupt: "corrupt"}[p.State])
	}
	return text
}

func wishesText(m *proto.Subscription) string {
	var wishes []string
	for _, w := range m.Wishes {
		text := fmt.Sprintf("segment %d, rung %d: parts", w.Seq, w.Rung)
		if m.Take == 0 {
			text = fmt.Sprintf("the start of %q, rung %d: parts", m.Feed, w.Rung)
		}
		for index, slices := range w.Slices {
			if slices != 0 {
				text += " " + partText(index, slices)
			}
		}
		wishes = append(wishes, text)
	}
	if wishes == nil {
		return "nothing"
	}
	return strings.Join(wishes, "; ")
}

// partText writes a whole part as "3", and some of its slices as "3[0-7,12-15]".
func partText(index int, slices media.Slices) string {
	if slices == media.AllSlices {
		return strconv.Itoa(index)
	}
	var runs []string
	for ; slices != 0; slices &^= slices.Run() {
		first := bits.TrailingZeros32(uint32(slices))
		runs = append(runs, fmt.Sprintf("%d-%d", first, first+slices.Run().Len()-1))
	}
	return fmt.Sprintf("%d[%s]", index, strings.Join(runs, ","))
}
