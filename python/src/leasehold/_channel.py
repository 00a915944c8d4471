"""The connection to one gateway."""

import asyncio
import copy
import itertools
import secrets
from collections.abc import AsyncIterator
from typing import Any, TypeAlias, TypeVar

import grpc
from google.protobuf.message import Message

from leasehold import _process, errors
from leasehold._detour import Detours
from leasehold._endpoint import Endpoint
from leasehold._stream import DIAGNOSIS_SECONDS, Stream, _Outbox, keep_alive, now
from leasehold.v1 import gateway_pb2 as pb

_Transact: TypeAlias = "grpc.aio.StreamStreamMultiCallable[pb.Request, pb.Response]"
_Call: TypeAlias = "grpc.aio.StreamStreamCall[pb.Request, pb.Response]"
_Watch: TypeAlias = "grpc.aio.UnaryStreamMultiCallable[pb.WatchRequest, pb.Commits]"
WatchCall: TypeAlias = "grpc.aio.UnaryStreamCall[pb.WatchRequest, pb.Commits]"
Answer = TypeVar("Answer", bound=Message)
_State = grpc.ChannelConnectivity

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
_SHARE_PINGS_FROM = 4
"""This many open streams."""
_DIALS = (1, 4, 16)
"""A load balancer may show one gateway's certificate, and then send gRPC to another. So each try dials more often."""


