"""Under any process or concurrency model the client works, or fails at once with the cause and the cure."""

import asyncio
import contextlib
import gc
import inspect
import queue
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from unittest import mock

import pytest
from harness.proxy import Proxy
from harness.servers import Cluster, eventually

import leasehold
import leasehold.aio


def host(name: str, cluster: Cluster, key: str) -> list[str]:
    argv = [sys.executable, str(Path(__file__).with_name("hosts.py")), name, cluster.gateway, key]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            said, complaints = process.communicate(timeout=600 if name == "signal_handlers" else 60)
        except subprocess.TimeoutExpired as late:
            process.send_signal(signal.SIGUSR1)
            with pytest.raises(subprocess.TimeoutExpired) as stacks:
                process.communicate(timeout=5)
            late.add_note((stacks.value.stderr or b"").decode())
            raise
        finally:
            process.kill()
    assert (process.returncode, complaints) == (0, "")
    return said.splitlines()


@pytest.mark.parametrize(
    "name",
    [
        "fork_before_the_first_call",
        "fork_after_closing",
        "fork_under_asyncio",
        "fork_under_asyncio from C",
        "fork_with_a_watch_and_an_error_kept",
        "close_beside_the_applications_grpc",
        "signal_handlers",
        "signal_handler_as_watchdog",
        "signal_in_the_first_call",
        "commit_from_atexit",
    ],
)
def test_it_works(cluster: Cluster, key: str, name: str) -> None:
    assert set(host(name, cluster, key)) == {"works"}


@pytest.mark.parametrize(
    "name", ["fork_after_closing", "fork_after_closing_under_asyncio", "fork_with_a_watch_and_an_error_kept"]
)
def test_a_child_forked_from_c_after_closing_works(cluster: Cluster, key: str, name: str) -> None:
    assert set(host(f"{name} from C", cluster, key)) == {"works"}


@pytest.mark.parametrize("name", ["fork_in_a_transaction", "fork_in_a_transaction from C"])
def test_a_forked_child_is_told_and_costs_its_parent_nothing(
    cluster: Cluster, db: leasehold.Client, key: str, name: str
) -> None:
    said = host(name, cluster, key)
    assert ["forkserver" in line for line in said[:3]] == [True] * 3
    assert said[3:] == ["works"] * 3
    assert db.get(key) == b"parent"


