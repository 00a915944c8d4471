"""The feed of commits."""

import asyncio
import contextlib
import gc
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import BINARY, Cluster, Gateway, Spawn
from proxy import Proxy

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


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_watch_moves_to_another_gateway(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, fault: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    doomed = Gateway(spawn, cluster.endpoints)
    with leasehold.Client([doomed.address, cluster.gateway], timeout=2) as app, app.watch(prefix=key) as commits:
        for count in range(1, 7):
            db.add(key, 1)
            if count == 3:
                doomed.process.send_signal(fault)
            assert next(commits).writes == [(key.encode(), b"%d" % count)]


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


@pytest.mark.parametrize("has_spare", [True, False])
def test_a_watch_leaves_a_gateway_that_is_cut_off_or_says_why(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, has_spare: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    with contextlib.ExitStack() as stack:
        proxies = {node: stack.enter_context(Proxy(node)) for node in cluster.endpoints.split(",")}
        monkeypatch.setenv("LEASEHOLD_ROUTES", ",".join(f"{node}={via.address}" for node, via in proxies.items()))
        gateways = [Gateway(spawn, cluster.endpoints).address, cluster.gateway][: 1 + has_spare]
        app = stack.enter_context(leasehold.Client(gateways, timeout=2))
        commits = app.watch(prefix=key)
        for proxy in proxies.values():
            proxy.replies.clear()
        db.put(key, "sold")
        if not has_spare:
            with pytest.raises(leasehold.Unavailable, match="no answer from shard"):
                next(commits)
            for proxy in proxies.values():
                proxy.heal()
        assert next(commits).writes == [(key.encode(), b"sold")]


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


@pytest.mark.xfail(strict=True, raises=leasehold.TooOld, reason="a gateway takes what it has sent for handled")
def test_a_slow_watch_without_a_name_keeps_the_history_after_its_cursor(tmp_path: Path) -> None:
    argv = [BINARY, "up", "--dir", str(tmp_path), "--nodes", "1", "--shards", "1", "--history", "1s", "--port", "0"]
    with subprocess.Popen(argv, text=True) as up:
        try:
            with leasehold.Client(Cluster(up, tmp_path).gateway) as db, db.watch(prefix="order/") as slow:
                db.put("order/1", "paid")
                db.put("order/2", "paid")
                cursor = next(slow).cursor
                # Each look keeps the history for a while, so they are far apart.
                for seconds in 10, 20, 40:
                    for _ in range(seconds * 10):
                        db.put("other", "row")
                        time.sleep(0.1)
                    # As it would go on if its gateway died now.
                    with db.watch(prefix="order/", since=cursor) as moved:
                        next(moved)
        finally:
            up.terminate()
