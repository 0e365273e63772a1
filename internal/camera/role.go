package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Role runs feeds from the encoder's folder: the named one, or else all that have a source in the venue file. A
// source, unless empty, stands in for the named feed's own. A standby runs them from their standby_sources.
// It follows the venue file as that is reloaded.
func Role(name, source string, standby bool) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error {
		v := n.Venue()
		if standby && !slices.ContainsFunc(asEncoder(v, true).Feeds, func(f venue.Feed) bool { return f.Source != "" && (name == "" || f.Name == name) }) {
			return errors.New("--standby needs a feed with standby_sources in the venue file, so that its main encoder knows to take turns")
		}
		if _, err := choose(asEncoder(v, standby), name, source); err != nil {
			return err
		}
		client := ingest.New(v, n.Keys.ClientTLS(trust.Origin))
		client.Follow(n.Venue)
		defer client.Close()
		n.ReadyWhen(func() error { return nil }) // a camera may arrive at any time
		all := new(meters)
		n.Metrics.MustRegister(all)
		wanted := func() []venue.Feed {
			feeds, _ := choose(asEncoder(n.Venue(), standby), name, source) // a reload may leave none
			return feeds
		}
		return runFeeds(ctx, wanted, func(ctx context.Context, f venue.Feed) error {
			f.Preset = cmp.Or(f.Preset, presetFor(len(wanted()), fps(v.FrameRate)))
			meter := newMeter(f.Name, len(f.AllSounds()))
			all.Store(f.Name, meter)
			defer all.Delete(f.Name)
			return run(ctx, client, v, f, n.Keys.CameraKey, n.Loop("the feed "+f.Name), liveMarkOf(n.DataDir, f.Source), meter, standby)
		})
	}
}

// running is a feed that has been started.
type running struct {
	venue.Feed
	stop func() // returns once it has ended
}

// runFeeds keeps the wanted feeds running until ctx ends. It fails if one of the first cannot start. One that is wanted
// later is tried until it does start, since the others are on the air by then.
//
// A restart takes a camera off the air, and begins a new take. So only a new source restarts a feed.
func runFeeds(ctx context.Context, wanted func() []venue.Feed, run func(context.Context, venue.Feed) error) error {
	all, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	feeds := map[string]running{}
	for _, f := range wanted() {
		feeds[f.Name] = startFeed(all, f, run, fail)
	}
	for sleep.For(all, restartPause) {
		now := wanted()
		for name, old := range feeds {
			if !slices.ContainsFunc(now, func(f venue.Feed) bool { return f.Name == name && slices.Equal(f.Sources(), old.Sources()) }) {
				slog.Info("stopping a feed whose source has left the venue file", "feed", name)
				old.stop()
				delete(feeds, name)
			}
		}
		for _, f := range now {
			if old, ok := feeds[f.Name]; !ok {
				slog.Info("starting a feed", "feed", f.Name)
				feeds[f.Name] = startFeed(all, f, run, func(err error) { slog.Error("cannot start a feed", "feed", f.Name, "error", err) })
			} else if !reflect.DeepEqual(old.Feed, f) {
				slog.Warn("a feed keeps its old settings until the encoder is restarted", "feed", f.Name)
				feeds[f.Name] = running{f, old.stop}
			}
		}
	}
	for _, f := range feeds {
		f.stop()
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(all)
}

func startFeed(ctx context.Context, f venue.Feed, run func(context.Context, venue.Feed) error, failed func(error)) running {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for ; ctx.Err() == nil; sleep.For(ctx, warnEvery) {
			if err := run(ctx, f); err != nil {
				failed(err)
			}
		}
	}()
	return running{f, func() { cancel(); <-ended }}
}

// asEncoder is the venue with the sources of one of its feeds' two encoders.
func asEncoder(v *venue.Venue, standby bool) *venue.Venue {
	if !standby {
		return v
	}
	own := *v
	own.Feeds = nil
	for _, f := range v.Feeds {
		if len(f.StandbySources) > 0 {
			f.Source, f.MoreSources = f.StandbySources[0], f.StandbySources[1:]
			own.Feeds = append(own.Feeds, f)
		}
	}
	return &own
}

func choose(v *venue.Venue, name, source string) ([]venue.Feed, error) {
	if name != "" {
		f, _ := v.Feed(name)
		if f.Name, f.Source = name, cmp.Or(source, f.Source); f.Source == "" {
			return nil, fmt.Errorf("the venue file gives no source for the feed %q: add one, or use --source", name)
		}
		return []venue.Feed{f}, nil
	}
	feeds := slices.DeleteFunc(slices.Clone(v.Feeds), func(f venue.Feed) bool { return f.Source == "" })
	switch {
	case source != "":
		return nil, errors.New("--source needs the name of a feed")
	case len(feeds) == 0:
		return nil, errors.New("no feed in the venue file has a source")
	}
	return feeds, nil
}
