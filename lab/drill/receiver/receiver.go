// Package receiver is the emulated phones' side of their TCP connections. It lies under TLS, and knows nothing of what
// the connections carry. It does two things that a real phone's sockets do not.
//
// It reads on a tick. To wake a process for each train of packets costs more than all that is then done with the
// train. So the kernel wakes nobody, and once a tick one goroutine reads every socket that has bytes.
//
// It holds each path to its ceiling. The kernel's shaper lets a whole train go at once and charges for it afterwards,
// which would be a gift to a slow path. So a program is given no byte before its path's clock is (clock.go).
//
// Both only ever make bytes later: by up to a tick, while the process keeps up.
package receiver

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Tick is how often the sockets are read. A longer one saved no more processor time.
const Tick = 4 * time.Millisecond

// Receiver reads the connections of all the phones in one process.
type Receiver struct {
	epoll int
	timer *os.File

	// These are the tick's own.
	events []unix.EpollEvent
	turn   []*Conn

	// mu guards the rest. No system call is made under it, so a second thread can play one phone while the first reads another's socket.
	mu       sync.Mutex
	conns    map[int32]*Conn // by descriptor
	holding  waitlist
	spare    [][]byte // emptied buffers; the last is the likeliest to be in the processor's cache
	tickedAt time.Time
	stalled  time.Duration
}

// New starts a receiver. It calls behind, unless that is nil, whenever it has missed two ticks.
func New(behind func()) (*Receiver, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make an epoll: %w", err)
	}
	// Go's own timers count in whole milliseconds, and would wake the process twice for most ticks.
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make a timer: %w", err), unix.Close(epoll))
	}
	r := &Receiver{epoll: epoll, timer: os.NewFile(uintptr(timer), "tick"), conns: map[int32]*Conn{}, tickedAt: time.Now()}
	period := unix.NsecToTimespec(int64(Tick))
	if err := unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
		return nil, errors.Join(fmt.Errorf("set a timer: %w", err), r.Close())
	}
	go r.run(behind)
	return r, nil
}

// Close stops the ticks. Close the connections first.
func (r *Receiver) Close() error { return errors.Join(r.timer.Close(), unix.Close(r.epoll)) }

// run ticks until the timer is closed.
//
// The calls here and in conn.go never block, so they are made raw, for the reason that internal/net/rawsock gives.
func (r *Receiver) run(behind func()) {
	raw, err := r.timer.SyscallConn()
	for err == nil {
		var expirations uint64
		err = raw.Read(func(fd uintptr) bool {
			_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expirations)), unsafe.Sizeof(expirations))
			return errno == 0
		})
		if expirations > 2 && behind != nil {
			behind()
		}
		if err == nil {
			r.tick()
		}
	}
}

func (r *Receiver) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *Receiver) tick() {
	r.locked(func() {
		began := time.Now()
		r.stalled += max(0, began.Sub(r.tickedAt)-Tick-StalledAfter)
		r.tickedAt, r.events = began, slices.Grow(r.events[:0], len(r.conns)+1)
	})
	ready, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.epoll),
		uintptr(unsafe.Pointer(unsafe.SliceData(r.events))), uintptr(cap(r.events)), 0, 0, 0)
	if errno != 0 { // the next tick finds them
		ready = 0
	}
	r.locked(func() {
		for _, event := range r.events[:ready] {
			if c := r.conns[event.Fd]; c != nil {
				r.turn = append(r.turn, c)
			}
		}
	})
	r.serve((*Conn).pull)
	now := time.Now()
	r.locked(func() { r.turn = r.holding.appendDue(r.turn, now) })
	r.serve(func(c *Conn) { c.release(now) })
}

// serve takes the connections whose turn it is, but for those that have been closed meanwhile.
func (r *Receiver) serve(do func(*Conn)) {
	for _, c := range r.turn {
		if c.mu.Lock(); c.fd >= 0 {
			do(c)
		}
		c.mu.Unlock()
	}
	r.turn = r.turn[:0]
}

// overdue tells whether a tick has been missed.
func (r *Receiver) overdue() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.tickedAt) > 2*Tick
}

func (r *Receiver) takeBuffer() (buffer []byte) {
	r.locked(func() {
		if last := len(r.spare) - 1; last >= 0 {
			buffer, r.spare = r.spare[last], r.spare[:last]
		}
	})
	return slices.Grow(buffer, 2*readBytes)
}

// StalledAfter is how late a tick may be before the phones count as stalled.
const StalledAfter = 20 * time.Millisecond

// Stalled is the time since it was last asked in which the next tick was more than StalledAfter overdue.
func (r *Receiver) Stalled() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	stalled := r.stalled
	r.stalled = 0
	return stalled
}

// waitlist has the connections with bytes that wait for the clock, and when each will next have some to give. The times
// are kept here so that a tick need not touch the connections whose time has not come.
type waitlist []waiting

type waiting struct {
	conn *Conn
	due  time.Time
}

// set adds a connection, or changes its time.
func (w *waitlist) set(c *Conn, due time.Time) {
	if c.place == 0 {
		*w = append(*w, waiting{conn: c})
		c.place = len(*w)
	}
	(*w)[c.place-1].due = due
}

func (w *waitlist) remove(c *Conn) {
	if c.place > 0 {
		last := (*w)[len(*w)-1]
		(*w)[c.place-1], last.conn.place = last, c.place
		*w, c.place = (*w)[:len(*w)-1], 0
	}
}

func (w *waitlist) appendDue(due []*Conn, now time.Time) []*Conn {
	for _, entry := range *w {
		if !entry.due.After(now) {
			due = append(due, entry.conn)
		}
	}
	return due
}
