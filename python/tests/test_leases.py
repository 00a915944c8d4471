"""The lease promises, with a Python process as the holder."""

import asyncio
import collections
import contextlib
import queue
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc
import pytest
from conftest import Cluster, Gateway, Process, Spawn, eventually, read_line
from proxy import Proxy

import leasehold
from leasehold.v1 import gateway_pb2 as pb

LEASE = 2.0
STYLES = ["threads", "asyncio"]


def hold(spawn: Spawn, style: str, gateway: str, key: str, lease: float = LEASE) -> Process:
    victim = spawn(str(Path(__file__).with_name("victim.py")), style, gateway, str(lease), key)
    assert read_line(victim) == "holding"
    return victim


def commit(victim: Process) -> str:
    return victim.communicate("\n", timeout=30)[0].strip()


def take_over(db: leasehold.Client, key: str) -> None:
    with db.transaction() as txn:
        assert txn.lock([key], wait=LEASE + 2) == [None]
        txn.put(key, "rival")


@pytest.mark.parametrize("style", STYLES)
def test_a_holder_that_is_only_slow_keeps_its_lock(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, style: str
) -> None:
    victim = hold(spawn, style, cluster.gateway, key)
    with pytest.raises(leasehold.LockTimeout), db.transaction(lease=LEASE) as txn:
        txn.lock([key], wait=2.5 * LEASE)
    assert commit(victim) == "committed"
    assert db.get(key) == b"victim"


@pytest.mark.parametrize("style", STYLES)
def test_a_paused_holder_loses_its_lock_to_the_next(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, style: str
) -> None:
    victim = hold(spawn, style, cluster.gateway, key)
    victim.send_signal(signal.SIGSTOP)
    take_over(db, key)
    victim.send_signal(signal.SIGCONT)
    assert commit(victim) == "Expired"
    assert db.get(key) == b"rival"


def test_a_paused_holder_gets_no_second_lease_when_its_gateway_dies(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str
) -> None:
    doomed = Gateway(spawn, cluster.endpoints)
    hold(spawn, "threads", doomed.address, key, lease=6).send_signal(signal.SIGSTOP)
    time.sleep(5)
    doomed.process.kill()
    with db.transaction() as txn:
        assert txn.lock([key], wait=6 + 2 - 5) == [None]


def test_a_holder_that_pauses_for_less_than_its_lease_keeps_its_lock(cluster: Cluster, spawn: Spawn, key: str) -> None:
    victim = hold(spawn, "threads", cluster.gateway, key, lease=6)
    victim.send_signal(signal.SIGSTOP)
    time.sleep(4.5)
    victim.send_signal(signal.SIGCONT)
    time.sleep(2.5)
    assert commit(victim) == "committed"


def test_a_killed_holder_loses_its_lock(cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str) -> None:
    hold(spawn, "threads", cluster.gateway, key, lease=600).kill()
    take_over(db, key)


@pytest.mark.parametrize("cut", [["requests"], ["replies"], ["requests", "replies"]], ids="+".join)
def test_a_cut_off_holder_loses_its_lock(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, cut: list[str]
) -> None:
    with Proxy(cluster.gateway) as proxy:
        victim = hold(spawn, "threads", proxy.address, key)
        for direction in cut:
            getattr(proxy, direction).clear()
        take_over(db, key)
        proxy.heal()
        assert commit(victim) == "Expired"


def test_zombies_cannot_commit_even_if_nobody_wanted_their_rows(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str
) -> None:
    victims = [hold(spawn, style, cluster.gateway, key + style, lease=5) for style in STYLES]
    for victim in victims:
        victim.send_signal(signal.SIGSTOP)
    time.sleep(7)
    assert cluster.locks(key, patience=0) == []
    time.sleep(6)
    for victim in victims:
        victim.send_signal(signal.SIGCONT)
        assert commit(victim) == "Expired"
    assert [db.get(key + style) for style in STYLES] == [None, None]


def test_a_holder_cut_off_while_its_commit_waits_loses_its_locks(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=LEASE, timeout=2) as cut_off:
        blocker, txn = db.transaction(), cut_off.transaction()
        blocker.lock([key + "busy"])
        txn.lock([key + "held"])
        txn.put(key + "busy", "victim")
        proxy.replies.clear()
        with pytest.raises(leasehold.CommitUnknown) as unknown:
            txn.commit()
        take_over(db, key + "held")
        blocker.rollback()
        assert db.outcome(unknown.value.token) is leasehold.Outcome.ROLLED_BACK


