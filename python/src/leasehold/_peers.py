"""The certificates at the far end of this process's open calls, from gRPC's diagnostics, which it calls channelz.

Invariant: a call that cannot be traced to a certificate counts as being at a revoked one. So do all, if gRPC should
stop giving these facts: they are no stable part of its interface.
"""

import asyncio
import base64
import contextlib
import importlib
import json
import ssl
import time
from typing import Any

from leasehold._tls import Tls

_FAILURES = ImportError, AttributeError, LookupError, TypeError, ValueError
_FEWEST_LOOKS, _PAUSE_SECONDS, _PATIENCE_SECONDS = 5, 0.02, 0.5
"""gRPC's counts disagree for a moment while a call begins or ends. In a busy process each pause is far longer."""


async def are_trusted(target: str, tls: Tls) -> bool:
    """Whether no call that is open to this address is at a revoked certificate."""
    with contextlib.suppress(*_FAILURES):
        if not (doubted := _channels_to(target)):
            return False
        looks, deadline = 0, time.monotonic() + _PATIENCE_SECONDS
        while (looks := looks + 1) <= _FEWEST_LOOKS or time.monotonic() < deadline:
            if not (doubted := [channel for channel in doubted if not _is_trusted(channel, tls)]):
                return True
            await asyncio.sleep(_PAUSE_SECONDS)
            names = [channel["ref"] for channel in doubted]
            doubted = [channel for channel in _channels_to(target) if channel["ref"] in names]
    return False


def certificates(target: str) -> set[bytes]:
    """Those that it can find, of the connections to this address."""
    found = set[bytes]()
    with contextlib.suppress(*_FAILURES):
        for listed in (one for channel in _channels_to(target) for one in channel.get("subchannelRef", ())):
            with contextlib.suppress(*_FAILURES):
                found |= _shown(_look_up("subchannel", listed["subchannelId"])["subchannel"])
    return found


def _shown(subchannel: Any) -> frozenset[bytes]:
    return frozenset(_certificate(one["socketId"]) for one in subchannel.get("socketRef", ()))


def _channels_to(target: str) -> list[Any]:
    channels = (page := _look_up("top_channels", 0))["channel"]
    while not page.get("end"):
        page = _look_up("top_channels", int(channels[-1]["ref"]["channelId"]) + 1)
        channels += page["channel"]
    return [channel for channel in channels if channel["data"].get("target") == target]


def _is_trusted(channel: Any, tls: Tls) -> bool:
    """A channel no longer lists a connection whose gateway is stopping, so its calls are counted."""
    untraced = _open_calls(channel)
    for listed in channel.get("subchannelRef", ()):
        # It may have been closed since.
        with contextlib.suppress(ValueError):
            subchannel = _look_up("subchannel", listed["subchannelId"])["subchannel"]
            if (shown := _shown(subchannel)) and tls.accepts(shown):
                untraced -= _open_calls(subchannel)
    return untraced == 0


def _open_calls(of: Any) -> int:
    started, succeeded, failed = (int(of["data"].get(f"calls{how}", 0)) for how in ("Started", "Succeeded", "Failed"))
    return started - succeeded - failed


def _certificate(socket: str) -> bytes:
    pem = base64.b64decode(_look_up("socket", socket)["socket"]["security"]["tls"]["remoteCertificate"])
    return ssl.PEM_cert_to_DER_cert(pem.decode())


def _look_up(kind: str, number: int | str) -> Any:
    core = importlib.import_module("grpc._cython.cygrpc")
    return json.loads(getattr(core, f"channelz_get_{kind}")(int(number)))
