package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

const (
	// A seq may wait so long for its other rungs, and all that wait may take so much memory. The oldest makes room.
	partialTime  = 30 * time.Second
	partialBytes = 256 << 20
	// backlogTime is the longest that a replay's seq waits for a slow disk before it is published all the same.
	backlogTime = time.Second
)

// maxBytes is the largest segment that a track may have.
func (o *origin) maxBytes(d media.Description, t media.Track) int {
	kbps := media.OfTrack(d.Renditions, t).Kbps
	if t.IsRung() {
		kbps = o.ladder[t]
	}
	return min(3*kbps.Bytes(plan.SegmentTime)+16<<10, media.MaxBytes)
}

func oversized(ref media.Ref, most int) error {
	return ingest.Refuse(http.StatusRequestEntityTooLarge, "%v is oversized: it may have at most %d bytes", ref, most)
}

// put takes in one whole segment. It answers Accepted while the seq lacks other rungs, and otherwise as confirm does.
// Sending the same bytes again is harmless.
func (o *origin) put(ctx context.Context, ref media.Ref, bytes []byte) (status int, err error) {
	d, err := o.describeFitting(ref.ID())
	if err = cmp.Or(err, o.accepts(ref.ID(), media.TracksOf(0))); err != nil {
		return 0, err
	}
	if d.Sides() != 0 {
		return 0, ingest.Refuse(http.StatusBadRequest, "%v has side tracks, so it takes parts and not whole segments", d.ID())
	} else if !d.Tracks(o.ladder).Has(ref.Track()) {
		return 0, ingest.Refuse(http.StatusBadRequest, "%v was declared without rung %d", d.ID(), ref.Rung)
	}
	videos, start, err := split(d, ref, bytes)
	if err != nil {
		return 0, err
	}
	segment, published := o.sign(d, ref.Seq, ref.Track(), nil, videos), false
	if o.look(func(now time.Time) { published, err = o.catalog.Admits(now, segment) }); err != nil {
		return 0, err
	} else if published {
		return o.confirm(ctx, d, ref.Seq, nil)
	}
	rungs, err := o.partials.add(time.Now(), segment, start, d.Tracks(o.ladder))
	if err != nil || rungs == nil {
		return http.StatusAccepted, err
	}
	return o.confirm(ctx, d, ref.Seq, rungs)
}

// putParts takes in some parts of some tracks of a seq, from the first given on, and answers as confirm does. A part with no bytes ends
// the seq short. Sending the same bytes again is harmless.
func (o *origin) putParts(ctx context.Context, d media.Description, seq int, some media.Tracks, first int, parts []ingest.Part) (status int, err error) {
	for len(parts[len(parts)-1][0]) == 0 && first+len(parts) < d.Cadence.Parts() {
		parts = append(parts, parts[len(parts)-1])
	}
	starts := make([]float64, media.MaxTracks)
	bytes := 0
	for _, video := range slices.Concat(parts...) {
		bytes += len(video)
	}
	tracks, err := buildTracks(o.places(d), some, bytes >= sideBySideBytes, func(t media.Track) (*media.Segment, error) {
		before, err := o.segmentBefore(d.ID().TrackRef(seq, t), first)
		if err != nil {
			return nil, err
		}
		var videos [][]byte
		for _, part := range parts {
			video := part[some.Place(t)]
			if videos = append(videos, video); (len(video) == 0) != (len(part[0]) == 0) {
				return nil, ingest.Refuse(http.StatusUnprocessableEntity, "%v/%d: all tracks must end at the same part", d.ID(), seq)
			}
		}
		segment := before.With(o.node.Keys.ManifestKey(), d.Header(seq, t), first, videos)
		starts[t], err = o.checkParts(d, segment.Parts, first)
		return segment, err
	})
	if err == nil && len(parts[0][0]) > 0 {
		err = o.alignedWithRest(d, seq, first, some&media.AllRungs, starts)
	}
	if err == nil && d.Kind == media.Replay && some&some.Base() == 0 {
		err = o.addHeld(ctx, d, seq, tracks)
	}
	if err != nil {
		return 0, err
	}
	return o.confirm(ctx, d, seq, tracks)
}

