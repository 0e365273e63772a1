package ingest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A blackout acts at each origin that hears of it. It is confirmed once it can neither be lost nor be missed: a majority of the controllers
// have saved it, and every origin has answered, or else each encoder of the camera has shown that it tells those which have not.

// carryTime is how long an encoder may take to show that. It is refused at its next part, and declares again at its next key frame.
const carryTime = 2 * plan.SegmentTime

// BlackoutOrder is the body of POST /v1/blackouts.
type BlackoutOrder struct {
	// Cameras are short names. None means every camera, and any that comes later.
	Cameras []string `json:"cameras,omitempty"`
	// At names the order, and is the same in all its tries. So one that comes after the lift changes nothing.
	At media.Instant `json:"at,omitempty"`
}

// LiftOrder is the body of POST /v1/blackouts/lift.
type LiftOrder struct {
	FullNames []string `json:"full_names"`
}

// OriginBlackouts is one origin's answer to those, and to GET /v1/blackouts.
type OriginBlackouts struct {
	Standing []StandingBlackout `json:"standing"`
	// Lifted has the full names of each camera's last few that have ended.
	Lifted []string `json:"lifted"`
	// Logged says that a majority of the controllers have saved this call's order.
	Logged bool `json:"logged,omitempty"`
}

// StandingBlackout is a catalog.Blackout. It is Carried once the encoder has brought it, and so has any standby in the venue file.
type StandingBlackout struct {
	FullName string `json:"full_name"`
	Logged   bool   `json:"logged"`
	Carried  bool   `json:"carried"`
}

// Blackout is that of one camera, as the origins know it between them.
type Blackout struct {
	// Camera is media.AllCameras for the cameras that may yet come.
	Camera string        `json:"camera"`
	Since  media.Instant `json:"since"`
	// FullNames has one for each order, which a lift must name.
	FullNames []string `json:"full_names"`
	// Unconfirmed, unless it is empty, says why some fans may not be kept from the camera, now or after a failure.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

// Blackouts is all that stand.
type Blackouts struct {
	Standing []Blackout `json:"blackouts"`
	// Unconfirmed, unless it is empty, says why the call's order is in effect but not yet confirmed.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

const notLogged = "a majority of the controllers have yet to save it"

// Blackouts lists those that stand.
func (c *Client) Blackouts(ctx context.Context) (Blackouts, error) {
	answers, err := askJSON[OriginBlackouts](ctx, c, grace/2, http.MethodGet, "/v1/blackouts", nil)
	return c.mergeBlackouts(answers), err
}

// BlackOut takes cameras off the fans' screens at once. If an origin does not answer, it waits a few seconds to be able to confirm that.
func (c *Client) BlackOut(ctx context.Context, order BlackoutOrder) (Blackouts, error) {
	order.At = cmp.Or(order.At, media.InstantOf(time.Now()))
	answers, err := askJSON[OriginBlackouts](ctx, c, grace/2, http.MethodPost, "/v1/blackouts", order)
	if err != nil {
		return Blackouts{}, err
	}
	logged := slices.ContainsFunc(answers, func(a said[OriginBlackouts]) bool { return a.value.Logged })
	for began := time.Now(); ; {
		all, stands := c.mergeBlackouts(answers), false
		for _, b := range all.Standing {
			if slices.Contains(b.FullNames, media.ID{Feed: b.Camera, Take: media.NewBlackout(order.At)}.String()) {
				stands, all.Unconfirmed = true, cmp.Or(all.Unconfirmed, b.Unconfirmed)
			}
		}
		if !stands {
			return all, Refuse(http.StatusGone, "the blackout of %v has been lifted: for a new one, give another time", order.At)
		} else if all.Unconfirmed == "" || !logged || time.Since(began) > carryTime || !sleep.For(ctx, glance) {
			return all, nil
		}
		if again, err := askJSON[OriginBlackouts](ctx, c, glance, http.MethodGet, "/v1/blackouts", nil); err == nil {
			answers = again
		}
	}
}

// Lift ends the blackouts that it names, and no later one.
func (c *Client) Lift(ctx context.Context, order LiftOrder) (Blackouts, error) {
	if len(order.FullNames) == 0 {
		return Blackouts{}, Refuse(http.StatusBadRequest, "give the full_names of the blackouts to lift")
	}
	answers, err := askJSON[OriginBlackouts](ctx, c, grace/2, http.MethodPost, "/v1/blackouts/lift", order)
	all := c.mergeBlackouts(answers)
	if !slices.ContainsFunc(answers, func(a said[OriginBlackouts]) bool { return a.value.Logged }) {
		all.Unconfirmed = notLogged
	}
	return all, err
}

// LiftOf is the order that ends those of some cameras, or with none all.
func (b Blackouts) LiftOf(cameras ...string) (order LiftOrder, _ error) {
	for _, camera := range cameras {
		if !slices.ContainsFunc(b.Standing, func(b Blackout) bool { return b.Camera == camera }) {
			return order, Refuse(http.StatusNotFound, "nothing was lifted: %s is not blacked out", camera)
		}
	}
	for _, standing := range b.Standing {
		if len(cameras) == 0 || slices.Contains(cameras, standing.Camera) {
			order.FullNames = append(order.FullNames, standing.FullNames...)
		}
	}
	return order, nil
}

func (c *Client) mergeBlackouts(answers []said[OriginBlackouts]) Blackouts {
	var lifted []string
	for _, a := range answers {
		lifted = append(lifted, a.value.Lifted...)
	}
	merged, obeying := map[string]StandingBlackout{}, map[string][]string{}
	for _, a := range answers {
		for _, b := range a.value.Standing {
			if was := merged[b.FullName]; !slices.Contains(lifted, b.FullName) {
				merged[b.FullName] = StandingBlackout{b.FullName, was.Logged || b.Logged, was.Carried || b.Carried}
				obeying[b.FullName] = append(obeying[b.FullName], a.origin)
			}
		}
	}
	all := []Blackout{}
	for _, name := range slices.Sorted(maps.Keys(merged)) { // so a camera's oldest is first
		id, why := media.ParseID(name), ""
		if absent := c.Absent(obeying[name]); !merged[name].Logged {
			why = notLogged
		} else if len(absent) > 0 && !merged[name].Carried && id.Feed != media.AllCameras {
			why = fmt.Sprintf("neither %s nor every encoder of %s has answered, and fans who are cut off with both may still see it", strings.Join(absent, " and "), id.Feed)
		}
		if n := len(all); n == 0 || all[n-1].Camera != id.Feed {
			all = append(all, Blackout{Camera: id.Feed, Since: id.Take.OrderedAt(), Unconfirmed: why})
		}
		b := &all[len(all)-1]
		if b.FullNames = append(b.FullNames, name); why == "" {
			b.Unconfirmed = ""
		}
	}
	slices.SortStableFunc(all, func(a, b Blackout) int { return c.venue().CompareCameras(a.Camera, b.Camera) })
	return Blackouts{Standing: all}
}
