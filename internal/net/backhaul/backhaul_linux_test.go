package backhaul

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheKernelTakesTheShorterWait(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	Tune(conn)

	raw, _ := conn.(*net.TCPConn).SyscallConn()
	var micros int
	_ = raw.Control(func(fd uintptr) { micros, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US) })
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("this kernel is older than 6.15")
	}
	if wait := time.Duration(micros) * time.Microsecond; err != nil || wait > 2*leastResendWait {
		t.Errorf("it resends after %v: %v", wait, err)
	}
}
