package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// metrics are what only the link knows, or what is wanted most when no controller hears it.
type metrics struct {
	sentBytes, madeTickets, refusedTickets, floods prometheus.Counter
}

func (e *edge) newMetrics() metrics {
	with := promauto.With(e.node.Metrics)
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge("kestrel_link_phones", "Connections of phones and stock players that have a good ticket.", func() float64 { return float64(e.paths()) })
	gauge("kestrel_link_slack_seconds", "How long before their deadlines the link is sending its pieces.", func() float64 { return e.worst().Slack.Seconds() })
	gauge("kestrel_link_overloaded", "1 while the link is short of processor time, and sheds bitrate.", func() float64 {
		if e.worst().Overloaded {
			return 1
		}
		return 0
	})
	gauge("kestrel_link_behind_camera_median_seconds", "How far behind the camera the median phone on a live feed plays.",
		func() float64 { return float64(e.worst().Behind.MedianMs) / 1000 })
	gauge("kestrel_link_behind_camera_p95_seconds", "How far behind the camera all but one in twenty of those phones play, at most.",
		func() float64 { return float64(e.worst().Behind.P95Ms) / 1000 })
	gauge("kestrel_link_jwks_failing", "1 while the keys at doors.jwks cannot be fetched.", func() float64 {
		return map[bool]float64{true: 1}[e.keySet.Failing()]
	})
	for why, name := range refusalNames {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name: "kestrel_link_refused_visitors_total", Help: "Requests and connections with no ticket that were turned away.", ConstLabels: prometheus.Labels{"reason": name},
		}, func() float64 { return float64(e.refusals[why].count.Load()) })
	}
	return metrics{
		sentBytes:      counter("kestrel_link_sent_bytes_total", "Bytes of video sent to phones."),
		madeTickets:    counter("kestrel_link_made_tickets_total", "Tickets that open doors have given out."),
		refusedTickets: counter("kestrel_link_refused_tickets_total", "Connections and HLS requests that showed a bad ticket."),
		floods:         counter("kestrel_link_floods_total", "Connections closed for sending too many messages."),
	}
}

// worst has each figure of the link that fares worst by it.
func (e *edge) worst() core.State {
	worst := core.State{Slack: proto.MostBuffer}
	for _, s := range e.states() {
		worst.Slack, worst.Overloaded = min(worst.Slack, s.Slack), worst.Overloaded || s.Overloaded
		worst.Behind.MedianMs, worst.Behind.P95Ms = max(worst.Behind.MedianMs, s.Behind.MedianMs), max(worst.Behind.P95Ms, s.Behind.P95Ms)
	}
	return worst
}
