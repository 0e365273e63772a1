package origin

import (
	"context"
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
	// maxSeq keeps media times exact in a browser's numbers.
	maxSeq = 1 << 34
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

// put takes in one segment, and answers with an HTTP status: Accepted while the seq lacks other rungs, OK once a live
// feed's seq is published, and Created once a replay's is also on disk. Sending the same bytes again is harmless.
func (o *origin) put(ctx context.Context, ref media.Ref, bytes []byte) (status int, err error) {
	var d media.Description
	var published bool
	o.look(func(time.Time) { d, err = o.catalog.Description(ref.ID()) })
	if err != nil {
		return 0, err
	}
	start, err := checkMedia(d, ref, bytes)
	if err != nil {
		return 0, err
	}
	whole := o.sign(ref, d.Length, bytes)
	if o.look(func(now time.Time) { published, err = o.catalog.Admits(now, &whole.Manifest) }); err != nil {
		return 0, err
	}
	if !published {
		wholes, err := o.partials.add(time.Now(), whole, start, len(o.ladder))
		if err != nil || wholes == nil {
			return http.StatusAccepted, err
		}
		if err := o.publish(ctx, d.Kind, wholes); err != nil {
			return 0, err
		}
	}
	if d.Kind == media.Live {
		return http.StatusOK, nil
	}
	return http.StatusCreated, o.await(ctx, func(time.Time) (bool, error) { return o.catalog.Saved(ref.ID(), ref.Seq, 1) })
}

func (o *origin) publish(ctx context.Context, kind media.Kind, wholes []*media.Whole) (err error) {
	if kind == media.Replay {
		ctx, cancel := context.WithTimeout(ctx, backlogTime)
		defer cancel()
		_ = o.await(ctx, func(time.Time) (bool, error) { return !o.catalog.Backlogged(), nil })
	}
	o.update(func(now time.Time) { err = o.catalog.Publish(now, wholes) })
	return err
}

func checkMedia(d media.Description, ref media.Ref, bytes []byte) (start float64, err error) {
	if d.Renditions == nil {
		return 0, nil
	}
	header, err := cmaf.ParseHeader(d.Renditions[ref.Rung].Init)
	if err == nil {
		start, err = header.Check(bytes, ref.Seq)
	}
	if err != nil {
		return 0, ingest.Refuse(http.StatusUnprocessableEntity, "%v: %v", ref, err)
	}
	return start, nil
}

// partials holds the seqs that lack some rungs.
type partials struct {
	mu   sync.Mutex
	seqs []*partial // the oldest first
}

type partial struct {
	first  media.Ref      // its lowest rung
	wholes []*media.Whole // by rung
	starts []float64      // by rung: where the video starts, in seconds
	bytes  int
	since  time.Time
}

// add files a segment, and returns its seq at every rung once that is whole.
func (ps *partials) add(now time.Time, whole *media.Whole, start float64, rungs int) ([]*media.Whole, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ref := whole.Manifest.Ref
	first := ref.ID().Ref(ref.Seq, 0)
	i := slices.IndexFunc(ps.seqs, func(p *partial) bool { return p.first == first })
	if i < 0 {
		i, ps.seqs = len(ps.seqs), append(ps.seqs, &partial{first: first, wholes: make([]*media.Whole, rungs), starts: make([]float64, rungs), since: now})
	}
	p := ps.seqs[i]
	p.wholes[ref.Rung], p.starts[ref.Rung], p.bytes = whole, start, p.bytes+len(whole.Bytes)
	if slices.Contains(p.wholes, nil) {
		return nil, nil
	}
	// There is no telling which rung is wrong, so a refusal from here on drops them all.
	ps.seqs = slices.Delete(ps.seqs, i, i+1)
	if slices.Max(p.starts)-slices.Min(p.starts) > 0.002 {
		return nil, ingest.Refuse(http.StatusUnprocessableEntity, "%v/%d: misaligned rungs: they start at %.3f s", ref.ID(), ref.Seq, p.starts)
	}
	return p.wholes, nil
}

func (ps *partials) expire(now time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	bytes := 0
	for i, p := range slices.Backward(ps.seqs) {
		if bytes += p.bytes; bytes > partialBytes || now.Sub(p.since) > partialTime {
			ps.seqs = slices.Delete(ps.seqs, 0, i+1)
			return
		}
	}
}
