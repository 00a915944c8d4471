"""Leases, where the conformance suite cannot reach."""

import asyncio
import contextlib
import queue
import threading
import time
import unittest.mock
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc
import pytest
from harness.balancers import start_balancer
from harness.proxy import Proxy
from harness.servers import Cluster, MeteredGateway, Spawn, eventually

import leasehold
from leasehold._multiplex import Multiplex
from leasehold.v1 import gateway_pb2 as pb


async def _written_around_a_ping() -> list[pb.Fragments]:
    channel = unittest.mock.MagicMock()
    call = channel.converse.return_value
    call.ended = asyncio.Event().wait
    stream = (multiplex := Multiplex(channel)).open(1, 5000)
    stream._outbox += [pb.Request(writes=[pb.Write(value=bytes(60_000))]).SerializeToString(), b"next", b"last"]
    multiplex.give_turn(stream)
    await asyncio.sleep(0)
    multiplex._receive(pb.Responses(responses=[pb.Response(stream=1, ping=pb.Ping(number=7))]))
    call.on_written()
    call.on_written()
    return [written.args[0] for written in call.write.call_args_list]


def test_an_echo_goes_ahead_of_a_large_commit_and_of_the_rest_of_a_request() -> None:
    first, echo, rest = asyncio.run(_written_around_a_ping())
    assert echo == pb.Fragments(pongs={1: 7})
    assert [[part.more for part in message.fragments] for message in (first, rest)] == [[True] * 2, [False] * 3]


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


@pytest.mark.parametrize(
    "misses", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=leasehold.Unavailable))]
)
def test_a_large_transaction_passes_nginxs_size_limit_although_new_streams_reach_another_gateway(
    cluster: Cluster, spawn: Spawn, tmp_path: Path, key: str, misses: bool
) -> None:
    """A known issue: journal/bugs/move-misses-its-gateway.md. nginx dials for each stream, here through `way`."""
    gateway = MeteredGateway(spawn, cluster.endpoints)
    with Proxy(gateway.address) as way:
        gateway.address = way.address
        world = unittest.mock.Mock(spawn=spawn, folder=tmp_path)
        balancer = start_balancer(world, "nginx-with-its-size-limit", [gateway, gateway])
        with leasehold.Client(balancer, lease=60, timeout=60) as app, app.transaction() as txn:
            txn.lock([key])
            if misses:
                way.targets = [cluster.gateway]
            for name in "ab":
                txn.put(key + name, bytes(700_000))
            assert txn.lock([key + "a"]) == [bytes(700_000)]


def test_a_commit_that_only_checks_reads_is_not_in_doubt_when_its_application_falls_silent(
    cluster: Cluster, spawn: Spawn, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    with contextlib.ExitStack() as stack:
        links = {node: stack.enter_context(Proxy(node)) for node in cluster.endpoints.split(",")}
        monkeypatch.setenv("LEASEHOLD_ROUTES", ",".join(f"{node}={via.address}" for node, via in links.items()))
        gateway = MeteredGateway(spawn, cluster.endpoints)
        way = stack.enter_context(Proxy(gateway.address))
        app = stack.enter_context(leasehold.Client(way.address, lease=3, timeout=60))
        txn = app.transaction(serializable=True)
        txn.get(key)
        for link in links.values():
            link.cut()
        threading.Timer(1, way.cut, ["requests"]).start()
        with pytest.raises(leasehold.Error) as failure:
            txn.commit()
        assert failure.value.transient, failure.value
