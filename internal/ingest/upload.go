package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/shed"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// uploadPatience is for how long an upload waits for an origin while no other has all of it. That outlasts the restart of a process.
const uploadPatience = 4 * callTime

// restShare times as long as the last call took, a replay's next higher rung waits for an origin that is short of processor time. Each has its
// whole seq saved again.
const restShare = 3

// FirstTracks are those of a replay that fans cannot wait for: the base, and the rung that most of them are granted.
const FirstTracks = media.AllSides | 1<<0 | 1<<1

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
	to := uploader{c, o, u, savedElsewhere}
	var held Status
	for range 3 {
		var lacks []int
		for seq := range u.Length {
			if _, has := slices.BinarySearch(held.Seqs, seq); !has || len(held.Seqs) == u.Length { // with all of them, it is not known which are unsaved
				lacks = append(lacks, seq)
			}
		}
		if err := to.send(ctx, lacks); err != nil {
			return err
		}
		if err := to.step(ctx, func(ctx context.Context, _ Declared) error {
			return c.callJSON(ctx, o, http.MethodGet, feedURL(u.Name), nil, &held)
		}); err != nil || held.Saved {
			return err
		}
	}
	return errors.New("it keeps losing what it has saved")
}

// uploader sends a replay to one origin.
type uploader struct {
	client *Client
	origin venue.Origin
	Upload
	savedElsewhere *atomic.Bool
}

// send sends some seqs. If fans may be watching and the origin is short, it sends all of them up to rung 1 first, and then a rung at a time.
func (u uploader) send(ctx context.Context, seqs []int) error {
	owed := make([]media.Tracks, u.Length)
	var short atomic.Bool
	err := u.each(ctx, seqs, &short, func(ctx context.Context, seq int) error {
		began := time.Now()
		err := u.put(ctx, seq, func(all media.Tracks, d Declared) media.Tracks {
			if owed[seq] = 0; d.Short && !u.WhenWhole {
				owed[seq] = all &^ FirstTracks
				if short.Store(true); seq == 0 && time.Since(began) > shed.Step { // even its declaration was slow, and taps are waiting
					owed[seq] = all &^ all.Base()
				}
			}
			return all &^ owed[seq]
		})
		if err == nil {
			u.Progress(seq + 1)
		}
		return err
	})
	took := plan.SegmentTime
	for rung := media.Track(1); err == nil && rung.IsRung(); rung++ {
		for _, seq := range seqs {
			if err == nil && owed[seq].Has(rung) {
				if u.client.spares.isTired(u.origin.Name) {
					sleep.For(ctx, min(restShare*took, callTime))
				}
				began := time.Now()
				err = u.put(ctx, seq, func(media.Tracks, Declared) media.Tracks { return 1 << rung })
				took = time.Since(began)
			}
		}
	}
	return err
}

// each calls f for some seqs in turn. If fans may be watching, a slow disk's answer holds up the next for only a slot, and a short
// origin's for a slot less than a seq plays. From the second on, one that is short and slow gets no more than that, since the cameras need it too.
func (u uploader) each(ctx context.Context, seqs []int, short *atomic.Bool, f func(context.Context, int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, seq := range seqs {
		began := time.Now()
		answered, answer := context.WithCancel(ctx)
		calls.Go(func() error {
			err := f(ctx, seq)
			if err == nil {
				answer()
			}
			return err
		})
		if u.WhenWhole {
			<-answered.Done()
		} else if sleep.For(answered, plan.Slot) && short.Load() {
			if sleep.For(answered, plan.SegmentTime-2*plan.Slot); seq > 0 {
				sleep.For(ctx, time.Until(began.Add(plan.SegmentTime-plan.Slot)))
			}
		}
		if answer(); ctx.Err() != nil {
			return cmp.Or(calls.Wait(), ctx.Err())
		}
	}
	return calls.Wait()
}

// put sends some of a seq's tracks, which it picks anew for each try.
func (u uploader) put(ctx context.Context, seq int, pick func(all media.Tracks, d Declared) media.Tracks) error {
	parts, err := u.Seq(seq)
	if err != nil {
		return err
	}
	whole := Parcel{Feed: u.Feed, Parts: parts}
	all := whole.declared()
	return u.step(ctx, func(ctx context.Context, d Declared) error {
		call := partsCall{parts: parts}
		if some := pick(all, d); some != all {
			call = partsCall{tracks: some, parts: whole.only(all, some).Parts, short: true}
		}
		_, err := u.client.putParts(ctx, u.origin, media.ParseID(u.Name), seq, call)
		return err
	})
}

// step declares the replay and makes a call, and keeps trying both for some time.
func (u uploader) step(ctx context.Context, call func(context.Context, Declared) error) error {
	try := func() error {
		ctx, cancel := context.WithTimeout(ctx, callTime)
		defer cancel()
		declared, err := u.client.declare(ctx, u.origin, media.ParseID(u.Name), u.Feed)
		if err != nil {
			return err
		}
		return call(ctx, declared)
	}
	for began := time.Now(); ; {
		err, patience := try(), uploadPatience
		if u.savedElsewhere.Load() {
			patience = grace
		}
		if refusal, ok := errors.AsType[*Refusal](err); err == nil || ok && refusal.final() || time.Since(began) >= patience || !sleep.For(ctx, retry) {
			return err
		}
	}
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
