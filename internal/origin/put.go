package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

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

// maxBytes is the largest segment that a rung may have.
func (o *origin) maxBytes(rung plan.Rung) int {
	return min(3*o.ladder[rung].Bytes(plan.SegmentTime)+16<<10, media.MaxBytes)
}

func oversized(ref media.Ref, most int) error {
	return ingest.Refuse(http.StatusRequestEntityTooLarge, "%v is oversized: it may have at most %d bytes", ref, most)
}

// put takes in one whole segment. It answers Accepted while the seq lacks other rungs, and otherwise as confirm does.
// Sending the same bytes again is harmless.
func (o *origin) put(ctx context.Context, ref media.Ref, bytes []byte) (status int, err error) {
	d, err := o.describeFitting(ref.ID())
	if err != nil {
		return 0, err
	}
	videos, start, err := split(d, ref, bytes)
	if err != nil {
		return 0, err
	}
	segment, published := o.sign(d, ref.Seq, ref.Rung, nil, videos), false
	if o.look(func(now time.Time) { published, err = o.catalog.Admits(now, segment) }); err != nil {
		return 0, err
	} else if published {
		return o.confirm(ctx, d, ref.Seq, nil)
	}
	rungs, err := o.partials.add(time.Now(), segment, start, len(o.ladder))
	if err != nil || rungs == nil {
		return http.StatusAccepted, err
	}
	return o.confirm(ctx, d, ref.Seq, rungs)
}

// putParts takes in some parts of a seq, from the first given on, and answers as confirm does. A part with no bytes ends
// the seq short. Sending the same bytes again is harmless.
func (o *origin) putParts(ctx context.Context, ref media.Ref, first int, parts []ingest.Part) (status int, err error) {
	d, err := o.describeFitting(ref.ID())
	if err != nil {
		return 0, err
	}
	for len(parts[len(parts)-1][0]) == 0 && first+len(parts) < media.Parts {
		parts = append(parts, parts[len(parts)-1])
	}
	starts := make([]float64, len(o.ladder))
	rungs, err := eachRung(len(o.ladder), func(rung plan.Rung) (*media.Segment, error) {
		ref := ref.ID().Ref(ref.Seq, rung)
		before, err := o.partsBefore(ref, first)
		if err != nil {
			return nil, err
		}
		var videos [][]byte
		for _, part := range parts {
			if (len(part[rung]) == 0) != (len(part[0]) == 0) {
				return nil, uneven(ref)
			}
			videos = append(videos, part[rung])
		}
		segment := o.sign(d, ref.Seq, rung, before, videos)
		starts[rung], err = o.checkParts(d, segment.Parts, first)
		return segment, err
	})
	if err = cmp.Or(err, aligned(ref, starts)); err != nil {
		return 0, err
	}
	return o.confirm(ctx, d, ref.Seq, rungs)
}

// partsBefore finds the parts of a segment that come before the first of a call.
func (o *origin) partsBefore(ref media.Ref, first int) ([]*media.Part, error) {
	if first == 0 {
		return nil, nil
	}
	var segment *media.Segment
	o.look(func(now time.Time) { segment, _ = o.catalog.Find(now, ref) })
	if segment == nil || len(segment.Parts) < first || segment.Parts[first-1].Bytes == 0 {
		return nil, ingest.Refuse(http.StatusPreconditionFailed, "%v lacks a part before part %d: send it again from part 0", ref, first)
	}
	return segment.Parts[:first], nil
}

