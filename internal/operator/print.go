package operator

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A summary lists at most so many links that are up, and so many others.
const shownLinks, shownTroubles = 8, 24

// Print writes the status for a terminal. Unless allLinks is set it lists only the worst links.
func (s Status) Print(out io.Writer, allLinks bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	verdict := s.Judge()
	if s.Leader == "" {
		fmt.Fprintf(w, "%s: %s. This is what %s knows.\n", s.Venue, verdict.Lead, s.Via)
	} else {
		fmt.Fprintf(w, "%s: %s. Slot %d took %.1f ms (solve %.1f, commit %.1f).\n",
			s.Venue, verdict.Lead, s.Slot.Number, s.Slot.TotalMs, s.Slot.SolveMs, s.Slot.CommitMs)
	}
	if verdict.Level == Good {
		fmt.Fprintln(w, "All is well.")
	}
	for _, trouble := range verdict.Troubles {
		fmt.Fprintf(w, "  ! %s\n", trouble)
	}
	fmt.Fprintln(w)
	if !s.knowsDrains() {
		fmt.Fprintf(w, "WARNING: %s cannot say which links are drained: %s.\n", s.Via, s.DrainsUnknown)
	} else if s.Unconfirmed != "" {
		fmt.Fprintf(w, "WARNING: changes act, but are %s.\n", s.Unconfirmed)
	}
	if s.Slot.Unconfirmed {
		fmt.Fprintln(w, "Plans are sent, but not yet confirmed: too few witnesses have them.")
	}
	for _, lapse := range s.Certificates {
		fmt.Fprintf(w, "WARNING: %s.\n", lapse)
	}
	for _, c := range s.Controllers {
		fmt.Fprintf(w, "controller\t%s\t%s\n", c.Name, c.State)
	}
	for _, o := range s.Origins {
		fmt.Fprintf(w, "origin\t%s\t%s\n", o.Name, o.State)
	}
	for _, witness := range s.ailingWitnesses() {
		fmt.Fprintf(w, "witness\t%s\t%s\n", witness.Name, witness.trouble())
	}
	for _, c := range s.Cameras {
		if c.OnAir && c.CaptureTimes != "" {
			c.State += ", capture times " + c.CaptureTimes
		}
		if c.Signal != nil {
			c.State += "; " + c.Signal.String()
		}
		fmt.Fprintf(w, "camera\t%s\t%s\n", c.Name, c.State)
	}
	if s.HallUnknown == "" {
		s.printViewers(w)
		s.printEdges(w)
		s.printLinks(w, allLinks)
		for _, service := range s.services() {
			if service.Dependents > 0 {
				fmt.Fprintf(w, "%s.\n", service.stillNeeded())
			}
		}
	}
	return w.Flush()
}

func (s Status) printViewers(w io.Writer) {
	v := s.Viewers
	fmt.Fprintf(w, "\n%d viewers. In the last slot %d waited, %d stalled and %d had no capacity.\n", v.Total, v.Waited, v.Stalled, v.NoCapacity)
	if v.Stalling > 0 {
		fmt.Fprintf(w, "%d have stalled in the last %.0f s.\n", v.Stalling, audience.StallsWithin.Seconds())
	}
	if v.CutOff > 0 {
		fmt.Fprintf(w, "%d more are cut off or gone: they fell silent while watching, and have not returned.\n", v.CutOff)
	}
	if v.Unheard > 0 {
		fmt.Fprintf(w, "%d more fell silent on links that seem to work. It is not known whether they have left.\n", v.Unheard)
	}
	if v.Unlocated > 0 {
		fmt.Fprintf(w, "%d are on the Wi-Fi, but on no known radio.\n", v.Unlocated)
	}
	if v.BehindMs > 0 {
		fmt.Fprintf(w, "Live feeds play %.1f s behind the camera, and up to %.1f s.\n", float64(v.BehindMs)/1000, float64(v.FurthestMs)/1000)
	}
	for rung, count := range slices.Backward(v.ByRung[:min(len(v.ByRung), len(s.Ladder))]) {
		fmt.Fprintf(w, "%5s Mbit/s\t%6d\t%s\n", mbps(s.Ladder[rung]), count, strings.Repeat("█", count*40/max(v.Total, 1)))
	}
}

