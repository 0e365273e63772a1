package ingest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// MP4 is the media type of a download.
const MP4 = "video/mp4"

// Download writes a replay or one of its angles as an MP4, at its highest rung or at its lowest. If an origin fails midway, another that
// has the same rungs gives the rest. After an error, what has been written is not the whole.
func (c *Client) Download(ctx context.Context, w io.Writer, replay Listed, lowest bool) error {
	path := "/v1/replays/" + url.PathEscape(replay.FullName) + "/mp4"
	if lowest {
		path += "?lowest"
	}
	var failures []error
	file := &download{to: w}
	for _, saved := range []bool{true, false} { // one that has not answered is not waited for first
		for _, o := range c.origins() {
			if slices.Contains(replay.SavedOn, o.Name) != saved {
				continue
			}
			err := file.from(ctx, c.http, "https://"+o.Address+path)
			if err == nil {
				return nil
			}
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

type download struct {
	to      io.Writer
	written int64
	tag     string // origins that give the same one give the same bytes
}

func (d *download) from(ctx context.Context, client *http.Client, address string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(callTime, cancel)
	defer silence.Stop()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil) // the venue file's address has been checked
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(answer.Body, 1<<10))
		return Refuse(answer.StatusCode, "%s", strings.TrimSpace(string(reason)))
	} else if d.written > 0 && d.tag != answer.Header.Get("ETag") {
		return errors.New("the other origin has it at another bitrate, so download it again")
	}
	d.tag = answer.Header.Get("ETag")
	body := watched{answer.Body, silence}
	if _, err := io.CopyN(io.Discard, body, d.written); err != nil {
		return err
	}
	n, err := io.Copy(d.to, body)
	d.written += n
	return err
}

// watched runs a timer only while it waits for bytes, so that a slow reader is not taken for a silent origin.
type watched struct {
	io.Reader
	silence *time.Timer
}

func (w watched) Read(b []byte) (int, error) {
	w.silence.Reset(callTime)
	defer w.silence.Stop()
	return w.Reader.Read(b)
}
