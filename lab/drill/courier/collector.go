package courier

import (
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"
)

// Collector is an http.Handler that rebuilds the couriers' files in a folder. Each chunk says where in its file it
// belongs, so one that comes twice does no harm.
type Collector struct {
	dir string
	mux *http.ServeMux

	mu   sync.Mutex
	done map[int]bool
}

// NewCollector collects into dir, which must exist.
func NewCollector(dir string) *Collector {
	c := &Collector{dir: dir, mux: http.NewServeMux(), done: map[int]bool{}}
	c.handle("PUT /records/{file}/{offset}", c.write)
	c.handle("PUT /done/{machine}", func(r *http.Request) error {
		machine, err := strconv.Atoi(r.PathValue("machine"))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.done[machine] = c.done[machine] || err == nil
		return err
	})
	return c
}

func (c *Collector) handle(pattern string, f func(*http.Request) error) {
	c.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		err := f(r)
		w.Header().Set(clockHeader, strconv.FormatInt(time.Now().UnixNano(), 10))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
}

func (c *Collector) ServeHTTP(w http.ResponseWriter, r *http.Request) { c.mux.ServeHTTP(w, r) }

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
		return errors.Join(err, errors.New("the chunk would leave a gap"))
	}
	_, err = file.WriteAt(chunk, offset)
	return err
}