def test_workers_that_were_forked_from_c_do_not_share_a_hold(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    txn = db.transaction(lease=600)
    txn.put(key, "ann")
    assert host("workers_forked_from_c", cluster, txn.detach(600)) == ["refused", "committed"]


@pytest.mark.parametrize(("name", "cure"), [("green_threads", "gthread"), ("finalizer_at_exit", "atexit")])
def test_it_names_the_cure(cluster: Cluster, key: str, name: str, cure: str) -> None:
    [said] = host(name, cluster, key)
    assert cure in said


def test_a_call_does_not_wait_for_a_stuck_thread(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("leasehold._background.STUCK_SECONDS", 2)
    with (held := threading.Lock()):
        leasehold._blocking._loop().call_soon_threadsafe(held.acquire)
        with pytest.raises(RuntimeError, match="stuck"):
            db.get(key)
    monkeypatch.undo()
    assert db.get(key) is None


def test_a_take_that_is_interrupted_as_it_ends_is_not_paid_for(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(_: object, ended: queue.SimpleQueue[object]) -> None:
        ended.get()
        raise KeyboardInterrupt

    db.add(key, 5)
    txn = db.transaction()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("leasehold._blocking._wait", interrupt)
        txn.take(key, 5)
    with pytest.raises(leasehold.RolledBack):
        txn.commit()
    assert db.get(key) == b"5"


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("then", ["leave", "commit", "rollback"])
@pytest.mark.parametrize("call", ["rollback", "give_back", "exception"])
@pytest.mark.parametrize("resumed", [False, True])
def test_nothing_commits_after_an_end_that_was_interrupted_before_it_began(
    cluster: Cluster,
    db: leasehold.Client,
    key: str,
    monkeypatch: pytest.MonkeyPatch,
    resumed: bool,
    call: str,
    then: str,
) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    def stall() -> None:
        stalled.set()
        interrupted.wait()

    stalled, interrupted = threading.Event(), threading.Event()
    txn = db.transaction(lease=600)
    txn.lock([key])
    txn.put(key, "sold")
    if resumed:
        txn = db.resume(handle := txn.detach(600))
    leasehold._blocking._loop().call_soon_threadsafe(stall)
    stalled.wait()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("leasehold._blocking._wait", interrupt)
        txn.__exit__(ValueError, ValueError(), None) if call == "exception" else getattr(txn, call)()
    interrupted.set()

    fails = then == "commit" or (then, call) == ("leave", "exception")
    with (
        pytest.raises(leasehold.Unavailable if resumed else leasehold.RolledBack) if fails else contextlib.nullcontext()
    ):
        txn.__exit__(None, None, None) if then == "leave" else getattr(txn, then)()
    assert db.get(key) is None

    def ends_the_hold() -> bool:
        with contextlib.suppress(leasehold.AlreadyResumed):
            db.resume(handle).rollback()
            return True
        return False

    if resumed and then != "rollback":
        eventually(ends_the_hold)
    eventually(lambda: cluster.locks(key) == [])


def test_a_generator_of_keys_may_call_the_client(db: leasehold.Client, key: str) -> None:
    db.put(key, key + "target")
    with db.transaction() as txn:
        assert txn.lock(db.get(one) or b"" for one in [key]) == [None]
        assert txn.lock_first([(db.get(one) or one for one in [key + "absent"])]) == 0


def test_an_asyncio_client_serves_one_loop_at_a_time(cluster: Cluster, key: str) -> None:
    async def use() -> None:
        await db.put(key, "1")
        with pytest.raises(leasehold.Invalid, match="one client for each loop"):
            await asyncio.to_thread(asyncio.run, db.get(key))
        await db.delete(key)
        assert await db.get(key) is None

    db = leasehold.aio.Client(cluster.gateway)
    asyncio.run(use())
    asyncio.run(use())
    asyncio.run(db.close())


def test_silent_gateways_share_one_timeout(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client([proxy.address] * 8, timeout=0.5) as db:
        proxy.replies.clear()
        began = time.monotonic()
        with pytest.raises(leasehold.Unavailable, match="silent"):
            db.get(key)
        assert time.monotonic() - began < 1.9


@pytest.mark.parametrize("style", ["threads", "asyncio"])
def test_a_transaction_dropped_after_an_error_needs_no_collection(cluster: Cluster, key: str, style: str) -> None:
    def with_threads(txn: leasehold.Transaction) -> None:
        txn.lock([key])
        txn.lock_if({key + "voucher": "unused"})

    async def with_asyncio(txn: leasehold.aio.Transaction) -> None:
        await txn.lock([key])
        await txn.lock_if({key + "voucher": "unused"})

    async def main() -> None:
        with leasehold.Client(cluster.gateway, lease=600) as blocking:
            async with leasehold.aio.Client(cluster.gateway, lease=600) as db:
                try:
                    with_threads(blocking.transaction()) if style == "threads" else await with_asyncio(db.transaction())
                except leasehold.Unexpected:
                    assert cluster.locks(key)
                await asyncio.to_thread(eventually, lambda: cluster.locks(key) == [])

    gc.disable()
    try:
        asyncio.run(main())
    finally:
        gc.enable()


@pytest.mark.parametrize("style", ["threads", "asyncio"])
def test_a_process_that_exits_gives_its_locks_back_after_its_last_atexit_handler(
    cluster: Cluster, db: leasehold.Client, key: str, style: str
) -> None:
    program = """
import asyncio, atexit, sys
atexit.register(lambda: last.commit())
import leasehold
import leasehold.aio

async def hold():
    global left
    left = leasehold.aio.Client(gateway, lease=600).transaction()
    await left.lock([key + "left"])

_, gateway, key, style = sys.argv
db = leasehold.Client(gateway, lease=600)
last, left = db.transaction(), db.transaction()
last.lock([key])
last.put(key, "ann")
left.lock([key + "left"]) if style == "threads" else asyncio.run(hold())
"""
    ended = subprocess.run([sys.executable, "-c", program, cluster.gateway, key, style], capture_output=True, text=True)
    assert (ended.returncode, ended.stderr) == (0, "")
    with db.transaction() as txn:
        assert txn.lock([key, key + "left"]) == [b"ann", None]


@pytest.mark.parametrize("call", ["rollback", "give_back"])
@pytest.mark.parametrize("then", ["returns", "fails", "is_cancelled"])
def test_a_rollback_that_the_work_has_only_passed_to_a_task_is_its_own(
    cluster: Cluster, db: leasehold.Client, key: str, call: str, then: str
) -> None:
    rollbacks = list[asyncio.Task[None]]()

    async def decline(txn: leasehold.aio.Transaction) -> None:
        await txn.lock([key])
        txn.put(key, "ann")
        rollbacks.append(asyncio.create_task(getattr(txn, call)()))
        if then == "fails" and len(rollbacks) == 1:
            raise leasehold.Unavailable("the bank is away", transient=True)
        if then == "is_cancelled" and (task := asyncio.current_task()):
            rollbacks[0].cancel()
            task.cancel()

    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway, lease=600) as app:
            with pytest.raises(asyncio.CancelledError) if then == "is_cancelled" else contextlib.nullcontext():
                await asyncio.create_task(app.run(decline))
            await asyncio.wait(rollbacks)
            await asyncio.to_thread(eventually, lambda: not cluster.locks(key))

    asyncio.run(main())
    assert (len(rollbacks), db.get(key)) == (2 if then == "fails" else 1, None)


@pytest.mark.parametrize("name", ["rollback", "give_back"])
def test_mocks_and_decorators_take_every_ending_for_a_coroutine_function(cluster: Cluster, name: str) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway) as db:
            txn = db.transaction()
            assert inspect.iscoroutinefunction(getattr(txn, name))
            await getattr(txn, name)()
            for stand_in in mock.MagicMock(type(txn)), mock.create_autospec(type(txn), instance=True):
                await getattr(stand_in, name)()

    asyncio.run(main())
