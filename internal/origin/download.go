package origin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// serveMP4 gives a replay as one fragmented MP4: the highest rung that all of it has, or with ?lowest the lowest, and its first sound.
// Nothing is encoded again, and only one segment is in memory at a time.
func (o *origin) serveMP4(w http.ResponseWriter, r *http.Request) {
	var d media.Description
	var rungs media.Tracks
	err := o.await(r.Context(), func(time.Time) (informed bool, err error) {
		if informed = o.catalog.Informed(); informed {
			d, rungs, err = o.catalog.WholeRungs(media.ParseID(r.PathValue("feed")))
		}
		return informed, err
	})
	if err != nil {
		http.Error(w, err.Error(), httpStatus(err))
		return
	}
	rung := slices.Max(slices.Collect(rungs.All()))
	if r.URL.Query().Has("lowest") {
		rung = 0
	}
	header, err := cmaf.ForPlayers(d, rung)
	if err != nil || len(header.Init) == 0 {
		http.Error(w, d.ID().String()+" is of opaque bytes, and not of video", http.StatusConflict)
		return
	}
	w.Header().Set("Content-Type", ingest.MP4)
	w.Header().Set(ingest.RungHeader, rung.String())
	_, _ = w.Write(header.Init) // a failure ends the request's context
	for seq := range d.Length {
		runs, err := o.played(r.Context(), d.ID().TrackRef(seq, rung))
		if err != nil || r.Context().Err() != nil {
			panic(http.ErrAbortHandler) // so that a part of the replay cannot pass for all of it
		}
		for _, run := range runs {
			_, _ = w.Write(run)
		}
	}
}

// played is a whole segment of a rung as players get it.
func (o *origin) played(ctx context.Context, ref media.Ref) ([][]byte, error) {
	rung, err := o.get(ctx, ref)
	if err != nil {
		return nil, err
	} else if !rung.Parts[0].Sides.Has(media.FirstSound) {
		return rung.Runs, nil
	}
	sound, err := o.get(ctx, ref.ID().TrackRef(ref.Seq, media.FirstSound))
	if err != nil {
		return nil, err
	}
	return media.Played(rung, sound), nil
}
