package origin

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// settleTime is how long a saved replay waits for the other origins to save its name, before it is confirmed under its
// full name alone.
const settleTime = time.Second

// cut makes a replay. Each seq is published as soon as it is made, and the call returns once all are on disk. The same
// cut gives the same bytes on every origin.
func (o *origin) cut(ctx context.Context, cut ingest.Cut) (_ ingest.Replay, err error) {
	first := -1
	if cut.FirstSeq != nil {
		first = max(0, *cut.FirstSeq)
	}
	var footage catalog.Footage
	o.look(func(time.Time) {
		footage, err = o.catalog.Footage(media.ParseID(cut.Feed), first, cut.Seconds/2+cut.Seconds%2)
	})
	if err != nil {
		return ingest.Replay{}, err
	}
	id, feed := media.ID{Feed: cut.Name, Take: footage.Take()}, ingest.Feed{Title: cut.Title, Length: len(footage.Seqs)}
	for _, r := range footage.From.Renditions {
		feed.Inits = append(feed.Inits, r.Init)
	}
	if err := o.declare(ctx, id, feed, false); err != nil {
		return ingest.Replay{}, err
	}
	for seq, rungs := range footage.Seqs { // to the end even if the caller has gone, since fans have been told of it
		if err := o.cutSeq(context.WithoutCancel(ctx), id, seq, rungs); err != nil {
			return ingest.Replay{}, err
		}
	}
	if err := o.await(ctx, func(time.Time) (bool, error) { return o.catalog.Saved(id, 0, feed.Length) }); err != nil {
		return ingest.Replay{}, err
	}
	name, err := o.settledName(ctx, id)
	return ingest.Replay{Name: name.String(), FirstSeq: footage.First, Seconds: 2 * feed.Length, SavedOn: []string{o.node.Name}}, err
}

// cutSeq moves one seq of a camera to its time in the replay, and publishes it.
func (o *origin) cutSeq(ctx context.Context, id media.ID, seq int, filmed []*media.Segment) error {
	d, err := o.describe(id)
	if err != nil {
		return err
	}
	rungs, err := o.eachRung(func(rung plan.Rung) (*media.Segment, error) {
		if d.Renditions == nil {
			return o.sign(d, seq, rung, nil, filmed[rung].Runs), nil
		}
		header, err := cmaf.ParseHeader(d.Renditions[rung].Init)
		videos := make([][]byte, media.Parts)
		for _, part := range filmed[rung].Parts {
			if err == nil {
				videos[part.Index], err = header.Move(part.Video, seq-part.Ref.Seq)
			}
		}
		return o.sign(d, seq, rung, nil, videos), err
	})
	if err != nil {
		return err
	}
	o.awaitDisk(ctx)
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
