package moment

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
)

// listed is the most links or viewers that a summary names in one list.
const listed = 10

// WriteSummary writes the plan for a person to read: viewers by rung, the bottlenecks, and who cannot be served.
func (m *Moment) WriteSummary(w io.Writer) error {
	var b bytes.Buffer
	fmt.Fprintf(&b, "%s at %g s: %d viewers on %d links, solved in %.1f ms\n",
		cmp.Or(m.scenario.Name, "The scenario"), m.atS, len(m.reports), len(m.links), m.solveMs())
	m.writeRungs(&b)
	m.writeBottlenecks(&b)
	m.writeWaiting(&b)
	_, err := b.WriteTo(w)
	return err
}

func (m *Moment) writeRungs(b *bytes.Buffer) {
	viewers, multipath := make([]int, len(m.scenario.Ladder)), 0
	for _, g := range m.plan.Grants {
		if !g.Waiting {
			viewers[g.Rung]++
		}
		if len(g.Split) > 1 {
			multipath++
		}
	}
	all := max(len(m.plan.Grants), 1)
	b.WriteString("\nViewers by rung\n")
	for rung, count := range slices.Backward(viewers) {
		line := fmt.Sprintf("  %2d  %6d kbit/s  %7d  %s", rung, m.scenario.Ladder[rung], count, strings.Repeat("█", (40*count+all-1)/all))
		b.WriteString(strings.TrimRight(line, " ") + "\n")
	}
	fmt.Fprintf(b, "  %d%% use two links or more.\n", 100*multipath/all)
}

// bottleneck is a link with no room for one more viewer.
type bottleneck struct {
	link    plan.LinkID
	viewers int       // with a share on it
	rates   plan.Kbps // the sum of their bitrates
}

func (b bottleneck) meanKbps() plan.Kbps { return b.rates / plan.Kbps(max(b.viewers, 1)) }

// bottlenecks lists the full links, starting with those whose viewers get least.
func (m *Moment) bottlenecks() []bottleneck {
	links := make([]bottleneck, len(m.links))
	for _, g := range m.plan.Grants {
		for _, share := range g.Split {
			l := &links[share.Link]
			l.link, l.viewers, l.rates = share.Link, l.viewers+1, l.rates+m.scenario.Ladder[g.Rung]
		}
	}
	loads := solver.Loads(m.plan)
	links = slices.DeleteFunc(links, func(l bottleneck) bool {
		return l.viewers == 0 || m.links[l.link].BookableKbps-loads[l.link] >= m.scenario.Ladder[0]
	})
	slices.SortStableFunc(links, func(a, b bottleneck) int { return cmp.Compare(a.meanKbps(), b.meanKbps()) })
	return links
}

func (m *Moment) writeBottlenecks(b *bytes.Buffer) {
	full := m.bottlenecks()
	fmt.Fprintf(b, "\nFull links: %d of %d\n", len(full), len(m.links))
	for _, l := range full[:min(len(full), listed)] {
		fmt.Fprintf(b, "  %-8s %7d kbit/s for %d viewers, who get %d kbit/s on average\n",
			m.scenario.Links[l.link].ID, m.links[l.link].BookableKbps, l.viewers, l.meanKbps())
	}
	writeRest(b, len(full))
	var out []plan.LinkID
	for _, l := range m.links {
		if l.BookableKbps == 0 {
			out = append(out, l.Link)
		}
	}
	if len(out) > 0 {
		fmt.Fprintf(b, "\nOut of service: %s\n", m.names(out))
	}
}

func (m *Moment) writeWaiting(b *bytes.Buffer) {
	var waiting []plan.Report
	for i, g := range m.plan.Grants {
		if g.Waiting {
			waiting = append(waiting, m.reports[i])
		}
	}
	if len(waiting) == 0 {
		b.WriteString("\nEveryone is served.\n")
		return
	}
	fmt.Fprintf(b, "\nCannot be served: %d\n", len(waiting))
	for _, r := range waiting[:min(len(waiting), listed)] {
		why := solver.Explain(m.scenario.Ladder, r, m.links, m.plan)
		fmt.Fprintf(b, "  viewer %d: %s (%s)\n", r.Viewer, why.Cause, cmp.Or(m.names(why.Links), "no link"))
	}
	writeRest(b, len(waiting))
}

func writeRest(b *bytes.Buffer, count int) {
	if count > listed {
		fmt.Fprintf(b, "  and %d more\n", count-listed)
	}
}

func (m *Moment) names(links []plan.LinkID) string {
	names := make([]string, len(links))
	for i, link := range links {
		names[i] = m.scenario.Links[link].ID
	}
	return strings.Join(names, ", ")
}
