package console

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func namedLink(v *venue.Venue, name string) (store.Target, error) {
	if link, ok := v.Link(name); ok {
		return store.OfLink(link.ID), nil
	}
	return store.Target{}, refuse(http.StatusNotFound, "the venue has no link %q", name)
}

func namedEdge(v *venue.Venue, name string) (store.Target, error) {
	for _, edge := range v.Edges {
		if edge.Name == name {
			return store.OfEdge(edge.ID), nil
		}
	}
	return store.Target{}, refuse(http.StatusNotFound, "the venue has no edge %q", name)
}

// about gives a call the link or the edge that its path names.
func (c *console) about(
	find func(*venue.Venue, string) (store.Target, error), answer func(http.ResponseWriter, *http.Request, store.Target) (any, error),
) call {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		target, err := find(c.node.Venue(), r.PathValue("name"))
		if err != nil {
			return nil, err
		}
		return answer(w, r, target)
	}
}

func (c *console) readDrain(_ http.ResponseWriter, r *http.Request, target store.Target) (any, error) {
	drain, err := c.controller.Drain(r.Context(), target)
	return answerRead(err, func(why string) any {
		return operator.Drain{Drain: drain.On, Version: &drain.Version, Unconfirmed: why}
	})
}

func (c *console) drain(w http.ResponseWriter, r *http.Request, target store.Target) (any, error) {
	var asked operator.Drain
	if err := decode(w, r, &asked); err != nil {
		return nil, err
	}
	if asked.Version == nil {
		version, err := strconv.ParseInt(r.URL.Query().Get("version"), 10, 64)
		if err != nil {
			drain, err := c.controller.Drain(r.Context(), target)
			if err != nil && !errors.Is(err, register.ErrUnconfirmed) {
				return nil, err
			}
			return nil, redirectToVersion(w, r, drain.Version)
		}
		asked.Version = &version
	}
	err := c.controller.SetDrain(r.Context(), target, store.Drain{On: asked.Drain, Version: *asked.Version})
	if errors.Is(err, store.ErrOvertaken) {
		return nil, refuse(http.StatusConflict, "%v", err)
	}
	return answerWrite(err)
}

// redirectToVersion answers a call that has none. Nothing in such a call says how long it was on its way, but only a caller that
// still waits for it will follow.
func redirectToVersion(w http.ResponseWriter, r *http.Request, version int64) error {
	w.Header().Set("Location", fmt.Sprintf("%s?version=%d", r.URL.EscapedPath(), version))
	return refuse(http.StatusTemporaryRedirect, "nothing is stored yet: follow this redirect, as curl -L does, or repeat the call with ?version=%d", version)
}
