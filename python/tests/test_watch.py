"""The feed of commits."""

import asyncio
import contextlib
import gc
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from harness.proxy import Proxy
from harness.servers import BINARY, Cluster, Gateway, Spawn, eventually, read_line, start_cluster

import leasehold


def test_commits_come_whole_and_a_cursor_goes_on_after_its_own(db: leasehold.Client, key: str) -> None:
    large = [(f"{key}{row}".encode(), bytes([row]) * 2**20) for row in range(9)]
    with db.watch(prefix=key) as commits:
        start = commits.cursor
        with db.transaction() as txn:
            for row, value in large:
                txn.put(row, value)
        db.put("elsewhere", "x")
        db.put(key, "")
        db.delete(key)
        first, second, third = next(commits), next(commits), next(commits)
        assert [first.writes, second.writes, third.writes] == [large, [(key.encode(), b"")], [(key.encode(), None)]]
        idle = commits.cursor
        assert [commits.next_batch() for _ in range(2)] == [[], []]
        assert commits.cursor != idle
    by_timestamp = [(second.commit_ts, third), (str(second.commit_ts), third)]
    for since, expected in [(start, first), (first.cursor, second), *by_timestamp]:
        with db.watch(prefix=key, since=since) as commits:  # type: ignore[arg-type]
            assert next(commits) == expected
            assert commits.next_batch() != [expected]
    with pytest.raises(leasehold.Invalid):
        db.watch(since=start[:-1])


def test_a_batch_waits_for_the_rest_of_a_large_commit(db: leasehold.Client, key: str) -> None:
    with db.watch(prefix=key) as commits:
        db.put(key, bytes(2**20))
        began, empty = time.monotonic(), 0
        while not (batch := commits.next_batch()):
            empty += bool(commits._inner._value_parts)
        assert empty <= (time.monotonic() - began) / 0.4
        assert [commit.writes for commit in batch] == [[(key.encode(), bytes(2**20))]]


def test_an_unread_watch_does_not_hold_up_transactions(db: leasehold.Client, key: str) -> None:
    with db.watch(prefix=key) as commits:
        for row in range(48):
            db.put(key, bytes([row]) * 2**20)
        assert [next(commits).writes[0][1] == bytes([row]) * 2**20 for row in range(48)] == [True] * 48


def test_parts_share_the_commits_and_a_cancelled_wait_loses_none(cluster: Cluster, key: str) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway) as db:
            parts = [await db.watch(prefix=key, part=part, parts=2) for part in range(2)]
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(parts[0]), 0.1)
            keys = [f"{key}{row:02}".encode() for row in range(30)]
            await asyncio.gather(*(db.put(row, "x") for row in keys))
            seen: list[bytes] = []
            while len(seen) < len(keys):
                seen += [commit.writes[0][0] for part in parts for commit in await part.next_batch()]
            assert sorted(seen) == keys
        with pytest.raises(leasehold.Invalid):
            await anext(parts[0])

    asyncio.run(main())


