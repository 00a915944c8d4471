"""A gateway's address and certificates, and what is wrong when no connection comes about.

gRPC takes no revocation list, and lets nobody judge its peer's certificate. So once any is revoked, those are
fetched on other connections, and gRPC is told to trust only them.
"""

import _thread
import asyncio
import concurrent.futures
import contextlib
import re
import socket
import ssl

from leasehold import errors
from leasehold._stream import now
from leasehold._tls import Tls

_HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
_NOT_A_GATEWAY = "Give the address of `leasehold gateway`, whose default port is 7500"
_STRAGGLER_SECONDS = 0.25
_REDIAL_SECONDS = 2.0


class Endpoint:
    def __init__(self, address: str, tls: Tls | None) -> None:
        parts = re.fullmatch(r"(?:\[([^\]]+)\]|([^\s:/\[\]]+)):([0-9]{1,5})", address)
        if not parts or not 0 < int(parts[3]) < 2**16:
            raise errors.Invalid(f"{address!r} is not a gateway's address, such as host:7500 or [::1]:7500")
        self.address, self.tls = address, tls
        self._host, self._port = parts[1] or parts[2], int(parts[3])
        self._checked: set[bytes] = set()
        """Gateways behind one address may differ, and their certificates may be renewed."""
        self._latest: set[bytes] = set()
        self._authorities = b""
        """Under which those have passed."""

    def checked(self, only_latest: bool) -> frozenset[bytes]:
        """The certificates that have passed, and have not been revoked since, nor their authority dropped."""
        if not self.tls or not self.tls.still_trusts(self._authorities):
            return frozenset()
        passed = self._latest if only_latest else self._checked
        return frozenset(one for one in passed if self.tls.accepts(frozenset([one])))

    async def check_certificates(self, dials: int) -> errors.Unavailable | None:
        """Dials each of its IP addresses so many times, and trusts those that pass. Gives an error if none does."""
        try:
            hosts = await _resolve(self._host)
        except (OSError, UnicodeError) as error:
            return errors.Unavailable(f"gateway {self.address}: {error}")
        passed: set[bytes] = set()
        authorities = self.tls.files.authorities if self.tls else b""
        causes = await self._probe([*hosts], dials, passed)
        if self.tls and not self.tls.still_trusts(self._authorities):
            self._checked, self._latest = set(), set()
        self._checked, self._authorities = self._checked | passed, authorities
        if passed:
            self._latest = passed
            return None
        cause = next(filter(None, causes), "it cannot be reached")
        return errors.Unavailable(f"gateway {self.address}: {cause}", transient=not all(causes))

    async def _probe(self, hosts: list[str], dials: int, passed: set[bytes]) -> list[str | None]:
        """Says why each dial failed, unless one passes.

        The first dials stay open, for a link that is far. New ones go beside them, since TCP is slow to end a cut.
        """
        context = self.tls.fetching if self.tls else None

        def dial(times: int) -> list[asyncio.Task[str | None]]:
            return [asyncio.create_task(self._examine(host, context, passed)) for host in hosts * times]

        first = latest = dial(dials)
        # A later try waits for the far ones, since gRPC may have refused all that the near ones show.
        enough_at = (dialled_at := now()) + (_REDIAL_SECONDS if dials > 1 else 0)
        try:
            while True:
                await asyncio.wait(latest, timeout=_STRAGGLER_SECONDS)
                if passed and now() >= enough_at:
                    return []
                if all(probe.done() and probe.result() for probe in first):
                    return [probe.result() for probe in first]
                if all(probe.done() for probe in latest):
                    return [probe.result() for probe in latest]
                if now() > dialled_at + _REDIAL_SECONDS:
                    for probe in set(latest) - set(first):
                        probe.cancel()
                    latest, dialled_at = dial(1), now()
        finally:
            for probe in first + latest:
                probe.cancel()

    async def diagnose(self, seconds: float) -> str | None:
        """What will keep every connection from working, if anything. gRPC only says that the socket was closed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                return await self._examine(self._host, self.tls.context if self.tls else None, set())
        return None

    async def _examine(self, host: str, context: ssl.SSLContext | None, passed: set[bytes]) -> str | None:
        with contextlib.suppress(OSError):
            try:
                return await self._greet(host, context, passed)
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

    async def _greet(self, host: str, context: ssl.SSLContext | None, passed: set[bytes]) -> str | None:
        """Adds the certificate to `passed` if it is a gateway's that may be trusted."""
        name = self._host.removesuffix(".") if context else None
        reader, writer = await asyncio.open_connection(host, self._port, ssl=context, server_hostname=name)
        try:
            certificate = None
            if self.tls:
                if (session := writer.get_extra_info("ssl_object")) is None:
                    return None
                self.tls.refresh()
                # `ssl` refuses to tell once the connection has failed. The read then raises why.
                with contextlib.suppress(ValueError):
                    if certificate := session.getpeercert(binary_form=True):
                        # It is public only from Python 3.13 on.
                        chain = session._sslobj.get_verified_chain()
                        above = (ssl.PEM_cert_to_DER_cert(it.public_bytes()) for it in chain[1:-1])
                        self.tls.note_chain([certificate, *above])
                if certificate and not self.tls.accepts(frozenset([certificate])):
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
