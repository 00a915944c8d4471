"""Ranges, and scans that are read a page at a time: "Scans"."""

from harness.remote import fails
from harness.world import World, case


@case()
def a_scan_keeps_to_its_range(w: World) -> None:
    def found(limit: int = 9, **bounds: str) -> list[str]:
        rows = txn.scan(limit=limit, **{name: w.key + bound for name, bound in bounds.items()})
        return [key.removeprefix(w.key) for key, _ in rows]

    with w.db.transaction() as txn:
        txn.put_all([(w.key + key, "") for key in ("\1", "\1\xff", "\1\xff\0", "\2")])
        assert found(prefix="\1\xff") == ["\1\xff", "\1\xff\0"]
        assert found(prefix="", start="\1\0", end="\2", limit=1) == ["\1\xff"]
        assert found(prefix="", end="\1\0") == ["\1"]


@case(heavy=True)
def a_paged_scan_keeps_to_its_limit_and_allows_calls_between_rows(w: World) -> None:
    rows = [(f"{w.key}{index:04}", "x") for index in range(2100)]
    with w.db.transaction() as txn:
        txn.put_all(rows)
    with w.db.transaction() as txn:
        assert txn.scan_iter(start=rows[40][0], end=rows[-1][0]).read() == rows[40:-1]
        w.db.delete(rows[1500][0])
        for limit in 0, 1024, 1500:
            assert txn.scan_iter(start=rows[40][0], prefix=w.key, limit=limit).read() == rows[40 : 40 + limit]
        scan = txn.scan_iter(prefix=w.key)
        assert (scan.read(1024), txn.get(rows[0][0]), scan.read()) == (rows[:1024], "x", rows[1024:])


@case(heavy=True)
def a_paged_scan_does_not_read_far_ahead(w: World) -> None:
    with w.db.transaction(lease_ms=60_000) as txn:
        txn.put_all([(f"{w.key}{index:04}", "x" * 500) for index in range(5000)])
    with w.client(way := w.proxy()).transaction() as txn:
        txn.scan_iter(prefix=w.key).read(1)
        txn.get(w.key)
        assert way.bytes_read["replies"] < 2500 * 500


@case(heavy=True, limit=[None, 1100, 2099])
def a_paged_scan_shows_no_write_that_is_made_between_its_rows(w: World, limit: int | None) -> None:
    keys, options = [f"{w.key}{index:04}" for index in range(2100)], {"limit": limit} if limit else {}
    with w.db.transaction() as txn:
        txn.put_all([(key, "80") for key in keys])
    with w.db.transaction() as txn:
        expected = txn.scan(prefix=w.key, **options)
        txn.put(keys[1090], "earlier")
        expected[1090] = keys[1090], "earlier"
        scan = txn.scan_iter(prefix=w.key, **options)
        seen = scan.read(1)
        txn.take(keys[1030], 1)
        txn.add(keys[1031], 1)
        for key in keys[1040], keys[1090], keys[2050], keys[-1]:
            txn.delete(key)
        assert txn.batch_get([keys[1030], keys[1031], keys[1040]]) == ["79", "81", None]
        txn.put(keys[1040], "again")
        txn.put_all([(key + "/note", "new") for key in keys[1050:1080]])
        # The first two end where a page does.
        for count in 1023, min(1024, len(expected) - 1024), None:
            seen += (rows := scan.read(count))
            txn.put_all([(key + "/refund", value) for key, value in rows])
        assert seen == expected
    assert [w.db.get(key) for key in (keys[1023] + "/refund", keys[1040], keys[1090])] == ["80", "again", None]


@case()
def each_paged_scan_shows_the_writes_up_to_its_call(w: World) -> None:
    a, b, c = (w.key + name for name in "abc")
    w.db.put(a, "5")
    with w.db.transaction() as txn:
        first = txn.scan_iter(prefix=w.key)
        txn.put(b, "1")
        second = txn.scan_iter(prefix=w.key)
        txn.add(b, 1)
        txn.put(c, "new")
        third = txn.scan_iter(prefix=w.key)
        txn.take(a, 2)
        txn.delete(c)
        assert third.read() == [(a, "5"), (b, "2"), (c, "new")]
        assert second.read() == [(a, "5"), (b, "1")]
        assert first.read() == [(a, "5")]
    assert [w.db.get(key) for key in (a, b, c)] == ["3", "2", None]


@case()
def a_paged_scan_still_shows_a_write_that_is_unlocked(w: World) -> None:
    with w.db.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        scan = txn.scan_iter(prefix=w.key)
        txn.unlock([w.key])
        assert (scan.read(), txn.scan(prefix=w.key)) == ([(w.key, "ann")], [])


