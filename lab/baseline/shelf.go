package baseline

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// The shelf is the folder that every nginx serves: a file for each segment. A catalogue, and an index of where each
// segment's parts end, stand for the playlists.
const (
	catalogueFile = "catalogue.json"
	liveWindow    = 15 // segments
)

func segmentFile(feed string, seq int, rung plan.Rung) string {
	return fmt.Sprintf("%s-%d-%d.m4s", feed, seq, rung)
}

func indexFile(feed string, seq int) string { return fmt.Sprintf("%s-%d.json", feed, seq) }

// index is where a segment's parts end, by rung and part.
type index [][]int

type catalogue struct {
	Edition int
	Ladder  plan.Ladder
	Feeds   map[string]playlist

	replaced chan struct{} // closed when there is a newer one
}

type playlist struct {
	Length int // of a replay; 0 for a live feed
	Newest int
}

// packager fills the shelf, in place of the origins. It is safe for concurrent use.
type packager struct {
	shelf   string
	records *record.Writer

	mu        sync.Mutex
	catalogue catalogue
}

// newPackager makes an empty shelf.
func newPackager(shelf string, ladder plan.Ladder, records *record.Writer) (*packager, error) {
	return &packager{shelf: shelf, records: records, catalogue: catalogue{Ladder: ladder, Feeds: map[string]playlist{}}}, os.MkdirAll(shelf, 0o755)
}

// put publishes one whole segment, which comes by part and rung. The length is a replay's, and 0 for a live feed.
func (p *packager) put(feed string, length, seq int, parts [][][]byte) error {
	ends := make(index, len(parts[0]))
	var lines []record.Part
	for i := range ends {
		rung, describer := plan.Rung(i), media.NewDescriber(media.Header{Ref: media.Ref{}})
		var bytes []byte
		for _, part := range parts {
			h := describer.Next(part[i])
			bytes = append(bytes, part[i]...)
			ends[i] = append(ends[i], len(bytes))
			lines = append(lines, record.Part{Part: h.Index, Published: record.Published{
				Node: "packager", Feed: feed, Seq: seq, Rung: rung, Bytes: len(bytes), SHA256: hex.EncodeToString(h.Digest[:]),
			}})
		}
		if err := os.WriteFile(filepath.Join(p.shelf, segmentFile(feed, seq, rung)), bytes, 0o644); err != nil {
			return err
		}
		if length == 0 { // a fetch of it may go on a while after it leaves the playlist
			_ = os.Remove(filepath.Join(p.shelf, segmentFile(feed, seq-2*liveWindow, rung)))
		}
	}
	text, err := json.Marshal(ends)
	at := p.records.Seconds(time.Now())
	if err := errors.Join(err, atomicfile.Write(filepath.Join(p.shelf, indexFile(feed, seq)), text), p.list(feed, length, seq)); err != nil {
		return err
	}
	for _, line := range lines {
		line.T = at
		if line.Part < media.Parts-1 {
			p.records.Write(line)
		} else {
			p.records.Write(line.Published)
		}
	}
	return nil
}

func (p *packager) list(feed string, length, seq int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.catalogue.Feeds[feed] = playlist{Length: length, Newest: max(p.catalogue.Feeds[feed].Newest, seq)}
	p.catalogue.Edition++
	text, err := json.Marshal(p.catalogue)
	return errors.Join(err, atomicfile.Write(filepath.Join(p.shelf, catalogueFile), text))
}

// playlists is what all the players of one process know of the shelf.
type playlists struct {
	shelf   string
	newest  atomic.Pointer[catalogue]
	indexes sync.Map // by file
}

// index is nil until the segment has been published.
func (p *playlists) index(feed string, seq int) (ends index) {
	file := indexFile(feed, seq)
	if known, ok := p.indexes.Load(file); ok {
		return known.(index)
	}
	if text, err := os.ReadFile(filepath.Join(p.shelf, file)); err == nil && json.Unmarshal(text, &ends) == nil {
		p.indexes.Store(file, ends)
	}
	return ends
}

// follow reads the shelf's catalogue until ctx ends.
func follow(ctx context.Context, shelf string) *playlists {
	p := &playlists{shelf: shelf}
	p.newest.Store(&catalogue{replaced: make(chan struct{})})
	go func() {
		var known string
		for ticks := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-ticks {
			text, _ := os.ReadFile(filepath.Join(shelf, catalogueFile))
			if c := (&catalogue{replaced: make(chan struct{})}); string(text) != known && json.Unmarshal(text, c) == nil {
				known = string(text)
				close(p.newest.Swap(c).replaced)
			}
		}
	}()
	return p
}

// listed is a segment that can be fetched.
type listed struct {
	seq    int
	ends   index
	ladder plan.Ladder
	live   bool
}

// next waits for the segment that follows seq, which is -1 after a tap. It fails when a replay is over or ctx ends.
func (p *playlists) next(ctx context.Context, feed string, seq int) (listed, bool) {
	for {
		c := p.newest.Load()
		list, known := c.Feeds[feed]
		want := seq + 1
		switch live := list.Length == 0; {
		case !live && want == list.Length:
			return listed{}, false
		case live && (seq < 0 || want <= list.Newest-liveWindow): // as far from the camera as the rules of play allow
			want = max(0, list.Newest-1)
		}
		if known && want <= list.Newest && p.index(feed, want) != nil {
			return listed{want, p.index(feed, want), c.Ladder, list.Length == 0}, true
		}
		select {
		case <-c.replaced:
		case <-ctx.Done():
			return listed{}, false
		}
	}
}
