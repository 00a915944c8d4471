"""A gateway's address and the client's certificates, and what is wrong with them when no connection comes about."""

import asyncio
import contextlib
import os
import re
import ssl
from pathlib import Path

import grpc

from leasehold import errors

_HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
_NOT_A_GATEWAY = "Give the address of `leasehold gateway`, whose default port is 7500"


class Tls:
    """A folder that `leasehold certs` wrote."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.folder = Path(folder).expanduser()
        # gRPC would take files that it cannot use, and fail only later, without a reason.
        self.context = self._check()
        # Read once, so that a later connection cannot take up files that nobody has checked.
        self._files = [(self.folder / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem")]

    def credentials(self) -> grpc.ChannelCredentials:
        return grpc.ssl_channel_credentials(*(file.removeprefix(b"\xef\xbb\xbf") for file in self._files))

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

    async def diagnose(self, seconds: float) -> str | None:
        """What will keep every connection from working, if anything. gRPC only says that the socket was closed."""
        with contextlib.suppress(OSError):
            try:
                async with asyncio.timeout(seconds):
                    return await self._greet()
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

    async def _greet(self) -> str | None:
        reader, writer = await asyncio.open_connection(self._host, self._port, ssl=self.tls and self.tls.context)
        try:
            writer.write(_HTTP2_PREFACE)
            answer = await reader.read(64)
            if b"LSHD" in answer:
                return f"that is a node's port. {_NOT_A_GATEWAY}"
            if answer.startswith(b"\x15\x03"):
                return "it asks for TLS. Set `tls` or LEASEHOLD_TLS to a client folder from `leasehold certs`"
            if answer and answer[3:4] != b"\x04":
                return f"it does not speak gRPC. {_NOT_A_GATEWAY}"
            return None
        finally:
            writer.transport.abort()
