// Package courier carries a drill's records from the machines that write them to the one that judges, as they are written.
// It carries nothing else, and nothing comes back but the time.
package courier

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// A request carries at most this much of a file, before compression.
	maxChunkBytes = 1 << 20
	clockHeader   = "Kestrel-Time"
)

// Courier takes one machine's records to one Collector.
type Courier struct {
	tail   *Tail
	url    string
	client *http.Client
	zip    *gzip.Writer

	quickest, skew time.Duration // of the quickest round trip so far
}

// New makes a courier for the files that match pattern.
func New(pattern, address string, secure *tls.Config) *Courier {
	zip, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // fails only on the level
	return &Courier{
		tail: NewTail(pattern), url: "https://" + address, zip: zip, quickest: time.Hour,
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

// Skew is how far this machine's clock is ahead of the collector's, give or take doubt.
func (c *Courier) Skew() (skew, doubt time.Duration) { return c.skew, c.quickest / 2 }

func (c *Courier) deliver(ctx context.Context) error {
	return c.tail.Next(func(name string, offset int64, lines []byte) error {
		for len(lines) > 0 {
			chunk := lines[:min(len(lines), maxChunkBytes)]
			if err := c.put(ctx, fmt.Sprintf("/records/%s/%d", name, offset), chunk); err != nil {
				return err
			}
			lines, offset = lines[len(chunk):], offset+int64(len(chunk))
		}
		return nil
	})
}

func (c *Courier) put(ctx context.Context, path string, chunk []byte) error {
	var body bytes.Buffer
	c.zip.Reset(&body)
	_, _ = c.zip.Write(chunk) // a buffer takes anything
	_ = c.zip.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.url+path, &body)
	if err != nil {
		return err
	}
	sent := time.Now()
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if theirs, err := strconv.ParseInt(response.Header.Get(clockHeader), 10, 64); err == nil && time.Since(sent) < c.quickest {
		c.quickest = time.Since(sent)
		c.skew = sent.Add(c.quickest / 2).Sub(time.Unix(0, theirs))
	}
	if why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", path, bytes.TrimSpace(why))
	}
	return nil
}