func (s Status) printEdges(w io.Writer) {
	if len(s.Edges) > 0 {
		fmt.Fprintln(w, "\nEDGE\tSTATE\tLINKS\tPHONES\tSENT (Mbit/s)")
	}
	for _, e := range s.Edges {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", e.Name, e.Condition(), e.Links, e.Phones, mbps(e.SentKbps))
	}
}

func (s Status) printLinks(w io.Writer, all bool) {
	var total Link
	healthy, idle := 0, 0
	for _, l := range s.Links {
		total.DeclaredKbps += l.DeclaredKbps
		total.GrantedKbps += l.GrantedKbps
		total.SentKbps += l.SentKbps
		total.Phones += l.Phones
		if l.State.IsWell() {
			healthy++
		}
		if l.State == Idle {
			idle++
		}
	}
	total.Name, total.State = "all", State(fmt.Sprintf("%d of %d up", healthy-idle, len(s.Links)))
	if idle > 0 {
		total.State += State(fmt.Sprintf(", %d idle", idle))
	}
	shown := s.Links
	if !all {
		shown = slices.SortedStableFunc(slices.Values(s.Links), worstFirst)
		shown = shown[:min(len(shown)-max(healthy-shownLinks, 0), shownLinks+shownTroubles)]
	}
	heading := "\nLINK\tSTATE\tPHONES\tDECLARED\tGRANTED\tSENT (Mbit/s)\t"
	if len(s.Edges) > 0 {
		heading += "EDGE"
	}
	if slices.ContainsFunc(shown, func(l Link) bool { return l.Radio.Declared > 0 }) {
		heading += "\tAIR GRANTED\tUSED\tOTHER\tQUEUE"
	}
	fmt.Fprintln(w, heading)
	for _, l := range append([]Link{total}, shown...) {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\t%s\t", l.Name, l.Condition(), l.Phones, mbps(l.DeclaredKbps), mbps(l.GrantedKbps), mbps(l.SentKbps), l.Edge)
		if r := l.Radio; r.Declared > 0 {
			fmt.Fprintf(w, "%.0f%% of %.0f%%\t%.0f%%\t%.0f%%\t%d ms\n", 100*r.Granted, 100*r.Bookable, 100*r.Used, 100*r.Other, r.QueueMs)
		} else {
			fmt.Fprintln(w, "\t\t\t")
		}
	}
	if hidden := len(s.Links) - len(shown); hidden > 0 {
		fmt.Fprintf(w, "and %d more that are no worse; --links shows all\n", hidden)
	}
	if idle > 0 {
		fmt.Fprintln(w, "No phone is on an idle radio, so nothing shows whether it works.")
	}
}

// Print writes the explanation for a terminal.
func (v Viewer) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	has := fmt.Sprintf("has %s Mbit/s", mbps(v.Kbps))
	if v.Kbps == 0 {
		has = "waits for capacity"
	}
	fmt.Fprintf(w, "Viewer %d %s: %s. Its buffer holds %.1f s.\n\n", v.ID, has, v.Why, float64(v.BufferMs)/1000)
	fmt.Fprintln(w, "LINK\tPATH\tSIGNAL\tMEASURED\tSHARE (Mbit/s)\t")
	for _, p := range v.Paths {
		note := ""
		if p.Limits {
			note = "holds it back"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", p.Link, p.State, mbps(p.SignalKbps), mbps(p.MeasuredKbps), mbps(p.ShareKbps), note)
	}
	return w.Flush()
}

func mbps(rate plan.Kbps) string {
	if rate == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", float64(rate)/1000)
}
