package origin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// reloadEvery is how often the files that could not be read at the start are tried again, and the disk is probed.
	reloadEvery = 2 * time.Second
	// checkPause lies between two routine checks of saved seqs. With the standard ladder they read 14 MB a second.
	checkPause = 500 * time.Millisecond
	// maxReads bounds the memory of the reads that links have asked for.
	maxReads = 8
)

// restore gives the catalog what the store has not given before. Orphans are seqs whose take is not known yet, since its
// description is unreadable. It tries those again, and returns the ones that remain.
func (o *origin) restore(orphans []media.Announcement) ([]media.Announcement, error) {
	unsynced := o.replays.Sync()
	o.update(func(time.Time) { o.catalog.Synced(unsynced) })
	event, eventFiles, err := o.replays.LoadEvent() // first, since it says which replays fans are offered
	if err != nil {
		return nil, err
	}
	o.update(func(time.Time) { o.catalog.RestoreEvent(event) })
	takes, sets, unread, err := o.replays.Load()
	if err != nil {
		return nil, err
	}
	for _, d := range takes {
		if err := o.signRenditions(&d); err != nil {
			slog.Warn("a saved replay cannot be played, and is kept until it expires", "replay", d.ID().String(), "error", err)
		}
		o.look(func(now time.Time) { o.catalog.Restore(now, d) })
	}
	orphans = slices.DeleteFunc(append(orphans, sets...), func(a media.Announcement) (taken bool) {
		o.look(func(now time.Time) {
			// This date decides nothing but the order of copies.
			d, _ := o.catalog.Description(a.ID)
			a.Born = now.Add(-min(max(0, now.Sub(d.Created)), time.Hour))
			taken = o.catalog.RestoreSet(now, a)
		})
		return taken
	})
	unread = slices.Concat(unread, eventFiles, o.replays.Undescribed(orphans))
	complete := o.restoreFounding()
	o.update(func(now time.Time) { o.catalog.Loaded(now, complete, unread) })
	return orphans, nil
}

// keepDisk reads the disk, and then makes the catalog's writes, one at a time, until ctx ends. Live video does not wait
// for it.
func (o *origin) keepDisk(ctx context.Context) {
	var orphans []media.Announcement
	var failed error
	for ctx.Err() == nil {
		var err error
		if orphans, err = o.restore(orphans); err != nil {
			slog.Error("cannot read the data folder", "error", err)
			o.update(func(time.Time) { o.catalog.NotLoaded(err) })
			sleep.For(ctx, reloadEvery)
			continue
		}
		round, cancel := context.WithTimeout(ctx, reloadEvery)
		var w catalog.Write
		for o.await(round, func(now time.Time) (ok bool, _ error) { w, ok = o.catalog.NextWrite(now); return ok, nil }) == nil {
			err := o.write(w)
			if err != nil && failed == nil {
				slog.Error("cannot write to disk: new replays are served from memory only", "error", err)
			}
			failed = err
			o.update(func(now time.Time) { o.catalog.Wrote(now, w, err) })
		}
		cancel()
		o.saveFounding()
		o.probeDisk(ctx)
	}
}

// probeDisk finds out whether a replay could be saved now.
func (o *origin) probeDisk(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	o.look(o.catalog.Probing)
	freeBytes, err := o.replays.Probe()
	o.look(func(time.Time) { o.catalog.Probed(freeBytes, err) })
}

func (o *origin) write(w catalog.Write) error {
	switch {
	case w.Complete:
		return o.replays.Mark(foundedMark(o.node.Name))
	case w.Event != nil:
		return o.replays.SaveEvent(*w.Event)
	case w.Description != nil:
		return o.replays.SaveTake(*w.Description)
	}
	return o.replays.SaveSet(*w.Set, w.Runs)
}

// checkDisk reads saved seqs back, until ctx ends.
func (o *origin) checkDisk(ctx context.Context) {
	for logged := ""; o.awaitCheck(ctx); {
		var a media.Announcement
		var due bool
		if o.look(func(now time.Time) { a, due = o.catalog.NextCheck(now) }); !due {
			continue
		}
		var err error
		for track := range a.Whole().All() {
			if _, _, err = o.replays.Read(a.TrackRef(a.Seq, track)); err != nil {
				break
			}
		}
		if ref := a.Ref(a.Seq, 0).String(); err != nil && ref != logged {
			slog.Error("cannot read a saved seq", "replay", a.ID.String(), "seq", a.Seq, "error", err)
			logged = ref
		}
		if a.Seq == 0 || err != nil {
			o.checkDescription(a.ID)
		}
		o.update(func(now time.Time) { o.catalog.Checked(now, a.ID, a.Seq, err) })
	}
}

// checkDescription has a replay's description written again, unless it can be read back.
func (o *origin) checkDescription(id media.ID) {
	if o.replays.LostTake(id) {
		o.update(func(time.Time) { o.catalog.Misfiled(id) })
	}
}

// awaitCheck pauses before a routine check, but not before one that readiness waits for. It returns false once ctx has ended.
func (o *origin) awaitCheck(ctx context.Context) bool {
	pause, cancel := context.WithTimeout(ctx, checkPause)
	defer cancel()
	_ = o.await(pause, func(time.Time) (bool, error) { return o.catalog.Unchecked() > 0, nil })
	return ctx.Err() == nil
}

// get finds a whole segment for a link or a peer.
func (o *origin) get(ctx context.Context, ref media.Ref) (segment *media.Segment, err error) {
	var where catalog.Whereabouts
	find := func(now time.Time) { segment, where = o.catalog.Find(now, ref) }
	if o.look(find); where == catalog.OnDisk {
		select {
		case o.readers <- struct{}{}:
			defer func() { <-o.readers }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		o.look(find) // it may have been read for another meanwhile
	}
	if where == catalog.InMemory {
		return segment, nil
	} else if where != catalog.OnDisk {
		return nil, catalog.ErrUnknown
	}
	select {
	case read := <-o.reads.DoChan(ref.String(), func() (any, error) { return o.read(ref) }):
		return read.Val.(*media.Segment), read.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (o *origin) read(ref media.Ref) (segment *media.Segment, err error) {
	d, err := o.describe(ref.ID())
	if err != nil { // it has just been removed
		return nil, err
	}
	bytes, saved, err := o.replays.Read(ref)
	if err == nil {
		segment, err = o.signSaved(d, *saved, ref.Track(), bytes)
	} else {
		o.checkDescription(ref.ID())
	}
	o.update(func(now time.Time) { o.catalog.Read(now, ref, segment, err) })
	return segment, err
}

// signSaved makes the parts of a segment that has been read or copied, and checked against its announcement.
func (o *origin) signSaved(d media.Description, a media.Announcement, t media.Track, bytes []byte) (*media.Segment, error) {
	if int(t) < len(a.Cuts) {
		videos, err := cutAt(bytes, a.Cuts[t])
		if err != nil {
			return nil, err
		}
		return o.sign(d, a.Seq, t, nil, videos), nil
	}
	videos, _, err := split(d, a.TrackRef(a.Seq, t), bytes)
	if err != nil {
		return nil, err
	}
	return &media.Segment{Parts: o.sign(d, a.Seq, t, nil, videos).Parts, Runs: [][]byte{bytes}, Digest: a.Digests[t]}, nil
}
