package origin

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/origin/logbook"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/walk"
)

const (
	// The books have an ingest.Action or a walk.Test on each line.
	actionsBook, walkBook = "actions", "walk"
	// These are how much of each one's end is listed: about 4,000 actions, and 50,000 tests.
	actionsListed, testsListed = 1 << 20, 8 << 20
	// mostTestsBytes keeps a walker or a stolen edge from filling the disk that the replays need.
	mostTestsBytes = 32 << 20
	copyBooksEvery = time.Second
)

func openBooks(dir string) map[string]*logbook.Book {
	return map[string]*logbook.Book{
		actionsBook: logbook.New(filepath.Join(dir, "actions.jsonl")),
		walkBook:    logbook.New(filepath.Join(dir, "walk.jsonl")),
	}
}

// writing is the call that adds a line to a book.
func writing[T any](book *logbook.Book) call {
	return func(r *http.Request) (int, any, error) {
		var value T
		if err := decode(r, &value); err != nil {
			return 0, nil, err
		}
		line, _ := json.Marshal(value) // strings and integers
		return http.StatusNoContent, nil, book.Add(line)
	}
}

func (o *origin) serveActions(*http.Request) (int, any, error) {
	all, err := logbook.Newest[ingest.Action](o.books[actionsBook], actionsListed)
	return http.StatusOK, all, err
}

func (o *origin) serveLogTest(r *http.Request) (int, any, error) {
	if o.books[walkBook].Bytes() > mostTestsBytes {
		return 0, nil, ingest.Refuse(http.StatusConflict, "walk.jsonl is full: stop both origins between events, and delete it at each")
	}
	return writing[walk.Test](o.books[walkBook])(r)
}

func (o *origin) serveWalk(*http.Request) (int, any, error) {
	tests, err := logbook.Newest[walk.Test](o.books[walkBook], testsListed)
	return http.StatusOK, walk.Notes{Tests: walk.Latest(tests), Heard: o.heard.All()}, err
}

// serveHeard keeps nothing on disk, since the edges repeat it.
func (o *origin) serveHeard(r *http.Request) (int, any, error) {
	var heard walk.Heard
	err := decode(r, &heard)
	for radio, at := range heard {
		o.heard.Hear(radio, at, o.node.Addresses().Radios)
	}
	return http.StatusNoContent, nil, err
}

func (o *origin) serveBook(r *http.Request) (int, any, error) {
	book := o.books[r.PathValue("book")]
	offset, err := strconv.ParseUint(r.FormValue("offset"), 10, 63)
	if book == nil || err != nil {
		return 0, nil, ingest.Refuse(http.StatusNotFound, "no such book or offset")
	}
	page, err := book.After(logbook.Cursor{Life: r.FormValue("life"), Offset: int64(offset)})
	return http.StatusOK, page, err
}

// copyBooks takes the lines that another origin has, and this one has missed.
func (o *origin) copyBooks(ctx context.Context, from venue.Origin) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: o.node.Keys.ClientTLS(trust.Origin)}, Timeout: copyTime}
	defer client.CloseIdleConnections()
	for cursors := map[string]logbook.Cursor{}; sleep.For(ctx, copyBooksEvery); {
		for name, book := range o.books {
			var page logbook.Page
			address := fmt.Sprintf("https://%s/v1/books/%s?life=%s&offset=%d", from.Address, name, url.QueryEscape(cursors[name].Life), cursors[name].Offset)
			if httpcall.Get(ctx, client, address, ingest.MaxAnswerBytes, &page) != nil {
				break // the status tells of an origin that is away
			}
			if err := book.Add(page.Lines...); err != nil {
				slog.Warn("cannot copy from another origin", "book", name, "error", err)
			} else {
				cursors[name] = page.Cursor
			}
		}
	}
}
