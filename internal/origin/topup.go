package origin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A cut plays at once, with the rungs that there are. It gains the others when its camera fills them in, for as long as that footage is in
// the window. An origin that is short of processor time also leaves the higher rungs that it has until then.

// thinSeq is a seq of a cut that lacks some rungs.
type thinSeq struct {
	replay media.Description
	seq    int
	// footage has it at index, and holds the rungs that are here but not yet cut.
	footage catalog.Footage
	index   int
}

// cutFirst makes one seq of a replay from some footage's, and notes what that leaves to do.
func (o *origin) cutFirst(replay media.Description, seq int, footage catalog.Footage, index int, source []*media.Segment, parts int) error {
	first := source
	if o.lag.Strained() && o.holdsBack(footage.From.ID()) {
		first = only(source, ingest.FirstTracks)
	}
	err := o.cutSeq(replay, seq, first, parts)
	if made := media.Announce(first).Reaching(1); err == nil && made != footage.From.Tracks(o.ladder) {
		footage.Seqs = make([][]*media.Segment, index+1)
		footage.Seqs[index] = only(source, ^made)
		o.look(func(time.Time) { o.thin = append(o.thin, thinSeq{replay, seq, footage, index}) })
	}
	return err
}

func only(tracks []*media.Segment, some media.Tracks) []*media.Segment {
	tracks = slices.Clone(tracks)
	for t := range tracks {
		if !some.Has(media.Track(t)) {
			tracks[t] = nil
		}
	}
	return tracks
}

// topUp gives cuts the rungs that they lack, until ctx ends.
func (o *origin) topUp(ctx context.Context) {
	for sleep.For(ctx, plan.Slot) {
		var thin []thinSeq
		o.look(func(time.Time) { thin, o.thin = o.thin, nil })
		thin = slices.DeleteFunc(thin, func(s thinSeq) bool { return ctx.Err() != nil || o.topUpSeq(ctx, s) })
		o.look(func(time.Time) { o.thin = append(thin, o.thin...) })
	}
}

// topUpSeq adds the lowest rung that has come, or all of them if the origin has the time. It tells whether no more will.
func (o *origin) topUpSeq(ctx context.Context, s thinSeq) (done bool) {
	var source []*media.Segment
	var parts int
	var more, backlogged bool
	var has media.Tracks
	o.look(func(time.Time) {
		source, parts, more = o.catalog.Tracks(s.footage, s.index)
		has, backlogged = o.catalog.Whole(s.replay.ID(), s.seq), o.catalog.Backlogged()
	})
	if source = only(source, ^has); has == 0 || media.FirstOf(source) == nil {
		return has == 0 || !more || has == s.footage.From.Tracks(o.ladder)
	}
	if backlogged { // the seq would be unsaved again, and footage that has left the window must not pile up behind a disk
		s.footage.Seqs[s.index] = nil
		return false
	}
	if s.footage.Seqs[s.index] = source; o.short() {
		source = only(source, 1<<media.FirstOf(source).Parts[0].Ref.Track())
	}
	defer o.yield(ctx, time.Now())
	err := o.cutSeq(s.replay, s.seq, source, parts)
	if err != nil {
		slog.Warn("a replay stays without some rungs", "replay", s.replay.ID().String(), "seq", s.seq, "error", err)
	}
	return err != nil
}