@case()
def a_reverse_scan_has_the_same_range_and_shows_its_own_writes(w: World) -> None:
    a, b, c, d, e = (w.key + name for name in "abcde")
    w.db.run(lambda txn: txn.put_all([(key, "old") for key in (a, b, d, e)]))
    with w.db.transaction() as txn:
        txn.put(c, "new")
        txn.delete(e)
        assert txn.scan(prefix=w.key, reverse=True, limit=2) == [(d, "old"), (c, "new")]
        assert txn.scan(start=b, end=d, reverse=True) == [(c, "new"), (b, "old")]
        assert txn.scan(start=b, end=b, reverse=True) == txn.scan(prefix=w.key, reverse=True, limit=0) == []


@case(heavy=True, limit=[1024, 1500, 9999])
def a_reverse_paged_scan_shows_no_later_write(w: World, limit: int) -> None:
    rows = [(f"{w.key}{index:04}", "old") for index in reversed(range(2100))]
    w.db.run(lambda txn: txn.put_all(rows))
    with w.db.transaction() as txn:
        assert txn.scan(prefix=w.key, reverse=True, limit=limit) == rows[:limit]
        scan = txn.scan_iter(prefix=w.key, reverse=True, limit=limit)
        first = scan.read(1)
        for index in 5, 1023, 1024, 1400, 2099:
            txn.delete(rows[index][0])
            txn.put(rows[index][0] + "/note", "new")
        assert first + scan.read() == rows[:limit]


@case()
def an_open_scan_does_not_count_as_a_resumers_read_of_a_row_that_is_still_to_come(w: World) -> None:
    with w.db.transaction() as basket:
        basket.lock([w.key + "seat"])
        basket.get(order := w.key + "order")
        handle = basket.detach()
    w.db.put(order, "cancelled")
    with fails("conflict", "invalid"), w.db.resume(handle) as webhook:
        webhook.scan_iter(prefix=w.key)
        webhook.put(order, "paid")
        webhook.get(w.key + "seat")
    assert w.db.get(order) == "cancelled"


@case()
def a_commit_reads_nothing_for_a_scan_that_is_still_open(w: World) -> None:
    with w.db.transaction() as txn:
        txn.get(w.key + "other")
        txn.scan_iter(prefix=w.key)
        w.db.put(w.key, "5")
        txn.add(w.key, 1)
    assert w.db.get(w.key) == "6"


@case()
def a_scan_is_no_write(w: World) -> None:
    w.db.put(w.key, "ann")
    with w.db.transaction() as txn:
        assert txn.scan_iter(prefix=w.key).read() == [(w.key, "ann")]
        txn.scan_iter(prefix=w.key)
        assert txn.commit() == 0


@case(heavy=True)
def paged_scans_of_a_snapshot_each_keep_their_place(w: World) -> None:
    rows = [(f"{w.key}{index:04}", "old") for index in range(2100)]
    w.db.run(lambda txn: txn.put_all(rows))
    with w.db.snapshot() as now:
        up, down = now.scan_iter(prefix=w.key), now.scan_iter(prefix=w.key, reverse=True)
        first = up.read(1100), down.read(1100)
        w.db.delete(rows[-1][0])
        assert (first[0] + up.read(), first[1] + down.read()) == (rows, rows[::-1])


@case(heavy=True)
def a_scan_whose_earlier_rows_do_not_fit_in_the_gateway_fails_and_its_transaction_goes_on(w: World) -> None:
    keys = [f"{w.key}{index:02}" for index in range(24)]
    w.db.run(lambda txn: txn.put_all([(key, "x" * 2**20) for key in keys]))
    with w.client(w.gateway("--memory-mib", "16")).transaction() as txn:
        scan = txn.scan_iter(prefix=w.key)
        txn.put_all([(key, "small") for key in keys])
        with fails("overloaded"):
            scan.read(1)
        assert txn.scan_iter(prefix=w.key).read() == [(key, "small") for key in keys]
    assert w.db.get(keys[-1]) == "small"


@case(reverse=[False, True])
def an_open_scan_reads_nothing_past_its_limit(w: World, reverse: bool) -> None:
    keys = sorted((w.key + name for name in "abcde"), reverse=reverse)
    for key in keys[1:]:
        w.db.put(key, "old")
    with w.db.transaction(serializable=True) as txn:
        scan = txn.scan_iter(prefix=w.key, limit=2, reverse=reverse)
        txn.put(keys[0], "new")
        txn.delete(keys[1])
        assert scan.read() == [(keys[1], "old"), (keys[2], "old")]
        w.db.put(keys[3], "changed")
