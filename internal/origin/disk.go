package origin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/relay"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// reloadEvery is how often the files that could not be read at the start are tried again.
	reloadEvery = 2 * time.Second
	// checkPause lies between two checks of saved seqs. With the standard ladder they read 14 MB a second.
	checkPause = 500 * time.Millisecond
	// maxReads bounds the memory of the reads that links have asked for.
	maxReads = 8
)

// restore gives the catalog what the store has not given before. Orphans are seqs whose take is not known yet, since its
// description is unreadable. It tries those again, and returns the ones that remain.
func (o *origin) restore(orphans []media.Announcement) ([]media.Announcement, error) {
	takes, sets, unread, err := o.replays.Load()
	if err != nil {
		return nil, err
	}
	for _, d := range takes {
		if err := o.signRenditions(&d); err != nil {
			slog.Error("passing over a saved replay", "replay", d.ID().String(), "error", err)
			continue
		}
		o.look(func(now time.Time) { o.catalog.Restore(now, d) })
	}
	orphans = slices.DeleteFunc(append(orphans, sets...), func(a media.Announcement) (taken bool) {
		o.look(func(now time.Time) {
			// Links fetch ahead for replays that are young. That is all that this date decides.
			d, _ := o.catalog.Description(a.ID)
			a.Born = now.Add(-min(max(0, now.Sub(d.Created)), time.Hour))
			taken = o.catalog.RestoreSet(now, a)
		})
		return taken
	})
	complete := o.replays.Marked(node.CompleteMark)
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
	}
}

func (o *origin) write(w catalog.Write) error {
	switch {
	case w.Complete:
		return o.replays.Mark(node.CompleteMark)
	case w.Description != nil:
		return o.replays.SaveTake(*w.Description)
	}
	return o.replays.SaveSet(*w.Set, w.Rungs)
}

// checkDisk reads saved seqs back, until ctx ends.
func (o *origin) checkDisk(ctx context.Context) {
	for logged := ""; sleep.For(ctx, checkPause); {
		var a media.Announcement
		var due bool
		if o.look(func(now time.Time) { a, due = o.catalog.NextCheck(now) }); !due {
			continue
		}
		var err error
		for rung := 0; rung < len(a.Sizes) && err == nil; rung++ {
			_, err = o.replays.Read(a.Ref(a.Seq, plan.Rung(rung)))
		}
		if ref := a.Ref(a.Seq, 0).String(); err != nil && ref != logged {
			slog.Error("cannot read a saved seq", "replay", a.ID.String(), "seq", a.Seq, "error", err)
			logged = ref
		}
		o.update(func(now time.Time) { o.catalog.Checked(now, a.ID, a.Seq, err) })
	}
}

// get finds a segment for a link or a peer.
func (o *origin) get(ctx context.Context, ref media.Ref) (*media.Whole, error) {
	var whole *media.Whole
	var onDisk bool
	switch o.look(func(now time.Time) { whole, onDisk = o.catalog.Find(now, ref) }); {
	case whole != nil:
		return whole, nil
	case !onDisk:
		return nil, relay.ErrMissing
	}
	select {
	case o.readers <- struct{}{}:
		defer func() { <-o.readers }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if o.look(func(now time.Time) { whole, _ = o.catalog.Find(now, ref) }); whole != nil { // read for another meanwhile
		return whole, nil
	}
	select {
	case read := <-o.reads.DoChan(ref.String(), func() (any, error) { return o.read(ref) }):
		return read.Val.(*media.Whole), read.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (o *origin) read(ref media.Ref) (whole *media.Whole, err error) {
	var d media.Description
	if o.look(func(time.Time) { d, err = o.catalog.Description(ref.ID()) }); err != nil { // it has just been removed
		return nil, relay.ErrMissing
	}
	bytes, err := o.replays.Read(ref)
	if err == nil {
		whole = o.sign(ref, d.Length, bytes)
	}
	o.update(func(now time.Time) { o.catalog.Read(now, ref, whole, err) })
	return whole, err
}
