"""A gateway's address and the client's certificates, and what is wrong with them when no connection comes about.

Invariant: with a `revoked.pem`, gRPC trusts only gateways' own certificates that have been checked against it.

gRPC takes no such list, and does not show its peer's certificate. So those are fetched on other connections.
"""

import _thread
import asyncio
import concurrent.futures
import contextlib
import os
import re
import socket
import ssl
from collections.abc import Container
from pathlib import Path

import grpc

from leasehold import errors

_HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
_NOT_A_GATEWAY = "Give the address of `leasehold gateway`, whose default port is 7500"
_STRAGGLER_SECONDS = 0.25


class Tls:
    """A folder that `leasehold certs` wrote."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.folder = Path(folder).expanduser()
        # gRPC would take files that it cannot use, and fail only later, without a reason.
        self.context = self._check()
        # Read once, so that a later connection cannot take up files that nobody has checked.
        self._files = [(self.folder / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem")]
        self.revoked = self._read_revoked()

    def credentials(self, checked: set[bytes]) -> grpc.ChannelCredentials:
        roots, key, chain = (file.removeprefix(b"\xef\xbb\xbf") for file in self._files)
        if self.revoked is not None:
            if not checked:
                # gRPC would trust the system's authorities.
                raise errors.Unavailable("no gateway's certificate has been checked")
            roots = "".join(map(ssl.DER_cert_to_PEM_cert, checked)).encode()
        return grpc.ssl_channel_credentials(roots, key, chain)

    def _read_revoked(self) -> Container[bytes] | None:
        if not os.path.lexists(path := self.folder / "revoked.pem"):
            return None
        # It is slow to load, and few clients need it.
        from leasehold._revoked import Revoked

        try:
            return Revoked(path.read_bytes())
        except (OSError, ValueError) as error:
            raise errors.Invalid(f"cannot use revoked.pem in {self.folder} for TLS: {error}") from None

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


class Endpoint:
    def __init__(self, address: str, tls: Tls | None) -> None:
        parts = re.fullmatch(r"(?:\[([^\]]+)\]|([^\s:/\[\]]+)):([0-9]{1,5})", address)
        if not parts or not 0 < int(parts[3]) < 2**16:
            raise errors.Invalid(f"{address!r} is not a gateway's address, such as host:7500 or [::1]:7500")
        self.address, self.tls = address, tls
        self._host, self._port = parts[1] or parts[2], int(parts[3])
        self.must_check = tls is not None and tls.revoked is not None
        self._checked: set[bytes] = set()
        """Gateways behind one address may differ, and their certificates may be renewed."""

    def credentials(self) -> grpc.ChannelCredentials | None:
        return self.tls.credentials(self._checked) if self.tls else None

    async def check_certificates(self, dials: int) -> errors.Unavailable | None:
        """Dials each of its IP addresses so many times, and trusts those that pass. Gives an error if none does."""
        try:
            hosts = await _resolve(self._host)
        except (OSError, UnicodeError) as error:
            return errors.Unavailable(f"gateway {self.address}: {error}")
        passed: set[bytes] = set()
        probes = [asyncio.create_task(self._examine(host, passed)) for host in [*hosts] * dials]
        try:
            while not passed and not all(probe.done() for probe in probes):
                await asyncio.wait(probes, timeout=_STRAGGLER_SECONDS)
        finally:
            for probe in probes:
                probe.cancel()
        self._checked |= passed
        if passed:
            return None
        causes = [probe.result() for probe in probes]
        cause = next(filter(None, causes), "it cannot be reached")
        return errors.Unavailable(f"gateway {self.address}: {cause}", transient=not all(causes))

    async def diagnose(self, seconds: float) -> str | None:
        """What will keep every connection from working, if anything. gRPC only says that the socket was closed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                return await self._examine(self._host, set())
        return None

    async def _examine(self, host: str, passed: set[bytes]) -> str | None:
        with contextlib.suppress(OSError):
            try:
                return await self._greet(host, passed)
            except ssl.SSLCertVerificationError as error:
                return f"its certificate is not accepted: {error.verify_message}"
            except ssl.SSLError as error:
                reason = error.reason or ""
                if "_ALERT_" in reason and self.tls:
                    cause = reason.partition("_ALERT_")[2].replace("_", " ").lower()
                    return f"it refuses the certificate in {self.tls.folder}: {cause}"
                if reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
                    return "it does not use TLS, but this client has `tls` or LEASEHOLD_TLS set"
        return None

    async def _greet(self, host: str, passed: set[bytes]) -> str | None:
        """Adds the certificate to `passed` if it is a gateway's that may be trusted."""
        context, name = (self.tls.context, self._host) if self.tls else (None, None)
        reader, writer = await asyncio.open_connection(host, self._port, ssl=context, server_hostname=name)
        try:
            certificate = None
            if self.tls and self.tls.revoked is not None:
                if (session := writer.get_extra_info("ssl_object")) is None:
                    return None
                if (certificate := session.getpeercert(binary_form=True)) in self.tls.revoked:
                    return "its certificate has been revoked"
            writer.write(_HTTP2_PREFACE)
            answer = await reader.read(64)
            if b"LSHD" in answer:
                return f"that is a node's port. {_NOT_A_GATEWAY}"
            if answer.startswith(b"\x15\x03"):
                return "it asks for TLS. Set `tls` or LEASEHOLD_TLS to a client folder from `leasehold certs`"
            if answer and answer[3:4] != b"\x04":
                return f"it does not speak gRPC. {_NOT_A_GATEWAY}"
            if answer and certificate:
                passed.add(certificate)
            return None
        finally:
            writer.transport.abort()


async def _resolve(host: str) -> set[str]:
    """Not with the loop's own `getaddrinfo`, whose threads refuse work from `atexit`."""
    result = concurrent.futures.Future[set[str]]()
    result.set_running_or_notify_cancel()

    def look_up() -> None:
        try:
            result.set_result({str(found[4][0]) for found in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)})
        except Exception as error:
            result.set_exception(error)

    _thread.start_new_thread(look_up, ())
    return await asyncio.wrap_future(result)
