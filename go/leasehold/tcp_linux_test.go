package leasehold

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTCPIsToldToResendSoonAndNotToGiveUp(t *testing.T) {
	endpoints, err := endpointsOf(os.Getenv("LEASEHOLD_GATEWAY"), nil, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	_, conn, err := endpoints[0].dial(t.Context(), endpoints[0].address)
	if err != nil {
		t.Fatal(err)
	}
	socket, err := conn.File()
	if err != nil {
		t.Fatal(err)
	}
	for option, wanted := range map[int]int{unix.TCP_USER_TIMEOUT: 600_000, unix.TCP_NOTSENT_LOWAT: 64 << 10, rtoMaxMs: 1000} {
		got, err := unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_TCP, option)
		// Linux before 6.15 has no cap.
		if got != wanted && (option != rtoMaxMs || !errors.Is(err, unix.ENOPROTOOPT)) {
			t.Errorf("option %d is %d (%v), not %d", option, got, err, wanted)
		}
	}
	if err := errors.Join(socket.Close(), conn.Close()); err != nil {
		t.Fatal(err)
	}
}
