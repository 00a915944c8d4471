package leasehold

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"
	"unicode"
)

const (
	maxLease = 10 * time.Minute
	// How long an address of a name has before the next is dialled too.
	dialStagger = 250 * time.Millisecond
	notAGateway = "Give the address of `leasehold gateway`, whose default port is 7500"
)

// An endpoint is a gateway's address, and the way to dial it.
type endpoint struct {
	address, host string
	tls           *tlsFolder
	// probe is how long a diagnosis may take: this gateway's share of the timeout.
	probe time.Duration
}

// endpointsOf returns them in random order.
func endpointsOf(list string, folder *tlsFolder, timeout time.Duration) (endpoints []*endpoint, _ error) {
	listed := strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	for _, address := range listed {
		host, port, err := net.SplitHostPort(address)
		number, badPort := strconv.ParseUint(port, 10, 16)
		if err != nil || badPort != nil || number == 0 || host == "" || strings.Contains(host, "/") {
			return nil, invalid("a gateway's address must be like host:7500 or [::1]:7500, not %q", address)
		}
		probe := max(timeout/time.Duration(len(listed)), 3*time.Second)
		endpoints = append(endpoints, &endpoint{address, host, folder, probe})
	}
	if len(endpoints) == 0 {
		return nil, invalid("a gateway's address is missing")
	}
	shuffle(endpoints)
	return endpoints, nil
}

func shuffle[T any](items []T) {
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}

// certificates identifies those that a new connection would use.
func (e *endpoint) certificates() *certificates {
	if e.tls == nil {
		return nil
	}
	return e.tls.config.Load()
}

// dial takes the endpoint's address, or one of its name's. It also returns the socket that is beneath any TLS.
func (e *endpoint) dial(ctx context.Context, address string) (conn net.Conn, socket *net.TCPConn, err error) {
	if conn, err = dialTCP(ctx, address); err != nil {
		return nil, nil, err
	}
	if socket = conn.(*net.TCPConn); e.tls != nil {
		conn, err = e.tls.secure(ctx, conn, e.host)
	}
	return conn, socket, err
}

// dialTCP takes a name's addresses in random order, so that clients spread over them, and waits long for none.
func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	name, port, _ := net.SplitHostPort(address)
	hosts, err := net.DefaultResolver.LookupHost(ctx, name)
	if err != nil {
		return nil, err
	}
	shuffle(hosts)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := net.Dialer{Control: tune}
	dialled, failed := make(chan net.Conn), make(chan error, len(hosts))
	for begun, failures := 0, 0; failures < len(hosts); {
		var stagger <-chan time.Time
		if begun < len(hosts) {
			go func(host string) {
				conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(host, port))
				if err != nil {
					failed <- err
					return
				}
				select {
				case dialled <- conn:
				case <-ctx.Done():
					_ = conn.Close()
					failed <- ctx.Err()
				}
			}(hosts[begun])
			begun, stagger = begun+1, time.After(dialStagger)
		}
		select {
		case conn := <-dialled:
			return conn, nil
		case err = <-failed:
			failures++
		case <-stagger:
		}
	}
	return nil, err
}

// diagnose finds out what keeps every connection from working, since gRPC may only say that the socket was closed.
// It returns nothing if the trouble may pass.
func (e *endpoint) diagnose() string {
	const preface, settingsFrame = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00", 4
	ctx, cancel := context.WithTimeout(context.Background(), e.probe)
	defer cancel()
	answer, size := make([]byte, 256), 0
	conn, _, err := e.dial(ctx, e.address)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		// A refusal can be read even if this fails.
		_, _ = conn.Write([]byte(preface))
		size, err = conn.Read(answer)
	}
	if refused, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "its certificate is not accepted: " + refused.Err.Error()
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return "it does not use TLS, but this client has TLS or LEASEHOLD_TLS set"
	}
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		return fmt.Sprintf("it refuses the certificate in %s: %v", e.tls.path, alert.Err)
	}
	switch {
	case size <= 3 || answer[3] == settingsFrame:
		return ""
	case bytes.Contains(answer, []byte("LSHD")):
		return "that is a node's port. " + notAGateway
	case bytes.HasPrefix(answer, []byte{0x15, 3}):
		return "it asks for TLS. Set TLS or LEASEHOLD_TLS to a client folder from `leasehold certs`"
	}
	return "it does not speak gRPC. " + notAGateway
}
