package store

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestACertificateOfEtcdThatIsRefusedIsNamed(t *testing.T) {
	stranger := httptest.NewUnstartedServer(nil)
	stranger.EnableHTTP2 = true
	stranger.StartTLS()
	defer stranger.Close()
	s, err := External(venue.Etcd{Endpoints: []string{stranger.URL}})
	rig.Must(t, err)
	defer s.etcd.(*external).close()
	rig.Eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = s.transact(ctx, nil)
		if why := fmt.Sprint(s.etcd.waiting()); !strings.Contains(why, "certificate") {
			return fmt.Errorf("it says %s", why)
		}
		return nil
	})
}
