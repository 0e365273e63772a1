package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/thumbnail"
)

// settleTime is how long a saved replay waits for the other origins to save its name, before it is confirmed under its
// full name alone.
const settleTime = time.Second

// trailTime is how long a cut waits, in all, for higher rungs that trail their base. It then does without them for now.
const trailTime = 500 * time.Millisecond

// angle is one replay of a cut, and what it is made from.
type angle struct {
	media.Description
	footage catalog.Splice
}

// cut makes a replay and its other angles. Each seq is published as soon as it is made, and the call returns once all are
// on disk. The same settled cut gives the same bytes on every origin. A repeat goes by how the request was first settled.
func (o *origin) cut(ctx context.Context, request ingest.Cut) (_ ingest.Replay, err error) {
	request = request.Keyed()
	if _, _, repeated := o.settledAs(request.Name, request.Key); !repeated {
		settled, lead, err := o.settleAndMake(ctx, request)
		if err == nil {
			return o.confirmCut(ctx, settled, lead)
		}
		// A repeat may have overtaken it.
		if _, _, repeated = o.settledAs(request.Name, request.Key); !repeated || !errors.Is(err, catalog.ErrConflict) {
			return ingest.Replay{}, err
		}
	}
	return o.repeat(ctx, request)
}

func (o *origin) settleAndMake(ctx context.Context, c ingest.Cut) (settled ingest.Cut, lead media.ID, err error) {
	if c.FirstSeq == nil {
		look := func() ([][]ingest.Camera, error) { return [][]ingest.Camera{o.cameras()}, nil }
		c.Cameras, c.WindowSeqs = ingest.CameraNames(o.node.Venue().Feeds), o.limits().Window(len(o.node.Venue().Feeds))
		if c, _, err = c.SettleWhenFilmed(ctx, ingest.LongestDelay(o.node.Venue()), look); err != nil {
			return c, lead, err
		}
	}
	c.Fresh = c.Fresh && ctx.Err() == nil // or else nobody is left to settle it again
	lead, err = o.makeReplays(ctx, c)
	return c, lead, err
}

// settledAs finds the replay that a request has made, here or on a peer, and how it was settled.
func (o *origin) settledAs(name, key string) (settled ingest.Cut, lead media.ID, found bool) {
	var d media.Description
	o.look(func(time.Time) { d, found = o.catalog.CutAs(name, key) })
	found = found && json.Unmarshal([]byte(d.Shot.Cut), &settled) == nil && settled.FirstSeq != nil
	return settled, d.ID(), found
}

// repeat finishes and confirms a cut that was begun before.
func (o *origin) repeat(ctx context.Context, request ingest.Cut) (ingest.Replay, error) {
	settled, lead, found := o.settledAs(request.Name, request.Key)
	if !found {
		return ingest.Replay{}, ingest.Refuse(http.StatusGone, "%s has been withdrawn", request.Name)
	}
	_, _ = o.makeReplays(ctx, settled) // its footage may have left the window, which matters only if the replay is not whole
	replay, err := o.confirmCut(ctx, settled, lead)
	if errors.Is(err, catalog.ErrNotSaved) && !o.holds(lead) {
		err = ingest.Refuse(http.StatusConflict, "%v was begun, but this origin has neither all of it nor its footage", lead)
		var elsewhere bool
		if o.look(func(time.Time) { elsewhere = o.catalog.PeersMayFinish(lead) }); elsewhere {
			err = ingest.Refuse(http.StatusGatewayTimeout, "%v. Another may have the rest, so ask again", err)
		}
	}
	return replay, err
}

// holds tells whether all of a replay's seqs are here.
func (o *origin) holds(replay media.ID) bool {
	var s catalog.Status
	var err error
	o.look(func(time.Time) { s, err = o.catalog.Status(replay) })
	return err == nil && len(s.Seqs) == s.Length
}

// makeReplays declares and publishes the replays of a settled cut, and returns the lead's full name.
func (o *origin) makeReplays(ctx context.Context, settled ingest.Cut) (media.ID, error) {
	angles, err := o.anglesOf(settled)
	if err != nil {
		return media.ID{}, err
	}
	var takes []media.Description
	lead, longest := angles[0].ID(), 0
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
		return lead, err
	}
	angles = slices.DeleteFunc(angles, func(a angle) bool { return o.holds(a.ID()) })
	// In the order in which they play, and to the end even if the caller has gone, since fans have been told of it.
	began := time.Now()
	for seq := range longest {
		for _, a := range angles {
			if seq < a.Length {
				run, i := a.footage.Source(seq)
				o.awaitDisk(context.WithoutCancel(ctx), func(now time.Time) bool { return o.catalog.MayHold(now, began, run, i) })
				source, parts := o.tracksFor(context.WithoutCancel(ctx), began.Add(trailTime), run, i)
				err = cmp.Or(err, o.cutFirst(a.Description, seq, run, i, source, parts))
				run.Seqs[i] = nil // or it would stay in memory for as long as the disk takes
			}
		}
	}
	return lead, err
}

