package leasehold

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// An open bug, which is expected to show: journal/bugs/own-lease-ignored-in-cuts.md.
// Linux gives a connection up after 15 tries, so the cap on its backoff must follow the longest lease.
func TestTCPOutlastsATransactionsOwnLease(t *testing.T) {
	gateway := os.Getenv("LEASEHOLD_GATEWAY")
	db, err := Open(gateway, Timeout(time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	err = db.Run(t.Context(), func(txn *Txn) error {
		if _, err := txn.Lock(t.Context(), []string{rand.Text()}); err != nil {
			return err
		}
		shortest, err := shortestBackoff(gateway)
		if errors.Is(err, unix.ENOPROTOOPT) {
			// Linux before 6.15 has no cap, and so lacks the bug.
			return nil
		}
		if err == nil && 15*shortest >= 90*time.Second {
			t.Error("the bug no longer shows: invert this check, and delete its known issue")
		}
		return err
	}, Lease(90*time.Second))
	if err != nil {
		t.Fatal(err)
	}
}

// shortestBackoff is the lowest cap among this process's connections to that port.
func shortestBackoff(address string) (time.Duration, error) {
	_, port, _ := net.SplitHostPort(address)
	shortest := time.Hour
	for socket := range 1024 {
		peer, _ := unix.Getpeername(socket)
		if to, ok := peer.(*unix.SockaddrInet4); !ok || strconv.Itoa(to.Port) != port {
			continue
		}
		ms, err := unix.GetsockoptInt(socket, unix.IPPROTO_TCP, rtoMaxMs)
		if errors.Is(err, unix.ENOPROTOOPT) {
			return 0, err
		} else if err == nil {
			shortest = min(shortest, time.Duration(ms)*time.Millisecond)
		}
	}
	return shortest, nil
}
