package console

import (
	"net/http"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func blackouts(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	return origins.Blackouts(r.Context())
}

func blackOut(w http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	var order struct {
		ingest.BlackoutOrder
		All bool `json:"all"`
	}
	if err := decode(w, r, &order); err != nil {
		return nil, err
	} else if order.All == (len(order.Cameras) > 0) {
		return nil, refuse(http.StatusBadRequest, `give either "cameras" or "all": true`)
	}
	return acceptedUnlessConfirmed(origins.BlackOut(r.Context(), order.BlackoutOrder))
}

func lift(w http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	var order ingest.LiftOrder
	if err := decode(w, r, &order); err != nil {
		return nil, err
	}
	return acceptedUnlessConfirmed(origins.Lift(r.Context(), order))
}

func acceptedUnlessConfirmed(all ingest.Blackouts, err error) (any, error) {
	if all.Unconfirmed != "" {
		return unconfirmed{http.StatusAccepted, all}, err
	}
	return all, err
}
