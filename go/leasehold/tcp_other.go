//go:build !linux

package leasehold

import (
	"syscall"
	"time"
)

func capBackoff(syscall.RawConn, time.Duration) error { return nil }