// addHeld completes some higher rungs of a replay's seq with the tracks that it has already, since a seq is saved as one file.
func (o *origin) addHeld(ctx context.Context, d media.Description, seq int, tracks []*media.Segment) (err error) {
	var held media.Tracks
	o.look(func(time.Time) { held = o.catalog.Whole(d.ID(), seq) })
	for t := range held.All() {
		if int(t) < len(tracks) && tracks[t] == nil && err == nil {
			tracks[t], err = o.get(ctx, d.ID().TrackRef(seq, t))
		}
	}
	return err
}

// alignedWithRest checks where one part starts at some rungs, against each other and against a rung that has come by another call.
func (o *origin) alignedWithRest(d media.Description, seq, index int, rungs media.Tracks, byTrack []float64) error {
	var starts []float64
	for t := range rungs.All() {
		starts = append(starts, byTrack[t])
	}
	for t := range (d.Tracks(nil) & media.AllRungs &^ rungs).All() {
		var other *media.Segment
		if o.look(func(now time.Time) { other, _ = o.catalog.Find(now, d.ID().TrackRef(seq, t)) }); other != nil && index < other.Filled() {
			if start, err := o.checkParts(d, other.Parts[:index+1], index); err == nil {
				starts = append(starts, start)
				break
			}
		}
	}
	return aligned(d.ID().Ref(seq, 0), starts)
}

// segmentBefore finds a segment that has the parts before the first of a call.
func (o *origin) segmentBefore(ref media.Ref, first int) (*media.Segment, error) {
	if first == 0 {
		return &media.Segment{}, nil
	}
	var segment *media.Segment
	o.look(func(now time.Time) { segment, _ = o.catalog.Find(now, ref) })
	if segment == nil || len(segment.Parts) < first || segment.Parts[first-1].Bytes == 0 {
		return nil, ingest.Refuse(http.StatusPreconditionFailed, "%v lacks a part before part %d: send it again from part 0", ref, first)
	}
	return segment, nil
}

// checkParts tells why a segment's parts, from the first new one on, cannot be published. It returns where their video starts.
func (o *origin) checkParts(d media.Description, parts []*media.Part, first int) (start float64, err error) {
	ref := parts[0].Ref
	header, err := cmaf.HeaderOf(d, ref.Track())
	for _, part := range slices.Backward(parts[first:]) {
		switch {
		case part.Offset+part.Bytes > o.maxBytes(d, ref.Track()):
			return 0, oversized(ref, o.maxBytes(d, ref.Track()))
		case ref.Side != 0 && part.Bytes > media.MaxSideBytes:
			return 0, ingest.Refuse(http.StatusRequestEntityTooLarge, "%v, part %d: a side track's part has at most %d bytes", ref, part.Index, media.MaxSideBytes)
		case part.Offset+part.Bytes == 0:
			err = errors.New("it is empty")
		case part.Bytes == 0:
		case part.Index > 0 && parts[part.Index-1].Bytes == 0:
			err = errors.New("it follows a part with no bytes")
		case part.Offset%media.PartAlign != 0:
			err = fmt.Errorf("the parts before it must each be a multiple of %d bytes long", media.PartAlign)
		case ref.Side >= media.FirstCaptions && !utf8.Valid(part.Video):
			err = errors.New("captions must be text in UTF-8")
		case header != nil && ref.Seq == d.Length-1 && (ref.Side != 0 || part.Index == (&media.Segment{Parts: parts}).Filled()-1):
			start, err = header.CheckLast(part.Video, part.Number(), 1)
		case header != nil:
			start, err = header.Check(part.Video, part.Number(), 1)
		}
		if err == nil && header != nil {
			err = cmaf.CheckOffsets(part.Video)
		}
		if err != nil {
			return 0, ingest.Refuse(http.StatusUnprocessableEntity, "%v, part %d: %v", ref, part.Index, err)
		}
	}
	return start, nil
}

