package ingest

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// MaxAngles is the most cameras that a replay is cut from, besides its own.
const MaxAngles = 15

// Cut asks for a replay of a live feed, with the other cameras' angles of it: POST /v1/replays.
type Cut struct {
	Name  string `json:"name"`
	Title string `json:"title,omitempty"`
	Feed  string `json:"feed"`
	// From and To mark the play. Without From it starts Seconds before To, and without To it runs to the newest picture.
	// With neither it is the newest whole segments.
	From    media.Instant `json:"from,omitempty"`
	To      media.Instant `json:"to,omitempty"`
	Seconds int           `json:"seconds,omitempty"`
	// Angles names the other cameras to cut. Nil means every one that filmed the play.
	Angles []string `json:"angles,omitzero"`

	// A cut with a FirstSeq is settled: it names its footage exactly, so it can be repeated, and sent to every origin.
	// It is so many Parts long, or else Seconds, and has the angles in Also.
	FirstSeq *int   `json:"first_seq,omitempty"`
	Parts    int    `json:"parts,omitempty"`
	Also     []Span `json:"also,omitempty"`

	// newest is for a cut that was asked for with no end, and has had to wait: the lead's footage at that moment. It ends there.
	newest Span
}

// ParseMark reads a time of day, such as 20:31:05.2, or how long ago, such as 12s. Empty text is no mark.
func ParseMark(text string, now time.Time) (media.Instant, error) {
	if text == "" {
		return 0, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return media.InstantOf(now.Add(-ago)), nil
	}
	mark, err := time.ParseInLocation(time.DateTime, now.Format(time.DateOnly+" ")+text, now.Location())
	if err != nil {
		return 0, fmt.Errorf("%q is neither a time of day, such as 20:31:05.2, nor how long ago, such as 12s", text)
	}
	if mark.Sub(now) > 12*time.Hour { // it was before midnight
		mark = mark.AddDate(0, 0, -1)
	}
	return media.InstantOf(mark), nil
}

// Span is some parts of a camera's take, from the start of a seq.
type Span struct {
	Feed     string `json:"feed"`
	FirstSeq int    `json:"first_seq"`
	Parts    int    `json:"parts"`
}

func (s Span) seqs() int { return (s.Parts + media.Parts - 1) / media.Parts }

func (s Span) camera() string { return media.ParseID(s.Feed).Feed }

// Lead is a settled cut's footage from its own camera.
func (c Cut) Lead() Span {
	return Span{c.Feed, max(0, *c.FirstSeq), cmp.Or(c.Parts, c.seqs()*media.Parts)}
}

func (c Cut) seqs() int { return min(c.Seconds/2+c.Seconds%2, media.MaxSeq) }

// Settle finds a cut's footage among what one origin holds. A replay can begin only at a key frame, so it begins at the
// last before the mark, or where the window does. The other angles cover all of it, from key frames of their own.
func (c Cut) Settle(cameras []Camera) (Cut, error) {
	own, found := cameraOf(cameras, c.Feed)
	if !found {
		return Cut{}, Refuse(http.StatusNotFound, "there is no feed %q on air", c.Feed)
	}
	lead, err := c.spanOf(own)
	if err != nil {
		return Cut{}, err
	}
	settled := Cut{Name: c.Name, Title: c.Title, Feed: lead.Feed, FirstSeq: &lead.FirstSeq, Parts: lead.Parts}
	from, to := own.during(lead)
	for _, camera := range cameras {
		span := camera.between(from, to)
		if c.wants(camera) && camera.Name != own.Name && len(own.Dates) > 0 && span.Parts > 0 && len(settled.Also) < MaxAngles {
			settled.Also = append(settled.Also, span)
		}
	}
	return settled, nil
}

func (c Cut) spanOf(camera Camera) (span Span, err error) {
	switch marked := c.From != 0 || c.To != 0; {
	case (c.From == 0) != (c.Seconds > 0) || min(c.From, c.To) < 0 || max(c.From, c.To) > media.MaxInstant:
		return Span{}, Refuse(http.StatusBadRequest, "give either from, in milliseconds of Unix time, or 1 or more seconds")
	case c.To != 0 && c.To <= c.From:
		return Span{}, Refuse(http.StatusBadRequest, "the end must be after the start")
	case len(camera.Seqs) == 0:
		return Span{}, Refuse(http.StatusConflict, "%s has no segments yet", c.Feed)
	case c.Seconds > 0 && c.newest.Feed == camera.FullName: // it is pinned to seqs, for want of dates
		held := slices.DeleteFunc(slices.Clone(camera.Seqs), func(seq int) bool { return seq < c.newest.FirstSeq || seq >= c.newest.FirstSeq+c.newest.seqs() })
		if len(held) == 0 {
			return Span{}, Refuse(http.StatusConflict, "that footage of %s is not in the window", c.Feed)
		}
		first, length := media.NewestRun(held, len(held))
		return Span{camera.FullName, first, length * media.Parts}, nil
	case !marked:
		first, length := media.NewestRun(camera.Seqs, c.seqs())
		return Span{camera.FullName, first, length * media.Parts}, nil
	case len(camera.Dates) == 0 || camera.newest() == 0:
		return Span{}, Refuse(http.StatusConflict, "the encoder of %s does not say when it films, so give only seconds", c.Feed)
	}
	newest := camera.newest()
	from := cmp.Or(c.From, c.To-1000*media.Instant(min(c.Seconds, media.MaxSeq)))
	if span = camera.between(from, cmp.Or(c.To, newest)); span.Parts == 0 {
		oldest, _ := camera.during(camera.window())
		return Span{}, Refuse(http.StatusConflict, "%s has nothing between those marks: its window is from %v to %v", c.Feed, oldest, newest)
	}
	if left := (c.newest.FirstSeq-span.FirstSeq)*media.Parts + c.newest.Parts; c.newest.Feed == span.Feed && left > 0 {
		span.Parts = min(span.Parts, left) // where a later date steps back, the same instant comes twice
	}
	return span, nil
}

