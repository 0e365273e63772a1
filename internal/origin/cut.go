package origin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/origin/thumbnail"
)

// settleTime is how long a saved replay waits for the other origins to save its name, before it is confirmed under its
// full name alone.
const settleTime = time.Second

func (o *origin) cameras() []ingest.Camera {
	all := []ingest.Camera{}
	o.look(func(now time.Time) {
		for _, s := range o.catalog.Cameras() {
			camera := ingest.Camera{Status: statusOf(now, s), End: s.Filmed, Dates: s.Dates, FinalAt: s.FinalAt}
			if s.Renditions != nil {
				camera.Codecs, camera.Init = s.Renditions[0].Codecs, s.Renditions[0].Init
			}
			all = append(all, camera)
		}
	})
	return all
}

// angle is one replay of a cut, and what it is made from.
type angle struct {
	media.Description
	footage catalog.Footage
}

// cut makes a replay and its other angles. Each seq is published as soon as it is made, and the call returns once all are
// on disk. The same settled cut gives the same bytes on every origin.
func (o *origin) cut(ctx context.Context, cut ingest.Cut) (_ ingest.Replay, err error) {
	var short []string
	if cut.FirstSeq == nil {
		look := func() ([][]ingest.Camera, error) { return [][]ingest.Camera{o.cameras()}, nil }
		if cut, short, err = cut.SettleWhenFilmed(ctx, ingest.LongestDelay(o.node.Venue()), look); err != nil {
			return ingest.Replay{}, err
		}
	}
	angles, err := o.anglesOf(cut)
	if err != nil {
		return ingest.Replay{}, err
	}
	lead := angles[0]
	var takes []media.Description
	longest := 0
	for _, a := range slices.Backward(angles) { // the lead last, so that links list it once, with all of its angles
		takes, longest = append(takes, a.Description), max(longest, a.Length)
	}
	o.update(func(now time.Time) {
		if err = o.catalog.Declare(now, takes...); err == nil {
			for _, a := range angles {
				o.catalog.Follow(a.ID(), a.footage)
			}
		}
	})
	if err != nil {
		return ingest.Replay{}, err
	}
	// In the order in which they play, and to the end even if the caller has gone, since fans have been told of it.
	began := time.Now()
	for seq := range longest {
		for _, a := range angles {
			if seq < a.Length {
				o.awaitDisk(context.WithoutCancel(ctx), func(now time.Time) bool { return o.catalog.MayHold(now, began, a.footage, seq) })
				err = cmp.Or(err, o.cutSeq(a, seq))
				a.footage.Seqs[seq] = nil // or it would stay in memory for as long as the disk takes
			}
		}
	}
	replay := ingest.Replay{FirstSeq: lead.footage.First, Seconds: 2 * lead.Length, Short: short, SavedOn: []string{o.node.Name}}
	if from, to := lead.Dates.FilmedAt(0), lead.Dates.FilmedAt(media.Position(0).Until(lead.End())); from != 0 && to != 0 {
		replay.From, replay.To = from, to
	}
	for _, a := range angles {
		if err == nil {
			err = o.await(ctx, func(time.Time) (bool, error) { return o.catalog.Saved(a.ID(), 0, a.Length) })
		}
		if a.IsAngle() {
			replay.Angles = append(replay.Angles, a.footage.From.Feed)
		}
	}
	if err != nil {
		return ingest.Replay{}, err
	}
	name, err := o.settledName(ctx, lead.ID())
	replay.Name = name.String()
	return replay, err
}

// anglesOf describes the replays of a settled cut, the lead first. It leaves out any other whose footage is not here,
// since a camera that has failed must not cost the play. If a peer has that footage, this origin copies the angle from it.
func (o *origin) anglesOf(cut ingest.Cut) ([]angle, error) {
	if len(cut.Also) > ingest.MaxAngles {
		return nil, ingest.Refuse(http.StatusBadRequest, "a replay has at most %d other angles", ingest.MaxAngles)
	}
	lead, err := o.angleOf(cut.Name, cut.Title, cut.Lead(), media.ID{})
	if err != nil {
		return nil, err
	}
	lead.Shot.Picture = picture(lead)
	angles := []angle{lead}
	for _, span := range cut.Also {
		a, err := o.angleOf(cut.Name+"."+media.ParseID(span.Feed).Feed, cut.Title, span, lead.ID())
		if _, refused := errors.AsType[*ingest.Refusal](err); refused { // for its name, not for its footage
			return nil, err
		} else if err != nil {
			slog.Warn("leaving out an angle", "replay", cut.Name, "camera", span.Feed, "error", err)
		} else if !slices.ContainsFunc(angles, func(other angle) bool { return other.Feed == a.Feed }) {
			angles = append(angles, a)
		}
	}
	return angles, nil
}

func (o *origin) angleOf(name, title string, span ingest.Span, lead media.ID) (_ angle, err error) {
	var f catalog.Footage
	o.look(func(time.Time) { f, err = o.catalog.Footage(media.ParseID(span.Feed), span.FirstSeq, span.Parts) })
	if err != nil {
		return angle{}, err
	}
	feed := ingest.Feed{Title: title, Length: len(f.Seqs), Dates: f.From.Dates.Cut(f.First, len(f.Seqs))}
	for _, r := range f.From.Renditions {
		feed.Inits = append(feed.Inits, r.Init)
	}
	d, err := o.description(media.ID{Feed: name, Take: f.Take(lead)}, feed)
	d.Shot = media.Shot{Camera: cmp.Or(f.From.Title, f.From.Feed), End: f.End, Lead: lead}
	return angle{d, f}, err
}

// picture is made from a key frame in the second half of a replay, where its play mostly is. A replay does without one
// if that fails.
func picture(a angle) []byte {
	if a.Renditions == nil {
		return nil
	}
	jpeg, err := thumbnail.Of(a.Renditions[0].Init, a.footage.Seqs[a.Length*2/3][0].Parts[0].Video)
	if err != nil {
		slog.Warn("cannot make a replay's picture", "replay", a.Feed, "error", err)
	}
	return jpeg
}

// cutSeq moves one seq of a camera to its time in the replay, and publishes it. The last may end short.
func (o *origin) cutSeq(a angle, seq int) error {
	rungs, err := o.eachRung(func(rung plan.Rung) (_ *media.Segment, err error) {
		var header *cmaf.Header
		if a.Renditions != nil {
			header, err = cmaf.ParseHeader(a.Renditions[rung].Init)
		}
		videos := make([][]byte, media.Parts)
		for i, part := range a.footage.Seqs[seq][rung].Parts {
			switch {
			case err != nil || media.PositionOf(seq, i) >= a.End():
			case header == nil:
				videos[i] = part.Video
			default:
				videos[i], err = header.Move(part.Video, seq-part.Ref.Seq)
			}
		}
		return o.sign(a.Description, seq, rung, nil, videos), err
	})
	if err != nil {
		return err
	}
	return o.publish(rungs)
}

func (o *origin) settledName(ctx context.Context, id media.ID) (media.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	name := id
	err := o.await(ctx, func(time.Time) (final bool, err error) {
		name, final, err = o.catalog.Name(id)
		return final, err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = nil
	}
	return name, err
}
