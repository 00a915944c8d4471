package leasehold

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// TCP_RTO_MAX_MS, which Linux has had since 6.15. An older kernel refuses it.
	rtoMaxMs = 44
	// Linux takes no lower cap.
	backoffCap = time.Second
	// While the route is gone or the peer's window is closed, Linux gives up after 15 unanswered probes.
	firstProbes, lastProbes = 6, 8
	// What waits in the kernel is ahead of every echo. Until then the streams take turns.
	unsentBytes = 64 << 10
)

// tune has TCP resend soon after a cut, and keeps it from giving up on a lease that is still good.
func tune(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(maxLease.Milliseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, rtoMaxMs, int(backoffCap.Milliseconds()))
	})
}

// outlastCut spreads the last probes over a lease, while the first have gone unanswered.
func outlastCut(conn *net.TCPConn, lease time.Duration) {
	if conn == nil {
		return
	}
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			limit := backoffCap
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Probes >= firstProbes {
				limit = max(limit, lease/lastProbes)
			}
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, rtoMaxMs, int(limit.Milliseconds()))
		})
	}
}