// checkParts tells why a segment's parts, from the first new one on, cannot be published. It returns where their video starts.
func (o *origin) checkParts(d media.Description, parts []*media.Part, first int) (start float64, err error) {
	ref := parts[0].Ref
	var header *cmaf.Header
	if d.Renditions != nil {
		header, err = cmaf.ParseHeader(d.Renditions[ref.Rung].Init)
	}
	for _, part := range slices.Backward(parts[first:]) {
		switch {
		case part.Offset+part.Bytes > o.maxBytes(ref.Rung):
			return 0, oversized(ref, o.maxBytes(ref.Rung))
		case part.Offset+part.Bytes == 0:
			err = errors.New("it is empty")
		case part.Bytes == 0:
		case part.Index > 0 && parts[part.Index-1].Bytes == 0:
			err = errors.New("it follows a part with no bytes")
		case part.Offset%media.PartAlign != 0:
			err = fmt.Errorf("the parts before it must each be a multiple of %d bytes long", media.PartAlign)
		case header != nil && ref.Seq == d.Length-1 && part.Index == filled(parts)-1:
			start, err = header.CheckLast(part.Video, part.Position(), 1)
		case header != nil:
			start, err = header.Check(part.Video, part.Position(), 1)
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

// filled counts the parts that have bytes.
func filled(parts []*media.Part) int {
	if i := slices.IndexFunc(parts, func(p *media.Part) bool { return p.Bytes == 0 }); i >= 0 {
		return i
	}
	return len(parts)
}

func uneven(ref media.Ref) error {
	return ingest.Refuse(http.StatusUnprocessableEntity, "%v: all rungs must end at the same part", ref)
}

// endOf finds where an upload ends, by one of its seqs. That is zero unless the seq is the last, and ends short.
func endOf(d media.Description, rungs []*media.Segment) (end media.Shot, _ error) {
	ref, parts := rungs[0].Parts[0].Ref, filled(rungs[0].Parts)
	if ref.Seq != d.Length-1 || d.Renditions == nil {
		return end, nil
	}
	if slices.ContainsFunc(rungs, func(s *media.Segment) bool { return filled(s.Parts) != parts }) {
		return end, uneven(ref)
	}
	header, err := cmaf.ParseHeader(d.Renditions[0].Init)
	if err != nil {
		return end, err
	}
	length, err := header.PlayingTime(slices.Concat(rungs[0].Runs...))
	if err == nil && length < plan.SegmentTime {
		end.End, end.Shortfall = media.PositionOf(ref.Seq, parts), min(max(0, time.Duration(parts)*media.PartTime-length), media.PartTime)
	}
	return end, err
}

// noteRefusal tells the catalog of a seq that was refused for what it holds.
func (o *origin) noteRefusal(ref media.Ref, err error) {
	refusal, ok := errors.AsType[*ingest.Refusal](err)
	if ok && (refusal.Status == http.StatusUnprocessableEntity || refusal.Status == http.StatusRequestEntityTooLarge) {
		o.update(func(time.Time) { o.catalog.Refused(ref) })
	}
}

// aligned checks where each rung's video starts, in seconds.
func aligned(ref media.Ref, starts []float64) error {
	if slices.Max(starts)-slices.Min(starts) > 0.002 {
		return ingest.Refuse(http.StatusUnprocessableEntity, "%v/%d: misaligned rungs: they start at %.3f s", ref.ID(), ref.Seq, starts)
	}
	return nil
}

// split checks a whole segment and cuts it into parts. It also returns where its video starts.
func split(d media.Description, ref media.Ref, bytes []byte) (videos [][]byte, start float64, err error) {
	if d.Renditions == nil {
		const step = media.Parts * media.PartAlign
		videos = slices.Collect(slices.Chunk(bytes, (len(bytes)+step-1)/step*media.PartAlign))
		return append(videos, make([][]byte, media.Parts-len(videos))...), 0, nil
	}
	header, err := cmaf.ParseHeader(d.Renditions[ref.Rung].Init)
	check, split := header.Check, header.Split
	if ref.Seq == d.Length-1 {
		check, split = header.CheckLast, header.SplitLast
	}
	if err == nil {
		start, err = check(bytes, media.PositionOf(ref.Seq, 0), media.Parts)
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

func (o *origin) sign(d media.Description, seq int, rung plan.Rung, before []*media.Part, videos [][]byte) *media.Segment {
	return media.SignParts(o.node.Keys.ManifestKey(), d.ID().Ref(seq, rung), d.Length, before, videos)
}

// eachRung makes a seq's segments side by side, since digests take most of the time.
func eachRung(count int, build func(plan.Rung) (*media.Segment, error)) ([]*media.Segment, error) {
	rungs, errs := make([]*media.Segment, count), make([]error, count)
	var building sync.WaitGroup
	for rung := range rungs {
		building.Go(func() { rungs[rung], errs[rung] = build(plan.Rung(rung)) })
	}
	building.Wait()
	return rungs, cmp.Or(errs...)
}

// confirm publishes a seq, unless it is given none, and answers with an HTTP status: OK for a live feed's at once, and
// Created once a replay's is also on disk.
func (o *origin) confirm(ctx context.Context, d media.Description, seq int, rungs []*media.Segment) (status int, err error) {
	if rungs != nil && d.Kind == media.Replay {
		err = o.upload(ctx, d, rungs)
	} else if rungs != nil {
		err = o.publish(rungs)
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

func (o *origin) upload(ctx context.Context, d media.Description, rungs []*media.Segment) error {
	end, err := endOf(d, rungs)
	if err != nil {
		return err
	}
	o.awaitDisk(ctx, func(time.Time) bool { return true })
	o.update(func(now time.Time) {
		err = o.catalog.Upload(now, rungs, end)
		o.supplyWaiting(now)
	})
	return err
}

func (o *origin) publish(rungs []*media.Segment) (err error) {
	o.update(func(now time.Time) {
		err = o.catalog.Publish(now, rungs)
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
	first  media.Ref        // its lowest rung
	rungs  []*media.Segment // by rung
	starts []float64        // by rung: where the video starts, in seconds
	bytes  int
	since  time.Time
}

// add files a segment, and returns its seq at every rung once that is whole.
func (ps *partials) add(now time.Time, segment *media.Segment, start float64, rungs int) ([]*media.Segment, error) {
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
		i, ps.seqs = len(ps.seqs), append(ps.seqs, &partial{first: first, rungs: make([]*media.Segment, rungs), starts: make([]float64, rungs), since: now})
	}
	p := ps.seqs[i]
	p.rungs[ref.Rung], p.starts[ref.Rung], p.bytes = segment, start, p.bytes+segment.Size()
	if slices.Contains(p.rungs, nil) {
		return nil, nil
	}
	// There is no telling which rung is wrong, so a refusal from here on drops them all.
	ps.seqs = slices.Delete(ps.seqs, i, i+1)
	return p.rungs, aligned(ref, p.starts)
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
