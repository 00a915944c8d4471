"""Gateways that die, stop or ask for certificates, and what else they serve."""

import asyncio
import concurrent.futures
import contextlib
import gc
import http.client
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import grpc
import pytest
from conftest import BINARY, Cluster, Gateway, MeteredGateway, Spawn, eventually, read_line, reserved_address
from google.protobuf.descriptor_pb2 import FileDescriptorProto
from grpc_health.v1 import health_pb2, health_pb2_grpc
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import ProtoReflectionDescriptorDatabase
from proxy import Proxy

import leasehold
from leasehold._stream import now
from leasehold.v1 import gateway_pb2


@pytest.fixture(autouse=True)
def gateways_in_the_order_given(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)


@pytest.mark.parametrize("others", [1, 0])
def test_a_gateway_dies_with_the_answer_to_a_commit(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, others: int
) -> None:
    doomed, runs = Gateway(spawn, cluster.endpoints), []

    def kill_once_committed() -> None:
        eventually(lambda: db.get(key))
        doomed.process.kill()
        proxy.close()

    def work(txn: leasehold.Transaction) -> None:
        runs.append(txn.lock([key]))
        txn.put(key, "once")
        proxy.replies.clear()
        threading.Thread(target=kill_once_committed).start()

    with (
        Proxy(doomed.address) as proxy,
        leasehold.Client([proxy.address, *[cluster.gateway] * others], timeout=2) as app,
    ):
        if others:
            app.run(work)
        else:
            with pytest.raises(leasehold.CommitUnknown) as unknown:
                app.run(work)
            assert db.outcome(unknown.value.token) is leasehold.Outcome.COMMITTED
    assert runs == [[None]]


def test_a_commit_stuck_in_a_paused_gateway_is_settled_for_good(cluster: Cluster, spawn: Spawn, key: str) -> None:
    paused = Gateway(spawn, cluster.endpoints)
    with leasehold.Client([paused.address, cluster.gateway], lease=60, timeout=2) as db:
        txn = db.transaction()
        txn.put(key, "late")
        token = txn.token()
        paused.process.send_signal(signal.SIGSTOP)
        with pytest.raises(leasehold.RolledBack):
            txn.commit()
        paused.process.send_signal(signal.SIGCONT)
        paused.process.terminate()
        paused.process.wait()
        assert (db.get(key), db.outcome(token)) == (None, leasehold.Outcome.ROLLED_BACK)


def test_new_transactions_leave_a_silent_connection_and_open_ones_finish_on_it(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=60, timeout=2) as db:
        with db.transaction() as old:
            old.lock([key])
            proxy.stick()
            with pytest.raises(leasehold.Unavailable, match="silent"):
                db.get(key)
            assert db.get(key) is None
            proxy.heal()
            old.put(key, "kept")
        # gRPC keeps a closed channel's socket until its calls have been collected.
        del old
        eventually(lambda: (gc.collect(), proxy.ended)[1] == 1)
        assert db.get(key) == b"kept"


def test_outcomes_are_asked_on_a_new_connection_after_silence(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=60, timeout=2) as db:
        txn = db.transaction()
        txn.lock([key])
        proxy.stick()
        with pytest.raises(leasehold.Unavailable):
            db.outcome(txn.token())
        assert db.outcome(txn.token()) is leasehold.Outcome.UNDECIDED
        proxy.stick()
        with pytest.raises(leasehold.Unavailable):
            db.outcome(txn.token())
        with pytest.raises(leasehold.RolledBack):
            txn.commit()


