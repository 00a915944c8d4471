//go:build !linux

package leasehold

import (
	"net"
	"syscall"
	"time"
)

func tune(string, string, syscall.RawConn) error { return nil }

func outlastCut(*net.TCPConn, time.Duration) {}
