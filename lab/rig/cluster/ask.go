package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Ops fetches a page from a node's operations port, such as /readyz. Any status but 200 is an error.
func (c *Cluster) Ops(name, path string) (string, error) {
	client := http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	status, text, err := rig.Get(context.Background(), &client, "http://"+c.Node(name).Ops+path)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s answers %s with %d: %s", name, path, status, text)
	}
	return text, err
}

// Metric adds up a node's samples whose names begin with a prefix.
func (c *Cluster) Metric(name, prefix string) (sum float64) {
	page, err := c.Ops(name, "/metrics")
	rig.Must(c.t, err)
	for line := range strings.Lines(page) {
		if words := strings.Fields(line); len(words) == 2 && strings.HasPrefix(words[0], prefix) {
			value, _ := strconv.ParseFloat(words[1], 64)
			sum += value
		}
	}
	return sum
}

// Await waits until each of some nodes serves a page of its operations port.
func (c *Cluster) Await(path string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		rig.Eventually(c.t, func() error {
			_, err := c.Ops(name, path)
			return err
		})
	}
}

// AwaitReady waits until each of some nodes says that it is ready.
func (c *Cluster) AwaitReady(names ...string) {
	c.t.Helper()
	c.Await("/readyz", names...)
}

// AwaitPlan waits for a plan that is committed after the call. The cluster must keep Records.
func (c *Cluster) AwaitPlan() (found record.Plan) {
	c.t.Helper()
	since := record.Seconds(time.Now())
	rig.Eventually(c.t, func() error {
		for _, found = range rig.Records[record.Plan](c.t, c.Path("records"), "", found.Ev()) {
			if found.T > since {
				return nil
			}
		}
		return errors.New("no controller commits a plan")
	})
	return found
}
