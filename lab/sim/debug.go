package sim

import (
	"fmt"
	"os"
"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/next/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var traced = int(knob.F("trace", -1))
var tracedLink = int(knob.F("traceLink", -1))

func (f *fan) trace(what string, link plan.LinkID, m any) {
	if f.ID != traced {
		return
	}
	at := func(t interface{ Seconds() float64 }) float64 { return t.Seconds() + (f.born - zero).Seconds() }
	var text string
	switch m := m.(type) {
	case *proto.Subscription:
		text = fmt.Sprintf("SUB v%d %s take %d", m.Viewing, m.Feed, m.Take)
		for _, w := range m.Wishes {
			text += fmt.Sprintf(" | seq %d r%d @%.2f ", w.Seq, w.Rung, at(w.Plays))
			for _, s := range w.Slices {
				text += fmt.Sprint(s.Len(), ",")
			}
		}
	case *proto.Report:
		text = fmt.Sprintf("report buf %d %v", m.Report.BufferMs, m.Report.Paths)
	case *proto.Status:
		text = fmt.Sprintf("status planned %v %v r%d b%d w%v %v kbps %d rtt %v slack %v ceil %d", m.Planned, m.Granted.Plan, m.Granted.Grant.Rung, m.Granted.Grant.Base, m.Granted.Grant.Waiting, m.Granted.Grant.Split, m.PathKbps, m.RoundTrip.Milliseconds(), m.Slack.Milliseconds(), m.Ceiling)
	case *proto.Piece:
		h, _ := f.contents.Open(m.Signed)
		text = fmt.Sprintf("piece %d.%d r%d x%d %dB", h.Ref.Seq, h.Index, h.Ref.Rung, m.Slices.Len(), len(m.Video))
	case phone.Part:
		text = fmt.Sprintf("%d.%d r%d at %.3f", m.Ref.Seq, m.Index, m.Rung, at(m.Plays))
	}
	fmt.Fprintf(os.Stderr, "%7.3f %-5s L%d %s\n", (f.Now - zero).Seconds(), what, link, text)
}

func (l *linkNode) traceBatch(b *proto.Batch) {
	if int(l.id) == tracedLink {
		s := b.Status
		fmt.Fprintf(os.Stderr, "%7.3f LINK book %d ceiling %d granted %d sent %d declared %d slack %v\n", (l.Now - zero).Seconds(), s.BookableKbps, l.core.State(l.clock()).Ceiling, s.GrantedKbps, s.SentKbps, s.DeclaredKbps, l.core.State(l.clock()).Slack.Milliseconds())
	}
}

func (w *world) traceMeter() {
	if knob.F("meter", 0) == 0 { return }
	for _, lim := range [][2]plan.Kbps{{0,3000},{3000,10000},{10000,1000000}} {
	var rs []float64
	un := 0
	for _, l := range w.links {
		if !l.alive() { continue }
		for id, m := range l.core.Roster() {
			k := w.fans[id].route(l.id).path.Kbps
			if k < lim[0] || k >= lim[1] { continue }
			if m.Kbps == 0 { un++; continue }
			rs = append(rs, float64(m.Kbps)/float64(k.Payload()))
		}
	}
	slices.Sort(rs)
	if n := len(rs); n > 0 {
	fmt.Fprintf(os.Stderr, "%.1f METER %v n %d unmeasured %d: p1 %.2f p10 %.2f p50 %.2f p90 %.2f p99 %.2f\n", (w.Now - zero).Seconds(), lim, n, un, rs[n/100], rs[n/10], rs[n/2], rs[n*9/10], rs[n*99/100])
	}
	}
}

func (w *world) traceWrites() {
	var a, b writes
	for _, l := range w.links {
		a.frames, a.bytes = a.frames+l.writes.frames, a.bytes+l.writes.bytes
	}
	for _, f := range w.fans {
		b.frames += f.writes.frames
	}
	fmt.Fprintf(os.Stderr, "WRITES link %d B, phone %.2f/s\n", a.bytes/max(1, a.frames), float64(b.frames)/float64(len(w.fans))/w.scenario.DurationS)
}
