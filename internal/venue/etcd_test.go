package venue

import (
	"fmt"
	"strings"
	"testing"
)

func TestEndpointsThatNobodyCanDialAreRefused(t *testing.T) {
	for bad, endpoints := range map[bool][]string{
		true:  {"", "http://a:2379,http://b:2379", "a,b", "http://a:2379 ", "http:/a:2379", "http://a:237900"},
		false: {"https://a:2379", "http://10.0.0.1:2379/", "10.0.0.1:2379", "https://[::1]:2379", "https://a", "unix:///run/etcd", "unix:etcd"},
	} {
		for _, endpoint := range endpoints {
			v := Default()
			v.Etcd.Endpoints = []string{endpoint}
			if err := v.checkRuns(); strings.Contains(fmt.Sprint(err), "etcd.endpoints[0]") != bad {
				t.Errorf("%q: %v", endpoint, err)
			}
		}
	}
}
