package baseline

import (
	"context"
	"crypto/sha256"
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
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// The shelf is the folder that every nginx serves: a file for each segment, and a catalogue that stands for the playlists.
const (
	catalogueFile = "catalogue.json"
	liveWindow    = 15 // segments
)

func segmentFile(feed string, seq int, rung plan.Rung) string {
	return fmt.Sprintf("%s-%d-%d.m4s", feed, seq, rung)
}

type catalogue struct {
	Ladder plan.Ladder
	Feeds  map[string]playlist

	replaced chan struct{} // closed when there is a newer one
}

type playlist struct {
	Length int // of a replay; 0 for a live feed
	Newest int
	Sizes  map[int][]int // by seq and rung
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

// put publishes one segment at every rung. The length is a replay's, and 0 for a live feed.
func (p *packager) put(feed string, length, seq int, rungs [][]byte) error {
	var sizes []int
	var lines []record.Published
	for i, bytes := range rungs {
		if err := os.WriteFile(filepath.Join(p.shelf, segmentFile(feed, seq, plan.Rung(i))), bytes, 0o644); err != nil {
			return err
		}
		digest := sha256.Sum256(bytes)
		sizes = append(sizes, len(bytes))
		lines = append(lines, record.Published{Node: "packager", Feed: feed, Seq: seq, Rung: plan.Rung(i), Bytes: len(bytes), SHA256: hex.EncodeToString(digest[:])})
		if length == 0 { // a fetch of it may go on a while after it leaves the playlist
			_ = os.Remove(filepath.Join(p.shelf, segmentFile(feed, seq-2*liveWindow, plan.Rung(i))))
		}
	}
	if err := p.list(feed, length, seq, sizes); err != nil {
		return err
	}
	for _, line := range lines {
		line.T = record.Seconds(time.Now())
		p.records.Write(line)
	}
	return nil
}

func (p *packager) list(feed string, length, seq int, sizes []int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	list, known := p.catalogue.Feeds[feed]
	if !known {
		list = playlist{Length: length, Sizes: map[int][]int{}}
	}
	list.Newest, list.Sizes[seq] = max(list.Newest, seq), sizes
	if length == 0 {
		delete(list.Sizes, seq-liveWindow)
	}
	p.catalogue.Feeds[feed] = list
	text, err := json.Marshal(p.catalogue)
	return errors.Join(err, atomicfile.Write(filepath.Join(p.shelf, catalogueFile), text))
}

// playlists is what all the players of one process know of the shelf.
type playlists struct{ newest atomic.Pointer[catalogue] }

// follow reads the shelf's catalogue until ctx ends.
func follow(ctx context.Context, shelf string) *playlists {
	p := &playlists{}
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
	sizes  []int
	ladder plan.Ladder
	live   bool
}

// next waits for the segment that follows seq, which is -1 after a tap. It fails when a replay is over or ctx ends.
func (p *playlists) next(ctx context.Context, feed string, seq int) (listed, bool) {
	for {
		c := p.newest.Load()
		list, want := c.Feeds[feed], seq+1
		switch live := list.Length == 0; {
		case !live && want == list.Length:
			return listed{}, false
		case live && (seq < 0 || want <= list.Newest-liveWindow): // as far from the camera as the rules of play allow
			want = max(0, list.Newest-1)
		}
		if sizes, ok := list.Sizes[want]; ok {
			return listed{want, sizes, c.Ladder, list.Length == 0}, true
		}
		select {
		case <-c.replaced:
		case <-ctx.Done():
			return listed{}, false
		}
	}
}
