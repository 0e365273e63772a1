package console

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/controller/counter"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/operator/report"
)

// Counter is what the console needs of the one in its controller.
type Counter interface {
	Report(ctx context.Context, choice counter.Choice, brief bool) (audience.Report, error)
	Summary() audience.Report
}

func (c *console) report(w http.ResponseWriter, r *http.Request) (any, error) {
	query := r.URL.Query()
	extension := cmp.Or(strings.ToLower(query.Get("format")), "json")
	format, known := report.Formats[extension]
	if !known {
		return nil, refuse(http.StatusBadRequest, "format is %q, want json, csv, html or text", query.Get("format"))
	}
	choice, err := choiceOf(query)
	if err != nil {
		return nil, err
	}
	figures, err := c.counter.Report(r.Context(), choice, query.Has("brief"))
	if errors.Is(err, counter.ErrNoEvent) {
		return nil, refuse(http.StatusNotFound, "%v", err)
	}
	var body bytes.Buffer
	err = errors.Join(err, format.Write(&body, figures))
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`inline; filename="report-event-%d.%s"`, figures.Event.Number, extension))
	return document{format.MediaType, body.Bytes()}, err
}

func choiceOf(query url.Values) (counter.Choice, error) {
	if query.Has("started") {
		start, err := strconv.ParseUint(query.Get("started"), 10, 63)
		if err != nil || query.Has("back") {
			return nil, refuse(http.StatusBadRequest, "started is %q, want an event's start in Unix milliseconds, and no back", query.Get("started"))
		}
		return counter.StartedAt(media.Instant(start)), nil
	}
	back, err := strconv.ParseUint(cmp.Or(query.Get("back"), "0"), 10, 31)
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "back is %q, want a number of events, such as 1", query.Get("back"))
	}
	return counter.Back(int(back)), nil
}
