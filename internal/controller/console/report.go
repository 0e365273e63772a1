package console

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/controller/counter"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/operator/report"
)

// Counter is what the console needs of the one in its controller.
type Counter interface {
	Report(ctx context.Context, back int, brief bool) (audience.Report, error)
	Summary() audience.Report
}

func (c *console) report(w http.ResponseWriter, r *http.Request) (any, error) {
	query := r.URL.Query()
	format, known := report.Formats[cmp.Or(strings.ToLower(query.Get("format")), "json")]
	if !known {
		return nil, refuse(http.StatusBadRequest, "format is %q, want json, csv, html or text", query.Get("format"))
	}
	back, err := strconv.ParseUint(cmp.Or(query.Get("back"), "0"), 10, 31)
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "back is %q, want a number of events, such as 1", query.Get("back"))
	}
	figures, err := c.counter.Report(r.Context(), int(back), query.Has("brief"))
	if errors.Is(err, counter.ErrNoEvent) {
		return nil, refuse(http.StatusNotFound, "%v", err)
	}
	var body bytes.Buffer
	err = errors.Join(err, format.Write(&body, figures))
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	return document{format.MediaType, body.Bytes()}, err
}
