// Package freeport is for the lab and for tests, which must know a port before a node listens on it. It imports no node, so that any may use it.
//
// A port is held by a socket that is bound to it and never listens. Linux then refuses it to every other holder, in any process, and
// refuses connections while the node is down. But it lets the node listen there, as it lets any server that sets SO_REUSEADDR.
// Trying a port by listening on it would not do: a process that starts just then has a copy of that socket, and keeps the node out.
package freeport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
)

// Hold keeps a port until release is called. It is under those that the kernel deals out, so that no outgoing UDP takes its number.
func Hold() (port uint16, release func(), err error) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, nil, fmt.Errorf("hold a port: %w", err)
	}
	release = sync.OnceFunc(func() { _ = syscall.Close(socket) })
	for range 1000 {
		port = 11_000 + rand.N[uint16](21_000) // browsers refuse 10080
		if err = syscall.Bind(socket, &syscall.SockaddrInet4{Port: int(port)}); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	if err == nil { // only now, so that the binding itself has shared with nobody
		err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err != nil {
		release()
		return 0, nil, fmt.Errorf("hold a port: %w", err)
	}
	return port, release, nil
}

// Test is what Address needs of a testing.TB.
type Test interface {
	Cleanup(func())
	Fatal(...any)
}

// Address is on loopback, with a port that is held until the test ends.
func Address(t Test) string {
	port, release, err := Hold()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return fmt.Sprint("127.0.0.1:", port)
}
