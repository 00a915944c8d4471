"""Usage: hosts.py NAME GATEWAY KEY. Uses the client in a process of one kind, and prints what came of it."""

import os
import random
import signal
import sys
import time
from collections.abc import Callable

name, gateway, key = sys.argv[1:]
if name == "green_threads":
    from gevent import monkey

    monkey.patch_all()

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


def fork_after_closing() -> None:
    for _ in range(10):
        with leasehold.Client(gateway) as db, db.transaction() as txn:
            txn.lock([key])
        in_children(own_client)


def fork_in_a_transaction() -> None:
    with leasehold.Client(gateway, lease=2) as db, db.transaction() as txn:
        txn.lock([key])
        txn.put(key, "parent")
        in_children(own_client, lambda: db.get(key), txn.commit)
        in_children(txn.rollback, db.close, lambda: time.sleep(1))


def green_threads() -> None:
    attempt(own_client)


def signal_handlers() -> None:
    """The handler runs at any step of the call that it interrupts."""

    def handle(*_: object) -> None:
        handled.append(db.get(key))
        if len(handled) < 200:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 1e-3))

    handled: list[object] = []
    with leasehold.Client(gateway) as db:
        signal.signal(signal.SIGALRM, handle)
        signal.setitimer(signal.ITIMER_REAL, 0.0001)
        while len(handled) < 200:
            db.get(key)
    print("works")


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
