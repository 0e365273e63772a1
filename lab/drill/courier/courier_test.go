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
