"""Usage: hosts.py NAME GATEWAY KEY. Uses the client in a process of one kind, and prints what came of it."""

import asyncio
import atexit
import ctypes
import faulthandler
import itertools
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from typing import Any

name, gateway, key = sys.argv[1:]
faulthandler.register(signal.SIGUSR1)
if name == "green_threads":
    from gevent import monkey

    monkey.patch_all()
if name.endswith(" from C"):
    # Such a fork runs no hooks. A real one could also leave the child waiting for the GIL.
    name, os.register_at_fork = name.removesuffix(" from C"), lambda **_: None

import grpc  # noqa: E402

import leasehold  # noqa: E402


def attempt(work: Callable[[], object]) -> None:
    try:
        work()
        print("works", flush=True)
    except leasehold.Invalid as error:
        print(error, flush=True)


def in_children(*works: Callable[[], object]) -> None:
    for work in works:
        if (child := os.fork()) == 0:
            signal.alarm(20)
            attempt(work)
            # With all its finalizers, and through the parent's `with` blocks.
            sys.exit()
        assert os.waitpid(child, 0)[1] == 0


def own_client() -> None:
    with leasehold.Client(gateway) as db:
        db.get(key)


def fork_before_the_first_call() -> None:
    with leasehold.Client(gateway) as db:
        in_children(lambda: db.get(key), own_client)


def workers_forked_from_c() -> None:
    """As under uWSGI, no fork hook runs. The key is a handle, which both resume."""
    db, (has_resumed, announce), (may_commit, allow) = leasehold.Client(gateway), os.pipe(), os.pipe()
    if (first := ctypes.PyDLL(None).fork()) == 0:
        with db.resume(key):
            os.write(announce, b".")
            os.read(may_commit, 1)
        return print("committed")
    os.read(has_resumed, 1)
    if (second := ctypes.PyDLL(None).fork()) == 0:
        try:
            db.resume(key)
        except leasehold.AlreadyResumed:
            print("refused")
        return
    os.waitpid(second, 0)
    os.write(allow, b".")
    os.waitpid(first, 0)


def fork_after_closing() -> None:
    for _ in range(10):
        with leasehold.Client(gateway) as db, db.transaction() as txn:
            txn.lock([key])
        in_children(own_client)


def fork_after_closing_under_asyncio() -> None:
    async def main() -> None:
        async with leasehold.aio.Client(gateway) as db:
            await db.put(key, "ann")
            await db.snapshots()

    for _ in range(10):
        asyncio.run(main())
        in_children(own_client)


def close_beside_the_applications_grpc() -> None:
    leasehold._process._STOP_SECONDS = 600
    with grpc.insecure_channel(gateway):
        attempt(own_client)


def fork_with_a_watch_and_an_error_kept() -> None:
    with leasehold.Client(gateway) as db:
        kept: list[object] = [db.watch(prefix=key)]
        try:
            db.outcome("no token")
        except leasehold.Invalid as error:
            kept.append(error)
    in_children(own_client)


def fork_in_a_transaction() -> None:
    with leasehold.Client(gateway, lease=2) as db, db.transaction() as txn:
        txn.lock([key])
        txn.put(key, "parent")
        in_children(own_client, lambda: db.get(key), txn.commit)
        in_children(txn.rollback, db.close, lambda: time.sleep(1))


def fork_under_asyncio() -> None:
    async def main() -> None:
        async with leasehold.aio.Client(gateway, lease=600) as db:
            holds = [db.transaction() for _ in range(5)]
            for number, txn in enumerate(holds):
                await txn.lock([f"{key}{number}"])
            in_children(sys.exit)
            assert all([await txn.commit() for txn in holds])

    attempt(lambda: asyncio.run(main()))


def green_threads() -> None:
    attempt(own_client)


def signal_handlers() -> None:
    """The handler runs at any step of the call that it interrupts."""

    def handle(*_: object) -> None:
        # A hang is a minute without a call. All 400 together may take longer on a busy machine.
        faulthandler.dump_traceback_later(60, exit=True)
        try:
            handled.append(db.get(key))
        finally:
            # In a finalizer, Python prints this handler's error and goes on.
            if len(handled) < 200:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 1e-3))

    def seconds_for_400_plain_calls() -> float:
        began = time.monotonic()
        for _ in range(40):
            db.get(key)
        return 10 * (time.monotonic() - began)

    handled: list[object] = []
    with leasehold.Client(gateway) as db:
        plain, began = seconds_for_400_plain_calls(), time.monotonic()
        signal.signal(signal.SIGALRM, handle)
        signal.setitimer(signal.ITIMER_REAL, 0.0001)
        while len(handled) < 200:
            db.get(key)
        took = time.monotonic() - began
        assert took < 60 or took < 5 * max(plain, seconds_for_400_plain_calls()), f"the calls took {took} s"
    print("works")


def signal_handler_as_watchdog() -> None:
    """It runs on the block's own thread. A block that is wholly within a handler may still roll itself back."""

    def once(*_: object) -> None:
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        txn.rollback()

    def tidy(number: int, frame: object) -> None:
        del number, frame
        txn.rollback()

    def with_own_block(*_: object) -> None:
        with db.transaction() as own:
            own.put(key, "bob")
            own.rollback()

    with leasehold.Client(gateway) as db:
        for handler in once, tidy:
            signal.signal(signal.SIGALRM, handler)
            try:
                with db.transaction() as txn:
                    txn.put(key, "ann")
                    signal.raise_signal(signal.SIGALRM)
                print("sold")
            except leasehold.RolledBack:
                print("works")
        signal.signal(signal.SIGALRM, with_own_block)
        signal.raise_signal(signal.SIGALRM)
        assert db.get(key) is None


def signal_in_the_first_call() -> None:
    """A handler asks for the client's event loop at each step, in turn, of a first call that is making it."""
    loops: set[object] = set()
    steps = 0

    def step(*_: object) -> Any:
        nonlocal steps
        if (steps := steps - 1) == 0:
            loops.add(leasehold._blocking._loop())
        return step

    for turn in itertools.count(1):
        steps, loops = turn, set()
        asyncio.set_event_loop_policy(None)
        sys.settrace(step)
        loop = leasehold._blocking._loop()
        sys.settrace(None)
        if steps > 0:
            return attempt(own_client)
        assert loops == {loop}
        leasehold._background._loops.clear()


def commit_from_atexit() -> None:
    txn = leasehold.Client(gateway).transaction()
    atexit.register(attempt, txn.commit)
    txn.lock([key])


class LastWords:
    def __init__(self) -> None:
        self.db = leasehold.Client(gateway)
        self.db.get(key)

    def __del__(self) -> None:
        attempt(lambda: self.db.get(key))
        self.db.close()


def finalizer_at_exit() -> LastWords:
    return LastWords()


kept = globals()[name]()
