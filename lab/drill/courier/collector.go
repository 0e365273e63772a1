package courier

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
)

// Collector is an http.Handler that rebuilds the couriers' files in a folder. Each chunk says where in its file it
// belongs, so one that comes twice does no harm.
type Collector struct {
	dir string
	mux *http.ServeMux

	mu    sync.Mutex
	done  map[int]bool
	heard map[netip.Addr]time.Time
}

// Briefing is what a collector tells a courier of the drill.
type Briefing struct {
	// Clock is the drill's, and Zero the scenario's time 0 by it.
	Clock record.Clock
	Zero  time.Time
	// Wires gives the highest count that has been collected of each link's wire.
	Wires func() (map[string]int64, error)
}

// times is a collector's answer to the question of the time.
type times struct{ Now, Zero time.Time }

var errGap = errors.New("the chunk would leave a gap")

// NewCollector collects into dir, which must exist.
func NewCollector(dir string, b Briefing) *Collector {
	c := &Collector{dir: dir, mux: http.NewServeMux(), done: map[int]bool{}, heard: map[netip.Addr]time.Time{}}
	c.handle("GET /time", func(*http.Request) (any, error) { return times{b.Clock.Date(time.Now()), b.Zero}, nil })
	c.handle("GET /wires", func(*http.Request) (any, error) { return b.Wires() })
	c.handle("PUT /records/{file}/{offset}", func(r *http.Request) (any, error) { return nil, c.write(r) })
	c.handle("PUT /done/{machine}", func(r *http.Request) (any, error) {
		machine, err := strconv.Atoi(r.PathValue("machine"))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.done[machine] = c.done[machine] || err == nil
		return nil, err
	})
	return c
}

func (c *Collector) handle(pattern string, f func(*http.Request) (any, error)) {
	c.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		switch answer, err := f(r); {
		case errors.Is(err, errGap):
			w.WriteHeader(http.StatusConflict)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		default:
			_ = json.NewEncoder(w).Encode(answer) // a courier that hears nothing asks again
		}
	})
}

func (c *Collector) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if from, err := netip.ParseAddrPort(r.RemoteAddr); err == nil {
		c.mu.Lock()
		c.heard[from.Addr().Unmap()] = time.Now()
		c.mu.Unlock()
	}
	c.mux.ServeHTTP(w, r)
}

// Heard is when a courier last called from a machine.
func (c *Collector) Heard(machine netip.Addr) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heard[machine]
}

// Done tells whether a machine has delivered all its records.
func (c *Collector) Done(machine int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.done[machine]
}

var recordFile = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,120}\.jsonl$`)

func (c *Collector) write(r *http.Request) error {
	offset, err := strconv.ParseInt(r.PathValue("offset"), 10, 64)
	if err != nil || !recordFile.MatchString(r.PathValue("file")) {
		return errors.New("not a place in a record file")
	}
	unzipped, err := gzip.NewReader(r.Body)
	if err != nil {
		return err
	}
	chunk, err := io.ReadAll(io.LimitReader(unzipped, maxChunkBytes))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(c.dir, r.PathValue("file")), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	if stat, err := file.Stat(); err != nil || offset > stat.Size() {
		return errors.Join(err, errGap)
	}
	_, err = file.WriteAt(chunk, offset)
	return err
}
