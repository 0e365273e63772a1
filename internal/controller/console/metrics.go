package console

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

// These are the console's figures, for Prometheus. Only the leader exports them, so a sum over controllers counts
// nothing twice. No label names a viewer.
var (
	viewersDesc   = prometheus.NewDesc("kestrel_hall_viewers", "Viewers by the bitrate of their grant.", []string{"kbps"}, nil)
	linksDesc     = prometheus.NewDesc("kestrel_hall_links", "Links by state.", []string{"state"}, nil)
	troubleDesc   = prometheus.NewDesc("kestrel_hall_link_trouble", "1 for each link that is neither up nor idle.", []string{"link", "state"}, nil)
	edgeDesc      = prometheus.NewDesc("kestrel_hall_edge_state", "1 for the state of each edge of the shared links.", []string{"edge", "state"}, nil)
	edgeLinksDesc = prometheus.NewDesc("kestrel_hall_edge_links", "Links that the plan has an edge send on.", []string{"edge"}, nil)
	edgeSentDesc  = prometheus.NewDesc("kestrel_hall_edge_bytes_per_second", "The payload that an edge sends.", []string{"edge"}, nil)
	feedDesc      = prometheus.NewDesc("kestrel_feed_viewers", "Fans who are watching a feed now.", []string{"feed"}, nil)
	airDesc       = prometheus.NewDesc("kestrel_hall_radio_air_ratio", "A radio's time: bookable, granted, used, and taken by other traffic.", []string{"link", "air"}, nil)
	queueDesc     = prometheus.NewDesc("kestrel_hall_radio_queue_seconds", "How long a radio needs for what it holds.", []string{"link"}, nil)
	phonesDesc    = prometheus.NewDesc("kestrel_hall_link_phones", "Phones' connections over a link.", []string{"link"}, nil)
	unlocatedDesc = prometheus.NewDesc("kestrel_hall_unlocated_viewers", "Viewers on the Wi-Fi whose radio is not known.", nil, nil)
	stallingDesc  = prometheus.NewDesc("kestrel_hall_stalling_viewers", "Viewers who have stalled for 0.5 s in all within the last 10 s.", nil, nil)
	speedDesc     = prometheus.NewDesc("kestrel_hall_camera_speed_ratio", "A camera's video per unit of time: 1 while it keeps up, and 0 off the air.", []string{"feed"}, nil)
	missingDesc   = prometheus.NewDesc("kestrel_hall_camera_missing_seconds", "A camera's footage that no origin has, and that may yet come.", []string{"feed"}, nil)
	lostDesc      = prometheus.NewDesc("kestrel_hall_camera_lost_seconds", "The footage that a camera's encoder has lost, if it lost any in the last 5 minutes.", []string{"feed"}, nil)
	ratesDesc     = prometheus.NewDesc("kestrel_hall_link_bytes_per_second", "A link's payload: declared, granted and sent.", []string{"link", "rate"}, nil)
)

// eventFigures are the report's, for the whole event and for each feed. They are gauges, since a new event clears them.
var eventFigures = []eventFigure{
	newEventFigure("fans", "Tickets that have had a picture", func(r audience.Row) float64 { return float64(r.Fans) }),
	newEventFigure("peak_viewers", "The most fans at once", func(r audience.Row) float64 { return float64(r.Peak) }),
	newEventFigure("views", "Taps that came to a picture", func(r audience.Row) float64 { return float64(r.Views) }),
	newEventFigure("watched_seconds", "Time on screens", func(r audience.Row) float64 { return r.Minutes * 60 }),
	newEventFigure("stalled_seconds", "Time in stalls", func(r audience.Row) float64 { return r.StalledS }),
	newEventFigure("wait_p99_seconds", "The wait of the slowest 1% of viewings", func(r audience.Row) float64 { return r.WaitP99S }),
}

type eventFigure struct {
	all, byFeed *prometheus.Desc
	value       func(audience.Row) float64
}

func newEventFigure(name, help string, value func(audience.Row) float64) eventFigure {
	help += ", in this event."
	return eventFigure{prometheus.NewDesc("kestrel_event_"+name, help, nil, nil), prometheus.NewDesc("kestrel_feed_"+name, help, []string{"feed"}, nil), value}
}

