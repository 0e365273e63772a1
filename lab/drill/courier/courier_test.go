package courier

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
)

func TestFilesArriveWholeThoughAnswersAreLost(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	collector := NewCollector(to, Briefing{})
	var requests atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) == 2 {
			collector.ServeHTTP(httptest.NewRecorder(), r)
			http.Error(w, "lost", http.StatusBadGateway)
			return
		}
		collector.ServeHTTP(w, r)
	}))
	defer server.Close()
	c := New(filepath.Join(from, "*.jsonl"), server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)

	want := strings.Repeat("a line\n", maxChunkBytes/4)
	write := func(text string) {
		if err := os.WriteFile(filepath.Join(from, "L0.1.jsonl"), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write(want + "half")
	if c.deliver(t.Context()) == nil || collector.Done(7) {
		t.Fatal("the lost answer went unnoticed")
	}
	want += "half a line\n"
	write(want + "never finished")
	if err := c.Finish(t.Context(), 7); err != nil || !collector.Done(7) {
		t.Fatalf("not done: %v", err)
	}
	if got, _ := os.ReadFile(filepath.Join(to, "L0.1.jsonl")); string(got) != want {
		t.Errorf("got %d bytes, want %d", len(got), len(want))
	}
}

// pair is a courier from one folder to a collector in another.
func pair(t *testing.T, b Briefing) (c *Courier, from, to string) {
	from, to = t.TempDir(), t.TempDir()
	server := httptest.NewTLSServer(NewCollector(to, b))
	t.Cleanup(server.Close)
	secure := server.Client().Transport.(*http.Transport).TLSClientConfig
	return New(filepath.Join(from, "*.jsonl"), server.Listener.Addr().String(), secure), from, to
}

func TestAFileOutlivesAPowerCutAtEitherEnd(t *testing.T) {
	c, from, to := pair(t, Briefing{})
	const name = "c0.1.jsonl"
	deliver := func(text, want string) {
		t.Helper()
		if err := os.WriteFile(filepath.Join(from, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		_, err := c.deliver(t.Context()), c.deliver(t.Context())
		if got, _ := os.ReadFile(filepath.Join(to, name)); string(got) != want {
			t.Fatalf("the collector has %q, want %q: %v", got, want, err)
		}
	}
	deliver("one\n", "one\n")
	if err := os.Remove(filepath.Join(to, name)); err != nil {
		t.Fatal(err)
	}
	deliver("one\ntwo\nsix\n", "one\ntwo\nsix\n")
	c.tail.rewind(name) // as for a courier that has started again
	deliver("one\n\x00\x00\x00\x00six\n", "one\ntwo\nsix\n")
}

func TestACourierLearnsTheCollectorsClock(t *testing.T) {
	zero := time.Unix(1_000_060, 0)
	theirs := record.ClockReading(zero.Add(-time.Minute), time.Now())
	c, _, _ := pair(t, Briefing{Clock: theirs, Zero: zero})
	got, err := c.AskTime(t.Context())
	if off := got.Clock.Boot.Sub(theirs.Boot); err != nil || off.Abs() > got.Doubt+time.Microsecond || !got.Zero.Equal(zero) {
		t.Errorf("it is %v off, with %+v: %v", off, got, err)
	}
}

func FuzzCollectorWritesOnlyRecordFiles(f *testing.F) {
	f.Add("c0.1.jsonl", "0", []byte("{}\n"))
	f.Add("../escape.jsonl", "0", []byte("x"))
	f.Add("a.jsonl", "99999999999", []byte("x"))
	f.Fuzz(func(t *testing.T, file, offset string, chunk []byte) {
		outer := t.TempDir()
		dir := filepath.Join(outer, "records")
		if err := os.Mkdir(dir, 0o755); err != nil {
			t.Fatal(err)
		}
		var body bytes.Buffer
		zip := gzip.NewWriter(&body)
		_, _ = zip.Write(chunk)
		_ = zip.Close()
		target := "/records/" + url.PathEscape(file) + "/" + url.PathEscape(offset)
		NewCollector(dir, Briefing{}).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, target, &body))
		if beside, _ := os.ReadDir(outer); len(beside) != 1 {
			t.Errorf("wrote outside its folder: %v", beside)
		}
		written, _ := os.ReadDir(dir)
		for _, entry := range written {
			if info, _ := entry.Info(); !strings.HasSuffix(entry.Name(), ".jsonl") || info.Size() > int64(len(chunk)) {
				t.Errorf("wrote %s, of %d bytes", entry.Name(), info.Size())
			}
		}
	})
}
