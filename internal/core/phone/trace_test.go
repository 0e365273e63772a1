package phone_test

import (
	"fmt"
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

// TestTraces plays the scripts in testdata. Each command is followed by all that the phone did because of it, but for
// reports that repeat the last one's phase and paths. `go test -run Traces -rewrite` writes the outputs afresh.
//
//	seat                  a new phone, connected to the two model links of newSeat
//	phone [blind]         a new phone with no paths, whose links the script plays by hand
//	move LINK...          the phone reaches these links
//	tap                   the fan taps a replay of ten segments
//	run DURATION          time passes, and the model links serve the phone
//	finish                the rest of the replay, unprinted, which must play with no stall
//	link LINK FAULT       a model link is dead, or corrupt, or its path has slowed to kbps=N and it says so
//	accepted|greet|welcome|lost|rejected LINK    what becomes of a dial
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "seat":
				s = &script{seat: newSeat(t), modelled: true}
			case "phone":
				s = &script{seat: &seat{t: t, phone: phone.New(phone.Config{BlindDial: d.HasArg("blind")})}}
				s.links = []*modelLink{{id: 0}, {id: 1}}
			default:
				s.log.Reset()
				s.onOutput = s.print
				s.do(t, d)
			}
			return s.log.String()
		})
	})
}

type script struct {
	*seat
	modelled   bool
	log        strings.Builder
	lastReport string
}

func (s *script) do(t *testing.T, d *datadriven.TestData) {
	link := func(i int) *modelLink {
		id, err := strconv.Atoi(d.CmdArgs[i].Key)
		if err != nil {
			d.Fatalf(t, "%v", err)
		}
		return s.links[id]
	}
	inputs := map[string]func(time.Duration, plan.LinkID){
		"accepted": s.phone.Accepted, "lost": s.phone.Lost, "rejected": s.phone.Rejected,
	}
	switch d.Cmd {
	case "move":
		var reach []phone.Reach
		for i := range d.CmdArgs {
			reach = append(reach, seatReach[link(i).id])
		}
		s.phone.Move(s.now, reach)
	case "tap":
		s.tap()
	case "finish":
		s.onOutput = nil
		s.playsToTheEnd()
	case "run":
		span, err := time.ParseDuration(d.CmdArgs[0].Key)
		if err != nil {
			d.Fatalf(t, "%v", err)
		}
		s.pass(span)
	case "link":
		l := link(0)
		l.dead, l.corrupt = d.HasArg("dead"), d.HasArg("corrupt")
		if kbps := 0; d.MaybeScanArgs(t, "kbps", &kbps) {
			l.kbps, l.measured = plan.Kbps(kbps), plan.Kbps(kbps)
		}
	case "greet":
		var out phone.Output
		for _, m := range s.phone.Greeting(s.now, link(0).id) {
			out.Sends = append(out.Sends, phone.Send{Link: link(0).id, Message: m})
		}
		s.print(out)
	case "welcome":
		s.tell(link(0), &proto.Welcome{Link: link(0).id, Ladder: seatLadder})
	default:
		if inputs[d.Cmd] == nil {
			d.Fatalf(t, "unknown command %q", d.Cmd)
		}
		inputs[d.Cmd](s.now, link(0).id)
	}
	s.take()
}

// pass lets time go by. With no model links the phone is woken only, and exactly, when it has asked to be.
func (s *script) pass(span time.Duration) {
	if s.modelled {
		s.run(span)
		return
	}
	end := s.now + span
	for s.wake <= end {
		s.now = s.wake
		s.phone.Advance(s.now)
		s.take()
	}
	s.now = end
}

func (s *script) print(out phone.Output) {
	say := func(format string, args ...any) {
		fmt.Fprintf(&s.log, "%6.3f %s\n", s.now.Seconds(), fmt.Sprintf(format, args...))
	}
	for _, g := range out.Segments {
		say("segment %d is whole: rung %d, bytes by link %s, wasted %d, plays at %.3f",
			g.Ref.Seq, g.Ref.Rung, strings.TrimPrefix(fmt.Sprint(g.Links), "map"), g.Wasted, g.Plays.Seconds())
	}
	for _, send := range out.Sends {
		if text := s.describe(send.Message); text != "" {
			say("to %d: %s", send.Link, text)
		}
	}
	for _, link := range out.Hangups {
		say("hang up on %d", link)
	}
	for _, link := range out.Dials {
		say("dial %d", link)
	}
}

func (s *script) describe(message proto.Message) string {
	switch m := message.(type) {
	case *proto.Watch:
		return fmt.Sprintf("Watch %q", m.Feed)
	case *proto.Request:
		text := fmt.Sprintf("Request %d: segment %d, rung %d, pieces %s", m.ID, m.Seq, m.Rung, runs(m.Pieces))
		if m.Opening {
			text = fmt.Sprintf("Request %d: the link's pick, rung %d, pieces %s", m.ID, m.Rung, runs(m.Pieces))
		}
		if m.Manifest {
			text += ", and the manifest"
		}
		return text
	case *proto.Cancel:
		return fmt.Sprintf("Cancel %d: pieces %s", m.ID, runs(m.Pieces))
	case *proto.Report:
		text := "Report: " + map[plan.Phase]string{plan.Idle: "idle", plan.Starting: "starting", plan.Playing: "playing"}[m.Report.Phase]
		for _, p := range m.Report.Paths {
			text += fmt.Sprintf(", %d is %s", p.Link, map[plan.PathState]string{plan.Up: "up", plan.Down: "down", plan.Corrupt: "corrupt"}[p.State])
		}
		if text == s.lastReport {
			return ""
		}
		s.lastReport = text
		return text
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*proto.")
}

// runs writes a set of pieces as "0-7 12".
func runs(set media.Pieces) string {
	var parts []string
	for set != 0 {
		first, next := set.First(), set.First()
		for ; set&(1<<next) != 0; next++ {
			set &^= 1 << next
		}
		parts = append(parts, strings.TrimSuffix(fmt.Sprintf("%d-%d", first, next-1), fmt.Sprint("-", first)))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, " ")
}
