"""Calls that a gateway completes after their client has given them up: "Watching" and "Named snapshots"."""

import time
from collections.abc import Callable
from typing import TypeVar

from harness.remote import fails, tries
from harness.world import World, case, later

T = TypeVar("T")


def insist(call: Callable[[], T]) -> T:
    while not (results := tries(lambda: [call()], "unavailable")):
        pass
    return results[0]


class Laggard:
    """A client with two gateways. The first takes a call, is cut off, and never hears that the call was given up."""

    def __init__(self, w: World) -> None:
        gateway, self._links = w.gateway_with_links()
        self._way = w.proxy()
        self._way.targets = [gateway.address]
        self.db = w.client(self._way, w.proxy(), timeout_ms=2000)
        insist(lambda: self.db.call("snapshots"))

    def make_twice(self, call: Callable[[], T]) -> T:
        for link in self._links:
            link.cut()
        calling = later(lambda: insist(call))
        time.sleep(0.5)
        self._way.cut()
        return calling.result()

    def catch_up(self) -> None:
        for link in self._links:
            link.heal()
        time.sleep(2)


def put_abc(w: World) -> str:
    with w.db.watch(prefix=w.key) as before:
        start = str(before.call("cursor"))
    for value in "abc":
        w.db.put(w.key, value)
    return start


@case()
def a_late_acknowledgement_does_not_undo_a_replay(w: World) -> None:
    start, job = put_abc(w), Laggard(w)
    watch = insist(lambda: job.db.watch(prefix=w.key, name=w.key, since=start, manual_ack=True))
    assert [insist(lambda: watch.values(1)) for _ in "ab"] == [["a"], ["b"]]
    job.make_twice(lambda: watch.call("acknowledge", cursor=watch.call("cursor")))
    job.db.close()
    w.db.watch(prefix=w.key, name=w.key, since=start, manual_ack=True).close()
    job.catch_up()
    assert w.db.watch(prefix=w.key, name=w.key).values(1) == ["a"]


@case()
def a_closed_watch_acknowledges_nothing_once_another_has_opened(w: World) -> None:
    with w.client().watch(prefix=w.key, name=w.key, since=put_abc(w), manual_ack=True) as watch:
        first = watch.next()
    w.db.watch(prefix=w.key, name=w.key).close()
    for _ in range(2):
        with fails("invalid", saying="closed"):
            watch.call("acknowledge", cursor=first["cursor"])
    assert w.db.watch(prefix=w.key, name=w.key).values(1) == ["a"]


@case()
def a_late_opening_does_not_move_a_name_back(w: World) -> None:
    start, job = put_abc(w), Laggard(w)
    watch = job.make_twice(lambda: job.db.watch(prefix=w.key, name=w.key, since=start, manual_ack=True))
    first = insist(watch.next)
    insist(lambda: watch.call("acknowledge", cursor=first["cursor"]))
    job.db.close()
    job.catch_up()
    assert w.db.watch(prefix=w.key, name=w.key).values(1) == ["b"]


@case()
def an_open_watch_still_acknowledges_after_another_has_opened_under_its_name(w: World) -> None:
    with w.client().watch(prefix=w.key, name=w.key, since=put_abc(w), manual_ack=True) as watch:
        first = watch.next()
        w.db.watch(prefix=w.key, name=w.key).close()
        watch.call("acknowledge", cursor=first["cursor"])
    assert w.db.watch(prefix=w.key, name=w.key).values(1) == ["b"]


@case()
def a_late_drop_leaves_the_names_next_snapshot_alone(w: World) -> None:
    def keep() -> object:
        with w.db.snapshot() as now:
            now.call("keep", name=w.key)
            return now.call("timestamp")

    job = Laggard(w)
    keep()
    job.make_twice(lambda: job.db.call("drop_snapshot", name=w.key))
    second = keep()
    job.catch_up()
    assert w.db.snapshot(at=w.key).call("timestamp") == second
    assert w.db.call("drop_snapshot", name=w.key)