// tracksFor finds the tracks that one seq of some footage gives a replay, and how many parts of each.
func (o *origin) tracksFor(ctx context.Context, by time.Time, run catalog.Footage, seq int) (tracks []*media.Segment, parts int) {
	ctx, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	var more bool
	find := func(time.Time) { tracks, parts, more = o.catalog.Tracks(run, seq) }
	if o.look(find); more && !o.holdsBack(run.From.ID()) {
		_ = o.await(ctx, func(now time.Time) (bool, error) { find(now); return !more, nil })
	}
	return tracks, parts
}

// confirmCut answers once a replay is on the disk, with each of its angles that is here.
func (o *origin) confirmCut(ctx context.Context, settled ingest.Cut, lead media.ID) (_ ingest.Replay, err error) {
	var play []catalog.Status
	if o.look(func(time.Time) { play, err = o.catalog.Play(lead) }); err != nil {
		return ingest.Replay{}, err
	}
	first, d := settled.Footage()[0][0], play[0].Description
	replay := ingest.Replay{Feed: first.Camera(), FirstSeq: first.FirstSeq, Seconds: 2 * d.Length, Lacks: settled.Lacks, SavedOn: []string{o.node.Name}}
	replay.Unapproved = d.Review == media.Unapproved
	if from, to := d.Dates.FilmedAt(0), d.Dates.FilmedAt(d.Duration()); from != 0 && to != 0 {
		replay.From, replay.To = from, to
	}
	for _, a := range play {
		if a.IsAngle() && (len(a.Seqs) < a.Length || a.Hold == media.Held) {
			continue
		}
		if err := o.await(ctx, func(time.Time) (bool, error) { return o.catalog.Saved(a.ID(), 0, a.Length) }); err != nil {
			return ingest.Replay{}, err
		}
		camera := replay.Feed
		if a.IsAngle() {
			camera = strings.TrimPrefix(a.Feed, lead.Feed+".")
			replay.Angles, replay.Lacks = append(replay.Angles, camera), append(replay.Lacks, splitOff(settled, a.Description)...)
		}
		if slices.ContainsFunc(a.Dates, func(d media.Date) bool { return !d.Stated }) {
			replay.ByArrival = append(replay.ByArrival, camera)
		}
	}
	for _, span := range settled.Also {
		if !slices.Contains(replay.Angles, span.Camera()) {
			replay.Lacks = append(replay.Lacks, ingest.Lack{Camera: span.Camera(), Why: cut.NotSaved})
		}
	}
	name, err := o.settledName(ctx, lead)
	o.awaitClaim(ctx, lead)
	replay.Name, replay.Short = name.String(), ingest.CamerasOf(replay.Lacks)
	return replay, err
}

// splitOff says what a camera's first angle lacks, if some angle is a further splice of that camera.
func splitOff(settled ingest.Cut, a media.Description) []ingest.Lack {
	for _, spans := range settled.Footage() {
		for i := 1; i < len(spans); i++ {
			if camera := spans[0].Camera(); a.Feed == angleName(settled.Name, camera, i, a.Shot.Lead) {
				from, to := a.Dates.During(0, a.Duration())
				return []ingest.Lack{{Camera: camera, From: from, To: to, Why: cut.Split}}
			}
		}
	}
	return nil
}

