// Package freeport is for tests that must know a port before they listen on it. It imports no node, so that any may use it.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// Address finds a port under those that the kernel gives to outgoing connections, so that it stays free while
// its node is down. Until the test ends, an abstract socket of that name keeps other tests off it, in any process.
func Address(t testing.TB) string {
	for range 1000 {
		port := fmt.Sprint(":", 10_000+rand.N(22_000))
		claim, err := net.Listen("unix", "@kestrel-rig"+port)
		if err != nil {
			continue
		}
		t.Cleanup(func() { claim.Close() })
		if l, err := net.Listen("tcp", port); err == nil {
			l.Close()
			return "127.0.0.1" + port
		}
	}
	t.Fatal("no free port")
	return ""
}
