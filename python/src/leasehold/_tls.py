"""The client's certificates, and the gateways that it must not trust.

Invariant: a certificate that `revoked.pem` has listed stays refused, whatever becomes of the file.
"""

import logging
import os
import ssl
from collections.abc import Hashable
from pathlib import Path

import grpc

from leasehold import errors
from leasehold._revoked import identity, listed_in

Trusted = frozenset[bytes] | None
"""The gateways' certificates that a gRPC channel takes, or else all that the authority has signed."""

_NO_CHECK_TIME = 0x200000
"""OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which `ssl` has no name."""


class Tls:
    """A folder that `leasehold certs` wrote."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.folder = Path(folder).expanduser()
        # gRPC would take files that it cannot use, and fail only later, without a reason.
        self.context = self._check()
        self.fetching = self._check()
        """It asks only for the authority's signature. gRPC judges the name and the dates when it connects."""
        self.fetching.check_hostname = False
        self.fetching.verify_flags |= _NO_CHECK_TIME
        # Read once, so that a later connection cannot take up files that nobody has checked.
        self._files = [(self.folder / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem")]
        # The process may change its directory.
        self._list_path = self.folder.absolute() / "revoked.pem"
        self._list: bytes | None = None
        self._revoked: set[Hashable] = set()
        self._failure = self._read_list()
        if self._failure:
            raise errors.Invalid(self._failure)

    def refresh(self) -> None:
        earlier, self._failure = self._failure, self._read_list()
        if self._failure and self._failure != earlier:
            logging.getLogger("leasehold").warning("%s. Only the earlier revocations hold", self._failure)

    def accepts(self, trusted: Trusted) -> bool:
        """Whether none of these is revoked."""
        if not self._revoked:
            return True
        return trusted is not None and self._revoked.isdisjoint(map(identity, trusted))

    def credentials(self, trusted: Trusted) -> grpc.ChannelCredentials:
        roots, key, chain = (file.removeprefix(b"\xef\xbb\xbf") for file in self._files)
        if trusted is not None:
            if not trusted:
                # gRPC would trust the system's authorities.
                raise errors.Unavailable("no gateway's certificate has been checked")
            roots = "".join(map(ssl.DER_cert_to_PEM_cert, trusted)).encode()
        return grpc.ssl_channel_credentials(roots, key, chain)

    def _read_list(self) -> str | None:
        """Says what is wrong with it, if anything."""
        try:
            if os.path.lexists(self._list_path) and (pem := self._list_path.read_bytes()) != self._list:
                self._list, self._revoked = pem, self._revoked | listed_in(pem)
        except (OSError, ValueError) as error:
            return f"cannot use revoked.pem in {self.folder} for TLS: {error}"
        return None

    def _check(self) -> ssl.SSLContext:
        context, files = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), "ca.pem"
        context.set_alpn_protocols(["h2"])
        try:
            context.load_verify_locations(self.folder / "ca.pem")
            files = "cert.pem and key.pem"
            context.load_cert_chain(self.folder / "cert.pem", self.folder / "key.pem", password="")
        except OSError as error:
            raise errors.Invalid(f"cannot use {files} in {self.folder} for TLS: {error}") from None
        return context
