package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
)

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until check returns nil. Its limit is only there to end a test that would hang.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
}

// Metric adds up a node's counters or gauges of one name, or only those with the given value of a label.
func Metric(t testing.TB, n *node.Node, name, label string) (sum int) {
	families, err := n.Metrics.Gather()
	Must(t, err)
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if family.GetName() == name && (label == "" || m.GetLabel()[0].GetValue() == label) {
				sum += int(m.GetCounter().GetValue() + m.GetGauge().GetValue())
			}
		}
	}
	return sum
}

// Get fetches a whole page. The status is 0 if there was no answer.
func Get(ctx context.Context, client *http.Client, url string) (status int, text string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	return Do(client, request)
}

// Do is Get for any request.
func Do(client *http.Client, request *http.Request) (status int, text string, err error) {
	response, err := client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, string(body), err
}

// Records reads the lines of one kind, such as "plan", that the nodes whose names begin with a prefix have written to a folder.
// A line that is still being written is left out.
func Records[L any](t testing.TB, dir, prefix, kind string) (lines []L) {
	files, err := filepath.Glob(filepath.Join(dir, prefix+"*.jsonl"))
	Must(t, err)
	head := fmt.Appendf(nil, `{"ev":%q`, kind)
	for _, file := range files {
		text, err := os.ReadFile(file)
		Must(t, err)
		for raw := range bytes.Lines(text) {
			var line L
			if bytes.HasPrefix(raw, head) && json.Unmarshal(raw, &line) == nil {
				lines = append(lines, line)
			}
		}
	}
	return lines
}