func (c Cut) wants(camera Camera) bool {
	return c.Angles == nil || camera.goesBy(c.Feed) || slices.ContainsFunc(c.Angles, camera.goesBy)
}

// during is when a span's first dated picture was filmed, and when its last ends. Both are zero if it has none.
func (c Camera) during(s Span) (from, to media.Instant) {
	start := media.PositionOf(s.FirstSeq, 0)
	return c.Dates.During(media.Position(0).Until(start), media.Position(0).Until(start+media.Position(s.Parts)))
}

// window spans all that the camera has.
func (c Camera) window() Span {
	if len(c.Seqs) == 0 {
		return Span{}
	}
	return Span{c.FullName, c.Seqs[0], int(c.End - media.PositionOf(c.Seqs[0], 0))}
}

func cameraOf(cameras []Camera, name string) (_ Camera, found bool) {
	for _, camera := range cameras {
		if camera.goesBy(name) {
			return camera, true
		}
	}
	return Camera{}, false
}

func (c Camera) goesBy(name string) bool { return name == c.Name || name == c.FullName }

func (c Camera) filmedAt(at media.Position) media.Instant {
	return c.Dates.FilmedAt(media.Position(0).Until(at))
}

// between is the newest unbroken footage that the camera has between two instants. It has no parts if there is none.
func (c Camera) between(from, to media.Instant) Span {
	if len(c.Dates) == 0 || len(c.Seqs) == 0 {
		return Span{}
	}
	from, to = max(from, c.filmedAt(media.PositionOf(c.Seqs[0], 0))), min(to, c.newest())
	start, stop := c.Dates.MediaTime(from), c.Dates.MediaTime(to)
	if to <= from || stop <= start {
		return Span{}
	}
	end := min(c.End, media.Position((stop+media.PartTime-1)/media.PartTime))
	for media.Position(0).Until(end-1) > start && c.filmedAt(end-1) == 0 {
		end-- // undated pictures may be from after the end
	}
	last := (end - 1).Seq()
	held := slices.DeleteFunc(slices.Clone(c.Seqs), func(seq int) bool { return seq < int(start/plan.SegmentTime) || seq > last })
	if last == c.End.Seq() {
		held = append(held, last) // it is being filmed
	}
	first, length := media.NewestRun(held, len(held))
	return Span{c.FullName, first, min(length*media.Parts, int(end-media.PositionOf(first, 0)))}
}

// Cut makes a replay, and returns once it is safely on an origin's disk. It settles on the takes and the seqs first, so
// that all origins cut the same ones, however late one of them hears of it.
func (c *Client) Cut(ctx context.Context, cut Cut) (_ Replay, err error) {
	var short []string
	if cut.FirstSeq == nil {
		cut, short, err = cut.SettleWhenFilmed(ctx, c.delay, func() ([][]Camera, error) { return c.views(ctx) })
		if err != nil {
			return Replay{}, err
		}
	}
	p := patience[Replay]{
		limit: callTime + time.Duration(len(cut.Also))*angleTime, linger: grace, saves: true,
		partial: func(r Replay) bool { return len(r.Angles) < len(cut.Also) },
	}
	began := time.Now()
	replays, err := askFor(ctx, c, p, func(ctx context.Context, o venue.Origin) (r Replay, err error) {
		// Every client asks the origins in the same order. So of two cuts under one name at once, the first origin takes
		// one, and has told the others before they are asked. Otherwise both would lose the short name.
		sleep.For(ctx, time.Until(began.Add(time.Duration(slices.Index(c.origins, o))*glance)))
		err = c.callJSON(ctx, o, http.MethodPost, "/v1/replays", cut, &r)
		return r, err
	})
	if err != nil {
		return Replay{}, err
	}
	replay := slices.MaxFunc(replays, func(a, b Replay) int { return len(a.Angles) - len(b.Angles) })
	replay.SavedOn, replay.Short = nil, short
	for _, span := range cut.Also {
		if camera := span.camera(); !slices.Contains(replay.Angles, camera) && !slices.Contains(replay.Short, camera) {
			replay.Short = append(replay.Short, camera)
		}
	}
	for _, r := range replays {
		if slices.Equal(r.Angles, replay.Angles) {
			replay.SavedOn = append(replay.SavedOn, r.SavedOn...)
		}
		if r.From < replay.From { // dates only ever move earlier, and the other origin has yet to hear of it
			replay.From, replay.To = r.From, r.To
		}
		if r.Name == cut.Name {
			replay.Name = r.Name
		}
	}
	return replay, nil
}
