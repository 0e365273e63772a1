package web

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
)

func get(path string, header http.Header) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	r.Header = header
	Bundle("fan").ServeHTTP(w, r)
	return w
}

func TestFilesAreCompressedAndNotSentTwice(t *testing.T) {
	plain, zipped := get("/main.js", nil), get("/main.js", http.Header{"Accept-Encoding": {"gzip, br"}})
	unzipper, err := gzip.NewReader(zipped.Body)
	if err != nil {
		t.Fatal(err)
	}
	if unzipped, _ := io.ReadAll(unzipper); len(unzipped) == 0 || string(unzipped) != plain.Body.String() {
		t.Error("the compressed file is not the plain one")
	}
	if again := get("/main.js", http.Header{"If-None-Match": {plain.Header().Get("ETag")}}); again.Code != http.StatusNotModified {
		t.Errorf("a file that the phone has got status %d", again.Code)
	}
	if other := get("/../player/main.js", nil); other.Code != http.StatusNotFound {
		t.Errorf("a file of another folder got status %d", other.Code)
	}
}

func TestTheFanPageNamesNoOtherHost(t *testing.T) {
	if page := get("/", nil); page.Code != http.StatusOK || regexp.MustCompile(`//\w`).Match(page.Body.Bytes()) {
		t.Errorf("status %d: %s", page.Code, page.Body)
	}
}

// A full house loads the script at once, over the links that carry the video.
func TestTheFanPagesScriptIsSmall(t *testing.T) {
	if bytes := get("/main.js", http.Header{"Accept-Encoding": {"gzip"}}).Body.Len(); bytes > 50_000 {
		t.Errorf("it is %d bytes, compressed", bytes)
	}
}