def test_closing_the_client_ends_transactions_on_a_replaced_connection(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy:
        with leasehold.Client(proxy.address, lease=60, timeout=2) as db:
            txn = db.transaction()
            txn.lock([key])
            proxy.stick()
            with pytest.raises(leasehold.Unavailable):
                db.get(key)
            proxy.heal()
            assert cluster.locks(key)
        eventually(lambda: not cluster.locks(key))


def test_sigterm_lets_open_transactions_finish_and_new_ones_move(cluster: Cluster, spawn: Spawn, key: str) -> None:
    leaving = Gateway(spawn, cluster.endpoints)
    with leasehold.Client([leaving.address, cluster.gateway]) as db:
        with db.transaction() as txn:
            txn.lock([key])
            leaving.process.terminate()
            with pytest.raises(subprocess.TimeoutExpired):
                leaving.process.wait(1)
            txn.put(key, "finished")
        assert leaving.process.wait(10) == 0
        assert db.get(key) == b"finished"


@pytest.mark.parametrize(("rows", "size"), [(1, 700_000), (2_400, 1)])
def test_buffered_writes_are_bounded_and_the_room_comes_back(
    cluster: Cluster, spawn: Spawn, key: str, rows: int, size: int
) -> None:
    def write(txn: leasehold.Transaction) -> str:
        for row in range(rows):
            txn.put(f"{key}{row}", bytes(size))
        return txn.token()

    with leasehold.Client(Gateway(spawn, cluster.endpoints, "--memory-mib", "1").address) as db:
        with db.transaction() as first:
            write(first)
            with pytest.raises(leasehold.Overloaded):
                db.run(write, attempts=1)
        db.run(write, attempts=1)


@pytest.mark.parametrize(("call", "calls"), [("batch_get", 1), ("lock", 1), ("lock", 20), ("take", 160)])
def test_what_a_transaction_keeps_of_its_calls_is_bounded_and_the_room_comes_back(
    cluster: Cluster, spawn: Spawn, key: str, call: str, calls: int
) -> None:
    def ask(txn: leasehold.Transaction, name: str) -> bool:
        keys = [f"{key}{name}{row:04000}" for row in range(160)]
        with contextlib.suppress(leasehold.Overloaded):
            for part in range(calls):
                txn.take(keys[part], 0) if call == "take" else getattr(txn, call)(keys[part::calls])
            return True
        txn.rollback()
        return False

    with leasehold.Client(Gateway(spawn, cluster.endpoints, "--memory-mib", "1").address, lease=60) as db:
        with db.transaction() as first:
            assert ask(first, "first")
            assert not ask(db.transaction(), "second")
        eventually(lambda: ask(db.transaction(), "third"))


def test_health_and_reflection_and_the_generated_code_is_current(cluster: Cluster) -> None:
    with grpc.insecure_channel(cluster.gateway) as channel:
        health = health_pb2_grpc.HealthStub(channel).Check(health_pb2.HealthCheckRequest())
        assert health.status == health_pb2.HealthCheckResponse.SERVING
        served = ProtoReflectionDescriptorDatabase(channel).FindFileContainingSymbol("leasehold.v1.Gateway")
    generated = FileDescriptorProto.FromString(gateway_pb2.DESCRIPTOR.serialized_pb)
    for message in [one for outer in served.message_type for one in (outer, *outer.nested_type)]:
        for field in message.field:
            field.ClearField("json_name")
    assert list(served.message_type) == list(generated.message_type), "run python/generate"


DATA, HEADERS, RESET, SETTINGS, PING, WINDOW = 0, 1, 3, 4, 6, 8


class Frames:
    """A connection for what gRPC's own client does not send or show."""

    def __init__(self, address: str) -> None:
        host, port = address.split(":")
        self._socket = socket.create_connection((host, int(port)), timeout=30)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
        self._replies = self._socket.makefile("rb")
        self._socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0, b"")

    def send(self, kind: int, flags: int, stream: int, body: bytes) -> None:
        self._socket.sendall(len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body)

    def call(self, stream: int, method: str) -> None:
        fields = {":method": "POST", ":scheme": "http", ":path": f"/leasehold.v1.Gateway/{method}"}
        literals = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in fields.items())
        self.send(HEADERS, 4, stream, literals.encode())

    def read_until(self, kind: int, flag: int) -> list[int]:
        kinds = []
        while (head := self._replies.read(9))[3] != kind or not head[4] & flag:
            kinds.append(head[3])
            self._replies.read(int.from_bytes(head[:3]))
        self._replies.read(int.from_bytes(head[:3]))
        return kinds

    def read(self) -> tuple[int, int]:
        """The next frame's stream and length."""
        head = self._replies.read(9)
        return int.from_bytes(head[5:]), len(self._replies.read(int.from_bytes(head[:3])))

    def close(self) -> None:
        self._replies.close()
        self._socket.close()


