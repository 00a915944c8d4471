"""The connection to one gateway.

Invariant: a second after `revoked.pem` lists a certificate, no call begins on a gRPC channel that would take it, and
those that are open end. Transactions and questions from before the first list go on if their own gateway is sound,
and meanwhile if its intermediate authority must first be fetched.
"""

import asyncio
import contextlib
import copy
import weakref
from typing import Any, TypeAlias

import grpc
from google.protobuf.message import Message

from leasehold import _peers, _process, errors
from leasehold._endpoint import Endpoint
from leasehold._session import Session
from leasehold._stream import now
from leasehold._tls import Files, Tls, Trusted
from leasehold._wire import Answer, Call, State, Wire
from leasehold.v1 import gateway_pb2 as pb

WatchCall: TypeAlias = Call[pb.Commits]

_OPTIONS: list[tuple[str, int | str]] = [
    # A gateway that comes back is used again within a second, not gRPC's two minutes, even at a new IP address.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    # Or a new channel would share the connection of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
    # Clients spread over the addresses of a name.
    ("grpc.service_config", '{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}'),
    # Neither http_proxy and its like, nor a DNS record, has a say in where calls go or whether they are repeated.
    ("grpc.enable_http_proxy", 0),
    ("grpc.service_config_disable_resolution", 1),
]
_DIAGNOSIS_SECONDS = 20.0
"""As long as gRPC gives a dial. A call waits only for its gateway's share of the timeout."""
_REVIEW_SECONDS, _CHAIN_SECONDS = 1.0, 5.0
_CROWD, _MOST_STREAMS = 64, 96
"""Proxies allow 100 streams on a connection, and gRPC makes any more wait."""
_DIALS = (1, 4, 16)
"""A load balancer may show one gateway's certificate, and then send gRPC to another. So each try dials more often."""


