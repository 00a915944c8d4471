"""Gateways that die, stop or ask for certificates, and what else they serve."""

import asyncio
import concurrent.futures
import contextlib
import gc
import http.client
import queue
import re
import signal
import socket
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc
import pytest
from google.protobuf.descriptor_pb2 import FileDescriptorProto
from grpc_health.v1 import health_pb2, health_pb2_grpc
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import ProtoReflectionDescriptorDatabase
from harness.collector import Collector
from harness.proxy import Proxy
from harness.servers import BINARY, Cluster, Gateway, MeteredGateway, Spawn, eventually, read_line, reserved_address

import leasehold
from leasehold._stream import now
from leasehold.v1 import gateway_pb2


@pytest.fixture(autouse=True)
def gateways_in_the_order_given(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)


def test_outcomes_are_asked_on_a_new_connection_after_silence(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=60, timeout=2) as db:
        txn = db.transaction()
        txn.lock([key])
        proxy.cut()
        with pytest.raises(leasehold.Unavailable):
            db.outcome(txn.token())
        proxy.stick()
        assert db.outcome(txn.token()) is leasehold.Outcome.UNDECIDED
        proxy.cut()
        with pytest.raises(leasehold.Unavailable):
            db.outcome(txn.token())
        proxy.stick()
        with pytest.raises(leasehold.RolledBack):
            txn.commit()


@pytest.mark.parametrize("session_dials", [False, True])
def test_new_transactions_leave_a_silent_connection_and_open_ones_finish_on_it(
    cluster: Cluster, key: str, session_dials: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if not session_dials:
        monkeypatch.setattr("leasehold._stream._UNHEARD_SECONDS", 600)
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=60, timeout=2) as db:
        with db.transaction() as old:
            old.lock([key])
            due = time.monotonic() + 2
            proxy.stick()
            with pytest.raises(leasehold.Unavailable, match="silent"):
                db.get(key)
            assert db.get(key) is None
            proxy.heal()
            old.put(key, "kept")
        late = time.monotonic() - due
        # gRPC keeps a closed channel's socket until its calls have been collected.
        del old
        eventually(lambda: (gc.collect(), proxy.ended)[1] == proxy.accepted - 1 > 0)
        # The session may have dialled too, just before the timeout, and does so four times a second until it is heard.
        assert proxy.accepted <= (3 + int(4 * late) if session_dials else 2)
        assert db.get(key) == b"kept"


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


