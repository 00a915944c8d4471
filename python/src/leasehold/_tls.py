"""The client's certificates, and the gateways that it must not trust.

Invariant: a certificate that `revoked.pem` has listed stays refused, whatever becomes of the file.

Invariant: files that cannot be used never replace those that can.
"""

import contextlib
import logging
import os
import ssl
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import grpc

from leasehold import errors
from leasehold._revoked import Revoked, is_issued_by

Trusted = frozenset[bytes] | None
"""The gateways' certificates that a gRPC channel takes, or else all that the authority has signed."""

_NO_CHECK_TIME = 0x200000
"""OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which `ssl` has no name."""


class Files(NamedTuple):
    authorities: bytes
    key: bytes
    chain: bytes


class Tls:
    """A folder that `leasehold certs` wrote."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.folder = Path(folder).expanduser()
        # The process may change its directory.
        self._path = self.folder.absolute()
        self.files = Files(b"", b"", b"")
        """Those that have passed the check. gRPC would take any, and fail only later, without a reason."""
        self._list: bytes | None = None
        self._revoked = Revoked()
        self._chains: dict[bytes, set[bytes]] = {}
        """For each certificate that has been shown: itself, and the intermediate authorities last shown above it."""
        self._intermediates: set[bytes] = set()
        self._failure = self._read_certificates(is_first=True) or self._read_list()
        if self._failure:
            raise errors.Invalid(self._failure)

    def refresh(self) -> None:
        """Takes up the files that are usable."""
        failures = filter(None, (self._read_certificates(), self._read_list()))
        earlier, self._failure = self._failure, "; ".join(failures) or None
        if self._failure and self._failure != earlier:
            logging.getLogger("leasehold").warning("keeping the earlier TLS files: %s", self._failure)

    def still_trusts(self, authorities: bytes) -> bool:
        """Whether `ca.pem` has at most been added to since it held these."""
        return authorities in self.files.authorities

    def accepts(self, trusted: Trusted) -> bool:
        """Whether none of these is revoked, nor an intermediate authority above it."""
        if not self._revoked:
            return True
        return trusted is not None and all(map(self._accepts, trusted))

    def note_chain(self, chain: list[bytes]) -> None:
        """Takes one that has been verified, without its authority."""
        for place, certificate in enumerate(chain):
            self._chains[certificate] = set(chain[place:])
        self._intermediates.update(chain[1:])

    def can_judge(self, certificate: bytes) -> bool:
        """Not if it is from an intermediate authority that no gateway has shown yet."""
        if certificate not in self._chains:
            if is_issued_by(certificate, self.files.authorities):
                self._chains[certificate] = {certificate}
            for issuer in self._intermediates:
                if is_issued_by(certificate, ssl.DER_cert_to_PEM_cert(issuer).encode()):
                    self._chains.setdefault(certificate, {certificate}).update(self._chains[issuer])
        return certificate in self._chains or self._revoked.has(certificate)

    def _accepts(self, certificate: bytes) -> bool:
        return self.can_judge(certificate) and not any(
            map(self._revoked.has, self._chains.get(certificate, [certificate]))
        )

    def credentials(self, trusted: Trusted) -> grpc.ChannelCredentials:
        roots, key, chain = (file.removeprefix(b"\xef\xbb\xbf") for file in self.files)
        if trusted is not None:
            if not trusted:
                # gRPC would trust the system's authorities.
                raise errors.Unavailable("no gateway's certificate has been checked")
            roots = "".join(map(ssl.DER_cert_to_PEM_cert, trusted)).encode()
        return grpc.ssl_channel_credentials(roots, key, chain)

    def _read_list(self) -> str | None:
        """Says what is wrong with it, if anything."""
        try:
            if os.path.lexists(path := self._path / "revoked.pem") and (pem := path.read_bytes()) != self._list:
                self._revoked.add(pem, self.files.authorities)
                self._list = pem
        except (OSError, ValueError) as error:
            return f"cannot use revoked.pem in {self.folder} for TLS: {error}"
        return None

    def _read_certificates(self, is_first: bool = False) -> str | None:
        """Says what is wrong with them, if anything."""
        try:
            while (files := self._read_files()) != self.files or is_first:
                context, fetching = self._check(), self._check()
                # That reads them again, and a renewal may come in between.
                if files == self._read_files():
                    # It asks only for the authority's signature. gRPC judges the name and the dates when it connects.
                    fetching.check_hostname = False
                    fetching.verify_flags |= _NO_CHECK_TIME
                    self.files, self.context, self.fetching = files, context, fetching
                    break
        except errors.Invalid as error:
            return str(error)
        return None

    def _read_files(self) -> Files:
        def read(name: str) -> bytes:
            with self._using(name):
                return (self._path / name).read_bytes()

        return Files(*map(read, ("ca.pem", "key.pem", "cert.pem")))

    def _check(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.set_alpn_protocols(["h2"])
        # The authority may be an intermediate one.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        with self._using("ca.pem"):
            context.load_verify_locations(self._path / "ca.pem")
        with self._using("cert.pem and key.pem"):
            context.load_cert_chain(self._path / "cert.pem", self._path / "key.pem", password="")
        return context

    @contextlib.contextmanager
    def _using(self, files: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise errors.Invalid(f"cannot use {files} in {self.folder} for TLS: {error}") from None
