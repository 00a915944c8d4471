"""Leases, where the conformance suite cannot reach."""

import asyncio
import contextlib
import queue
import threading
import time
import unittest.mock
from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from harness.proxy import Proxy
from harness.servers import Cluster, eventually

import leasehold
from leasehold._stream import Stream
from leasehold.v1 import gateway_pb2 as pb


def test_an_echo_goes_ahead_of_a_large_commit() -> None:
    stream, message = Stream(unittest.mock.Mock(), 1, 1, 5000), pb.Fragments()
    stream._outbox += [pb.Request(writes=[pb.Write()]).SerializeToString()] * 3
    stream.fill(message)
    stream.receive(pb.Response(ping=pb.Ping(number=7)))
    assert [stream.fill(message)[1] for _ in range(3)] == [True, True, False]
    assert [pb.Request.FromString(fragment.data).pong for fragment in message.fragments] == [0, 7, 0, 0]


@pytest.mark.parametrize("only_requests", [False, True])
def test_a_lease_outlasts_a_stuck_connection_but_not_a_hold_that_was_dropped(
    cluster: Cluster, db: leasehold.Client, key: str, only_requests: bool
) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=8) as app:
        kept, dropped = app.transaction(), app.transaction()
        kept.lock([key])
        dropped.lock([key + "dropped"])
        proxy.stick(*["requests"] * only_requests)
        del dropped
        with db.transaction() as rival:
            rival.lock([key + "dropped"], wait=15)
            with pytest.raises(leasehold.LockTimeout):
                rival.lock([key], wait=2)
        proxy.heal()
        eventually(lambda: not kept.lease_lost)
        kept.put(key, "ann")
        kept.commit()
    assert db.get(key) == b"ann"


def test_a_half_closed_stream_is_renewed_by_its_group(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    def echoes() -> Iterator[pb.GroupEcho]:
        yield pb.GroupEcho(group=7)
        yield from (pb.GroupEcho(pong=number) for number in iter(pings.get, None))

    def answer() -> None:
        with contextlib.suppress(grpc.RpcError):
            for ping in call("KeepAlive", pb.GroupPing, echoes()):
                pings.put(ping.number)
        pings.put(None)

    def call(method: str, kind: Any, messages: Iterator[Any]) -> Iterator[Any]:
        path = f"/leasehold.v1.Gateway/{method}"
        return channel.stream_stream(path, lambda message: message.SerializeToString(), kind.FromString)(messages)

    pings: queue.SimpleQueue[int | None] = queue.SimpleQueue()
    options = pb.Options(lease_ms=5_000, member=pb.Member(group=7))
    lock = pb.Request(options=options, lock=pb.Lock(keys=[pb.LockKey(key=key.encode())]))
    with grpc.insecure_channel(cluster.gateway) as channel:
        threading.Thread(target=answer).start()
        with db.transaction() as holder:
            holder.lock([key])
            buy = pb.Request(writes=[pb.Write(key=key.encode(), value=b"ann")], commit=pb.Empty())
            answers = call("Transact", pb.Response, iter([lock, buy]))
            time.sleep(7)
        assert list(answers)[-1].HasField("committed")


@pytest.mark.parametrize("call", ["lock", "scan_iter"])
def test_the_lease_is_lost_as_soon_as_a_call_is_interrupted(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch, call: str
) -> None:
    def interrupt(loop: asyncio.AbstractEventLoop, _: object) -> None:
        loop.call_soon_threadsafe(has_looked.wait)
        raise KeyboardInterrupt

    txn, has_looked = db.transaction(lease=600), threading.Event()
    txn.lock([key])
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("leasehold._blocking._wait", interrupt)
        txn.lock([key + "more"]) if call == "lock" else next(txn.scan_iter(prefix=key))
    was_lost = txn.lease_lost
    has_looked.set()
    assert was_lost
    with pytest.raises(leasehold.RolledBack):
        txn.commit()
