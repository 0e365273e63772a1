package freeport

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// The first time that a Go program starts a process, it makes a trial clone of itself, which takes no lock and holds a copy of
// every socket for a moment. So each try needs a new process.
func TestAPortIsFreeThoughAProcessStartsAsItIsChosen(t *testing.T) {
	const child = "FREEPORT_CHILD"
	if os.Getenv(child) == "" {
		for range 100 {
			cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			cmd.Env = append(os.Environ(), child+"=1", "GORACE=atexit_sleep_ms=0")
			if output, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
		}
		return
	}
	var starting sync.WaitGroup
	defer starting.Wait()
	for i := range 50 {
		if i == 10 {
			starting.Go(func() { _ = exec.Command("/bin/true").Run() })
		}
		listener, err := net.Listen("tcp", Address(t))
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}

// With ports drawn at random, 900 would meet about 19 times.
func TestAPortIsHeldByOneAndServesAgainAfterARestart(t *testing.T) {
	held := map[string]bool{}
	for range 900 {
		address := Address(t)
		if held[address] {
			t.Fatal("held twice:", address)
		}
		held[address] = true
	}
	address := Address(t)
	for range 2 {
		if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatal("with no listener:", err)
		}
		listener, err := net.Listen("tcp", strings.TrimPrefix(address, "127.0.0.1"))
		if err != nil {
			t.Fatal(err)
		}
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
		conn.Close()
	}
}
