package inbound

import (
	"errors"
	"net"
	"sync"
	"syscall"
)

// Socket is a TCP listener that can move to another address. The connections that it has accepted stay open.
type Socket struct {
	open func(address string) (net.Listener, error)

	mu     sync.Mutex   // guards the rest
	moved  sync.Cond    // tells of each change
	tcp    net.Listener // nil while it has no address
	closed bool
}

// NewSocket has no address yet.
func NewSocket(open func(address string) (net.Listener, error)) *Socket {
	s := &Socket{open: open}
	s.moved.L = &s.mu
	return s
}

// Move gives up the socket's address for another, or for none if that is empty or cannot be had.
func (s *Socket) Move(address string) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.moved.Broadcast()
	if s.tcp != nil {
		_, s.tcp = s.tcp.Close(), nil
	}
	if address != "" && !s.closed {
		s.tcp, err = s.open(address)
	}
	return err
}

// Close implements net.Listener.
func (s *Socket) Close() error {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	return s.Move("")
}

// Accept implements net.Listener. It waits while the socket has no address.
func (s *Socket) Accept() (net.Conn, error) {
	for tcp := s.await(); tcp != nil; tcp = s.await() {
		if c, err := tcp.Accept(); !errors.Is(err, net.ErrClosed) {
			return c, err
		}
	}
	return nil, net.ErrClosed
}

// await is nil once the socket is closed.
func (s *Socket) await() net.Listener {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.tcp == nil && !s.closed {
		s.moved.Wait()
	}
	return s.tcp
}

func (s *Socket) current() net.Listener {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tcp
}

// Addr implements net.Listener.
func (s *Socket) Addr() net.Addr {
	if tcp := s.current(); tcp != nil {
		return tcp.Addr()
	}
	return &net.TCPAddr{}
}

// SyscallConn implements syscall.Conn, for the address of the moment.
func (s *Socket) SyscallConn() (syscall.RawConn, error) {
	if tcp, ok := s.current().(syscall.Conn); ok {
		return tcp.SyscallConn()
	}
	return nil, net.ErrClosed
}
