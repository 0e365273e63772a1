package rawsock

import (
	"net"
	"testing"
)

// accepted returns both ends of a connection to a listener that has chosen a congestion control, or why it could not.
func accepted(t *testing.T, name string) (near *Conn, far net.Conn, refused error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	refused = Choose(listener, name)
	if far, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	tcp, err := listener.AcceptTCP()
	if err == nil {
		near, err = Wrap(tcp)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far, refused
}

func TestAConnectionKeepsTheCongestionControlThatWasChosen(t *testing.T) {
	if conn, _, refused := accepted(t, "reno"); refused != nil || conn.UsesBBR() {
		t.Errorf("it does not use Reno: %v", refused)
	}
	conn, _, refused := accepted(t, "bbr")
	if refused != nil {
		t.Skip("this kernel does not offer BBR")
	}
	if before, err := conn.UsesBBR(), conn.Use(FD.RestartBBR); !before || err != nil || !conn.UsesBBR() {
		t.Errorf("it does not use BBR both before and after a restart: %v", err)
	}
}

func TestWithoutTheChosenCongestionControlBytesStillFlow(t *testing.T) {
	conn, far, refused := accepted(t, "none-such")
	if refused == nil {
		t.Error("the kernel offers it")
	}
	if _, err := conn.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	if _, err := far.Read([]byte{0}); err != nil {
		t.Fatal(err)
	}
}
