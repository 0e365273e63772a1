package backhaul

import (
	"time"

	"golang.org/x/sys/unix"
)

func tune(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastResendWait.Microseconds()))
}

func queueLittle(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, mostUnsentBytes)
}

func received(fd uintptr, within time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && (info.Unacked == 0 && info.Notsent_bytes == 0 || time.Duration(info.Last_ack_recv)*time.Millisecond < within)
}