def test_echoes_that_cross_the_last_answer_are_read(cluster: Cluster) -> None:
    """Frames that nobody reads count against their connection, so the gateway must not reset a finished stream."""
    rollback = gateway_pb2.Request(rollback=gateway_pb2.Empty()).SerializeToString()
    with contextlib.closing(Frames(cluster.gateway)) as client:
        client.call(1, "Transact")
        client.send(DATA, 0, 1, len(rollback).to_bytes(5) + rollback)
        assert DATA in client.read_until(HEADERS, 1)
        for _ in range(2):
            client.send(PING, 0, 0, bytes(8))
            assert RESET not in client.read_until(PING, 1)


def test_a_burst_of_small_messages_does_not_close_the_connection(cluster: Cluster, spawn: Spawn) -> None:
    def frame(request: gateway_pb2.Request) -> bytes:
        body = request.ByteSize().to_bytes(5) + request.SerializeToString()
        return len(body).to_bytes(3) + bytes([DATA, 0]) + (1).to_bytes(4) + body

    gateway = Gateway(spawn, cluster.endpoints)
    with contextlib.closing(Frames(gateway.address)) as client:
        client.read_until(SETTINGS, 1)
        client.send(SETTINGS, 1, 0, b"")
        # Frames of an unknown type make TCP's buffers grow, so that the gateway finds all the messages at once.
        client._socket.sendall(((2**14).to_bytes(3) + bytes([0xFF, 0]) + bytes(4 + 2**14)) * 2_000)
        client.send(PING, 0, 0, bytes(8))
        client.read_until(PING, 1)
        gateway.process.send_signal(signal.SIGSTOP)
        threading.Timer(0.5, gateway.process.send_signal, [signal.SIGCONT]).start()
        client.call(1, "Transact")
        first = frame(gateway_pb2.Request(options=gateway_pb2.Options(lease_ms=60_000)))
        last = frame(gateway_pb2.Request(rollback=gateway_pb2.Empty()))
        client._socket.sendall(first + frame(gateway_pb2.Request(pong=1)) * 30_000 + last)
        assert DATA in client.read_until(HEADERS, 1)