def test_the_holder_is_told_when_its_lease_is_in_doubt(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=LEASE) as db:
        txn = db.transaction()
        txn.lock([key])
        time.sleep(LEASE)
        assert not txn.lease_lost
        proxy.replies.clear()
        eventually(lambda: txn.lease_lost)


@pytest.mark.parametrize("holds", [1, 8])
def test_pings_that_come_late_prove_nothing(cluster: Cluster, db: leasehold.Client, key: str, holds: int) -> None:
    """As after a pause, when they wait in the socket."""
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=LEASE) as ann:
        txns = [ann.transaction() for _ in range(holds)]
        for number, txn in enumerate(txns):
            txn.lock([f"{key}{number}"])
        proxy.replies.clear()
        for number in range(holds):
            with db.transaction() as bob:
                bob.lock([f"{key}{number}"])
        proxy.trickle()
        for _ in range(50):
            assert all(txn.lease_lost for txn in txns)
            time.sleep(0.01)


def test_the_lease_is_lost_once_the_transaction_has_ended(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=600) as db:
        txn = db.transaction()
        assert not txn.lease_lost
        txn.lock([key])
        assert not txn.lease_lost
        proxy.close()
        with pytest.raises(leasehold.Unavailable):
            txn.get(key + "price")
        txn.rollback()
        assert txn.lease_lost


def test_one_echo_keeps_many_holds(cluster: Cluster, key: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def count(outbox: Any, number: int) -> None:
        echoes[outbox._kind] += 1
        echo(outbox, number)

    echoes, echo = collections.Counter[type](), leasehold._stream._Outbox.echo
    with leasehold.Client(cluster.gateway) as db:
        holds = [db.transaction() for _ in range(50)]
        for number, txn in enumerate(holds):
            txn.lock([f"{key}{number}"])
        monkeypatch.setattr("leasehold._stream._Outbox.echo", count)
        eventually(lambda: echoes[pb.GroupEcho] >= 7)
        assert echoes[pb.Request] < 7 * len(holds) / 2
        eventually(lambda: not any(txn.lease_lost for txn in holds))
        assert all(txn.commit() for txn in holds)


def test_an_echo_goes_ahead_of_a_large_commit() -> None:
    async def main() -> list[int]:
        outbox = leasehold._stream._Outbox(pb.Request)
        messages = outbox.messages()
        for _ in range(3):
            outbox.send(pb.Request(writes=[pb.Write()]))
        first = await anext(messages)
        outbox.echo(7)
        return [first.pong, *[(await anext(messages)).pong for _ in range(3)]]

    assert asyncio.run(main()) == [0, 7, 0, 0]


def test_an_answer_does_not_hide_that_the_lease_is_lost(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, ways: list[Proxy], key: str
) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(Gateway(spawn, cluster.endpoints).address, lease=LEASE) as ann:
            txn = ann.transaction()
            await txn.lock([key])
            for way in ways:
                way.requests.clear()
            read = asyncio.create_task(txn.get(key + "price"))
            await asyncio.to_thread(db.put, key, "bob")
            assert txn.lease_lost
            for way in ways:
                way.heal()
            await asyncio.gather(read, return_exceptions=True)
            assert txn.lease_lost

    asyncio.run(main())


@pytest.mark.parametrize("resumed", [False, True])
def test_the_lease_is_lost_before_max_hold_frees_the_seat(db: leasehold.Client, key: str, resumed: bool) -> None:
    ann = db.transaction(max_hold=5.3)
    ann.lock([key])
    if resumed:
        ann = db.resume(ann.detach(60))
    with db.transaction() as bob:
        bob.lock([key])
        assert ann.lease_lost


@pytest.mark.parametrize("only_requests", [False, True])
def test_a_lease_outlasts_a_stuck_connection_but_not_a_hold_that_was_dropped(
    cluster: Cluster, db: leasehold.Client, key: str, only_requests: bool
) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=8) as app:
        kept, dropped = app.transaction(), app.transaction()
        kept.lock([key])
        dropped.lock([key + "dropped"])
        proxy.stick(only_requests=only_requests)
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


def test_a_connection_that_stays_stuck_loses_its_locks(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=LEASE) as app:
        txn = app.transaction()
        txn.lock([key])
        proxy.stick()
        with db.transaction() as rival:
            rival.lock([key], wait=30)
            assert txn.lease_lost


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
