package ingest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// uploadPatience is for how long an upload waits for an origin while no other has all of it. That outlasts the restart of a process.
const uploadPatience = 4 * callTime

// Upload is a whole replay, ready to be sent.
type Upload struct {
	Feed
	// Seq gives the parts of a seq, and Progress hears how many seqs an origin has saved. Several origins' calls may come at once.
	Seq      func(seq int) ([]Part, error)
	Progress func(saved int)
}

// Upload sends a replay, whose name is a full one, and returns the origins that have all of it on disk. Each is sent all by itself, since
// origins that had confirmed some seqs each would have no replay once one of them had died.
func (c *Client) Upload(ctx context.Context, u Upload) (savedOn []string, _ error) {
	origins := c.origins()
	errs := make([]error, len(origins))
	var sending sync.WaitGroup
	var saved atomic.Bool
	for i, o := range origins {
		sending.Go(func() {
			if err := c.uploadTo(ctx, o, u, &saved); err != nil {
				errs[i] = fmt.Errorf("%s: %w", o.Name, err)
			} else {
				saved.Store(true)
			}
		})
	}
	sending.Wait()
	for i, o := range origins {
		if errs[i] == nil {
			savedOn = append(savedOn, o.Name)
		}
	}
	if savedOn == nil {
		return nil, gravestFirst(errors.Join(errs...))
	}
	return savedOn, nil
}

// uploadTo sends an origin what it lacks, until it says that it has saved all. It may lose its disk meanwhile.
func (c *Client) uploadTo(ctx context.Context, o venue.Origin, u Upload, savedElsewhere *atomic.Bool) error {
	id := media.ParseID(u.Name)
	try := func(call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, callTime)
		defer cancel()
		if err := c.declare(ctx, o, id, u.Feed); err != nil {
			return err
		}
		return call(ctx)
	}
	step := func(call func(context.Context) error) error {
		for began := time.Now(); ; {
			err, patience := try(call), uploadPatience
			if savedElsewhere.Load() {
				patience = grace
			}
			if refusal, ok := errors.AsType[*Refusal](err); err == nil || ok && refusal.final() || time.Since(began) >= patience || !sleep.For(ctx, retry) {
				return err
			}
		}
	}
	var held Status
	for range 3 {
		for seq := range u.Length {
			if _, has := slices.BinarySearch(held.Seqs, seq); has && len(held.Seqs) < u.Length { // with all of them, it is not known which are unsaved
				continue
			}
			parts, err := u.Seq(seq)
			if err == nil {
				err = step(func(ctx context.Context) error { return c.putParts(ctx, o, id, seq, 0, 0, parts) })
			}
			if err != nil {
				return err
			}
			u.Progress(seq + 1)
		}
		if err := step(func(ctx context.Context) error {
			return c.callJSON(ctx, o, http.MethodGet, feedURL(u.Name), nil, &held)
		}); err != nil || held.Saved {
			return err
		}
	}
	return errors.New("it keeps losing what it has saved")
}

// Room is the most that a new upload may take on any origin.
func (c *Client) Room(ctx context.Context) (most Room, _ error) {
	rooms, err := ask(ctx, c, glance, func(ctx context.Context, o venue.Origin) (room Room, err error) {
		err = c.callJSON(ctx, o, http.MethodGet, "/v1/room", nil, &room)
		return room, err
	})
	for _, room := range rooms {
		if room.Bytes > most.Bytes {
			most = room
		}
	}
	return most, err
}