def test_a_watch_keeps_moving_while_all_its_gateways_are_cut_off(
    cluster: Cluster, spawn: Spawn, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    with contextlib.ExitStack() as stack:
        gateways, links = list[str](), list[Proxy]()
        for _ in range(2):
            proxies = {node: stack.enter_context(Proxy(node)) for node in cluster.endpoints.split(",")}
            monkeypatch.setenv("LEASEHOLD_ROUTES", ",".join(f"{node}={via.address}" for node, via in proxies.items()))
            gateways.append(Gateway(spawn, cluster.endpoints).address)
            links += proxies.values()
        app = stack.enter_context(leasehold.Client(gateways, timeout=2))
        commits = app.watch(prefix=key)
        for proxy in links:
            proxy.replies.clear()
        # A report comes with a move only if the gateways' messages are punctual.
        drop, left = commits._inner._drop, list[str]()

        def leave() -> None:
            if stream := commits._inner._open:
                left.append(stream[0].endpoint.address)
            drop()

        monkeypatch.setattr(commits._inner, "_drop", leave)
        for _ in range(2):
            before = len(left)
            with pytest.raises(leasehold.Unavailable):
                next(commits)
            assert len(left) > before, "it has stayed at one"
        assert len(set(left)) == 2


def test_a_name_goes_on_after_what_was_acknowledged_and_not_after_what_was_sent(db: leasehold.Client, key: str) -> None:
    with db.watch(prefix=key, name=key, manual_ack=True) as commits:
        for value in "abc":
            db.put(key, value)
        first, _, _ = next(commits), next(commits), next(commits)
        commits.acknowledge(first.cursor)
    with db.watch(prefix=key, name=key) as commits:
        assert [next(commits).writes[0][1] for _ in range(2)] == [b"b", b"c"]
        assert [commits.next_batch() for _ in range(3)] == [[], [], []]
    db.put(key, "d")
    with db.watch(prefix=key, name=key) as commits:
        assert next(commits).writes[0][1] == b"d"
    with pytest.raises(leasehold.Invalid, match="another range"):
        db.watch(prefix="other/", name=key)


@pytest.mark.parametrize("ending", ["watch closed", "watch dropped", "client closed"])
def test_a_consumer_that_ends_in_good_order_gets_only_what_it_had_not_asked_past(
    cluster: Cluster, db: leasehold.Client, key: str, ending: str
) -> None:
    db.watch(prefix=key, name=key).close()
    for value in "abc":
        db.put(key, value)
    with leasehold.Client(cluster.gateway) as job:
        commits = job.watch(prefix=key, name=key)
        assert [next(commits).writes[0][1] for _ in range(3)] == [b"a", b"b", b"c"]
        if ending == "watch closed":
            commits.close()
            assert next(db.watch(prefix=key, name=key)).writes[0][1] == b"c"
        elif ending == "watch dropped":
            del commits
            assert next(job.watch(prefix=key, name=key)).writes[0][1] == b"c"
    assert next(db.watch(prefix=key, name=key)).writes[0][1] == b"c"


def test_closing_on_another_loop_acknowledges_for_a_watch_that_ended_with_its_own(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    async def read() -> None:
        commits = await job.watch(prefix=key, name=key)
        assert [(await anext(commits)).writes[0][1] for _ in range(2)] == [b"a", b"b"]

    db.watch(prefix=key, name=key).close()
    for value in "ab":
        db.put(key, value)
    job = leasehold.aio.Client(cluster.gateway)
    asyncio.run(read())
    asyncio.run(job.close())
    assert next(db.watch(prefix=key, name=key)).writes[0][1] == b"b"


ONE_LOOP_AFTER_ANOTHER = """
import asyncio, contextlib, gc, logging, sys, time, leasehold

def by_hand(call):
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        return loop.run_until_complete(call)

logging.disable()
_, gateway, key, how = sys.argv
db, run = leasehold.aio.Client(gateway), by_hand if how == "by hand" else asyncio.run
watch = run(db.watch(prefix=key, name=key))
for value in [b"a", b"b", b"c"] * 10:
    run(db.put(key, value))
    assert run(watch.__anext__()).writes[0][1] == value
run(watch.close())
run(db.close())
print("closed", flush=True)
while True:
    gc.collect()
    time.sleep(0.1)
"""


@pytest.mark.parametrize("how", ["asyncio.run", "by hand"])
def test_a_watch_goes_on_in_the_next_loop_and_closed_loops_leave_no_connections(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, how: str
) -> None:
    with Proxy(cluster.gateway) as way:
        assert read_line(spawn(sys.executable, "-c", ONE_LOOP_AFTER_ANOTHER, way.address, key, how)).strip() == "closed"
        # gRPC needs a running loop to let go of the last few.
        eventually(lambda: way.ended > way.accepted / 2)
    assert next(db.watch(prefix=key, name=key)).writes[0][1] == b"c"


def test_the_manuals_consumer_gets_a_commit_again_if_its_handler_was_unavailable(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    def handle(commit: leasehold.Committed) -> None:
        seen.append(commit.writes[0][1])
        if len(seen) == 2:
            # A recovery may lose the name too.
            subprocess.check_call([BINARY, "drop-consumer", key, "--endpoints", cluster.endpoints])
            raise leasehold.Unavailable("the handler's own call has failed")
        if seen[-1] == b"c":
            raise EOFError

    seen: list[bytes | None] = []
    manual = (Path(__file__).parents[2] / "docs/feed.md").read_text()
    [consumer] = re.findall(r"```python\n(cursor = None\n.*?)```", manual, re.DOTALL)
    db.watch(prefix=f"{key}/", name=key).close()
    for value in "abc":
        db.put(f"{key}/", value)
    with pytest.raises(EOFError):
        exec(consumer.replace("outbox", key), {"db": db, "handle": handle, "leasehold": leasehold, "time": time})
    assert seen == [b"a", b"b", b"b", b"c"]


@pytest.mark.parametrize("acknowledges", [True, False])
def test_a_consumer_that_restarts_from_its_saved_cursor_follows_a_quiet_range(
    forgetful: Cluster, key: str, acknowledges: bool
) -> None:
    def has_moved_or_is_lost() -> bool:
        commits.next_batch()
        age_ms, [consumer] = 1000 * (time.monotonic() - saved_at), forgetful.consumers()
        return bool(consumer["lost"] or consumer["lag_ms"] < age_ms - (3000 if acknowledges else 8000))

    with leasehold.Client(forgetful.gateway) as db:
        options: dict[str, Any] = {"prefix": key, "name": key, "manual_ack": True, "keep": None if acknowledges else 8}
        with db.watch(**options) as commits:
            db.put(key, "a")
            saved, saved_at = next(commits).cursor, time.monotonic()
        with db.watch(**options, since=saved) as commits:
            if acknowledges:
                commits.acknowledge(saved)
            eventually(has_moved_or_is_lost)
        db.put(key, "b")
        assert next(db.watch(**options, since=saved)).writes[0][1] == b"b"


def test_a_dropped_watch_gives_its_place_back(db: leasehold.Client, key: str) -> None:
    gc.disable()
    try:
        for _ in range(300):
            db.watch(prefix=key)
    finally:
        gc.enable()


def test_unread_watches_take_bounded_memory_hold_up_no_other_and_miss_nothing(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str
) -> None:
    def mebibytes() -> int:
        return int(Path(f"/proc/{gateway.process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

    with db.transaction() as txn:
        since = txn.start_ts()
    rows = [(f"{key}{row:03}".encode(), bytes([row]) * 2**17) for row in range(240)]
    commits = [rows[:160], *([row] for row in rows[160:])]
    for writes in commits:
        with db.transaction() as txn:
            for row, value in writes:
                txn.put(row, value)
    gateway = Gateway(spawn, cluster.endpoints, "--memory-mib", "64")
    with leasehold.Client(gateway.address, timeout=60) as app:
        unread = [app.watch(prefix=key, since=since) for _ in range(16)]
        for watch in [app.watch(prefix=key, since=since), unread[0]]:
            assert all(next(watch).writes == writes for writes in commits)
        assert sys.platform != "linux" or mebibytes() < 300


@pytest.fixture
def forgetful(tmp_path: Path) -> Iterator[Cluster]:
    with start_cluster(tmp_path, "--nodes", "1", "--shards", "1", "--history", "1s") as cluster:
        yield cluster


@pytest.mark.parametrize("moves", [False, True])
def test_a_name_that_acknowledges_by_hand_passes_a_quiet_time_but_no_commit(
    cluster: Cluster, db: leasehold.Client, key: str, moves: bool
) -> None:
    def lag() -> float:
        commits.next_batch()
        return next(float(one["lag_ms"]) / 1000 for one in cluster.consumers() if one["name"] == key)

    with db.watch(prefix=key, name=key, manual_ack=True) as commits:
        db.put(key, "a")
        first = next(commits)
        eventually(lambda: lag() >= 5)
        commits.acknowledge(first.cursor)
        if moves:
            commits._inner._loop.call_soon_threadsafe(commits._inner._drop)
        eventually(lambda: lag() < 4)
        db.put(key, "b")
        next(commits)
        eventually(lambda: lag() >= 5)
    for since in None, first.cursor:
        with db.watch(prefix=key, name=key, manual_ack=True, since=since) as commits:
            assert next(commits).writes[0][1] == b"b"


def test_a_reconnect_does_not_bring_back_a_name_whose_history_has_gone(forgetful: Cluster, key: str) -> None:
    with leasehold.Client(forgetful.gateway) as db:
        with db.watch(prefix=key, name=key, keep=3, manual_ack=True) as commits:
            db.put(key, "a")
            next(commits)
            eventually(lambda: any(one["lost"] for one in forgetful.consumers()))
            commits._inner._loop.call_soon_threadsafe(commits._inner._drop)
            with pytest.raises(leasehold.TooOld):
                commits.next_batch()
        with pytest.raises(leasehold.TooOld):
            db.watch(prefix=key, name=key, keep=3)


def test_an_acknowledgement_that_is_repeated_opens_the_stream_again(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As after a repair, the name takes none until then."""
    with db.watch(prefix=key) as probe:
        since = probe.cursor
    for value in "abc":
        db.put(key, value)
    with db.watch(prefix=key, name=key, since=since, manual_ack=True) as commits:
        first, inner = next(commits), commits._inner
        broken, ask = inner._open, inner._gateways.ask

        async def in_doubt(*arguments: Any) -> object:
            if inner._open is None or inner._open is broken:
                raise leasehold.Unavailable("the name takes no acknowledgement")
            return await ask(*arguments)

        monkeypatch.setattr(inner._gateways, "ask", in_doubt)
        with pytest.raises(leasehold.Unavailable):
            commits.acknowledge(first.cursor)
        commits.acknowledge(first.cursor)
        db.put(key, "d")
        assert [next(commits).writes[0][1] for _ in "bcd"] == [b"b", b"c", b"d"]
    with db.watch(prefix=key, name=key) as commits:
        assert next(commits).writes[0][1] == b"b"


def test_short_waits_keep_the_stream_and_add_up(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway) as app, await app.watch(prefix=key) as commits:
            stream = commits._open
            await asyncio.to_thread(db.put, key, bytes(2**20))
            while True:
                with contextlib.suppress(TimeoutError):
                    assert (await asyncio.wait_for(anext(commits), 0.0001)).writes == [(key.encode(), bytes(2**20))]
                    return
                assert commits._open is stream

    asyncio.run(main())


def test_a_watch_gets_on_while_its_gateways_link_is_slow(
    spawn: Spawn, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with start_cluster(tmp_path, "--nodes", "1", "--shards", "24") as cluster, Proxy(cluster.endpoints) as link:
        with leasehold.Client(cluster.gateway) as db, db.transaction() as txn:
            since = txn.start_ts()
            for order in range(200):
                db.put(f"order/{order}", os.urandom(8_000))
        monkeypatch.setenv("LEASEHOLD_ROUTES", f"{cluster.endpoints}={link.address}")
        with leasehold.Client(Gateway(spawn, cluster.endpoints, "--threads", "1").address) as app:
            link.bytes_per_second["replies"] = 80_000
            commits, seen, deadline = app.watch(since=since), 0, time.monotonic() + 120
            while seen < 200:
                assert time.monotonic() < deadline
                with contextlib.suppress(leasehold.Unavailable):
                    seen += len(commits.next_batch())
