"""Work that begins again, while its earlier attempt still holds rows under a lease of ten minutes."""

import asyncio
import concurrent.futures
from collections.abc import Callable, Coroutine
from typing import Any

import grpc
import pytest
from conftest import Cluster, Gateway, Spawn, eventually
from proxy import Proxy

import leasehold
from leasehold._stream import Stream
from leasehold.v1 import gateway_pb2 as pb

Work = Callable[[leasehold.aio.Transaction], Coroutine[Any, Any, None]]


def begin_again(cluster: Cluster, key: str, work: Work) -> None:
    """The first call of `work` gets `key`, but its answer is stuck for good."""

    async def main() -> None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=60) as app:
            await app.get(key)
            proxy.replies.clear()
            working = asyncio.create_task(work(app.transaction()))
            await asyncio.to_thread(eventually, lambda: cluster.locks(key))
            proxy.stick()
            proxy.replies.set()
            await asyncio.wait_for(working, 30)

    with Proxy(cluster.gateway) as proxy:
        asyncio.run(main())


@pytest.mark.parametrize("call", ["take", "lock", "short wait"])
def test_a_first_call_is_not_turned_away_by_its_own_copy(
    cluster: Cluster, db: leasehold.Client, key: str, call: str
) -> None:
    async def buy(txn: leasehold.aio.Transaction) -> None:
        await (txn.take(key, 1) if call == "take" else txn.lock([key], wait=0 if call == "lock" else 0.5))
        await txn.commit()

    db.put(key, "1")
    begin_again(cluster, key, buy)
    assert db.get(key) == (b"0" if call == "take" else b"1")


@pytest.mark.parametrize("tag", [True, False])
@pytest.mark.parametrize("limit", [2, 4])
def test_skip_locked_passes_over_a_rivals_row_but_not_its_copys(
    cluster: Cluster, db: leasehold.Client, key: str, limit: int, tag: bool
) -> None:
    seats = [(f"{{{key}}}{seat}" if tag else key + seat).encode() for seat in "ABCDEFGH"]

    async def buy(txn: leasehold.aio.Transaction) -> None:
        assert [seat for seat, _ in await txn.skip_locked(seats, limit)] == seats[1 : 1 + limit]
        assert [seat for seat, _ in await txn.skip_locked(seats, 1)] == [seats[1 + limit]]

    with db.transaction(lease=600) as rival:
        rival.lock(seats[:1])
        begin_again(cluster, seats[1].decode(), buy)


@pytest.mark.parametrize("end", ["commit", "detach"])
def test_an_end_is_not_turned_away_by_the_copy_of_the_first_call(
    cluster: Cluster, db: leasehold.Client, key: str, end: str
) -> None:
    async def buy(txn: leasehold.aio.Transaction) -> None:
        await txn.take(key, 1)
        txn.add(key, -1)
        if end == "commit":
            await txn.commit()
        else:
            await asyncio.to_thread(lambda handle: db.resume(handle).commit(), await txn.detach(60))

    db.put(key, "2")
    begin_again(cluster, key, buy)
    assert db.get(key) == b"0"


