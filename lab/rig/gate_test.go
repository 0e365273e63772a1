package rig

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

func TestAGateHoldsBytesBackAndLosesNone(t *testing.T) {
	echo, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	Serve(t.Context(), echo, func(c net.Conn) { _, _ = io.Copy(c, c) })
	g := NewGate(t, echo.Addr().String())
	conn, err := net.Dial("tcp", g.Address())
	Must(t, err)
	defer conn.Close()
	got := make([]byte, 4)
	read := func(within time.Duration) error {
		conn.SetReadDeadline(time.Now().Add(within))
		_, err := io.ReadFull(conn, got)
		return err
	}

	g.Shut()
	conn.Write([]byte("held"))
	if err := read(100 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a shut gate gives %q, %v", got, err)
	}
	g.Shut() // as when two faults overlap
	g.Open()
	if err := read(time.Minute); err != nil || string(got) != "held" {
		t.Fatalf("once open it gives %q, %v", got, err)
	}

	began := time.Now()
	g.Narrow(&Line{Bytes: rate.NewLimiter(20, 1), Step: 1})
	conn.Write([]byte("slow"))
	if err := read(time.Minute); err != nil || string(got) != "slow" || time.Since(began) < 140*time.Millisecond {
		t.Errorf("at 20 bytes a second it gives %q after %v: %v", got, time.Since(began), err)
	}
}