// Describe implements prometheus.Collector.
func (c *console) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{
		viewersDesc, linksDesc, troubleDesc, edgeDesc, edgeLinksDesc, edgeSentDesc, feedDesc, airDesc, queueDesc, phonesDesc, unlocatedDesc, ratesDesc,
		stallingDesc, speedDesc, missingDesc, lostDesc,
	} {
		out <- desc
	}
	for _, figure := range eventFigures {
		out <- figure.all
		out <- figure.byFeed
	}
}

// gatherTime is well under the time that Prometheus gives a scrape.
const gatherTime = 3 * time.Second

// Collect implements prometheus.Collector. These figures wait for the controller's and the report's locks, and take a pass over every viewer.
// An overloaded controller leaves them out, since its other metrics are needed most then.
func (c *console) Collect(out chan<- prometheus.Metric) {
	select {
	case gathered := <-c.flights.DoChan("metrics", func() (any, error) { return c.gather(), nil }):
		for _, metric := range gathered.Val.([]prometheus.Metric) {
			out <- metric
		}
	case <-time.After(gatherTime):
	}
}

func (c *console) gather() (all []prometheus.Metric) {
	add := func(desc *prometheus.Desc, value float64, labels ...string) {
		all = append(all, prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...))
	}
	gauge := func(desc *prometheus.Desc, value int, labels ...string) { add(desc, float64(value), labels...) }
	s := c.snapshot(context.Background())
	if s.leader() != c.node.Name {
		return nil
	}
	viewers := s.viewers()
	gauge(unlocatedDesc, viewers.Unlocated)
	gauge(stallingDesc, viewers.Stalling)
	for _, camera := range s.cameras(c.askOrigins(context.Background(), s.venue.Origins)) {
		var speed, lostMs float64
		if camera.OnAir {
			speed = float64(cmp.Or(camera.SlowPercent, 100)) / 100
		}
		if camera.LostLately {
			lostMs = float64(camera.LostMs)
		}
		add(speedDesc, speed, camera.Name)
		add(missingDesc, float64(camera.MissingMs)/1000, camera.Name)
		add(lostDesc, lostMs/1000, camera.Name)
	}
	for rung, count := range viewers.ByRung {
		gauge(viewersDesc, count, strconv.Itoa(int(s.venue.Ladder[rung])))
	}
	event := c.counter.Summary()
	for _, figure := range eventFigures {
		add(figure.all, figure.value(event.All))
		for _, feed := range event.Feeds {
			add(figure.byFeed, figure.value(feed), feed.Name)
		}
	}
	for _, feed := range event.Feeds {
		gauge(feedDesc, int(feed.Watching), feed.Name)
	}
	for _, e := range s.edges() {
		gauge(edgeDesc, 1, e.Name, string(e.State))
		gauge(edgeLinksDesc, e.Links, e.Name)
		gauge(edgeSentDesc, e.SentKbps.Bytes(time.Second), e.Name)
	}
	states := map[operator.State]int{}
	drained := map[string]bool{}
	for _, l := range s.Links {
		drained[l.Name] = l.Drain
	}
	for _, l := range s.links() {
		l.SetDrain(drained[l.Name]) // the leader's replica is not behind
		if states[l.State]++; !l.State.IsWell() {
			gauge(troubleDesc, 1, l.Name, string(l.State))
		}
		gauge(ratesDesc, l.DeclaredKbps.Bytes(time.Second), l.Name, "declared")
		gauge(ratesDesc, l.GrantedKbps.Bytes(time.Second), l.Name, "granted")
		gauge(ratesDesc, l.SentKbps.Bytes(time.Second), l.Name, "sent")
		if gauge(phonesDesc, l.Phones, l.Name); l.Radio.Declared > 0 {
			for air, share := range map[string]float64{"bookable": l.Radio.Bookable, "granted": l.Radio.Granted, "used": l.Radio.Used, "other": l.Radio.Other} {
				add(airDesc, share, l.Name, air)
			}
			add(queueDesc, float64(l.Radio.QueueMs)/1000, l.Name)
		}
	}
	for _, state := range operator.LinkStates {
		gauge(linksDesc, states[state], string(state))
	}
	return all
}
