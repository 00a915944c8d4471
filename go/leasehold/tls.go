package leasehold

// Invariant: a certificate that revoked.pem has listed stays refused, whatever becomes of the file.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// tlsFolder is a client folder from `leasehold certs`.
type tlsFolder struct {
	path string
	// config is replaced whenever the files are.
	config atomic.Pointer[certificates]

	mu      sync.Mutex
	files   [3]string
	list    string
	revoked map[string]*revocations
	open    map[*securedConn][]*x509.Certificate
	failure string
}

type certificates struct {
	*tls.Config
	authorities string
}

// stillTrust says whether ca.pem has at most been added to since the earlier ones.
func (c *certificates) stillTrust(earlier *certificates) bool {
	return c == earlier || strings.Contains(c.authorities, earlier.authorities)
}

type identity struct{ issuer, serial string }

// identityOf leaves out the issuer of a serial number of eight bytes. That was drawn at random, so any list may have it.
func identityOf(issuer []byte, serial *big.Int) identity {
	if serial.BitLen() >= 56 {
		issuer = nil
	}
	return identity{string(issuer), serial.String()}
}

// revocations are one authority's. They have no signer if ca.pem lacked it.
type revocations struct {
	signer *x509.Certificate
	listed map[identity]bool
}

// has spares a certificate from another authority of the same name.
func (r *revocations) has(one *x509.Certificate) bool {
	id := identityOf(one.RawIssuer, one.SerialNumber)
	return r.listed[id] && (r.signer == nil || id.issuer == "" ||
		r.signer.CheckSignature(one.SignatureAlgorithm, one.RawTBSCertificate, one.Signature) == nil)
}

func (f *tlsFolder) isRevoked(chain []*x509.Certificate) bool {
	for _, revoked := range f.revoked {
		if slices.ContainsFunc(chain, revoked.has) {
			return true
		}
	}
	return false
}

func (f *tlsFolder) revocationsOf(list *x509.RevocationList) *revocations {
	key, fresh := "", &revocations{listed: map[identity]bool{}}
	for block, rest := pem.Decode([]byte(f.files[0])); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil && list.CheckSignatureFrom(authority) == nil {
			key, fresh.signer = string(authority.Raw), authority
		}
	}
	f.revoked[key] = cmp.Or(f.revoked[key], fresh)
	return f.revoked[key]
}

type securedConn struct {
	net.Conn
	folder *tlsFolder
}

func readTLSFolder(path string) (*tlsFolder, error) {
	// The process may change its directory.
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, invalid("cannot find the TLS folder: %v", err)
	}
	folder := &tlsFolder{path: path, revoked: map[string]*revocations{}, open: map[*securedConn][]*x509.Certificate{}}
	if err := folder.readCertificates(); err != nil {
		return nil, err
	}
	return folder, folder.readRevoked()
}

func (f *tlsFolder) follow(ctx context.Context) {
	for sleep(ctx, time.Second) == nil {
		f.refresh()
	}
}

// refresh takes up the files that are usable, and closes the connections to gateways that have been revoked.
func (f *tlsFolder) refresh() {
	f.mu.Lock()
	defer f.mu.Unlock()
	failure := ""
	if err := errors.Join(f.readCertificates(), f.readRevoked()); err != nil {
		if failure = err.Error(); failure != f.failure {
			slog.Warn("leasehold: keeping the earlier TLS files", "error", failure)
		}
	}
	f.failure = failure
	for conn, chain := range f.open {
		if f.isRevoked(chain) {
			_ = conn.Conn.Close()
		}
	}
}

func (f *tlsFolder) readCertificates() error {
	var files [3]string
	for index, name := range []string{"ca.pem", "cert.pem", "key.pem"} {
		text, err := f.read(name)
		if err != nil {
			return f.unusable(name, err)
		}
		files[index] = string(text)
	}
	if files == f.files && f.config.Load() != nil {
		return nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(files[0])) {
		return f.unusable("ca.pem", "it holds no certificate")
	}
	own, err := tls.X509KeyPair([]byte(files[1]), []byte(files[2]))
	if err != nil {
		return f.unusable("cert.pem and key.pem", err)
	}
	f.files = files
	f.config.Store(&certificates{authorities: files[0], Config: &tls.Config{
		RootCAs: roots, NextProtos: []string{"h2"},
		// Otherwise Go sends none if the gateway names other authorities, and the refusal would blame that.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil },
	}})
	return nil
}

func (f *tlsFolder) readRevoked() error {
	const name = "revoked.pem"
	if _, err := os.Lstat(filepath.Join(f.path, name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	text, err := f.read(name)
	if err != nil {
		return f.unusable(name, err)
	}
	if f.list != "" && string(text) == f.list {
		return nil
	}
	rest := text
	for range max(bytes.Count(text, []byte("-----BEGIN")), 1) {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return f.unusable(name, "it must hold whole revocation lists")
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return f.unusable(name, err)
		}
		revoked := f.revocationsOf(list)
		for _, entry := range list.RevokedCertificateEntries {
			revoked.listed[identityOf(list.RawIssuer, entry.SerialNumber)] = true
		}
	}
	f.list = string(text)
	return nil
}

func (f *tlsFolder) read(name string) ([]byte, error) {
	text, err := os.ReadFile(filepath.Join(f.path, name))
	return bytes.TrimPrefix(text, []byte("\ufeff")), err
}

func (f *tlsFolder) unusable(files string, why any) error {
	return invalid("cannot use %s in %s for TLS: %v", files, f.path, why)
}

// secure shakes hands on a connection, which from then on is closed if its gateway is revoked.
func (f *tlsFolder) secure(ctx context.Context, plain net.Conn, host string) (net.Conn, error) {
	raw, config := &securedConn{plain, f}, f.config.Load().Clone()
	config.ServerName = host
	config.VerifyConnection = func(state tls.ConnectionState) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.isRevoked(state.PeerCertificates) {
			return &tls.CertificateVerificationError{Err: errors.New("it has been revoked")}
		}
		f.open[raw] = state.PeerCertificates
		return nil
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

func (c *securedConn) Close() error {
	c.folder.mu.Lock()
	delete(c.folder.open, c)
	c.folder.mu.Unlock()
	return c.Conn.Close()
}