// endOf finds where an upload ends, by one of its seqs. That is zero unless the seq is the last, and ends short.
func endOf(d media.Description, tracks []*media.Segment) (end media.Shot, _ error) {
	lowest := tracks[0]
	if lowest == nil || lowest.Parts[0].Ref.Seq != d.Length-1 || d.Renditions == nil {
		return end, nil
	}
	header, err := cmaf.HeaderOf(d, 0)
	if err != nil {
		return end, err
	}
	length, err := header.PlayingTime(slices.Concat(lowest.Runs...))
	if filled := lowest.Filled(); err == nil && length < plan.SegmentTime {
		covered := d.Cadence.Time(media.PartNumber(filled))
		end.End = media.PositionOf(d.Length-1, d.Cadence.Positions(filled))
		end.Shortfall = media.PositionOf(d.Length-1, 0).Until(end.End) - covered + min(max(0, covered-length), d.Cadence.PartTime())
	}
	return end, err
}

// noteRefusal tells the catalog of a seq that was refused for what it holds.
func (o *origin) noteRefusal(ref media.Ref, err error) {
	if status := httpStatus(err); status == http.StatusUnprocessableEntity || status == http.StatusRequestEntityTooLarge {
		o.update(func(time.Time) { o.catalog.Refused(ref) })
	}
}

// aligned checks where each rung's video starts, in seconds.
func aligned(ref media.Ref, starts []float64) error {
	if len(starts) > 1 && slices.Max(starts)-slices.Min(starts) > 0.002 {
		return ingest.Refuse(http.StatusUnprocessableEntity, "%v/%d: misaligned rungs: they start at %.3f s", ref.ID(), ref.Seq, starts)
	}
	return nil
}

// split checks a whole segment and cuts it into parts. It also returns where its video starts.
func split(d media.Description, ref media.Ref, bytes []byte) (videos [][]byte, start float64, err error) {
	if d.Renditions == nil {
		step := d.Cadence.Parts() * media.PartAlign
		videos = slices.Collect(slices.Chunk(bytes, (len(bytes)+step-1)/step*media.PartAlign))
		return append(videos, make([][]byte, d.Cadence.Parts()-len(videos))...), 0, nil
	}
	header, err := cmaf.HeaderOf(d, ref.Track())
	check, split := header.Check, header.Split
	if ref.Seq == d.Length-1 {
		check, split = header.CheckLast, header.SplitLast
	}
	if err == nil {
		start, err = check(bytes, d.Cadence.At(ref.Seq, 0), d.Cadence.Parts())
	}
	if err == nil {
		videos, err = split(bytes, ref.Seq)
	}
	if err != nil {
		return nil, 0, ingest.Refuse(http.StatusUnprocessableEntity, "%v: %v", ref, err)
	}
	return videos, start, nil
}

// cutAt cuts bytes into runs of the given sizes.
func cutAt(bytes []byte, sizes []int) (runs [][]byte, err error) {
	for _, size := range sizes {
		if 0 <= size && size <= len(bytes) {
			runs, bytes = append(runs, bytes[:size:size]), bytes[size:]
		}
	}
	if len(runs) < len(sizes) || len(bytes) > 0 {
		return nil, ingest.Refuse(http.StatusBadRequest, "the sizes do not add up to the length of the video")
	}
	return runs, nil
}

func (o *origin) sign(d media.Description, seq int, t media.Track, before []*media.Part, videos [][]byte) *media.Segment {
	return media.SignParts(o.node.Keys.ManifestKey(), d.Header(seq, t), before, videos)
}

// places is the length of a new seq's lists by track. For opaque bytes, only that tells which ladder they were made for.
func (o *origin) places(d media.Description) int { return cmp.Or(len(d.Renditions), len(o.ladder)) }

// eachTrack makes some of a seq's segments side by side, since digests take most of the time. It returns them in a list by track
// of some length.
func eachTrack(places int, some media.Tracks, build func(media.Track) (*media.Segment, error)) ([]*media.Segment, error) {
	return buildTracks(places, some, true, build)
}

// sideBySideBytes take half a millisecond to hash. For fewer, waking other threads costs more than it saves.
const sideBySideBytes = 1 << 20

func buildTracks(places int, some media.Tracks, sideBySide bool, build func(media.Track) (*media.Segment, error)) ([]*media.Segment, error) {
	tracks, errs := make([]*media.Segment, places), make([]error, places)
	var building sync.WaitGroup
	for t := range some.All() {
		if one := func() { tracks[t], errs[t] = build(t) }; sideBySide {
			building.Go(one)
		} else {
			one()
		}
	}
	building.Wait()
	return tracks, cmp.Or(errs...)
}

