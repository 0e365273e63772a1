package origin

import (
	"bytes"
	"cmp"
	"context"
	"image/jpeg"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/thumbnail"
)

// description checks a declaration, and describes its take.
func (o *origin) description(id media.ID, f ingest.Feed) (d media.Description, err error) {
	d = media.Description{Feed: id.Feed, Take: id.Take, Title: f.Title, Kind: media.Live, Length: f.Length, Created: time.Now()}
	d.Dates = d.Dates.Merge(f.Dates) // which sorts and bounds them
	if f.Length != 0 {
		d.Kind, d.Shot.Picture, d.Broken = media.Replay, f.Picture, f.WhenWhole
	} else {
		d.Stamps.High, d.FinalAt, d.Doubts = f.Stamp, f.FinalAt, f.Doubts
	}
	if f.Unapproved {
		d.Review = media.Unapproved
	}
	switch _, camera := o.node.Venue().Feed(id.Feed); {
	case !plan.ValidName(id.Feed):
		return d, ingest.Refuse(http.StatusBadRequest, "the name %q must be %s", id.Feed, plan.NameRule)
	case o.ladder.Match(f.Ladder) != nil:
		return d, ingest.Refuse(http.StatusConflict, "%v", o.ladder.Match(f.Ladder))
	case ingest.CheckTitle(f.Title) != nil:
		return d, ingest.CheckTitle(f.Title)
	case len(f.Picture) > 0 && (len(f.Picture) > media.MaxPictureBytes || !isSmallJPEG(f.Picture)):
		return d, ingest.Refuse(http.StatusBadRequest, "the picture must be a JPEG of at most %d by %d, and %d bytes", thumbnail.Width, thumbnail.Height, media.MaxPictureBytes)
	case f.Unapproved && f.Length == 0:
		return d, ingest.Refuse(http.StatusBadRequest, "only a replay can await approval")
	case f.Length < 0 || f.Length > media.MaxLength:
		return d, ingest.Refuse(http.StatusBadRequest, "a replay has 1 to %d segments, not %d", media.MaxLength, f.Length)
	case slices.ContainsFunc(f.Dates, func(date media.Date) bool { return !date.Valid() }):
		return d, ingest.Refuse(http.StatusBadRequest, "each date needs a seq, and when that was filmed in milliseconds of Unix time")
	case f.FinalAt < 0 || f.FinalAt > media.MaxSeq:
		return d, ingest.Refuse(http.StatusBadRequest, "final_at must be a seq, not %d", f.FinalAt)
	case !f.Doubts.Valid():
		return d, ingest.Refuse(http.StatusBadRequest, "doubts needs a revision, and at most %d stretches of positions, in order", media.MaxDoubts)
	case len(f.Inits) != 0 && len(f.Inits) != len(o.ladder):
		return d, ingest.Refuse(http.StatusBadRequest, "%s has %d headers, and the ladder has %d rungs", d.Feed, len(f.Inits), len(o.ladder))
	case camera && d.Kind == media.Replay: // a camera that is off air is not in the catalog, and would lose its name
		return d, ingest.Refuse(http.StatusConflict, "the name %s is taken, by a camera in the venue file", id.Feed)
	}
	if d.Cadence, d.Renditions, err = o.tracksOf(f); err != nil {
		return d, err
	}
	if known, err := o.describe(id); err == nil && known.SameMedia(d) { // a camera declares itself at each seq
		d.Renditions, d.LayoutProof = known.Renditions, known.LayoutProof
		return d, nil
	}
	err = o.signRenditions(&d)
	return d, err
}

func isSmallJPEG(picture []byte) bool {
	size, err := jpeg.DecodeConfig(bytes.NewReader(picture))
	return err == nil && size.Width <= thumbnail.Width && size.Height <= thumbnail.Height
}

// encoderRun is what the query of a live declaration says of the encoder.
type encoderRun struct{ after, place, ageMs uint64 }

func runOf(query url.Values) (run encoderRun, err error) {
	for name, value := range map[string]*uint64{"after": &run.after, "place": &run.place, "age_ms": &run.ageMs} {
		if *value, err = strconv.ParseUint(cmp.Or(query.Get(name), "0"), 10, 53); err != nil {
			return run, ingest.Refuse(http.StatusBadRequest, "%s must be a whole number, not %q", name, query.Get(name))
		}
	}
	if run.after > uint64(media.MaxTake) || run.ageMs > math.MaxInt32 {
		return run, ingest.Refuse(http.StatusBadRequest, "after must be what an origin has answered, and age_ms under 2^31")
	}
	return run, nil
}

// declare makes known a take whose segments an encoder is to send.
func (o *origin) declare(ctx context.Context, id media.ID, f ingest.Feed, run encoderRun) error {
	d, err := o.description(id, f)
	if err != nil {
		return err
	}
	if err := o.await(ctx, func(time.Time) (bool, error) { return d.Kind == media.Live || o.catalog.Informed(), nil }); err != nil {
		return err
	}
	o.update(func(now time.Time) {
		switch {
		case d.Kind == media.Live && f.Stamp == 0:
			err = o.catalog.Begin(now, d, run.place, time.Duration(run.ageMs)*time.Millisecond)
			return
		case d.Kind == media.Live:
			d.AfterCutoff = run.after
		case f.WhenWhole:
			d.Stage, err = media.Draft, o.catalog.RoomForClip(d)
		default:
			err = o.catalog.Room(id)
		}
		if err == nil {
			err = o.catalog.Declare(now, d)
		}
	})
	return err
}

func (o *origin) describe(name media.ID) (d media.Description, err error) {
	o.look(func(time.Time) { d, err = o.catalog.Description(name) })
	return d, err
}

// describeFitting is describe for a take that is to be given a segment.
func (o *origin) describeFitting(name media.ID) (media.Description, error) {
	d, err := o.describe(name)
	if err == nil && !o.limits().Fits(d) {
		err = ingest.Refuse(http.StatusConflict, "%v was declared with another ladder", name)
	}
	return d, err
}
