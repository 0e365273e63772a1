package decode

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// ffmpeg probes a source before it begins, and can copy the pictures only if it has found their size by then. Some formats are probed for
// all the time that is allowed, and a live source takes that long to start. So a short probe comes first, and longer ones only if it fails.

const (
	liveProbe = 2500 * time.Millisecond
	// longProbe is two of the longest usual intervals between key frames.
	longProbe = 20 * time.Second
	// lastProbe is for a recording that begins with sound alone.
	lastProbe = time.Hour
	// probeBytes bounds what ffmpeg holds in memory meanwhile.
	probeBytes = 256 << 20
)

// probeArgs does not wait for a track that is described but sends nothing.
func probeArgs(most time.Duration) []string {
	return strings.Fields(fmt.Sprintf("-max_ts_probe 0 -analyzeduration %d -probesize %d", most.Microseconds(), probeBytes))
}

// probing calls decode with the options for ever longer probes, until one has found a picture. Those before it give no frames.
func (d *Decoder) probing(decode func(probe []string) error) (err error) {
	var first []string
	if d.Live() {
		first = probeArgs(liveProbe)
	}
	for _, probe := range [][]string{first, probeArgs(longProbe), probeArgs(lastProbe)} {
		if err = decode(probe); !sizeless(err) {
			return err
		}
	}
	return fmt.Errorf("it has no key frame: %w", err)
}

func sizeless(err error) bool {
	return ffmpeg.Failed(err) && strings.Contains(err.Error(), "dimensions not set")
}

// rewinder lets a stream be read from its start again, until it is told to forget that.
type rewinder struct {
	stream io.Reader

	mu        sync.Mutex // guards all below
	kept      []byte
	forgotten bool
}

func (r *rewinder) fromStart() io.Reader { return io.MultiReader(bytes.NewReader(r.start()), r) }

func (r *rewinder) start() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.kept
}

func (r *rewinder) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept, r.forgotten = nil, true
}

func (r *rewinder) Read(b []byte) (int, error) {
	n, err := r.stream.Read(b)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.forgotten && len(r.kept) < 2*probeBytes {
		r.kept = append(r.kept, b[:n]...)
	}
	return n, err
}
