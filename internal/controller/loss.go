package controller

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// lossShownFor is how long the console shows a loss, as the alert KestrelPlansMayBeLost does.
const lossShownFor = time.Hour

// loss is a finding that acknowledged plans may have been lost. The zero loss is none.
type loss struct {
	At  time.Time
	Why string
}

// lossNote is this controller's last loss. It is kept in a file, since a controller that has met such trouble may well
// restart again before anyone has looked.
type lossNote struct {
	path string

	mu   sync.Mutex // guards last
	last loss
}

func newLossNote(dataDir string) *lossNote { return &lossNote{path: filepath.Join(dataDir, "loss")} }

// load tries until the file has been read, or is not there.
func (n *lossNote) load(ctx context.Context) {
	text, err := os.ReadFile(n.path)
	for err != nil && !errors.Is(err, fs.ErrNotExist) && sleep.For(ctx, time.Second) {
		text, err = os.ReadFile(n.path)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.last.At.IsZero() {
		_ = json.Unmarshal(text, &n.last) // a torn note is no reason not to plan
	}
}

func (n *lossNote) write(why string) {
	slog.Error("acknowledged plans and drains may have been lost: planning goes on, so check the drains", "why", why)
	found := loss{time.Now(), why}
	n.mu.Lock()
	n.last = found
	n.mu.Unlock()
	file, err := os.OpenFile(n.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err == nil {
		err = errors.Join(json.NewEncoder(file).Encode(found), file.Close())
	}
	if err != nil {
		slog.Error("cannot keep the note of that loss", "error", err)
	}
}

func (n *lossNote) read() loss {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.last
}

// recent is why, or empty if that was over lossShownFor ago.
func (n *lossNote) recent() string {
	if last := n.read(); time.Since(last.At) < lossShownFor {
		return last.Why
	}
	return ""
}

var (
	lossMetric = prometheus.NewDesc(metricPrefix+"loss_timestamp_seconds",
		"When this controller last found that acknowledged plans may have been lost; 0 if it never has.", nil, nil)
	missingMetric = prometheus.NewDesc(metricPrefix+"waiting_for",
		"1 while this controller's replica of the store cannot start without an answer from another.", []string{"missing"}, nil)
	witnessMetric = prometheus.NewDesc(metricPrefix+"witness_failing",
		"1 if this node is a witness of the drains, and the last call to it failed.", []string{"witness"}, nil)
)

// storeTrouble gives the metrics that say what is wrong with the store.
type storeTrouble struct{ *Controller }

func (storeTrouble) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- lossMetric
	descriptions <- missingMetric
	descriptions <- witnessMetric
}

func (c storeTrouble) Collect(samples chan<- prometheus.Metric) {
	samples <- prometheus.MustNewConstMetric(lossMetric, prometheus.GaugeValue, float64(max(c.loss.read().At.Unix(), 0)))
	failing := map[string]float64{c.node.Name: 0} // so that a venue with no witnesses has the metric too
	for name, failure := range c.store.Witnesses.Failures() {
		if failing[name] = 0; failure != nil {
			failing[name] = 1
		}
	}
	for name, value := range failing {
		samples <- prometheus.MustNewConstMetric(witnessMetric, prometheus.GaugeValue, value, name)
	}
	waiting, _ := errors.AsType[store.Waiting](c.waiting())
	for _, name := range c.peers.Names() {
		missing := 0.0
		if slices.Contains(waiting.Missing, name) {
			missing = 1
		}
		samples <- prometheus.MustNewConstMetric(missingMetric, prometheus.GaugeValue, missing, name)
	}
}
