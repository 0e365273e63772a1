// Package courier carries a drill's records from the machines that write them to the one that judges, as they are written.
// It carries nothing else, and nothing comes back but a Briefing.
package courier

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A request carries at most this much of a file, before compression.
const maxChunkBytes = 1 << 20

// Courier takes one machine's records to one Collector.
type Courier struct {
	tail   *Tail
	url    string
	client *http.Client
	zip    *gzip.Writer
}

// New makes a courier for the files that match pattern.
func New(pattern, address string, secure *tls.Config) *Courier {
	zip, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // fails only on the level
	return &Courier{
		tail: NewTail(pattern), url: "https://" + address, zip: zip,
		client: &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: secure}},
	}
}

// Run delivers what is new every period, until ctx ends. What cannot be delivered goes with the next round.
func (c *Courier) Run(ctx context.Context, period time.Duration) {
	for sleep.For(ctx, period) {
		_ = c.deliver(ctx)
	}
}

// Finish delivers the rest and says that this machine is done. It tries until ctx ends.
func (c *Courier) Finish(ctx context.Context, machine int) error {
	for {
		err := c.deliver(ctx)
		if err == nil {
			err = c.put(ctx, fmt.Sprint("/done/", machine), nil)
		}
		if err == nil || !sleep.For(ctx, time.Second) {
			return err
		}
	}
}

// Time is the drill's clock as this machine has it, give or take doubt, and the scenario's time 0 by that clock.
type Time struct {
	Clock record.Clock
	Doubt time.Duration
	Zero  time.Time
}

// AskTime asks a few times, and believes the quickest answer.
func (c *Courier) AskTime(ctx context.Context) (Time, error) {
	best := Time{Doubt: time.Hour}
	for range 16 {
		var theirs times
		asked := time.Now()
		if err := c.call(ctx, http.MethodGet, "/time", nil, &theirs); err != nil {
			return best, err
		}
		if doubt := time.Since(asked) / 2; doubt < best.Doubt {
			best = Time{record.ClockReading(theirs.Now, asked.Add(doubt)), doubt, theirs.Zero}
		}
	}
	return best, nil
}

// AskWires returns Briefing.Wires.
func (c *Courier) AskWires(ctx context.Context) (counts map[string]int64, err error) {
	err = c.call(ctx, http.MethodGet, "/wires", nil, &counts)
	return counts, err
}

// Close hangs up.
func (c *Courier) Close() { c.client.CloseIdleConnections() }

// deliver calls the collector even if it has nothing new, so that a machine is silent only if it has failed.
func (c *Courier) deliver(ctx context.Context) error {
	called := false
	err := c.tail.Next(func(name string, offset int64, lines []byte) error {
		for called = true; len(lines) > 0; {
			chunk := lines[:min(len(lines), maxChunkBytes)]
			err := c.put(ctx, fmt.Sprintf("/records/%s/%d", name, offset), chunk)
			if errors.Is(err, errGap) { // the collector has lost power, and with it some of the file
				c.tail.rewind(name)
			}
			if err != nil {
				return err
			}
			lines, offset = lines[len(chunk):], offset+int64(len(chunk))
		}
		return nil
	})
	if err != nil || called {
		return err
	}
	return c.call(ctx, http.MethodGet, "/time", nil, new(times))
}

func (c *Courier) put(ctx context.Context, path string, chunk []byte) error {
	var body bytes.Buffer
	c.zip.Reset(&body)
	_, _ = c.zip.Write(chunk) // a buffer takes anything
	_ = c.zip.Close()
	return c.call(ctx, http.MethodPut, path, body.Bytes(), new(any))
}

func (c *Courier) call(ctx context.Context, method, path string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxChunkBytes))
	switch {
	case response.StatusCode == http.StatusConflict:
		return errGap
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s", path, bytes.TrimSpace(text))
	}
	return errors.Join(err, json.Unmarshal(text, answer))
}
