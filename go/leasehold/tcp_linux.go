package leasehold

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// TCP_RTO_MAX_MS, which Linux has had since 6.15.
const rtoMaxMs = 44

// capBackoff has TCP resend soon after a cut, and keeps it from giving up on a lease that is still good.
// An older kernel refuses the cap, and then only shorter cuts are safe.
func capBackoff(socket syscall.RawConn, limit time.Duration) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(maxLease.Milliseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, rtoMaxMs, int(limit.Milliseconds()))
	})
}