class Channel:
    """Connects at its first call. Await `check` before each."""

    def __init__(self, endpoint: Endpoint, is_detour: bool = False) -> None:
        self.endpoint, self._is_detour = endpoint, is_detour
        # Without the scheme, a host called `unix` would be taken for one.
        self._target = f"dns:///{endpoint.address}"
        self.silent = False
        """A call has timed out on it. After a cut, TCP may wait as long again before it resends."""
        self.asked_at: float | None = None
        """When the first stream was opened since the gateway was last heard."""
        self.heard_at = 0.0
        self.has_awaited_renewal = False
        self.lacks_successor = False
        """None could be dialled, so it takes streams past its limit."""
        self._wire: Wire | None = None
        self.session = Session(self)
        self._questions: set[asyncio.Future[None]] = set()
        self._diagnosis: asyncio.Task[str | None] | None = None
        self._diagnosed_at = 0.0
        self._checking: asyncio.Task[errors.Unavailable | None] | None = None
        self._retired: dict[asyncio.Task[None], Wire] = {}
        self._trusted: Trusted = None
        self._files: Files | None = None
        self._calls = weakref.WeakKeyDictionary[Call[Any], Trusted]()
        self._is_reviewed = False
        self._finite = weakref.WeakSet[Call[Any]]()
        """The calls that end by themselves. Watches and keep-alives do not, but lose nothing by being opened again."""
        self._clearing: asyncio.Task[None] | None = None

    @property
    def is_connected(self) -> bool:
        return self._wire is not None and self._wire.state is State.READY

    @property
    def is_crowded(self) -> bool:
        return self._wire is not None and len(self._wire.streams) >= _CROWD

    @property
    def is_full(self) -> bool:
        return self._wire is not None and len(self._wire.streams) >= _MOST_STREAMS and not self.lacks_successor

    @property
    def is_outdated(self) -> bool:
        """The TLS files have changed since it was made. gRPC's channel keeps the old ones, even when it dials again."""
        return self._wire is not None and (tls := self.endpoint.tls) is not None and self._files is not tls.files

    @property
    def has_lost_authority(self) -> bool:
        return bool((tls := self.endpoint.tls) and self._files and not tls.still_trusts(self._files.authorities))

    def must_check(self) -> bool:
        if not (tls := self.endpoint.tls):
            return False
        if self.is_connected:
            return self._trusted is None and not tls.accepts(None)
        tls.refresh()
        return not tls.accepts(None)

    async def check(self, seconds: float) -> None:
        """If any certificate is revoked, waits for a connection to a gateway whose own is not."""
        if not self.must_check():
            return
        if self._checking is None or self._checking.done():
            self._checking = asyncio.create_task(self._connect_checked())
        checking, self.asked_at = self._checking, self.asked_at or now()
        await asyncio.wait([checking], timeout=seconds)
        if not checking.done():
            self.silent = True
            raise errors.Unavailable(f"gateway {self.endpoint.address} has fallen silent")
        self.asked_at = None
        if not checking.cancelled() and (error := checking.result()):
            raise copy.copy(error)
        if self._wire is None:
            raise self.closed()

    async def _connect_checked(self) -> errors.Unavailable | None:
        # A detour has no time for a probe, and its gateway's certificate has usually passed already.
        for dials in (0, *_DIALS) if self._is_detour and self.endpoint.checked(only_latest=False) else _DIALS:
            if dials and (error := await self.endpoint.check_certificates(dials)):
                return error
            # gRPC's channel keeps the certificates that it was made with.
            self._retire()
            # A channel ends with any certificate that it trusts. A detour is brief, and has no time for a second try.
            if await self._connect(only_latest=dials == 1 and not self._is_detour).dial(gives_up=True):
                break
        return None

    def end_backoff(self) -> None:
        """After a failed dial, gRPC fails calls with that error until it dials again by itself."""
        if self._wire and self._wire.state is State.TRANSIENT_FAILURE:
            self._retire()

    def _retire(self) -> None:
        """The calls that are open go on, as they do at a gateway that is stopping."""

        async def close(wire: Wire, ends: list[asyncio.Future[Any]]) -> None:
            if ends:
                await asyncio.wait(ends)
            await wire.close()

        self.session.seal()
        wire, self._wire = self._wire, None
        if wire is not None:
            self._retired[task := asyncio.create_task(close(wire, self._ends()))] = wire
            task.add_done_callback(self._retired.pop)

    def _ends(self) -> list[asyncio.Future[Any]]:
        return [*(self.session.tasks - {self.session.watching}), *self._questions]

    def hear(self) -> float:
        self.heard_at, self.asked_at = now(), None
        return self.heard_at

    def closed(self) -> errors.Unavailable:
        return errors.Unavailable(f"the stream to gateway {self.endpoint.address} was closed")

    def unanswered_for(self) -> float:
        return now() - self.asked_at if self.asked_at else 0.0

    def converse(self, name: str, kind: type[Answer], headers: dict[str, str] | None = None) -> Call[Answer]:
        return self._track(Call(self._connect(), name, kind, headers=headers), is_finite=kind is not pb.GroupPing)

    def watch(self, request: pb.Subscription) -> WatchCall:
        return self._track(Call(self._connect(), "Subscribe", pb.Commits, request), is_finite=False)

    async def ask(self, name: str, request: Message, kind: type[Answer], seconds: float) -> Answer:
        deadline, answers = now() + seconds, list[Answer]()
        await self.check(seconds)
        call = self._track(Call(self._connect(), name, kind, request, deadline - now()), is_finite=True)
        call.listen(answers.append)
        self._questions.add(asked := asyncio.get_running_loop().create_future())
        # That answer may wait behind its watch's commits, so it proves no silence.
        is_prompt = kind is not pb.Advanced
        may_detour = is_prompt and not self._is_detour
        again = self.session.ask_again(name, request, kind, deadline, call) if may_detour else None
        try:
            await call.ended()
            if answers:
                return answers[0]
            if call.error:
                self.silent |= is_prompt and call.error.code() is grpc.StatusCode.DEADLINE_EXCEEDED
                raise await self.explain(call.error, deadline - now())
            if again and again.done() and not again.cancelled() and (answer := again.result()) is not None:
                self.silent = True
                return answer
            raise self.closed()
        finally:
            if again:
                again.cancel()
            self._questions.discard(asked)
            asked.cancel()

    async def connect(self, seconds: float) -> None:
        async with asyncio.timeout(seconds):
            await self.check(seconds)
            if not await self._connect().dial(gives_up=False):
                raise self.closed()

    async def explain(self, status: grpc.aio.AioRpcError, seconds: float) -> errors.Error:
        """The error for a call that failed. Takes up to `seconds` to find out why there is no connection."""
        where, details = f"gateway {self.endpoint.address}", status.details() or status.code().name
        match status.code():
            case grpc.StatusCode.INVALID_ARGUMENT | grpc.StatusCode.OUT_OF_RANGE:
                return errors.Invalid(f"{where}: {details}")
            case grpc.StatusCode.RESOURCE_EXHAUSTED:
                return errors.Overloaded(f"{where}: {details}")
            case grpc.StatusCode.PERMISSION_DENIED:
                return errors.Forbidden(f"{where}: {details}")
            case grpc.StatusCode.FAILED_PRECONDITION:
                return errors.Incompatible(f"{where}: {details}")
            case grpc.StatusCode.UNIMPLEMENTED:
                why = "that gRPC server is not a Leasehold gateway, or is too old: upgrade the gateways first"
                return errors.Unavailable(f"{where}: {why}", transient=False)
            case grpc.StatusCode.UNAVAILABLE if seconds > 0 and (cause := await self._diagnose(seconds)):
                return errors.Unavailable(f"{where}: {cause}", transient=False)
        return errors.Unavailable(f"{where}: {details}")

    async def close_when_idle(self) -> None:
        """Waits for the calls that are open, but not for watches that hear nothing. No more may be started."""
        await asyncio.gather(*self._ends(), return_exceptions=True)
        while self._wire and self._wire.streams and not self.silent:  # noqa: ASYNC110
            await asyncio.sleep(_REVIEW_SECONDS)
        await self.close()

    async def close(self) -> None:
        wires = self._wires()
        tasks = [task for task in (self._checking, self._clearing, *self._retired, *self.session.tasks) if task]
        self._wire = self._checking = None
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, *(wire.close() for wire in wires), return_exceptions=True)

    async def close_after_its_loop(self) -> None:
        """Its tasks will never run again."""
        await asyncio.gather(*(wire.close() for wire in self._wires()))

    def _wires(self) -> list[Wire]:
        return [one for one in (self._wire, *self._retired.values()) if one is not None]

    def _connect(self, only_latest: bool = False) -> Wire:
        if self._wire is None:
            credentials = None
            if tls := self.endpoint.tls:
                self._trusted = None if tls.accepts(None) else self.endpoint.checked(only_latest)
                credentials, self._files = tls.credentials(self._trusted), tls.files
                self._review_later(tls)
            self._wire = Wire(self._target, credentials, _OPTIONS)
        return self._wire

    def _track(self, call: Call[Answer], is_finite: bool) -> Call[Answer]:
        if is_finite:
            self._finite.add(call)
        self._calls[call] = self._trusted
        return call

    def _review_later(self, tls: Tls) -> None:
        if not self._is_reviewed:
            # The timer must not keep a client that has been dropped.
            self._is_reviewed, review = True, weakref.WeakMethod(self._review)
            asyncio.get_running_loop().call_later(_REVIEW_SECONDS, lambda: (alive := review()) and alive(tls))

    def _review(self, tls: Tls) -> None:
        self._is_reviewed = False
        if _process.is_forked() or (self._wire is None and all(call.done() for call in self._calls)):
            return
        self._review_later(tls)
        tls.refresh()
        for call, trusted in list(self._calls.items()):
            if tls.accepts(trusted) or call.done():
                continue
            if trusted is None and call in self._finite:
                self._clearing = self._clearing or asyncio.create_task(self._clear(tls))
            else:
                call.cancel()
        # A check that is under way still needs the channel.
        if not tls.accepts(self._trusted) and (self._checking is None or self._checking.done()):
            self._retire()

    async def _clear(self, tls: Tls) -> None:
        """Judges the calls that began while gRPC took any certificate of the authority's."""
        if not all(map(tls.can_judge, _peers.certificates(self._target))):
            # gRPC does not show their intermediate authorities.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.endpoint.check_certificates(_DIALS[1]), _CHAIN_SECONDS)
        if not await _peers.are_trusted(self._target, tls):
            for call, trusted in list(self._calls.items()):
                if trusted is None:
                    call.cancel()

    async def _diagnose(self, seconds: float) -> str | None:
        """Calls that fail within a second share one diagnosis."""
        if self._diagnosis is None or now() > self._diagnosed_at + 1:
            self._diagnosis = asyncio.create_task(self.endpoint.diagnose(_DIAGNOSIS_SECONDS))
            self._diagnosed_at = now()
        done, _ = await asyncio.wait([self._diagnosis], timeout=min(seconds, _DIAGNOSIS_SECONDS))
        return done.pop().result() if done else None
