package report

import "github.com/kestrel-fabric/kestrel/internal/chart"

// Curve is how fans fared while some nodes had less and less processor time. Each X is a percentage of what those had been taking.
type Curve struct {
	Nodes            string
	Waits, Qualities []chart.Point
}

// WriteCurves writes one or two as an SVG picture.
func WriteCurves(path string, curves ...Curve) error {
	var runs []Run
	var waits, qualities [][]chart.Point
	for _, c := range curves {
		runs, waits, qualities = append(runs, Run{Label: c.Nodes}), append(waits, c.Waits), append(qualities, c.Qualities)
	}
	x := chart.AxisTo(100, 5)
	left := chart.Chart{Title: "Wait of the slowest 1%, by share of processor time", X: x.Ticks(chart.In("%")), Lines: linesFor(runs)}
	right := chart.Chart{Title: "Quality", X: left.X, Lines: linesFor(runs)}
	left.Draw(x, " s", waits, max(1, chart.Highest(waits, 1)))
	right.Draw(x, "", qualities, 1)
	return writePair(path, left, right)
}
