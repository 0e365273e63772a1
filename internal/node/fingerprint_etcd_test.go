package node

import "testing"

func TestANewPrefixInAnOutsideEtcdStopsTheWholeVenue(t *testing.T) {
	for want, endpoints := range map[string][]string{"stop all": {"http://127.0.0.1:1"}, "restart": nil} {
		out, v := t.TempDir(), hall(1)
		v.Etcd.Endpoints = endpoints
		mustInit(t, v, out)
		running := mustOpen(t, out, "c0").Fingerprint()
		v.Etcd.Prefix = "/hall/"
		mustInit(t, v, out)
		if got := step(running, mustOpen(t, out, "c0").Fingerprint()); got != want {
			t.Errorf("with the endpoints %v it takes %q, want %q", endpoints, got, want)
		}
	}
}