def test_a_counter_that_a_rival_has_emptied_refuses_a_repeat_at_once(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    async def buy(txn: leasehold.aio.Transaction) -> None:
        await txn.take(key, 1)
        with pytest.raises(leasehold.Insufficient):
            await txn.take(key + "other", 1)
        await asyncio.to_thread(rival.take, key, 1)
        with pytest.raises(leasehold.Insufficient):
            await txn.take(key, 2)
        await txn.take(key, 1)

    db.put(key, "3")
    with db.transaction(lease=600) as rival:
        begin_again(cluster, key, buy)


@pytest.mark.parametrize("call", ["take", "lock", "skip_locked"])
@pytest.mark.parametrize("blocking", [True, False])
def test_run_is_not_turned_away_by_an_attempt_whose_gateway_died_with_the_token(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, call: str, blocking: bool
) -> None:
    attempts = 0

    def buy(txn: Any) -> Any:
        nonlocal attempts
        attempts += 1
        if attempts == 1:
            proxy.replies.clear()
        if call == "skip_locked":
            return txn.skip_locked([key], 1)
        return txn.take(key, 1) if call == "take" else txn.lock([key], wait=0)

    def run() -> Any:
        with leasehold.Client(proxy.address, lease=600, timeout=60) as app:
            app.get(key)
            return app.run(buy)

    async def run_async() -> Any:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=60) as app:
            await app.get(key)
            return await app.run(buy)

    db.put(key, "1")
    doomed = Gateway(spawn, cluster.endpoints)
    with concurrent.futures.ThreadPoolExecutor(1) as pool, Proxy(doomed.address) as proxy:
        running = pool.submit(run if blocking else lambda: asyncio.run(run_async()))
        eventually(lambda: cluster.locks(key))
        proxy.targets = [cluster.gateway]
        doomed.process.kill()
        doomed.process.wait()
        proxy.reset()
        assert running.result() == {"take": None, "lock": [b"1"], "skip_locked": [(key.encode(), b"1")]}[call]
    assert attempts > 1


