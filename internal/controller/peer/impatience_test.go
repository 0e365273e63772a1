package peer

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAReaderNoticesACut(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	reader, err := (&net.Dialer{KeepAlive: 30 * time.Second}).Dial("tcp", listener.Addr().String()) // as etcd dials
	must(err)
	defer reader.Close()
	far, err := listener.Accept()
	must(err)
	defer far.Close()

	raw, err := reader.(*net.TCPConn).SyscallConn()
	must(err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	must(err)

	must(reader.SetReadDeadline(time.Now().Add(25 * time.Second)))
	for range 2 { // as the sweeps do
		must(hurry(map[int]bool{listener.Addr().(*net.TCPAddr).Port: true}))
	}
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("the kernel did not give the connection up: %v", err)
	}
}
