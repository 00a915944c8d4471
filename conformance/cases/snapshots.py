"""The committed state at one timestamp: "Snapshots"."""

import datetime
import time

from harness.remote import fails
from harness.world import World, case


def time_in(seconds: float) -> str:
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)).isoformat()


def sell(w: World, value: str) -> int:
    with w.db.transaction() as txn:
        txn.put_all([(w.key + seat, value) for seat in "ab"])
        return txn.commit()


@case()
def a_snapshot_shows_the_commits_up_to_its_timestamp(w: World) -> None:
    first = sell(w, "ann")
    with w.db.snapshot() as now:
        second = sell(w, "bob")
        assert first <= int(now.call("timestamp")) < second
        assert now.get(w.key + "a") == "ann"
    for at, value in (first - 1, None), (first, "ann"), (second - 1, "ann"), (second, "bob"):
        with w.db.snapshot(at=str(at)) as then:
            rows = [(w.key + seat, value) for seat in "ab" if value]
            assert (then.call("timestamp"), then.batch_get([w.key + "b", w.key])) == (str(at), [value, None])
            assert then.scan(prefix=w.key) == then.scan_iter(prefix=w.key).read() == rows
            assert then.scan(prefix=w.key, reverse=True, limit=1) == rows[1:]
    with fails("invalid", saying="ended"):
        then.get(w.key)


@case()
def a_snapshot_at_a_time_shows_the_commits_before_it(w: World) -> None:
    sell(w, "ann")
    time.sleep(1.5)
    between = time_in(0)
    time.sleep(1.5)
    sell(w, "bob")
    assert w.db.snapshot(at=between).get(w.key + "a") == "ann"
    for future in time_in(3600), str(2**64 - 1):
        with fails("invalid"):
            w.db.snapshot(at=future)


@case()
def a_named_snapshot_is_listed_and_opened_through_any_gateway_until_it_is_dropped(w: World) -> None:
    name, doomed = "midnight-" + w.key[:8], w.gateway()
    sell(w, "ann")
    then = (app := w.client(doomed, w.proxy())).snapshot()
    for wrong in {"name": ""}, {"name": name, "keep_ms": 31 * 86_400_000}, {"name": name, "keep_ms": 0}:
        with fails("invalid"):
            then.call("keep", **wrong)
    then.call("keep", name=name, keep_ms=3_600_000)
    doomed.kill()
    sell(w, "bob")
    with fails("unavailable", transient=True):
        then.get(w.key + "a")
    [listed] = [one for one in app.call("snapshots") if one["name"] == name]
    assert (listed["timestamp"], listed["lost"]) == (then.call("timestamp"), False)
    assert 3_000_000 < listed["left_ms"] <= 3_600_000
    assert app.snapshot(at=name).get(w.key + "a") == "ann"
    assert [app.call("drop_snapshot", name=name) for _ in range(2)] == [True, False]
    with fails("invalid", saying=name):
        app.snapshot(at=name)