@pytest.mark.skipif(sys.platform != "linux", reason="only there is the socket's queue kept short")
def test_another_stream_passes_a_large_row_on_a_slow_link(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    db.put(key, bytes(2**20))
    get = gateway_pb2.Request(options=gateway_pb2.Options(lease_ms=60_000), get=gateway_pb2.Get(keys=[key.encode()]))
    with contextlib.closing(Frames(cluster.gateway)) as client:
        # A stream's window and the largest frame, as gRPC has them.
        client.send(SETTINGS, 0, 0, b"".join(setting.to_bytes(2) + (2**22).to_bytes(4) for setting in (4, 5)))
        client.send(WINDOW, 0, 0, (2**22).to_bytes(4))
        client.call(1, "Transact")
        client.send(DATA, 0, 1, get.ByteSize().to_bytes(5) + get.SerializeToString())
        while (ahead := client.read()[1]) < 2**10:
            pass
        # It has had time to fill the socket.
        time.sleep(0.2)
        client.call(3, "Transact")
        while (frame := client.read())[0] != 3:
            ahead += frame[1]
            time.sleep(0.01)
        assert ahead < 2**20


def test_a_request_counts_against_the_memory_while_it_arrives(cluster: Cluster, spawn: Spawn, key: str) -> None:
    def has_room() -> bool:
        with contextlib.suppress(leasehold.Overloaded):
            db.put(key, bytes(2**19))
            return True
        return False

    address = Gateway(spawn, cluster.endpoints, "--memory-mib", "1").address
    with contextlib.closing(Frames(address)) as client:
        client.read_until(SETTINGS, 1)
        client.send(SETTINGS, 1, 0, b"")
        # Each part of a message would fit, but not all. Only a refusal is answered before its message is whole.
        for stream in range(1, 16, 2):
            client.call(stream, "GetOutcome")
            for part in (2**21).to_bytes(5), *[bytes(2**14)] * 15:
                client.send(DATA, 0, stream, part)
        assert RESET not in client.read_until(HEADERS, 1)
    with leasehold.Client(address) as db:
        eventually(has_room)


def test_metrics_count_commits_and_errors(cluster: Cluster, spawn: Spawn, key: str) -> None:
    gateway = MeteredGateway(spawn, cluster.endpoints)
    with leasehold.Client(gateway.address) as db, db.transaction() as txn:
        txn.put(key, "1")
        with pytest.raises(leasehold.Unexpected):
            txn.lock_if({key + "absent": "there"})
    lines = gateway.metrics()
    assert gateway.page("/ready")
    assert "leasehold_gateway_commit_seconds_count 1" in lines
    assert 'leasehold_gateway_errors_total{kind="unexpected"} 1' in lines


def test_only_a_certificate_from_the_authority_gets_in(spawn: Spawn, tmp_path: Path) -> None:
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    for folder in ours, theirs:
        subprocess.check_call([BINARY, "certs", "--dir", folder])
    (theirs / "client/ca.pem").write_bytes((ours / "client/ca.pem").read_bytes())
    node = spawn(BINARY, "node", "--dir", f"{tmp_path}/node", "--listen", "127.0.0.1:0", "--tls", f"{ours}/node")
    address = read_line(node).removeprefix("Listening on ").removesuffix(".")
    subprocess.check_call([BINARY, "init", "--nodes", address, "--replicas", "1", "--tls", ours / "operator"])
    gateway = Gateway(spawn, address, "--tls", f"{ours}/gateway")

    with leasehold.Client(gateway.address, tls=ours / "client") as db, db.transaction() as txn:
        txn.put("seat", "ann")
    get = [BINARY, "get", "seat", "--endpoints", address, "--tls", f"{ours}/client"]
    assert subprocess.check_output(get) == b"ann\n"
    for stranger in None, theirs / "client":
        with leasehold.Client(gateway.address, tls=stranger) as db, pytest.raises(leasehold.Unavailable):
            db.get("seat")

    limits = ["--role", "client", "--name", "map", "--read-only", "--prefix", "seat"]
    subprocess.check_call([BINARY, "certs", "--dir", ours, *limits])
    with leasehold.Client(gateway.address, tls=ours / "map") as db:
        assert db.run(lambda txn: txn.get("seat")) == b"ann"
        with pytest.raises(leasehold.Forbidden, match="does not cover"):
            db.get("account")
        with pytest.raises(leasehold.Forbidden, match="read-only"):
            db.put("seat", "bob")
        with db.watch(prefix="seat") as commits:
            assert commits.next_batch() == []
        with pytest.raises(leasehold.Forbidden):
            next(db.watch())
    with leasehold.Client(gateway.address, tls=ours / "monitor") as db:
        # Now and then the refusal crosses the request.
        for _ in range(300):
            with pytest.raises(leasehold.Forbidden):
                db.get("seat")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("then", ["read", "raise"])
def test_a_retry_does_not_wait_for_its_own_lock_on_a_failed_gateway(
    cluster: Cluster, spawn: Spawn, key: str, fault: int, then: str
) -> None:
    doomed, runs = Gateway(spawn, cluster.endpoints), []

    def work(txn: leasehold.Transaction) -> None:
        runs.append(txn.lock([key]))
        if len(runs) == 1:
            doomed.process.send_signal(fault)
            if then == "raise":
                raise leasehold.Unavailable("from the payment")
        txn.put(key, txn.get(key + "name") or "sold")

    with leasehold.Client([doomed.address, cluster.gateway], lease=600, lock_wait=10, timeout=2) as db:
        db.run(work)
        assert (len(runs), db.get(key)) == (2, b"sold")


def test_nothing_invites_a_retry_while_a_commit_is_in_doubt(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(proxy.address, lease=60, timeout=2) as app:
            txn = app.transaction()
            await txn.lock([key])
            txn.put(key, "once")
            token = await txn.token()
            proxy.replies.clear()
            commit = asyncio.create_task(txn.commit())
            await asyncio.to_thread(eventually, lambda: db.get(key))
            with pytest.raises(leasehold.CommitUnknown):
                await txn.get(key)
            commit.cancel()
            await asyncio.wait([commit])
            await txn.rollback()
            with pytest.raises(leasehold.CommitUnknown):
                txn.put(key, "twice")
            with pytest.raises(leasehold.Unavailable) as unanswered:
                await app.settle(token)
            assert not unanswered.value.transient
            proxy.heal()
            await txn.commit()
            with pytest.raises(leasehold.Invalid, match="has committed"):
                await txn.get(key)

    with Proxy(cluster.gateway) as proxy:
        asyncio.run(main())


@pytest.mark.parametrize("call", ["take", "lock"])
def test_a_grant_that_comes_with_the_word_of_its_expiry_is_not_confirmed(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, ways: list[Proxy], key: str, call: str
) -> None:
    def buy(one: str) -> None:
        txn = app.transaction()
        with contextlib.suppress(leasehold.RolledBack, leasehold.Unavailable):
            txn.take(one, 2) if call == "take" else txn.lock([one])
            assert txn.commit() is not None, "it was granted, and then had nothing to commit"

    keys = [f"{key}{number}" for number in range(12)]
    for one in keys:
        db.put(one, "10")
    gateway = Gateway(spawn, cluster.endpoints, "--threads", "1")
    with leasehold.Client(gateway.address, lease=2) as app, concurrent.futures.ThreadPoolExecutor(len(keys)) as pool:
        # So that heartbeats flow, and no first lock has to ask for its shard's clock.
        others = [app.transaction() for _ in keys]
        for one, other in zip(keys, others, strict=True):
            other.lock([one + "/other"])
        time.sleep(1)
        for way in ways:
            way.replies.clear()
        buyers = [pool.submit(buy, one) for one in keys]
        time.sleep(4.5)
        # It then reads all the replies together.
        gateway.process.send_signal(signal.SIGSTOP)
        for way in ways:
            way.heal()
        time.sleep(0.2)
        gateway.process.send_signal(signal.SIGCONT)
        for buyer in buyers:
            buyer.result()


def test_it_leaves_a_gateway_that_is_cut_off_from_the_cluster(
    cluster: Cluster, spawn: Spawn, ways: list[Proxy], key: str
) -> None:
    with leasehold.Client([Gateway(spawn, cluster.endpoints).address, cluster.gateway], timeout=60) as db:
        for way in ways:
            way.requests.clear()
        assert db.run(lambda txn: txn.get(key), attempts=2) is None


def test_it_leaves_a_paused_gateway_though_each_call_is_cancelled(cluster: Cluster, spawn: Spawn, key: str) -> None:
    async def main() -> None:
        async with leasehold.aio.Client([paused.address, cluster.gateway], timeout=4) as db, asyncio.timeout(30):
            await db.put(key, "ann")
            paused.process.send_signal(signal.SIGSTOP)
            while True:
                with contextlib.suppress(TimeoutError):
                    if await asyncio.wait_for(db.get(key), 1) == b"ann":
                        return

    paused = Gateway(spawn, cluster.endpoints)
    asyncio.run(main())


def test_it_moves_on_to_a_gateway_that_refused_it_long_ago(
    cluster: Cluster, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def main() -> None:
        async with leasehold.aio.Client([first.address, second.address], timeout=60) as db:
            first.refuses = True
            await db.put(key, "ann")
            first.refuses = False
            await db._gateways._channels[1]._connect().channel_ready()
            monkeypatch.setattr("leasehold._channel.now", lambda: now() + 3600)
            second.close()
            assert await db.get(key) == b"ann"

    with Proxy(cluster.gateway) as first, Proxy(cluster.gateway) as second:
        asyncio.run(main())


def test_a_rollback_during_the_first_call_does_not_send_that_elsewhere(cluster: Cluster, key: str) -> None:
    async def main() -> None:
        async with leasehold.aio.Client([cluster.gateway] * 2) as db:
            txn = db.transaction()
            async with db.transaction() as holder:
                await holder.lock([key])
                waiting = asyncio.create_task(txn.lock([key]))
                await asyncio.to_thread(eventually, lambda: any(lock["waiters"] for lock in cluster.locks(key)))
                await txn.rollback()
            with pytest.raises(leasehold.RolledBack) as ended:
                await waiting
            assert not ended.value.transient
            await asyncio.to_thread(eventually, lambda: cluster.locks(key) == [])

    asyncio.run(main())


def test_commits_through_two_gateways_are_in_order(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str
) -> None:
    with leasehold.Client(Gateway(spawn, cluster.endpoints).address) as other:
        for number in range(50):
            receipt, payment = other.transaction(), db.transaction()
            for txn, row in (receipt, f"{key}receipt/{number}"), (payment, f"{key}payment/{number}"):
                txn.lock([row])
                txn.put(row, "1")
            assert (payment.commit() or 0) < (receipt.commit() or 0)


@pytest.mark.parametrize("then", ["serves", "stops"])
def test_a_gateway_that_starts_while_the_nodes_are_down_waits_and_is_not_ready(
    cluster: Cluster, spawn: Spawn, ways: list[Proxy], key: str, then: str
) -> None:
    def status(path: str) -> int | None:
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(metrics)) as connection:
            connection.request("GET", path)
            return connection.getresponse().status
        return None

    def health() -> object:
        with grpc.insecure_channel(address) as channel:
            return health_pb2_grpc.HealthStub(channel).Check(health_pb2.HealthCheckRequest()).status

    for way in ways:
        way.refuses = True
    with reserved_address() as address, reserved_address() as metrics:
        gateway = spawn(BINARY, "gateway", "--listen", address, "--metrics", metrics, "--endpoints", cluster.endpoints)
        eventually(lambda: gateway.poll() is not None or (status("/health") == 200 and ways[0].accepted > 2))
    assert (gateway.poll(), status("/ready"), health()) == (None, 503, health_pb2.HealthCheckResponse.NOT_SERVING)
    with leasehold.Client(address) as db:
        with pytest.raises(leasehold.Unavailable, match="not reached the cluster") as refused:
            db.get(key)
        assert refused.value.transient
        if then == "stops":
            gateway.terminate()
            assert gateway.wait() == 0
            return
        for way in ways:
            way.refuses = False
        assert read_line(gateway) == f"Listening on {address}."
        assert (status("/ready"), health(), db.get(key)) == (200, health_pb2.HealthCheckResponse.SERVING, None)


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
@pytest.mark.parametrize("before", [[], [gateway_pb2.Request(start_ts=gateway_pb2.Empty()).SerializeToString()]])
def test_writes_that_would_not_fit_are_not_decoded(cluster: Cluster, spawn: Spawn, before: list[bytes]) -> None:
    gateway = Gateway(spawn, cluster.endpoints, "--memory-mib", "16")
    empty_writes = gateway_pb2.Request(writes=[gateway_pb2.Write()]).SerializeToString() * 8_000_000
    with grpc.insecure_channel(gateway.address) as channel:
        transact: Any = channel.stream_stream("/leasehold.v1.Gateway/Transact", None, gateway_pb2.Response.FromString)
        assert list(transact(iter([*before, empty_writes])))[-1].ended.kind == "overloaded"
    peak_kib = Path(f"/proc/{gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    assert int(peak_kib) >> 10 < 200


def test_the_manual_the_api_and_the_package_have_the_same_kinds_of_error() -> None:
    root = Path(__file__).parents[2]
    manual = (root / "docs/gateway.md").read_text().split("\n## Errors")[1].split("\n## ")[0]
    api = (root / "crates/gateway/proto/leasehold/v1/gateway.proto").read_text().split("message Error {")[1]
    kinds = {*leasehold.errors._KINDS, "unknown"}
    assert set(re.findall(r"^\| `(\w+)`", manual, re.MULTILINE)) - {"kind"} == kinds
    assert set(re.findall(r"^  // (\w+)  ", api.split("\n}")[0], re.MULTILINE)) == kinds
    assert all(
        f"`{kind.__name__}`" in (root / "docs/python.md").read_text() for kind in leasehold.errors._KINDS.values()
    )


def test_a_take_that_fails_has_taken_nothing(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, ways: list[Proxy], key: str
) -> None:
    with leasehold.Client(Gateway(spawn, cluster.endpoints).address, lease=600, timeout=60) as app:
        txn, left = app.transaction(), 10
        txn.start_ts()
        txn.put(key, "10")
        for way in ways:
            way.requests.clear()
        with contextlib.suppress(leasehold.Unavailable):
            txn.take(key, 3)
            left = 7
        for way in ways:
            way.heal()
        txn.commit()
    assert db.get(key) == b"%d" % left