@pytest.mark.parametrize("call", ["take", "add"])
def test_run_gets_what_an_attempt_had_taken_on_another_shard_when_its_gateway_died(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    counters, attempts = [f"{key}{number}" for number in range(8)], list[object]()

    def buy(txn: leasehold.Transaction) -> None:
        attempts.append(txn.lock([f"{key}order {len(attempts)}"]))
        for counter in counters:
            txn.take(counter, 1) if call == "take" or len(attempts) == 1 else txn.add(counter, -1)
        if len(attempts) == 1:
            doomed.process.kill()
            doomed.process.wait()

    for counter in counters:
        db.put(counter, "1")
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    doomed = Gateway(spawn, cluster.endpoints)
    with leasehold.Client([doomed.address, cluster.gateway], lease=600) as app:
        app.run(buy)
    assert (len(attempts), {db.get(counter) for counter in counters}) == (2, {b"0"})


def test_after_a_conflict_the_contested_row_is_locked_before_the_work_runs(db: leasehold.Client, key: str) -> None:
    held = []

    def work(txn: leasehold.Transaction) -> None:
        held.append(db.held(prefix=key))
        count = int(txn.get(key) or 0)
        if len(held) == 1:
            db.put(key, "10")
        elif len(held) == 2:
            raise leasehold.Unavailable("from the payment")
        txn.put(key, str(count + 1))

    db.run(work)
    assert (held[1:], db.get(key)) == ([[key.encode()]] * 2, b"11")


def test_finish_gives_the_same_answer_each_time_and_refuses_nonsense(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    def finish(txn: leasehold.Transaction, call: str) -> object:
        request = pb.FinishRequest(token=txn.token(), resumed=txn._inner._link.resumed, **{call: pb.Empty()})
        first, again = ask(request), ask(request)
        assert first == again
        return first.error.kind or first.handle or first.committed.timestamp or first.WhichOneof("kind")

    def buyer(seat: str) -> leasehold.Transaction:
        (txn := db.transaction()).lock([f"{key}{seat}/{row}" for row in range(8)])
        return txn

    with grpc.insecure_channel(cluster.gateway) as channel:
        method = "/leasehold.v1.Gateway/Finish"
        ask: Any = channel.unary_unary(method, pb.FinishRequest.SerializeToString, pb.Response.FromString)
        calls = ["commit", "rollback", "give_back", "detach"]
        at = (committed := buyer("sold")).commit()
        assert [finish(committed, call) for call in calls] == [at, "committed", "committed", "committed"]
        unsent = buyer("open")
        assert [finish(unsent, call) for call in calls] == ["rolled_back", "done", "done", "rolled_back"]
        handle = (detached := db.resume(buyer("hold").detach(600))).detach(600)
        assert [finish(detached, call) for call in calls] == ["detached", "detached", "detached", handle]
        resumer = db.resume(handle)
        assert [finish(resumer, call) for call in ("commit", "detach", "give_back")] == [*["unavailable"] * 2, "done"]
        assert len(db.held(prefix=key + "hold")) == 8
        assert finish(resumer, "rollback") == "done"
        eventually(lambda: db.held(prefix=key + "hold") == [])

        for wrong in (
            pb.FinishRequest(token="x", commit=pb.Empty()),
            pb.FinishRequest(token=unsent.token()),
            pb.FinishRequest(token=resumer.token(), rollback=pb.Empty()),
        ):
            with pytest.raises(grpc.RpcError) as refused:
                ask(wrong)
            assert refused.value.code() is grpc.StatusCode.INVALID_ARGUMENT


@pytest.mark.parametrize("wrong", ["state", "token", "late", "committed"])
def test_a_rerun_that_is_wrong_lets_no_work_run(cluster: Cluster, db: leasehold.Client, key: str, wrong: str) -> None:
    with db.transaction() as done:
        done.lock([key])
    rerun = {"state": pb.Rerun(state=b"\x01\x05"), "token": pb.Rerun(token="x"), "late": pb.Rerun()}
    requests = [pb.Request(start_ts=pb.Empty())] * (wrong == "late")
    requests.append(pb.Request(rerun=rerun.get(wrong, pb.Rerun(token=done.token()))))
    with grpc.insecure_channel(cluster.gateway) as channel:
        method = "/leasehold.v1.Gateway/Transact"
        transact: Any = channel.stream_stream(method, pb.Request.SerializeToString, pb.Response.FromString)
        last = list(transact(iter(requests)))[-1]
    assert (last.ended.kind or last.error.kind) == ("committed" if wrong == "committed" else "invalid")


@pytest.mark.parametrize("limit", [1, 3])
@pytest.mark.parametrize("repeats", [1, 3])
def test_skip_locked_does_not_take_its_own_rows_or_a_repeated_key_for_the_copys(
    cluster: Cluster, db: leasehold.Client, key: str, limit: int, repeats: int
) -> None:
    seats = [f"{{{key}}}{seat}".encode() for seat in "ABCDEFGH"]
    offers = [seat for seat in seats for _ in range(repeats)]

    async def buy(txn: leasehold.aio.Transaction) -> None:
        assert [seat for seat, _ in await txn.skip_locked(offers, 2)] == seats[:2]
        await txn.lock(seats[2:3])
        assert await txn.skip_locked(seats[:3], limit) == []
        assert [seat for seat, _ in await txn.skip_locked(offers, limit)] == seats[3 : 3 + limit]
        txn.put(seats[0], "ann")
        await txn.commit()

    begin_again(cluster, seats[0].decode(), buy)
    assert db.get(seats[0]) == b"ann"


@pytest.mark.parametrize("call", ["take", "lock", "skip_locked"])
def test_run_is_not_turned_away_by_a_first_call_that_was_answered_unavailable(
    cluster: Cluster, db: leasehold.Client, key: str, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The call runs, but its answer is an error, and the gateway never hears that it should release the row."""
    held = list[bool]()
    receive = Stream.receive

    async def fail(stream: Stream, *arguments: Any) -> pb.Response:
        monkeypatch.setattr(Stream, "receive", receive)
        await receive(stream, *arguments)
        proxy.stick()
        return pb.Response(error=pb.Error(kind="unavailable", transient=True))

    def buy(txn: leasehold.Transaction) -> object:
        held.append(bool(cluster.locks(key)))
        if len(held) == 1:
            monkeypatch.setattr(Stream, "receive", fail)
        if call == "skip_locked":
            return txn.skip_locked([key], 1)
        return txn.take(key, 1) if call == "take" else txn.lock([key], wait=0)

    db.put(key, "1")
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=600, timeout=60) as app:
        assert app.run(buy) == {"take": None, "lock": [b"1"], "skip_locked": [(key.encode(), b"1")]}[call]
    assert (held, db.get(key)) == ([False, True], b"0" if call == "take" else b"1")