// confirm publishes a seq, unless it is given none, and answers with an HTTP status: OK for a live feed's at once, and
// Created once a replay's is also on disk.
func (o *origin) confirm(ctx context.Context, d media.Description, seq int, tracks []*media.Segment) (status int, err error) {
	if tracks != nil && d.Kind == media.Replay {
		err = o.upload(ctx, d, tracks)
	} else if tracks != nil {
		err = o.publish(tracks)
	}
	if err != nil || d.Kind == media.Live {
		return http.StatusOK, err
	}
	defer o.awaitClaim(ctx, d.ID())
	return http.StatusCreated, o.await(ctx, func(time.Time) (bool, error) { return o.catalog.Saved(d.ID(), seq, 1) })
}

// awaitDisk holds more of a replay back while the disk is far behind, and it may. That is asked under the lock.
func (o *origin) awaitDisk(ctx context.Context, may func(now time.Time) bool) {
	ctx, cancel := context.WithTimeout(ctx, backlogTime)
	defer cancel()
	_ = o.await(ctx, func(now time.Time) (bool, error) { return !o.catalog.Backlogged() || !may(now), nil })
}

func (o *origin) upload(ctx context.Context, d media.Description, tracks []*media.Segment) error {
	end, err := endOf(d, tracks)
	if err != nil {
		return err
	}
	o.awaitDisk(ctx, func(time.Time) bool { return true })
	o.update(func(now time.Time) {
		err = o.catalog.Upload(now, tracks, end)
		o.supplyWaiting(now)
	})
	return err
}

func (o *origin) publish(tracks []*media.Segment) (err error) {
	o.update(func(now time.Time) {
		err = o.catalog.Publish(now, tracks)
		o.supplyWaiting(now)
	})
	return err
}

// partials holds the seqs that are put whole, and lack some rungs.
type partials struct {
	mu   sync.Mutex
	seqs []*partial // the oldest first
	// dropped has the lowest rung of each seq that was given up, the oldest first, until its encoder has been told.
	dropped []media.Ref
}

type partial struct {
	first  media.Ref               // its lowest rung
	rungs  []*media.Segment        // by rung
	starts map[media.Track]float64 // where the video starts, in seconds
	bytes  int
	since  time.Time
}

// add files a segment, and returns its seq at each of the take's rungs once that is whole.
func (ps *partials) add(now time.Time, segment *media.Segment, start float64, rungs media.Tracks) ([]*media.Segment, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ref := segment.Parts[0].Ref
	first := ref.ID().Ref(ref.Seq, 0)
	if i := slices.Index(ps.dropped, first); i >= 0 {
		ps.dropped = slices.Delete(ps.dropped, i, i+1)
		return nil, ingest.Refuse(http.StatusPreconditionFailed, "the other rungs of %v have waited too long, and are gone: send all again, within %v", ref, partialTime)
	}
	i := slices.IndexFunc(ps.seqs, func(p *partial) bool { return p.first == first })
	if i < 0 {
		i, ps.seqs = len(ps.seqs), append(ps.seqs, &partial{first: first, starts: map[media.Track]float64{}, since: now})
	}
	p := ps.seqs[i]
	p.rungs, p.starts[ref.Track()], p.bytes = media.WithTrack(p.rungs, ref.Track(), segment), start, p.bytes+segment.Size()
	if len(p.starts) < rungs.Len() {
		return nil, nil
	}
	// There is no telling which rung is wrong, so a refusal from here on drops them all.
	ps.seqs = slices.Delete(ps.seqs, i, i+1)
	return p.rungs, aligned(ref, slices.Sorted(maps.Values(p.starts)))
}

func (ps *partials) expire(now time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	bytes := 0
	for i, p := range slices.Backward(ps.seqs) {
		if bytes += p.bytes; bytes > partialBytes || now.Sub(p.since) > partialTime {
			for _, p := range ps.seqs[:i+1] {
				ps.dropped = append(ps.dropped, p.first)
			}
			ps.seqs, ps.dropped = slices.Delete(ps.seqs, 0, i+1), ps.dropped[max(0, len(ps.dropped)-media.MaxLength):]
			return
		}
	}
}
