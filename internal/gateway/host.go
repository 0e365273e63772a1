package gateway

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// maxConnections is far more than one player needs.
const maxConnections = 256

// onlyFor refuses requests that were meant for another host. The gateway holds a ticket and asks for none, so a web page
// that has its own name resolve to the gateway's address could otherwise read the video.
func onlyFor(name string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") && !strings.EqualFold(host, name) {
			http.Error(w, "ask for the gateway by its address, or give this name in --listen", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}
