// Package locator is the node that learns from the Wi-Fi which phone is on which radio, and tells the edges. Its sources are
// RADIUS accounting (radius.go), DHCP leases (leases.go) and hostapd (hostapd.go).
//
// A source dates each fact by when it began, and the one that began last stands. So anything may be told again, late, or by two locators.
package locator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// sendEvery gathers news into requests. With no news, an empty one every askEvery shows whether an edge has restarted.
	sendEvery, askEvery = 50 * time.Millisecond, time.Second
	warnEvery           = 10 * time.Second
)

type locator struct {
	node            *node.Node
	facts, failures *prometheus.CounterVec
	up              *prometheus.GaugeVec

	mu       sync.Mutex // guards the rest
	table    *core.Table
	sessions sessions
	unsent   []locations.Station
	// A source that is answered does not repeat. So its answer waits for an edge to have the news, or if none can be told, for the disk.
	afterSend, afterSave answers
	sendErr              error
}

type answers []func()

func (all answers) give() {
	for _, give := range all {
		give()
	}
}

// onceKept gives an answer when all that has been told so far would outlast this process.
func (l *locator) onceKept(answer func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.afterSend = append(l.afterSend, answer)
}

func newLocator(n *node.Node) *locator {
	metrics, bySource := promauto.With(n.Metrics), []string{"source"}
	return &locator{
		node: n, table: core.New(), sessions: sessions{}, sendErr: errors.New("starting"),
		facts:    metrics.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_locator_facts_total", Help: "Leases, associations and rates that a source has given."}, bySource),
		failures: metrics.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_locator_failures_total", Help: "Bad packets, unlisted radios and failed reads. The log names them."}, bySource),
		up:       metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "kestrel_locator_source_up", Help: "1 while a lease file can be read, or a hostapd answers."}, bySource),
	}
}

// Run is the role.
func Run(ctx context.Context, n *node.Node) error {
	settings := n.Venue().WiFi.Locator
	if settings.RadiusPort == 0 && len(settings.Leases)+len(settings.Hostapd) == 0 {
		return errors.New("wifi.locator: has no source, want radius_port, leases or hostapd")
	}
	l := newLocator(n)
	var work sync.WaitGroup
	if settings.RadiusPort != 0 {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{Port: settings.RadiusPort})
		if err != nil {
			return fmt.Errorf("wifi.locator.radius_port: %w", err)
		}
		work.Go(func() { l.source("radius").serveRadius(ctx, conn) })
	}
	for _, path := range settings.Leases {
		work.Go(func() { l.source(path).followLeases(ctx) })
	}
	for _, address := range settings.Hostapd {
		work.Go(func() { l.source(address).followHostapd(ctx) })
	}
	work.Go(func() { l.keepOnDisk(ctx) })
	n.ReadyWhen(func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.sendErr
	})
	l.send(ctx)
	work.Wait()
	return nil
}

// send keeps no backlog. After a failure, or when an edge has restarted, it sends the whole table.
func (l *locator) send(ctx context.Context) {
	client, warnings := locations.NewClient(l.node), rate.Sometimes{Interval: warnEvery}
	var sentAt time.Time
	var failed, repeat bool
	for sleep.For(ctx, sendEvery) {
		l.mu.Lock()
		stations, owed := l.unsent, l.afterSend
		l.unsent, l.afterSend = nil, nil
		l.mu.Unlock()
		if client.Restarted() || repeat {
			stations = l.all()
		} else if len(stations)+len(owed) == 0 && time.Since(sentAt) < askEvery {
			continue
		}
		err := client.Tell(ctx, stations)
		if err != nil {
			warnings.Do(func() { slog.Warn("the edges have not taken all locations", "error", err) })
		}
		reached := err == nil || errors.Is(err, locations.ErrRefused)
		sentAt, repeat, failed = time.Now(), failed && reached, !reached
		l.mu.Lock()
		if l.sendErr = nil; failed {
			l.sendErr = fmt.Errorf("no edge answers: %w", err)
			l.afterSave, owed = append(l.afterSave, owed...), nil
		}
		l.mu.Unlock()
		owed.give()
	}
}

// all leaves out the rates, which may be old.
func (l *locator) all() []locations.Station {
	l.mu.Lock()
	news, _ := core.CatchUp(0, l.table.After)
	l.mu.Unlock()
	anyRadio := ""
	for _, link := range l.node.Venue().Links {
		if link.IsRadio() {
			anyRadio = link.Name
		}
	}
	stations := make([]locations.Station, len(news))
	for i, n := range news {
		s := locations.Station{MAC: n.Station, Since: n.Since, Sighting: n.Sighting}
		switch {
		case n.Place == nil:
			s.Address = n.Address.String()
		case n.Place.Name != "":
			s.Radio = n.Place.Name
		default:
			s.Radio, s.Left = anyRadio, true // which one it has left makes no difference
		}
		stations[i] = s
	}
	return stations
}

// source is RADIUS, one lease file or one hostapd.
type source struct {
	*locator
	name     string
	warnings rate.Sometimes
}

func (l *locator) source(name string) *source {
	return &source{locator: l, name: name, warnings: rate.Sometimes{Interval: warnEvery}}
}

func (s *source) tell(station locations.Station) {
	station.Since = station.Since.Round(0) // edges compare by the wall clock
	s.mu.Lock()
	err := station.TellTo(s.table.Tell, time.Now(), s.node.Addresses().Radios)
	if err == nil || errors.Is(err, locations.ErrUnlisted) {
		s.unsent = append(s.unsent, station)
	}
	s.mu.Unlock()
	if err != nil {
		s.fail(err)
	} else {
		s.facts.WithLabelValues(s.name).Inc()
	}
}

func (s *source) fail(err error) {
	s.failures.WithLabelValues(s.name).Inc()
	s.warnings.Do(func() { slog.Warn("a source has failed", "source", s.name, "error", err) })
}

// report records how an attempt to read the source went.
func (s *source) report(err error) {
	if up := s.up.WithLabelValues(s.name); err == nil {
		up.Set(1)
	} else {
		up.Set(0)
		s.fail(err)
	}
}

// radioAmong picks the first name that the venue file lists. Failing that it is the likeliest to be added: a BSSID, or else the first.
func (s *source) radioAmong(names []string) string {
	for _, name := range names {
		if _, listed := s.node.Addresses().Radios.Find(name); listed {
			return name
		}
	}
	isMAC := func(name string) bool { _, is := venue.ParseMAC(name); return is }
	return names[max(0, slices.IndexFunc(names, isMAC))]
}
