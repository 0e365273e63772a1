package origin

import (
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin/shelf"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/supply"
)

// openCatalogue starts from what is on the shelf.
func openCatalogue(n *node.Node, sh *shelf.Shelf) (*catalogue, error) {
	c := &catalogue{
		node: n, ladder: n.Venue().Ladder, shelf: sh, feeds: map[string]*feed{}, subscribers: map[supply.Subscriber]bool{},
		published: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_origin_published_total", Help: "Seqs of a live feed that were published.",
		}, []string{"feed"}),
	}
	descriptions, sets, err := sh.Load()
	if err != nil {
		return nil, err
	}
	for _, d := range descriptions {
		headers, err := c.parse(&d)
		if err != nil {
			slog.Error("passing over a saved feed", "feed", d.Feed, "error", err)
			continue
		}
		c.feeds[d.Feed] = newFeed(d, headers)
		c.feeds[d.Feed].saved = !d.Withdrawn // saving a withdrawn feed again removes what is left of it
	}
	for _, s := range sets {
		if f := c.feeds[s.Feed]; f != nil && !f.Withdrawn && len(s.Sizes) == len(c.ladder) {
			born := time.Now().Add(-max(0, time.Since(f.Created)))
			f.sets[s.Seq] = &set{Set: s, born: born, wholes: make([]*segment.Whole, len(c.ladder)), saved: true}
		}
	}
	return c, nil
}

// save brings the shelf up to date with one feed: its description, and then a replay's seqs.
func (c *catalogue) save(f *feed) error {
	f.saving.Lock()
	defer f.saving.Unlock()
	if err := errors.Join(c.saveDescription(f), c.saveSets(f)); err != nil {
		return ingest.Refuse(http.StatusInsufficientStorage, "cannot write to disk, so this is not saved: %v", err)
	}
	return nil
}

func (c *catalogue) saveDescription(f *feed) error {
	c.mu.Lock()
	d, saved := f.Description, f.saved
	c.mu.Unlock()
	if saved {
		return nil
	}
	var err error
	if d.Withdrawn { // first, since the disk may be full
		for seq := range d.Length {
			err = errors.Join(err, c.shelf.RemoveSet(d.Feed, seq))
		}
	}
	err = errors.Join(err, c.shelf.SaveFeed(d))
	c.mu.Lock()
	defer c.mu.Unlock()
	f.saved = err == nil && !f.Replaces(d)
	return err
}

func (c *catalogue) saveSets(f *feed) error {
	for {
		s, rungs := c.unsaved(f)
		if s == nil {
			return nil
		}
		if err := c.shelf.SaveSet(s.Set, rungs); err != nil {
			return err
		}
		c.mu.Lock()
		s.saved = true
		c.mu.Unlock()
	}
}

// unsaved finds a replay's first seq that is only in memory.
func (c *catalogue) unsaved(f *feed) (s *set, rungs [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for seq := range f.Length {
		if s := f.sets[seq]; s != nil && !s.saved {
			for _, whole := range s.wholes {
				rungs = append(rungs, whole.Bytes)
			}
			return s, rungs
		}
	}
	return nil, nil
}

// confirm returns nil only if some seqs of a replay, and its description, are safely on disk.
func (c *catalogue) confirm(f *feed, first, length int) error {
	if err := c.save(f); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for seq := first; seq < first+length; seq++ {
		if s := f.sets[seq]; s == nil || !s.saved {
			return ingest.Refuse(http.StatusConflict, "%s/%d was withdrawn or lost before it was saved", f.Feed, seq)
		}
	}
	return nil
}

// saveAll saves what was copied from other origins, and what an earlier try could not.
func (c *catalogue) saveAll() {
	c.mu.Lock()
	feeds := slices.Collect(maps.Values(c.feeds))
	c.mu.Unlock()
	var failure error
	for _, f := range feeds {
		if err := c.save(f); err != nil {
			failure = err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if failure != nil && c.diskErr == nil {
		slog.Error("replays are served from memory only", "error", failure)
	}
	c.diskErr = failure
}

func (c *catalogue) diskFault() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.diskErr
}

// load brings a replay's segment back from the shelf. A seq that cannot be read is dropped, to be copied again.
func (c *catalogue) load(s *set, ref segment.Ref) (*segment.Whole, error) {
	s.loading.Lock()
	defer s.loading.Unlock()
	if now, whole := c.find(ref); now != s {
		return nil, supply.ErrMissing
	} else if whole != nil {
		return whole, nil
	}
	bytes, err := c.shelf.Read(ref.Feed, ref.Seq, ref.Rung)
	var whole *segment.Whole
	if err == nil {
		whole = c.sign(ref, bytes)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.wholes[ref.Rung] = whole
	if f := c.feeds[ref.Feed]; err != nil && f != nil && f.sets[ref.Seq] == s {
		slog.Error("cannot read a saved segment", "segment", ref, "error", err)
		delete(f.sets, ref.Seq)
		f.elsewhere[ref.Seq] = &rumour{Announcement: s.announcement()}
	}
	return whole, err
}
