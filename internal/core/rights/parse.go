package rights

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"
	"time"
)

// Parse reads a grant as an operator types it: main, or tunnel@20:45/21:00. Either time may be left out, or have a date, as in
// 2031-05-01T20:45. One without a date is of the day that ends the span soonest after now.
func Parse(text string, now time.Time) (g Grant, _ error) {
	feed, span, timed := strings.Cut(text, "@")
	if g.Feed = strings.TrimSpace(feed); !timed {
		return g, g.Check()
	}
	first, last, both := strings.Cut(span, "/")
	from, fromDated, fromOK := parseTime(first, now)
	until, untilDated, untilOK := parseTime(last, now)
	if !both || !fromOK || !untilOK {
		return g, fmt.Errorf("%q must be like tunnel@20:45/21:00, tunnel@/21:00 or tunnel@2031-05-01T20:45/21:00", text)
	}
	if !until.IsZero() && !untilDated {
		after := now
		if fromDated {
			after = from
		}
		if until = onDay(until, after); !until.After(after) {
			until = until.AddDate(0, 0, 1)
		}
	}
	if !from.IsZero() && !fromDated && !until.IsZero() {
		if from = onDay(from, until); !from.Before(until) {
			from = from.AddDate(0, 0, -1)
		}
	}
	g.From, g.Until = max(0, from.Unix()), max(0, until.Unix())
	return g, g.Check()
}

// parseTime gives zero for no text, and today's for a time of day.
func parseTime(text string, now time.Time) (at time.Time, dated, ok bool) {
	if text = strings.TrimSpace(text); text == "" {
		return at, false, true
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateTime, "2006-01-02 15:04"} {
		if at, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return at.In(now.Location()), true, true
		}
	}
	for _, layout := range []string{time.TimeOnly, "15:04"} {
		if at, err := time.Parse(layout, text); err == nil {
			return onDay(at, now), false, true
		}
	}
	return at, false, false
}

func onDay(clock, day time.Time) time.Time {
	return time.Date(day.Year(), day.Month(), day.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, day.Location())
}

// Named tells whether a ticket names its feeds, and so whether an edge's lists depend on it. It checks nothing.
func Named(ticket string) bool {
	_, rest, _ := strings.Cut(ticket, ".")
	payload, _, _ := strings.Cut(rest, ".")
	claims, _ := base64.RawURLEncoding.DecodeString(payload) // what is damaged names none
	return bytes.Contains(claims, []byte(`"kestrel_feeds"`))
}
