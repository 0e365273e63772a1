package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
)

// The replay operator's pictures come from the origins over the production network. They take nothing from the links,
// and are there when the fans' network is full.

// camera is one as the origin that has its newest picture holds it.
type camera struct {
	ingest.Camera
	Origin    string `json:"origin"`
	FrameRate int    `json:"frame_rate"`
}

// cameras asks every origin. One that is paused holds the answer up for no longer than a part plays.
func (c *console) cameras(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), surveyTime)
	defer cancel()
	v := c.node.Venue()
	origins := v.Origins
	lists, errs := make([][]ingest.Camera, len(origins)), make([]error, len(origins))
	var asking sync.WaitGroup
	for i, origin := range origins {
		asking.Go(func() {
			if errs[i] = httpcall.Get(ctx, c.origins, "https://"+origin.Address+"/v1/cameras", ingest.MaxAnswerBytes, &lists[i]); errs[i] == nil {
				time.AfterFunc(othersWithin, cancel)
			}
		})
	}
	if asking.Wait(); !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("no origin answers: %w", cmp.Or(errs...))
	}
	all := []camera{}
	for i, list := range lists {
		for _, found := range list {
			all = append(all, camera{found, origins[i].Name, v.FrameRate})
		}
	}
	slices.SortStableFunc(all, func(a, b camera) int {
		if a.FullName == b.FullName {
			return cmp.Compare(b.End, a.End)
		}
		return cmp.Or(v.CompareCameras(a.Name, b.Name), ingest.BySilence(a.Status, b.Status))
	})
	return slices.CompactFunc(all, func(a, b camera) bool { return a.Name == b.Name }), nil
}

// preview passes on one origin's video.
func (c *console) preview(w http.ResponseWriter, r *http.Request) (any, error) {
	query := r.URL.Query()
	origin, ok := c.node.Venue().Origin(query.Get("origin"))
	if !ok {
		return nil, refuse(http.StatusNotFound, "the venue has no origin %q", query.Get("origin"))
	}
	ctx, cancel := context.WithTimeout(r.Context(), surveyTime)
	defer cancel()
	address := fmt.Sprintf("https://%s/v1/cameras/%s/%s?part=%s",
		origin.Address, url.PathEscape(r.PathValue("feed")), url.PathEscape(r.PathValue("seq")), url.QueryEscape(query.Get("part")))
	answer, err := httpcall.Do(ctx, c.origins, http.MethodGet, address, nil, media.MaxBytes)
	if err != nil {
		return nil, err
	} else if answer.Err() != nil {
		return nil, refuse(answer.StatusCode, "%v", answer.Err())
	}
	w.Header().Set(ingest.PartsHeader, answer.Header.Get(ingest.PartsHeader))
	return document{"video/mp4", answer.Bytes}, nil
}

// othersWithin is how long the other origins have to list their cameras, once one has.
const othersWithin = 200 * time.Millisecond
