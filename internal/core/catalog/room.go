package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Replays expire by their real bytes, so an upload is held to its room in real bytes too, at each of its seqs. It may take what is free of
// the bounds, or else half of them. So none makes most replays expire, however it was declared, and however heavy its video is.
// A nominal size only stands in for a seq that has yet to come.

// expectedBytes is what a replay will take, if the rest of it has its nominal size.
func (c *Catalog) expectedBytes(t *take) int {
	return t.size + max(0, t.Length-len(t.sets))*c.config.Limits.SeqBytes()
}

// room is the most bytes that an upload, or nil for a new one, may take beside the other replays. What is free is known only while every
// disk is.
func (c *Catalog) room(upload *take, bytesOf func(*take) int) (bytes int, while string) {
	all := c.newestBounds().Bytes
	if !c.knowsEveryDisk() {
		return all / 2, " while an origin is away, or cannot read its disk"
	}
	free := all
	for _, t := range c.kept {
		if isReplay(t) && t != upload {
			free -= bytesOf(t)
		}
	}
	return max(free, all/2), ""
}

// RoomBytes is the most that a new upload may take. If that is less for a time, the words say so.
func (c *Catalog) RoomBytes() (bytes int, while string) { return c.room(nil, c.expectedBytes) }

// Room comes before an encoder declares a replay, and refuses a new one while the unfinished ones are over the limits.
// None is removed to make room: however long it has been silent here, another origin may just have confirmed the rest.
func (c *Catalog) Room(id media.ID) error {
	if c.find(id) != nil {
		return nil
	}
	unfinished := slices.DeleteFunc(slices.Clone(c.kept), func(t *take) bool {
		return len(t.sets) >= t.Length || !c.config.Limits.Fits(t.Description) || t.otherLadder
	})
	bytes := 0
	for _, t := range unfinished {
		bytes += c.expectedBytes(t)
	}
	if limits := c.newestBounds(); len(unfinished) > limits.Replays || bytes > limits.Bytes {
		oldest := slices.MinFunc(unfinished, byOrder)
		return refuse(ErrNotSaved, "unfinished replays are over max_replays or replays_mb: finish or withdraw some, such as %v", oldest.ID())
	}
	return nil
}

// RoomForClip is Room for a whole file. One that would not fit at its nominal size is refused before any of it is sent.
func (c *Catalog) RoomForClip(d media.Description) error {
	bytes, while := c.RoomBytes()
	if most := bytes / c.config.Limits.SeqBytes(); d.Length > most && c.find(d.ID()) == nil {
		return refuse(ErrNotSaved, "it is longer than %v, which is all that the origins' replays_mb has room for%s", time.Duration(most)*plan.SegmentTime, while)
	}
	return c.Room(d.ID())
}

// roomForSeq refuses a seq that would take an upload over its room. One that a peer has taken counts already.
func (c *Catalog) roomForSeq(t *take, a media.Announcement) error {
	if most, while := c.room(t, (*take).bytes); t.sets[a.Seq] == nil && t.size+a.Bytes() > most {
		return refuse(ErrNotSaved, "seq %d is refused: %v would be over %.1f MB, which is all that the origins' replays_mb has room for%s",
			a.Seq, a.ID, megabytes(int64(most)), while)
	}
	return nil
}

func (t *take) bytes() int { return t.size }