def test_it_moves_on_to_a_gateway_that_refused_it_long_ago(
    cluster: Cluster, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def main() -> None:
        async with leasehold.aio.Client([first.address, second.address], timeout=60) as db:
            first.refuses = True
            await db.put(key, "ann")
            first.refuses = False
            await db._gateways._channels[1].connect(60)
            monkeypatch.setattr("leasehold._channel.now", lambda: now() + 3600)
            second.close()
            assert await db.get(key) == b"ann"

    with Proxy(cluster.gateway) as first, Proxy(cluster.gateway) as second:
        asyncio.run(main())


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
    manual = (root / "docs/errors.md").read_text().split("\n## Kinds")[1].split("\n## ")[0]
    api = (root / "crates/gateway/proto/leasehold/v1/gateway.proto").read_text().split("message Error {")[1]
    kinds = {*leasehold.errors._KINDS, "unknown"}
    assert set(re.findall(r"^\| `(\w+)`", manual, re.MULTILINE)) - {"kind"} == kinds
    assert set(re.findall(r"^  // (\w+)  ", api.split("\n}")[0], re.MULTILINE)) == kinds
    assert all(f"`{kind.__name__}`" in manual for kind in leasehold.errors._KINDS.values())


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


def test_what_is_wrong_with_one_transaction_of_a_multiplex_ends_no_other(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str
) -> None:
    def send(stream: int, data: bytes) -> gateway_pb2.Response:
        for at in range(0, len(data), 2**15):
            fragment = gateway_pb2.Fragment(stream=stream, data=data[at : at + 2**15], more=at + 2**15 < len(data))
            outbox.put(gateway_pb2.Fragments(fragments=[fragment]))
        return next(one for one in responses if one.stream == stream and not one.HasField("ping"))

    def lock(row: str) -> bytes:
        call = gateway_pb2.Lock(keys=[gateway_pb2.LockKey(key=row.encode())])
        return gateway_pb2.Request(options=gateway_pb2.Options(lease_ms=600_000), lock=call).SerializeToString()

    outbox = queue.SimpleQueue[gateway_pb2.Fragments | None]()
    with grpc.insecure_channel(Gateway(spawn, cluster.endpoints, "--memory-mib", "1").address) as channel:
        method, kinds = "/leasehold.v1.Gateway/Multiplex", (gateway_pb2.Fragments, gateway_pb2.Responses)
        multiplex: Any = channel.stream_stream(method, kinds[0].SerializeToString, kinds[1].FromString)
        batches: Iterator[gateway_pb2.Responses] = multiplex(iter(outbox.get, None), timeout=120)
        responses = (one for batch in batches for one in batch.responses)
        assert all(send(stream, lock(f"{key}{stream}")).token for stream in (1, 2, 3))
        assert send(4, b"\x22\x05").ended.kind == "invalid"
        assert send(5, lock("x" * 2**21)).ended.kind == "overloaded"
        outbox.put(gateway_pb2.Fragments(fragments=[gateway_pb2.Fragment(stream=2, cancel=True)]))
        eventually(lambda: db.held(prefix=key) == [f"{key}{stream}".encode() for stream in (1, 3)])
        assert send(1, gateway_pb2.Request(commit=gateway_pb2.Empty()).SerializeToString()).committed.timestamp
        outbox.put(gateway_pb2.Fragments(cancel=True))
        outbox.put(None)
        eventually(lambda: db.held(prefix=key) == [])


def test_a_traceparent_may_come_as_metadata(cluster: Cluster, spawn: Spawn) -> None:
    collector = Collector()
    gateway = Gateway(spawn, cluster.endpoints, "--traces", f"http://{collector.address}/v1/traces")
    with grpc.insecure_channel(gateway.address) as channel:
        transact: Any = channel.stream_stream("/leasehold.v1.Gateway/Transact", gateway_pb2.Request.SerializeToString)
        requests = iter([gateway_pb2.Request(rollback=gateway_pb2.Empty())])
        assert list(transact(requests, metadata=[("traceparent", f"00-{'1' * 32}-{'2' * 16}-01")]))
    eventually(lambda: len(collector.spans()) == 2)
    assert [(span.trace, span.name) for span in collector.spans()] == [
        ("1" * 32, "transaction"),
        ("1" * 32, "rollback"),
    ]


def test_a_late_drop_leaves_a_name_that_was_given_to_the_same_snapshot_again(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def record(*call: Any) -> object:
        calls[call[0]] = call
        return await ask(*call)

    calls, ask = dict[str, Any](), db._inner._gateways.ask
    monkeypatch.setattr(db._inner._gateways, "ask", record)
    with db.snapshot() as now:
        now.keep(key, 60)
        db.drop_snapshot(key)
        now.keep(key, 60)
    leasehold._blocking._finish(ask(*calls["DropSnapshot"]))
    assert db.drop_snapshot(key)


@pytest.mark.parametrize("serializable", [False, True])
@pytest.mark.parametrize("first", ["nothing", "get", "failed_lock", "start_ts"])
def test_any_transaction_may_send_commit(
    cluster: Cluster, db: leasehold.Client, key: str, first: str, serializable: bool
) -> None:
    pb, row = gateway_pb2, key.encode()
    calls = {
        "nothing": pb.Request(),
        "get": pb.Request(get=pb.Get(keys=[row])),
        "failed_lock": pb.Request(lock=pb.Lock(keys=[pb.LockKey(key=row, equals=b"there")])),
        "start_ts": pb.Request(start_ts=pb.Empty()),
    }
    calls[first].options.CopyFrom(pb.Options(lease_ms=600_000, serializable=serializable, commit_despite_errors=True))
    with grpc.insecure_channel(cluster.gateway) as channel:
        method = "/leasehold.v1.Gateway/Transact"
        transact: Any = channel.stream_stream(method, pb.Request.SerializeToString, pb.Response.FromString)
        assert list(transact(iter([calls[first], pb.Request(commit=pb.Empty())])))[-1].HasField("committed")


def test_only_the_stream_that_a_multiplex_names_goes_on_with_it(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    def open_stream(*after: str) -> tuple[Any, queue.SimpleQueue[gateway_pb2.Fragments | None], str]:
        outbox = queue.SimpleQueue[gateway_pb2.Fragments | None]()
        call = multiplex(iter(outbox.get, None), metadata=[("leasehold-multiplex", one) for one in after], timeout=120)
        return call, outbox, dict(call.initial_metadata()).get("leasehold-multiplex", "")

    def message(request: gateway_pb2.Request) -> gateway_pb2.Fragments:
        return gateway_pb2.Fragments(fragments=[gateway_pb2.Fragment(stream=1, data=request.SerializeToString())])

    def hold() -> tuple[Any, queue.SimpleQueue[gateway_pb2.Fragments | None], str]:
        call, outbox, name = open_stream()
        lock = gateway_pb2.Lock(keys=[gateway_pb2.LockKey(key=key.encode())])
        outbox.put(message(gateway_pb2.Request(options=gateway_pb2.Options(lease_ms=600_000), lock=lock)))
        tokens.append(next(one.token for batch in call for one in batch.responses if one.HasField("rows")))
        return call, outbox, name

    tokens: list[str] = []
    sale = gateway_pb2.Request(writes=[gateway_pb2.Write(key=key.encode(), value=b"ann")], commit=gateway_pb2.Empty())
    with grpc.insecure_channel(cluster.gateway) as channel:
        kinds = gateway_pb2.Fragments.SerializeToString, gateway_pb2.Responses.FromString
        multiplex: Any = channel.stream_stream("/leasehold.v1.Gateway/Multiplex", *kinds)
        assert open_stream("unknown")[0].code() is grpc.StatusCode.NOT_FOUND

        # What a cancelled stream had still to send is missing.
        first, _, name = hold()
        second, outbox, _ = open_stream(name)
        outbox.put(message(sale))
        first.cancel()
        assert not list(second)
        assert db.get(key) is None
        assert db.outcome(tokens[0]) is leasehold.Outcome.UNDECIDED
        assert db.settle(tokens[0]) is leasehold.Outcome.ROLLED_BACK

        first, outbox, name = hold()
        (second, to_second, chosen), (third, to_third, _) = open_stream(name), open_stream(name)
        to_third.put(message(gateway_pb2.Request(rollback=gateway_pb2.Empty())))
        outbox.put(gateway_pb2.Fragments(next=chosen))
        outbox.put(None)
        assert all(one.HasField("ping") for batch in first for one in batch.responses)
        to_second.put(message(sale))
        assert next(one for batch in second for one in batch.responses if not one.HasField("ping")).committed.timestamp
        to_second.put(None)
        assert not list(third)
    assert db.get(key) == b"ann"
