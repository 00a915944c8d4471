"""Reads that are large for their link, their process or their gateway."""

import functools
from pathlib import Path

from cases.proxies import hold
from harness.balancers import start_balancer
from harness.proxy import Proxy
from harness.remote import tries
from harness.servers import Gateway, eventually
from harness.world import LONG_MS, World, case, later


def load(w: World, count: int, size: int) -> list[tuple[str, str]]:
    rows = [(f"{w.key}row/{number:04}", (f"{number}abcdef" * (size // 7 + 1))[:size]) for number in range(count)]
    w.db.run(lambda txn: txn.put_all(rows))
    return rows


@case(heavy=True, slow=True, kind=["haproxy-http", "nginx"], size=[20_000, 1_000_000])
def they_keep_their_lease_behind_a_proxy_on_a_narrow_link(w: World, kind: str, size: int) -> None:
    """A large row takes a lease by itself. No new connection can renew that."""
    rows = load(w, 2_000_000 // size, size)
    (way := Proxy(start_balancer(w, kind))).bytes_per_second["replies"] = 125_000
    app = w.client(way, lease_ms=8000, timeout_ms=LONG_MS)
    reader, neighbour = (holding.result() for holding in [later(hold, app, w.key + name) for name in "ab"])
    way.refuses = True
    assert reader.batch_get([key for key, _ in rows]) == [value for _, value in rows]
    assert reader.commit()
    assert neighbour.commit()


@case()
def values_of_any_size_arrive_whole(w: World) -> None:
    sizes = [65_535, 0, 65_536, 65_537, 1, 131_072, 131_073, 9_000]
    rows = [(f"{w.key}{number}", (f"{number}abcdef" * size)[:size]) for number, size in enumerate(sizes)]
    w.db.run(lambda txn: txn.put_all(rows))
    keys, values = [key for key, _ in rows], [value for _, value in rows]
    with w.db.transaction() as txn:
        assert txn.batch_get([keys[5], keys[5], w.key, *keys]) == [values[5], values[5], None, *values]
        assert txn.scan(prefix=w.key) == txn.scan_iter(prefix=w.key).read() == rows
        assert txn.lock(keys) == values


def peak_mib(gateway: Gateway) -> int:
    return int(Path(f"/proc/{gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


@case(heavy=True, call=["scan", "get", "held", "lock"])
def they_stay_within_a_gateways_memory_and_hold_up_no_checkout(w: World, call: str) -> None:
    def read(number: int) -> object:
        if call == "held":
            return len(app.held(tag)) == len(keys)
        txn = app.transaction()
        if call == "scan":
            return txn.scan_iter(prefix=w.key + "row/").read(1) == rows[:1]
        if call == "get":
            return txn.batch_get([rows[0][0]] * 130) == [rows[0][1]] * 130
        return txn.lock([f"{w.key}{number}"]) == [rows[0][1] * 50]

    rows, tag = load(w, 200, 20_000), f"{{{w.key}}}"
    keys = [f"{tag}{number:04000}" for number in range(1500 * (call == "held"))]
    w.client(lease_ms=LONG_MS).transaction().lock([w.key, *keys])
    for number in range(20 * (call == "lock")):
        w.db.put(f"{w.key}{number}", rows[0][1] * 50)
    app = w.client(gateway := w.gateway("--memory-mib", "8"), lease_ms=LONG_MS, timeout_ms=LONG_MS)
    holder, before = hold(app, w.key + "seat"), peak_mib(gateway)
    readers = range(20 if call in ("held", "lock") else 40)
    # The nodes of a busy machine may not send so much in time.
    reads = [later(tries, functools.partial(read, number), "overloaded", "unavailable") for number in readers]
    results = [one.result() for one in reads]
    assert True in results and False not in results
    assert call != "lock" or results.count(True) <= 4, "locked values have half of the flag"
    # The allocator takes some tens by itself.
    assert (grown := peak_mib(gateway) - before) < 80, f"it has taken {grown} MiB"
    assert holder.lock([rows[0][0]]) == [rows[0][1]]
    assert holder.commit()


@case(heavy=True, slow=True, call=["scan_iter", "batch_get"])
def a_reader_that_is_cut_off_keeps_no_memory_from_others(w: World, call: str) -> None:
    def read() -> object:
        return scan.read() == rows if call == "scan_iter" else txn.batch_get(keys) == values

    rows, gateway = load(w, 6, 900_000), w.gateway("--memory-mib", "8")
    keys, values = [key for key, _ in rows], [value for _, value in rows]
    txn = hold(w.client(way := Proxy(gateway.address), lease_ms=LONG_MS, timeout_ms=LONG_MS), w.key)
    scan = txn.scan_iter(prefix=w.key + "row/")
    way.cut("replies")
    before, reading = way.bytes_read["replies"], later(tries, read, "overloaded")
    # The gateway has then fetched its first rows, unless the machine is very busy.
    eventually(lambda: way.bytes_read["replies"] > before)
    w.wait(2)
    assert w.client(gateway, lease_ms=LONG_MS).run(lambda other: other.batch_get(keys), attempts=1) == values
    way.heal()
    assert reading.result() is not False
    assert txn.batch_get(keys[::-1]) == values[::-1], "a value that was cut short is in no later answer"
    assert txn.commit()
