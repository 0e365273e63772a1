// Package freeport is for tests that must know a port before they listen on it. It imports no node, so that any may use it.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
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
		if free(port) {
			return "127.0.0.1" + port
		}
	}
	t.Fatal("no free port")
	return ""
}

// free listens on a port for a moment. No process is started meanwhile: until it ran its program, it would hold a copy of the
// socket, and with that the port.
func free(port string) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	l, err := net.Listen("tcp", port)
	if err == nil {
		l.Close()
	}
	return err == nil
}
