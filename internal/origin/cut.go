package origin

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
)

// footage is the part of a live feed that a replay is cut from.
type footage struct {
	first   int
	seqs    [][]*segment.Whole // by seq, then rung
	inits   [][]byte
	headers []*cmaf.Header
}

// cut makes a replay. Each seq is published as soon as it is made, and the call returns once all are on disk. The
// same cut gives the same bytes on every origin.
func (c *catalogue) cut(cut ingest.Cut) (ingest.Replay, error) {
	from, err := c.footage(cut)
	if err != nil {
		return ingest.Replay{}, err
	}
	d, err := c.describe(ingest.Feed{Name: cut.Name, Title: cut.Title, Length: len(from.seqs), Inits: from.inits})
	if err != nil {
		return ingest.Replay{}, err
	}
	d.Source = fmt.Sprintf("%s@%d", cut.Feed, from.first)
	if err := c.declare(d); err != nil {
		return ingest.Replay{}, err
	}
	c.mu.Lock()
	f := c.feeds[d.Feed]
	c.mu.Unlock()
	for seq := range from.seqs {
		if err := c.cutSeq(f, d, from, seq); err != nil {
			return ingest.Replay{}, err
		}
	}
	replay := ingest.Replay{Name: d.Feed, FirstSeq: from.first, Seconds: 2 * d.Length, SavedOn: []string{c.node.Name}}
	return replay, c.confirm(f, 0, d.Length)
}

func (c *catalogue) footage(cut ingest.Cut) (footage, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, err := c.lookUp(cut.Feed)
	if err != nil {
		return footage{}, err
	}
	if longest := time.Duration(c.window()) * plan.SegmentTime; cut.Seconds <= 0 || cut.Seconds > int(longest.Seconds()) {
		return footage{}, ingest.Refuse(http.StatusBadRequest, "seconds must be from 1 to %.0f (window_seconds and window_mb), not %d", longest.Seconds(), cut.Seconds)
	}
	first, length := f.status().Last(cut.Seconds)
	if cut.FirstSeq != nil {
		first, length = *cut.FirstSeq, (cut.Seconds+1)/2
	}
	if f.Kind != segment.Live || length == 0 {
		return footage{}, ingest.Refuse(http.StatusConflict, "%s is not a live feed with segments", cut.Feed)
	}
	from := footage{first: first, headers: f.headers}
	for i := range length {
		if f.sets[first+i] == nil {
			return footage{}, ingest.Refuse(http.StatusConflict, "%s/%d is not in the window", cut.Feed, first+i)
		}
		from.seqs = append(from.seqs, slices.Clone(f.sets[first+i].wholes))
	}
	for _, r := range f.Renditions {
		from.inits = append(from.inits, r.Init)
	}
	return from, nil
}

// cutSeq moves one seq of the footage to its time in the replay, and publishes it.
func (c *catalogue) cutSeq(f *feed, d segment.Description, from footage, seq int) (err error) {
	for rung, whole := range from.seqs[seq] {
		bytes := whole.Bytes
		if from.headers != nil {
			if bytes, err = from.headers[rung].Move(bytes, -from.first); err != nil {
				return err
			}
		}
		if _, err := c.add(f, d, c.sign(segment.Ref{Feed: d.Feed, Seq: seq, Rung: plan.Rung(rung)}, bytes), 0); err != nil {
			return err
		}
	}
	return nil
}
