package planner

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func mbit(k plan.Kbps) string { return fmt.Sprintf("%.1f Mbit/s", float64(k)/1e3) }
func gbit(k plan.Kbps) string { return fmt.Sprintf("%.2f Gbit/s", float64(k)/1e6) }

// Print writes a forecast for a person.
func (f Forecast) Print(w io.Writer, v *venue.Venue) error {
	var b bytes.Buffer
	fmt.Fprintf(&b, "With %.4g%% of the seats watching:\n", 100*f.TakeUp)
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STAND\tLINKS\tWATCHING\tTYPICAL\tLOWEST 5%\tROOM")
	for _, s := range f.Stands {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\n", s.Name, s.Links, s.Watching, mbit(s.TypicalKbps), mbit(s.LowKbps), s.room())
	}
	_ = table.Flush() // to memory
	if len(v.Edges) > 0 {
		f.printEdges(&b, v)
	}
	if slices.ContainsFunc(v.Links, func(l venue.Link) bool { return !l.Shared() }) {
		fmt.Fprintf(&b, "A link with an address of its own sends up to %s, and needs %s.\n", gbit(f.OwnKbps), cores(f.OwnKbps))
	}
	_, err := b.WriteTo(w)
	return err
}

func (s Stand) room() string {
	switch {
	case s.Waiting > 0:
		return fmt.Sprintf("too little: no video for %d", s.Waiting)
	case s.Tight:
		return "tight: other traffic can stall fans"
	}
	return "enough"
}

func cores(kbps plan.Kbps) string {
	if n := Cores(kbps); n > 1 {
		return fmt.Sprint(n, " cores")
	}
	return "1 core"
}

func (f Forecast) printEdges(b *bytes.Buffer, v *venue.Venue) {
	all := losses(v)
	if worst := all[0]; worst.left == 0 {
		each := f.SharedKbps / plan.Kbps(len(v.Edges))
		fmt.Fprintf(b, "The edges send %s. Each needs %s. The loss of %s would stop all video.\n", gbit(f.SharedKbps), cores(each), worst.name)
	} else {
		each := f.SharedKbps / plan.Kbps(worst.left)
		fmt.Fprintf(b, "The edges send %s. Each needs %s, for its %s while %s is down.\n", gbit(f.SharedKbps), cores(each), gbit(each), worst.name)
	}
	if can, known := v.KbpsWithout(nil); known && can.Payload() < f.SharedKbps {
		fmt.Fprintf(b, "Their kbps add up to only %s of video, so fans would get less than the table says.\n", gbit(can.Payload()))
		return
	}
	for _, lost := range all {
		if can, known := v.KbpsWithout(lost.nodes); known && lost.left > 0 && can.Payload() < f.SharedKbps {
			fmt.Fprintf(b, "Without %s their kbps add up to only %s of video, so fans would then get less.\n", lost.name, gbit(can.Payload()))
			return
		}
	}
}
