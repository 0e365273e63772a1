package trust

import (
	"net/http"
	"slices"
)

// Only keeps a handler behind ServerTLS for some of the roles that may connect.
func Only(h http.Handler, roles ...Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if peer, err := PeerOf(*r.TLS); err != nil || !slices.Contains(roles, peer.Role) {
			http.Error(w, "this call is not for the role "+string(peer.Role), http.StatusForbidden)
			return
		}
		h.ServeHTTP(w, r)
	}
}
