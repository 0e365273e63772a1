package origin

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// serveMP4 gives a replay as one fragmented MP4: its highest rung, or with ?lowest its lowest, and its first sound.
// Nothing is encoded again, and only one segment is in memory at a time.
func (o *origin) serveMP4(w http.ResponseWriter, r *http.Request) {
	var d media.Description
	var held []media.Tracks
	err := o.await(r.Context(), func(time.Time) (informed bool, err error) {
		if informed = o.catalog.Informed(); informed {
			d, held, err = o.catalog.WholeRungs(media.ParseID(r.PathValue("feed")))
		}
		return informed, err
	})
	if err != nil {
		http.Error(w, err.Error(), httpStatus(err))
		return
	}
	rungs := make([]media.Track, len(held))
	if !r.URL.Query().Has("lowest") {
		rungs = highestRungs(d, held)
	}
	header, err := cmaf.ForPlayers(d, slices.Max(rungs))
	if err != nil || len(header.Init) == 0 {
		http.Error(w, d.ID().String()+" is of opaque bytes, and not of video", http.StatusConflict)
		return
	}
	if slices.Min(rungs) != slices.Max(rungs) {
		header.Init = cmaf.ForAnyRung(header.Init)
	}
	w.Header().Set("Content-Type", ingest.MP4)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(fmt.Append(nil, d.ID(), rungs))))
	_, _ = w.Write(header.Init) // a failure ends the request's context
	for seq, rung := range rungs {
		runs, err := o.played(r.Context(), d.ID().TrackRef(seq, rung))
		if err != nil || r.Context().Err() != nil {
			panic(http.ErrAbortHandler) // so that a part of the replay cannot pass for all of it
		}
		for _, run := range runs {
			_, _ = w.Write(run)
		}
	}
}

// highestRungs picks each seq's. Some may lack the top one, and only a switchable take can then change for those alone.
func highestRungs(d media.Description, held []media.Tracks) (rungs []media.Track) {
	common, switchable := media.AllRungs, true
	for _, some := range held {
		common &= some
	}
	for rung := range (d.Tracks(nil) & media.AllRungs).All() {
		switchable = switchable && cmaf.Switchable(d.Renditions[rung].Init)
	}
	for _, some := range held {
		if !switchable {
			some = common
		}
		rungs = append(rungs, slices.Max(slices.Collect((some | 1).All())))
	}
	return rungs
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
