"""A scan that is read while its transaction writes."""

import pytest

import leasehold


@pytest.mark.parametrize("limit", [None, 1100, 2099])
def test_scan_iter_shows_no_write_that_is_made_between_its_rows(
    db: leasehold.Client, key: str, limit: int | None
) -> None:
    keys = [f"{key}{index:04}".encode() for index in range(2100)]
    with db.transaction() as txn:
        for one in keys:
            txn.put(one, "80")
    with db.transaction() as txn:
        expected = txn.scan(prefix=key, limit=limit)
        txn.put(keys[1090], "earlier")
        expected[1090] = keys[1090], b"earlier"
        rows = txn.scan_iter(prefix=key, limit=limit)
        seen = [next(rows)]
        txn.take(keys[1030], 1)
        txn.add(keys[1031], 1)
        for one in keys[1040], keys[1090], keys[2050], keys[-1]:
            txn.delete(one)
        assert txn.batch_get([keys[1030], keys[1031], keys[1040]]) == [b"79", b"81", None]
        txn.put(keys[1040], "again")
        for one in keys[1050:1080]:
            txn.put(one + b"/note", "new")
        for row in rows:
            seen.append(row)
            txn.put(row[0] + b"/refund", row[1])
        assert seen == expected
    assert [db.get(one) for one in (keys[1023] + b"/refund", keys[1040], keys[1090])] == [b"80", b"again", None]


def test_each_scan_iter_shows_the_writes_up_to_its_call(db: leasehold.Client, key: str) -> None:
    a, b, c = (f"{key}{name}".encode() for name in "abc")
    db.put(a, "5")
    with db.transaction() as txn:
        first = txn.scan_iter(prefix=key)
        txn.put(b, "1")
        second = txn.scan_iter(prefix=key)
        txn.add(b, 1)
        txn.put(c, "new")
        third = txn.scan_iter(prefix=key)
        txn.take(a, 2)
        txn.delete(c)
        assert list(third) == [(a, b"5"), (b, b"2"), (c, b"new")]
        assert list(second) == [(a, b"5"), (b, b"1")]
        assert list(first) == [(a, b"5")]
    assert [db.get(one) for one in (a, b, c)] == [b"3", b"2", None]
