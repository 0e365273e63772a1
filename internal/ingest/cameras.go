package ingest

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Cameras lists the cameras by name, each as the origin that has last heard from it holds it. So one is on the air if any origin says so.
func (c *Client) Cameras(ctx context.Context) ([]Camera, error) {
	views, err := c.views(ctx, nil)
	all := slices.Concat(views...)
	slices.SortStableFunc(all, func(a, b Camera) int { return cmp.Or(cmp.Compare(a.Name, b.Name), BySilence(a.Status, b.Status)) })
	return slices.CompactFunc(all, func(a, b Camera) bool { return a.Name == b.Name }), err
}

// BySilence orders what origins say of one camera: first the one with the newest video, and last any that has none.
func BySilence(a, b Status) int {
	return cmp.Or(cmp.Compare(min(b.LastOnAir, 1), min(a.LastOnAir, 1)), cmp.Compare(a.SilentMs, b.SilentMs))
}

// views lists the cameras of each origin that answers. One may be cut off from a camera, or still catching up. partial is
// as in patience.
func (c *Client) views(ctx context.Context, partial func([]Camera) bool) ([][]Camera, error) {
	p := patience[[]Camera]{limit: callTime, linger: glance, partial: partial}
	return askFor(ctx, c, p, func(ctx context.Context, o venue.Origin) (cameras []Camera, err error) {
		err = c.callJSON(ctx, o, http.MethodGet, "/v1/cameras", nil, &cameras)
		return cameras, err
	})
}

// CameraNames names the cameras of a venue file.
func CameraNames(feeds []venue.Feed) (names []string) {
	for _, f := range feeds {
		names = append(names, f.Name)
	}
	return names
}
