package witness

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// calledAt is the identity that a witness on this machine gives at one of its addresses.
func calledAt(t *testing.T, address string) string {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(address)})
	answer := httptest.NewRecorder()
	Open(t.TempDir()).ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, path, strings.NewReader("{}")))
	return answer.Header().Get(machineHeader)
}

func TestAMachineWithTwoNamesOrAddressesCountsOnce(t *testing.T) {
	var remotes []*remote
	for _, w := range []struct{ name, reached, identity string }{
		{"a", "192.0.2.1", calledAt(t, "192.0.2.1")},
		{"b", "192.0.2.2", "another"},
		{"second-address", "198.51.100.1", calledAt(t, "198.51.100.1")},
		{"second-name", "192.0.2.2", ""},
		{"never-reached", "", ""},
		{"trial-1", "127.0.0.1", calledAt(t, "127.0.0.1")},
		{"trial-2", "127.0.0.2", calledAt(t, "127.0.0.2")},
	} {
		remotes = append(remotes, &remote{Witness: venue.Witness{Node: w.name, Address: w.name + ":1", Machine: w.name}, host: w.reached, last: answer{machine: w.identity}})
	}
	if got := (&Panel{}).machines(remotes); !slices.Equal(got, register.Machines{"a", "b", "a", "b", "never-reached", "trial-1", "trial-2"}) {
		t.Errorf("the machines are %v", got)
	}
}
