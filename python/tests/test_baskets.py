import pytest

import leasehold
from leasehold import ABSENT


def test_buyers_of_adjacent_seats_each_get_the_first_free_block(db: leasehold.Client, key: str) -> None:
    seats = [f"{{{key}}}/{number}" for number in range(8)]
    blocks = [dict.fromkeys(seats[first : first + 2], ABSENT) for first in range(7)]
    db.put(seats[1], "sold")
    with db.transaction() as ann, db.transaction() as bob:
        assert [ann.lock_first(blocks), bob.lock_first(blocks), bob.lock_first(blocks)] == [2, 4, 6]
        assert ann.lock_first(blocks) is None
        assert ann.lock_first([]) is None
        assert ann.lock_first([seats[3:5], seats[:2]]) == 1
        assert bob.lock_first([{key: "sold"}, {key: b""}, {key: ABSENT}]) == 2
        ann.put(seats[2], "ann")
    assert db.get(seats[2]) == b"ann"


def test_groups_that_fill_several_messages_are_one_call(db: leasehold.Client, key: str) -> None:
    seats = [f"{{{key}}}/{number:01000}" for number in range(1_000)]
    with db.transaction() as other, db.transaction() as txn:
        other.lock(seats[:990:2])
        assert txn.lock_first(seats[first : first + 3] for first in range(998)) == 989


def test_bad_groups_leave_the_transaction_as_it_was(db: leasehold.Client, key: str) -> None:
    with db.transaction() as txn:
        with pytest.raises(leasehold.Invalid, match="group 1 has 0 keys"):
            txn.lock_first([[key], []])
        with pytest.raises(leasehold.Invalid, match="twice"):
            txn.lock_first([[key, key]])
        with pytest.raises(TypeError, match="list of keys"):
            txn.lock_first([key, key])
        with pytest.raises(TypeError, match="list of keys"):
            txn.unlock(key)
        txn.put(key, "ann")
    assert db.get(key) == b"ann"


def test_a_seat_that_is_taken_out_of_a_basket_is_free_and_unsold(db: leasehold.Client, key: str) -> None:
    seats = [key + seat for seat in "abc"]
    with db.transaction() as txn:
        txn.lock(seats)
        for seat in seats:
            txn.put(seat, "ann")
        txn.unlock(seats[:1])
        handle = txn.detach(ttl=60)
    with pytest.raises(KeyError), db.resume(handle) as txn:
        txn.unlock(seats[1:])
        raise KeyError
    with db.resume(handle) as txn:
        txn.unlock(seats[1:2])
        handle = txn.detach(ttl=60)
    with db.transaction() as rival:
        assert rival.lock(seats[:2]) == [None, None]
    with db.resume(handle):
        pass
    assert [db.get(seat) for seat in seats] == [None, None, b"ann"]


def test_a_scan_that_has_begun_still_shows_a_write_that_is_unlocked(db: leasehold.Client, key: str) -> None:
    with db.transaction() as txn:
        txn.lock([key])
        txn.put(key, "ann")
        rows = txn.scan_iter(prefix=key)
        txn.unlock([key])
        assert list(rows) == [(key.encode(), b"ann")]
        assert txn.scan(prefix=key) == []
