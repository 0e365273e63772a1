package ingest

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestACallThatSavesWaitsForEveryOriginThatItHasReached(t *testing.T) {
	const slow = 3 * time.Second
	origins := map[string]func(context.Context) error{
		"full":    func(context.Context) error { return Refuse(http.StatusInsufficientStorage, "full") },
		"down":    func(context.Context) error { return errors.New("connection refused") },
		"partial": func(context.Context) error { return nil },
		"slow": func(ctx context.Context) error {
			httptrace.ContextClientTrace(ctx).GotConn(httptrace.GotConnInfo{})
			time.Sleep(slow)
			return nil
		},
	}
	for _, c := range []struct {
		first, second string
		want          []string
		takes         time.Duration
	}{
		{"full", "slow", []string{"slow"}, slow},
		{"partial", "slow", []string{"partial", "slow"}, slow},
		{"full", "down", nil, grace},
		{"partial", "down", []string{"partial"}, grace},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, began := New(&venue.Venue{Origins: []venue.Origin{{Name: c.first}, {Name: c.second}}}, nil), time.Now()
			defer client.Close()
			p := patience[string]{limit: callTime, linger: grace, saves: true, partial: func(name string) bool { return name == "partial" }}
			got, err := askFor(t.Context(), client, p, func(ctx context.Context, o venue.Origin) (string, error) { return o.Name, origins[o.Name](ctx) })
			if !slices.Equal(got, c.want) || time.Since(began) != c.takes {
				t.Errorf("of %s and %s, %v had answered after %v: %v", c.first, c.second, got, time.Since(began), err)
			}
		})
	}
}