// anglesOf describes the replays of a settled cut, the lead first. It leaves out any other whose footage is not here,
// since a camera that has failed must not cost the play. If a peer has that footage, this origin copies the angle from it.
func (o *origin) anglesOf(settled ingest.Cut) (angles []angle, _ error) {
	text, _ := json.Marshal(settled) // it cannot fail
	switch {
	case len(settled.Also) > ingest.MaxAngles:
		return nil, ingest.Refuse(http.StatusBadRequest, "a replay has at most %d other angles", ingest.MaxAngles)
	case len(settled.Key) > media.MaxKeyBytes || len(text) > media.MaxCutBytes:
		return nil, ingest.Refuse(http.StatusBadRequest, "a cut has at most %d bytes, and its key %d", media.MaxCutBytes, media.MaxKeyBytes)
	}
	var lead media.ID
	for _, spans := range settled.Footage() {
		splices, err := o.splicesOf(spans, settled.OverrideBlackout)
		if errors.Is(err, catalog.ErrLeft) && settled.Fresh {
			return nil, ingest.Refuse(http.StatusPreconditionFailed, "%v: settle the cut again", err)
		} else if err != nil && angles == nil {
			return nil, err
		} else if err != nil {
			slog.Warn("leaving out an angle", "replay", settled.Name, "camera", spans[0].Camera(), "error", err)
		}
		for i, footage := range splices {
			a, err := o.angleOf(angleName(settled.Name, footage[0].From.Feed, i, lead), settled, footage, lead)
			if err != nil {
				return nil, err
			}
			if angles == nil {
				lead, a.Shot.Picture, a.Shot.Key, a.Shot.Cut = a.ID(), picture(a), settled.Key, string(text)
			}
			if !slices.ContainsFunc(angles, func(other angle) bool { return other.Feed == a.Feed }) {
				angles = append(angles, a)
			}
		}
	}
	return angles, nil
}

// angleName names one of a camera's splices, by its index. lead is zero for the lead itself.
func angleName(replay, camera string, index int, lead media.ID) string {
	switch {
	case lead.Take == 0:
		return replay
	case index == 0:
		return replay + "." + camera
	}
	return fmt.Sprintf("%s.%s.%d", replay, camera, index+1)
}

// splicesOf finds all of one camera's spans, or none.
func (o *origin) splicesOf(spans []ingest.Span, overrideBlackout bool) ([]catalog.Splice, error) {
	runs, errs := make([]catalog.Footage, len(spans)), make([]error, len(spans))
	o.look(func(time.Time) {
		for i, span := range spans {
			id := media.ParseID(span.Feed)
			if runs[i], errs[i] = o.catalog.Footage(id, span.FirstSeq, span.Parts); errs[i] == nil && !overrideBlackout {
				errs[i] = o.catalog.MayCut(id, span.FirstSeq, span.Parts)
			}
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return catalog.Splices(runs)
}

func (o *origin) angleOf(name string, settled ingest.Cut, footage catalog.Splice, lead media.ID) (angle, error) {
	camera := footage[0].From
	d, err := o.description(media.ID{Feed: name, Take: footage.Take(lead)}, ingest.Feed{Title: settled.Title, Length: footage.Length(), Dates: footage.Dates(), Unapproved: settled.Draft})
	if d.Cadence, d.Renditions = footage.Cadence(), camera.Renditions; err == nil {
		err = o.signRenditions(&d)
	}
	d.Doubts = footage.Doubts()
	d.Shot = media.Shot{Camera: cmp.Or(camera.Title, camera.Feed), Source: camera.Feed, End: footage.End(), Shortfall: footage.Shortfall(), Lead: lead}
	return angle{d, footage}, err
}

// picture is made from a key frame in the second half of a replay, where its play mostly is. A replay does without one
// if that fails.
func picture(a angle) []byte {
	if media.OfTrack(a.Renditions, 0).Kind != media.Picture {
		return nil
	}
	run, i := a.footage.Source(a.Length * 2 / 3)
	jpeg, err := thumbnail.Of(a.Renditions[0].Init, run.Seqs[i][0].Parts[0].Video)
	if err != nil {
		slog.Warn("cannot make a replay's picture", "replay", a.Feed, "error", err)
	}
	return jpeg
}

// cutSeq moves one seq of a camera to its time in the replay, and publishes it. It ends after so many of the camera's parts.
func (o *origin) cutSeq(a media.Description, seq int, source []*media.Segment, parts int) error {
	tracks, err := eachTrack(len(source), media.Announce(source).Reaching(1), func(t media.Track) (*media.Segment, error) {
		header, err := cmaf.HeaderOf(a, t)
		videos := make([][]byte, a.Cadence.Parts())
		for i, part := range source[t].Parts[:min(parts, len(source[t].Parts))] {
			video := part.Video
			if err == nil && header != nil && seq == 0 && i == 0 {
				video, _, err = header.TrimStart(video, part.Ref.Seq)
			}
			if err == nil && header != nil {
				video, err = header.Move(video, seq-part.Ref.Seq)
			}
			if joined := &videos[part.Cadence.IndexIn(a.Cadence, i)]; *joined == nil {
				*joined = video
			} else {
				*joined = slices.Concat(*joined, video)
			}
		}
		return o.sign(a, seq, t, nil, videos), err
	})
	if err == nil && tracks[0] == nil {
		err = o.addHeld(context.Background(), a, seq, tracks)
	}
	if err != nil {
		return err
	}
	return o.publish(tracks)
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
