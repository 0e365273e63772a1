package origin

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
)

const (
	// maxPartials bounds the seqs of one live feed that wait for more rungs.
	maxPartials = 8
	// maxLeap is how far a feed on air may jump ahead. A mistyped seq would otherwise stay its newest.
	maxLeap = 1800
	// maxSeq keeps media times exact in a browser's numbers.
	maxSeq = 1 << 34
)

// partial is a seq that lacks some rungs.
type partial struct {
	wholes []*segment.Whole // by rung
	starts []float64        // by rung: where the video starts, in seconds
	since  time.Time
}

// maxBytes is the largest segment that a rung may have.
func (c *catalogue) maxBytes(rung plan.Rung) int {
	return min(3*c.ladder[rung].Bytes(plan.SegmentTime)+16<<10, segment.MaxBytes)
}

// put takes in one segment, and answers with an HTTP status: Accepted while the seq lacks other rungs, OK once a live
// feed's seq is published, and Created once a replay's is also on disk. Sending the same bytes again is harmless.
func (c *catalogue) put(ref segment.Ref, bytes []byte) (status int, err error) {
	c.mu.Lock()
	f, err := c.lookUp(ref.Feed)
	if err != nil {
		c.mu.Unlock()
		return 0, err
	}
	d, headers := f.Description, f.headers
	c.mu.Unlock()

	start, err := checkMedia(headers, ref, bytes)
	if err != nil {
		return 0, err
	}
	switch published, err := c.add(f, d, c.sign(ref, bytes), start); {
	case err != nil:
		return 0, err
	case !published:
		return http.StatusAccepted, nil
	case d.Kind == segment.Live:
		return http.StatusOK, nil
	}
	return http.StatusCreated, c.confirm(f, ref.Seq, 1)
}

func checkMedia(headers []*cmaf.Header, ref segment.Ref, bytes []byte) (start float64, err error) {
	if headers != nil {
		if start, err = headers[ref.Rung].Check(bytes, ref.Seq); err != nil {
			return 0, ingest.Refuse(http.StatusUnprocessableEntity, "%v: %v", ref, err)
		}
	}
	return start, nil
}

// add files a segment that was checked against d, and tells whether its seq is published.
func (c *catalogue) add(f *feed, d segment.Description, whole *segment.Whole, start float64) (published bool, err error) {
	ref := whole.Manifest.Ref
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.Withdrawn || !f.SameMedia(d) {
		return false, ingest.Refuse(http.StatusConflict, "%s changed while %v was being sent", f.Feed, ref)
	}
	if s := f.sets[ref.Seq]; s != nil {
		if s.Digests[ref.Rung] != whole.Manifest.Digest {
			return false, ingest.Refuse(http.StatusConflict, "%v is already published, with other bytes", ref)
		}
		return true, nil
	}
	if err := f.admits(ref.Seq); err != nil {
		return false, err
	}
	p := f.partial(ref.Seq, len(c.ladder))
	p.wholes[ref.Rung], p.starts[ref.Rung] = whole, start
	if slices.Contains(p.wholes, nil) {
		return false, nil
	}
	// There is no telling which rung is wrong, so a refusal from here on drops them all.
	delete(f.partials, ref.Seq)
	if slices.Max(p.starts)-slices.Min(p.starts) > 0.002 {
		return false, ingest.Refuse(http.StatusUnprocessableEntity, "%s/%d: misaligned rungs: they start at %.3f s", f.Feed, ref.Seq, p.starts)
	}
	s := newSet(p.wholes, time.Now())
	if r := f.elsewhere[ref.Seq]; r != nil {
		if r.Digest != s.announcement().Digest {
			return false, ingest.Refuse(http.StatusConflict, "%s/%d is already published by another origin, with other bytes", f.Feed, ref.Seq)
		}
		s.born = r.Born
	}
	c.publish(f, s)
	return true, nil
}

// admits tells why a seq that is not yet published cannot be.
func (f *feed) admits(seq int) error {
	seqs := f.seqs()
	switch {
	case f.Kind == segment.Replay && seq >= f.Length:
		return ingest.Refuse(http.StatusConflict, "%s has %d segments, so no seq %d", f.Feed, f.Length, seq)
	case seq < f.floor:
		next := slices.Max(append(seqs, f.floor-1)) + 1
		return ingest.Refuse(http.StatusConflict, "%s/%d has left the window: the feed goes on at seq %d or later", f.Feed, seq, next)
	case len(seqs) > 0 && seq > seqs[len(seqs)-1]+maxLeap && time.Since(f.lastIn) < offAir:
		return ingest.Refuse(http.StatusConflict, "%s is on air at seq %d, far from %d", f.Feed, seqs[len(seqs)-1], seq)
	}
	return nil
}

// partial finds or starts a partial seq. For a live feed, the oldest makes room.
func (f *feed) partial(seq, rungs int) *partial {
	if p := f.partials[seq]; p != nil {
		return p
	}
	if f.Kind == segment.Live && len(f.partials) >= maxPartials {
		delete(f.partials, slices.MinFunc(slices.Collect(maps.Keys(f.partials)), func(a, b int) int {
			return f.partials[a].since.Compare(f.partials[b].since)
		}))
	}
	f.partials[seq] = &partial{make([]*segment.Whole, rungs), make([]float64, rungs), time.Now()}
	return f.partials[seq]
}
