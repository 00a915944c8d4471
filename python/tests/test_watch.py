"""The feed of commits."""

import asyncio
import signal

import pytest
from conftest import Cluster, Gateway, Spawn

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
    for since, expected in [(start, first), (first.cursor, second), (second.commit_ts, third)]:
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