class Channel:
    """Connects at its first call. Await `check` before each."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self.silent = False
        """A call has timed out on it. After a cut, TCP may wait as long again before it resends."""
        self.asked_at: float | None = None
        """When the first stream was opened since the gateway was last heard."""
        self.heard_at = 0.0
        self._channel: grpc.aio.Channel | None = None
        self.group = secrets.randbits(64)
        self.streams: dict[int, Stream] = {}
        self._numbers = itertools.count()
        self._sharing: asyncio.Task[None] | None = None
        self._shared_at = 0.0
        self._questions: set[grpc.aio.Call] = set()
        self._diagnosis: asyncio.Task[str | None] | None = None
        self._diagnosed_at = 0.0
        self._detours = Detours(self.streams, self.group, lambda: Channel(endpoint))
        self._checking: asyncio.Task[errors.Unavailable | None] | None = None
        self._retired: dict[asyncio.Task[None], grpc.aio.Channel] = {}

    async def check(self, seconds: float) -> None:
        """If certificates may be revoked, waits for a connection to a gateway whose own is not."""
        if not self.endpoint.must_check or (self._channel and self._channel.get_state() is _State.READY):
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
        if self._channel is None:
            raise errors.Unavailable(f"the connection to gateway {self.endpoint.address} was closed")

    async def _connect_checked(self) -> errors.Unavailable | None:
        for dials in _DIALS:
            if error := await self.endpoint.check_certificates(dials):
                return error
            # gRPC's channel keeps the certificates that it was made with.
            self._retire()
            channel = self._connect()
            while (state := channel.get_state(try_to_connect=True)) in (_State.IDLE, _State.CONNECTING):
                await channel.wait_for_state_change(state)
            if state is _State.READY:
                break
        return None

    def _retire(self) -> None:
        """The calls that are open go on, as they do at a gateway that is stopping."""

        async def close(channel: grpc.aio.Channel, ends: list[asyncio.Future[Any]]) -> None:
            if ends:
                await asyncio.wait(ends)
            await _process.close_channel(channel)

        channel, self._channel = self._channel, None
        if channel is not None:
            self._retired[task := asyncio.create_task(close(channel, self._ends()))] = channel
            task.add_done_callback(self._retired.pop)

    def _ends(self) -> list[asyncio.Future[Any]]:
        questions = (asyncio.ensure_future(call.code()) for call in self._questions)
        return [*(stream.reader for stream in self.streams.values()), *questions]

    def open(self, lease_ms: int) -> Stream:
        number = next(self._numbers)
        stream = self.streams[number] = Stream(self, number, lease_ms)
        self._detours.watch()
        self.asked_at = self.asked_at or now()
        stream.reader.add_done_callback(lambda _: self.streams.pop(number))
        self.share_pings()
        return stream

    def share_pings(self, least: int = _SHARE_PINGS_FROM) -> None:
        """Shared pings also pass the large messages that a stream's own wait behind."""
        is_due = self._sharing is None or (self._sharing.done() and now() > self._shared_at + 1)
        if is_due and len(self.streams) >= least and self._channel is not None:
            self._sharing, self._shared_at = asyncio.create_task(keep_alive(self)), now()

    def group_pings(
        self, echoes: AsyncIterator[pb.GroupEcho]
    ) -> "grpc.aio.StreamStreamCall[pb.GroupEcho, pb.GroupPing]":
        method = "/leasehold.v1.Gateway/KeepAlive"
        pings: grpc.aio.StreamStreamMultiCallable[pb.GroupEcho, pb.GroupPing]
        pings = self._connect().stream_stream(method, pb.GroupEcho.SerializeToString, pb.GroupPing.FromString)
        return _process.track(pings(echoes))

    def unanswered_for(self) -> float:
        return now() - self.asked_at if self.asked_at else 0.0

    def transact(self, requests: AsyncIterator[pb.Request]) -> _Call:
        method = "/leasehold.v1.Gateway/Transact"
        transact: _Transact = self._connect().stream_stream(
            method, pb.Request.SerializeToString, pb.Response.FromString
        )
        return _process.track(transact(requests))

    def watch(self, request: pb.WatchRequest) -> WatchCall:
        method = "/leasehold.v1.Gateway/Watch"
        watch: _Watch = self._connect().unary_stream(method, pb.WatchRequest.SerializeToString, pb.Commits.FromString)
        return _process.track(watch(request))

    async def ask(self, name: str, request: Message, kind: type[Answer], seconds: float) -> Answer:
        if isinstance(answer := await self._ask(name, request, kind, seconds), errors.Error):
            raise answer
        return answer

    async def acknowledge(self, request: pb.AcknowledgeRequest, seconds: float) -> float:
        """Says how soon to do so again. Its answer may wait behind the watch's commits, so it proves no silence."""
        answer = await self.ask("Acknowledge", request, pb.Acknowledged, seconds)
        if answer.HasField("error"):
            raise errors._from_message(answer.error)
        return answer.again_ms / 1000

    async def _ask(self, name: str, request: Message, kind: type[Answer], seconds: float) -> Answer | errors.Error:
        """Returns its error: a traceback through this frame would keep the call, and so gRPC, alive."""
        deadline, method = now() + seconds, f"/leasehold.v1.Gateway/{name}"
        await self.check(seconds)
        ask: grpc.aio.UnaryUnaryMultiCallable[Message, Answer]
        ask = self._connect().unary_unary(method, type(request).SerializeToString, kind.FromString)
        self._questions.add(call := _process.track(ask(request, timeout=deadline - now())))
        try:
            return await call
        except grpc.aio.AioRpcError as error:
            self.silent |= kind is not pb.Acknowledged and error.code() is grpc.StatusCode.DEADLINE_EXCEEDED
            return await self.explain(error, deadline - now())
        except asyncio.CancelledError:
            # gRPC also raises this for a call whose channel was closed.
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            return errors.Unavailable(f"the connection to gateway {self.endpoint.address} was closed")
        finally:
            self._questions.discard(call)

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
                return errors.Unavailable(f"{where}: that gRPC server is not a Leasehold gateway", transient=False)
            case grpc.StatusCode.UNAVAILABLE if seconds > 0 and (cause := await self._diagnose(seconds)):
                return errors.Unavailable(f"{where}: {cause}", transient=False)
        return errors.Unavailable(f"{where}: {details}")

    async def refusal(self, seconds: float) -> grpc.aio.AioRpcError | None:
        """Why the gateway turns streams away, if it does.

        When a refusal crosses a write, gRPC reports an internal error instead. So this stream writes nothing.
        """
        nothing = _Outbox(pb.Request)
        call = self.transact(nothing.messages())
        try:
            async with asyncio.timeout(seconds):
                await call.read()
        except grpc.aio.AioRpcError as error:
            return error
        except TimeoutError:
            pass
        finally:
            call.cancel()
            nothing.close()
        return None

    async def close_when_idle(self) -> None:
        """Waits for the calls that are open. No more may be started."""
        await asyncio.gather(*self._ends(), return_exceptions=True)
        await self.close()

    async def close(self) -> None:
        channels = [one for one in (self._channel, *self._retired.values()) if one is not None]
        tasks = [task for task in (self._checking, *self._retired) if task is not None]
        self._channel = self._checking = None
        for stream in self.streams.values():
            stream.cancel()
        for task in tasks:
            task.cancel()
        await asyncio.gather(self._detours.close(), *tasks, return_exceptions=True)
        if self._sharing is not None:
            self._sharing.cancel()
            await asyncio.wait([self._sharing])
        await asyncio.gather(*(stream.reader for stream in self.streams.values()), return_exceptions=True)
        for channel in channels:
            await _process.close_channel(channel)

    def _connect(self) -> grpc.aio.Channel:
        if self._channel is None:
            # Without the scheme, a host called `unix` would be taken for one.
            target = f"dns:///{self.endpoint.address}"
            self._channel = _process.open_channel(target, self.endpoint.credentials(), _OPTIONS)
        return self._channel

    async def _diagnose(self, seconds: float) -> str | None:
        """Calls that fail together share one diagnosis."""
        if self._diagnosis is None or now() - self._diagnosed_at > DIAGNOSIS_SECONDS:
            self._diagnosis = asyncio.create_task(self.endpoint.diagnose(DIAGNOSIS_SECONDS))
            self._diagnosed_at = now()
        done, _ = await asyncio.wait([self._diagnosis], timeout=seconds)
        return done.pop().result() if done else None
