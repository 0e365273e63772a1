package origin

import (
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func (o *origin) serveBlackouts(*http.Request) (int, any, error) {
	return http.StatusOK, o.blackouts(), nil
}

func (o *origin) blackouts() ingest.OriginBlackouts {
	all := ingest.OriginBlackouts{Standing: []ingest.StandingBlackout{}, Lifted: []string{}}
	o.look(func(time.Time) {
		standing, lifted := o.catalog.Blackouts()
		for _, b := range standing {
			camera, _ := o.node.Venue().Feed(b.Feed)
			encoders := 1 + min(1, len(camera.StandbySources))
			all.Standing = append(all.Standing, ingest.StandingBlackout{FullName: b.String(), Logged: b.Logged, Carried: b.Carriers >= encoders})
		}
		for _, id := range lifted {
			all.Lifted = append(all.Lifted, id.String())
		}
	})
	return all
}

func (o *origin) serveBlackOut(r *http.Request) (_ int, _ any, err error) {
	var order ingest.BlackoutOrder
	if err := decode(r, &order); err != nil {
		return 0, nil, err
	} else if order.At <= 0 || !plausible(order.At) {
		return 0, nil, ingest.Refuse(http.StatusBadRequest, "at must be the time of the first try, in milliseconds of Unix time")
	}
	var marks []media.ID
	if o.update(func(now time.Time) {
		marks, err = o.catalog.BlackOut(now, media.NewBlackout(order.At), order.Cameras...)
	}); err != nil {
		return 0, nil, err
	}
	return http.StatusOK, o.confirmMarks(r, marks), nil
}

func (o *origin) serveLift(r *http.Request) (_ int, _ any, err error) {
	var order ingest.LiftOrder
	if err := decode(r, &order); err != nil {
		return 0, nil, err
	}
	var blackouts, marks []media.ID
	for _, name := range order.FullNames {
		id := media.ParseID(name)
		if blackouts = append(blackouts, id); !id.Take.IsBlackout() || !plan.ValidName(id.Feed) && id.Feed != media.AllCameras {
			return 0, nil, ingest.Refuse(http.StatusBadRequest, "nothing was lifted: %q is not the full name of a blackout", name)
		}
	}
	o.update(func(now time.Time) { marks = o.catalog.Lift(now, blackouts...) })
	return http.StatusOK, o.confirmMarks(r, marks), nil
}

// confirmMarks does not wait for this origin's disk, which may hang. The controllers' copies are the ones that count.
func (o *origin) confirmMarks(r *http.Request, marks []media.ID) ingest.OriginBlackouts {
	logged := o.awaitMajority(r.Context(), func(time.Time) bool { return o.catalog.Confirmed(marks) })
	answer := o.blackouts()
	answer.Logged = logged
	return answer
}

// takeMarks hears those that an encoder brings with a declaration, or with its question as to who has the camera.
func (o *origin) takeMarks(r *http.Request) {
	if r.Pattern != declaring && r.Pattern != asking {
		return
	}
	camera, query := media.ParseID(r.PathValue("feed")).Feed, r.URL.Query()
	if marks := ingest.ParseMarks(camera, query.Get("blackouts")); len(marks) > 0 && plan.ValidName(camera) {
		o.look(func(now time.Time) { o.catalog.Carried(now, camera, query.Get("carrier"), marks...) })
	}
}

// passMarks gives an encoder its camera's newest marks, with the answers to those and with the refusal that ends a take.
func (o *origin) passMarks(w http.ResponseWriter, r *http.Request, err error) {
	if r.Pattern != declaring && r.Pattern != asking && (err == nil || httpStatus(err) != http.StatusGone) {
		return
	}
	camera := media.ParseID(r.PathValue("feed")).Feed
	var marks []media.Take
	if o.look(func(time.Time) { marks = o.catalog.NewestMarks(camera) }); len(marks) > 0 {
		w.Header().Set(ingest.MarksHeader, ingest.FormatMarks(camera, marks))
	}
}

// accepts refuses more of a take that a mark has ended. The higher rungs of what it has may still come, for cuts.
func (o *origin) accepts(id media.ID, some media.Tracks) (err error) {
	if some.Has(0) {
		o.look(func(time.Time) { err = o.catalog.Accepts(id) })
	}
	return err
}
