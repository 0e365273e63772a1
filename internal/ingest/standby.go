package ingest

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// airTime bounds the question, whose answer is soon out of date.
const airTime = 500 * time.Millisecond

// Air says who has a camera. The zero value is for one of which the origins have no video.
type Air struct {
	Known bool
	// Mine says that fans get the take that this client sends. Silence is for how long they have had nothing new.
	Mine    bool
	Silence time.Duration
	// Marked is when this client last heard of a blackout or a lift. The origins would refuse a take with older pictures.
	Marked time.Time
}

// Air asks the origins, and goes by the one with the newest video. standsBy tells them that this encoder is ready to take over.
func (c *Client) Air(ctx context.Context, feed string, standsBy bool) (Air, error) {
	path := feedURL(feed) + "?"
	if standsBy {
		path += "standby"
	}
	path += c.marks.query(feed)
	all, err := askFor(ctx, c, patience[Status]{limit: airTime, linger: glance}, func(ctx context.Context, o venue.Origin) (s Status, err error) {
		err = c.callJSON(ctx, o, http.MethodGet, path, nil, &s)
		if refusal, ok := errors.AsType[*Refusal](err); ok && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusGone) {
			return Status{}, nil
		}
		return s, err
	})
	if err != nil {
		return Air{}, err
	}
	newest := slices.MinFunc(all, BySilence)
	c.mu.Lock()
	defer c.mu.Unlock()
	return Air{newest.LastOnAir != 0, newest.FullName == c.runs[feed].id.String(), time.Duration(newest.SilentMs) * time.Millisecond, c.marks.newest(feed)}, nil
}
