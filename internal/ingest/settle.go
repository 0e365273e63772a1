package ingest

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// To settle a cut is to name its footage exactly. Package cut decides that, and this file gives it the origins' cameras and a clock.

const lookEvery = 50 * time.Millisecond

var errAhead = Refuse(http.StatusConflict, "the play has yet to end")

// LongestDelay is how long the pictures of a venue's slowest camera take to reach their encoder.
func LongestDelay(v *venue.Venue) (longest time.Duration) {
	for _, f := range v.Feeds {
		longest = max(longest, time.Duration(f.DelayMs)*time.Millisecond)
	}
	return longest
}

// Settle finds a cut's footage among what one origin holds now.
func (c Cut) Settle(cameras []Camera) (Cut, error) {
	return c.settledBy(c.look(c.cutter(0), [][]Camera{cameras}, 0))
}

// SettleWhenFilmed is Settle for a play that may still be on its way. look lists the cameras of each origin that answers, and delay is
// the venue's LongestDelay. It also names the cameras of the settled cut's Lacks.
func (c Cut) SettleWhenFilmed(ctx context.Context, delay time.Duration, look func() ([][]Camera, error)) (_ Cut, short []string, err error) {
	var decision cut.Decision
	for cutter, began := c.cutter(delay), time.Now(); ; {
		asked := time.Now()
		views, err := look()
		if err == nil && time.Since(asked) >= cut.GoodFor { // this process may have stood still since they answered
			if fresh, err := look(); err == nil {
				views = fresh
			}
		}
		if err != nil && decision.Ahead > 0 && ctx.Err() == nil && time.Since(asked) < decision.Ahead { // the origins may be back by then
			decision.Ahead -= time.Since(asked) + lookEvery
			sleep.For(ctx, lookEvery)
			continue
		} else if err != nil && decision.Angles == nil {
			return Cut{}, nil, err
		} else if err != nil { // the last decision says what it lacks
			break
		}
		if decision = c.look(cutter, views, time.Since(began)); !decision.Wait {
			break
		}
		if !sleep.For(ctx, min(max(lookEvery, decision.Ahead), time.Second)) {
			return Cut{}, nil, ctx.Err()
		}
	}
	settled, err := c.settledBy(decision)
	return settled, CamerasOf(settled.Lacks), err
}

// CamerasOf names each camera that has a lack, once.
func CamerasOf(lacks []Lack) (names []string) {
	for _, lack := range lacks {
		names = append(names, lack.Camera)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (c Cut) look(cutter *cut.Cutter, views [][]Camera, waited time.Duration) cut.Decision {
	if c.OverrideBlackout {
		return cutter.Look(originsOf(views), waited)
	}
	return cutter.LookPastBlackouts(originsOf(views), waited)
}

func (c Cut) cutter(delay time.Duration) *cut.Cutter {
	return &cut.Cutter{Request: cut.Request{
		Feed: c.Feed, InVenue: slices.Contains(c.Cameras, c.Feed), Expected: c.Cameras, Angles: c.Angles, From: c.From, To: c.To, Seconds: c.Seconds, ToNow: c.ToNow,
		Delay: delay, Window: time.Duration(c.WindowSeqs) * plan.SegmentTime, Asked: media.InstantOf(time.Now()),
	}}
}

func (c Cut) settledBy(d cut.Decision) (Cut, error) {
	switch {
	case errors.Is(d.Err, cut.ErrInvalid):
		return Cut{}, Refuse(http.StatusBadRequest, "%v", d.Err)
	case errors.Is(d.Err, cut.ErrUnknown):
		return Cut{}, Refuse(http.StatusNotFound, "%v", d.Err)
	case d.Err != nil:
		return Cut{}, Refuse(http.StatusConflict, "%v", d.Err)
	case d.Ahead > 0:
		return Cut{}, errAhead
	}
	var newest, earlier []Span
	for _, spans := range d.Angles {
		for _, span := range spans[:len(spans)-1] {
			earlier = append(earlier, Span(span))
		}
		newest = append(newest, Span(spans[len(spans)-1]))
	}
	lead := newest[0]
	return Cut{
		Name: c.Name, Title: c.Title, Key: c.Key, Draft: c.Draft, OverrideBlackout: c.OverrideBlackout,
		Feed: lead.Feed, FirstSeq: &lead.FirstSeq, Parts: lead.Parts, Also: newest[1:], Earlier: earlier, Lacks: d.Lacks,
		playFrom: d.From, playTo: d.To,
	}, nil
}

func originsOf(views [][]Camera) []cut.Origin {
	origins := make([]cut.Origin, len(views))
	for i, cameras := range views {
		for _, camera := range cameras {
			for _, t := range append([]Camera{camera}, camera.OtherTakes...) {
				origins[i] = append(origins[i], cut.Take{
					Camera: camera.Name, FullName: t.FullName, Seqs: t.Seqs, Partial: t.Partial, End: t.End,
					Silence: time.Duration(t.SilentMs) * time.Millisecond, Dates: t.Dates, FinalAt: t.FinalAt, Doubts: t.Doubts,
					BlackedOutFrom: t.BlackedOutFrom,
				})
			}
		}
	}
	return origins
}
