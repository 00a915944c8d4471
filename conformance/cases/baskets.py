"""`lock_first` and `unlock`."""

from harness.remote import ABSENT, declined, fails, tries
from harness.servers import eventually
from harness.world import World, case


@case()
def buyers_of_adjacent_seats_each_get_the_first_free_block(w: World) -> None:
    seats = [f"{{{w.key}}}/{number}" for number in range(8)]
    blocks = [dict.fromkeys(seats[first : first + 2], ABSENT) for first in range(7)]
    w.db.put(seats[1], "sold")
    with w.db.transaction() as ann, w.db.transaction() as bob:
        assert [ann.lock_first(blocks), bob.lock_first(blocks), bob.lock_first(blocks)] == [2, 4, 6]
        assert ann.lock_first(blocks) is None
        assert ann.lock_first([]) is None
        assert ann.lock_first([seats[3:5], seats[:2]]) == 1
        assert ann.lock_first([[w.key + "box"], seats[:2]]) == 0
        assert bob.lock_first([{w.key: "sold"}, {w.key: ""}, {w.key: ABSENT}]) == 2
        ann.put(seats[2], "ann")
    assert w.db.get(seats[2]) == "ann"


@case(heavy=True)
def groups_that_fill_several_messages_are_one_call(w: World) -> None:
    seats = [f"{{{w.key}}}/{number:01000}" for number in range(1_000)]
    with w.db.transaction() as other, w.db.transaction() as txn:
        other.lock(seats[:990:2])
        assert txn.lock_first([seats[first : first + 3] for first in range(998)]) == 989


@case()
def a_seat_that_is_taken_out_of_a_basket_is_free_and_unsold(w: World) -> None:
    seats = [w.key + seat for seat in "abc"]
    with w.db.transaction() as txn:
        txn.lock(seats)
        txn.put_all([(seat, "ann") for seat in seats])
        txn.unlock(seats[:1])
        eventually(lambda: w.db.held(w.key) == seats[1:])
        handle = txn.detach()
    with fails("application"), w.db.resume(handle) as txn:
        txn.unlock(seats[1:])
        raise declined()
    with w.db.resume(handle) as txn:
        txn.unlock(seats[1:2])
        handle = txn.detach()
    with w.db.transaction() as rival:
        assert rival.lock(seats[:2]) == [None, None]
    w.db.resume(handle).leave()
    assert [w.db.get(seat) for seat in seats] == [None, None, "ann"]


@case(key_bytes=[1, 4000])
def a_resumers_read_that_fails_partway_does_not_count(w: World, key_bytes: int) -> None:
    with w.db.transaction() as basket:
        basket.lock([w.key + "seat"])
        basket.get(order := w.key + "order")
        handle = basket.detach()
    w.db.put(order, "cancelled")
    with fails("conflict", "invalid"), w.db.resume(handle) as webhook:
        with fails("invalid"):
            webhook.batch_get([order, *(f"{w.key}{n}".ljust(key_bytes) for n in range(300)), "x" * 5000])
        webhook.put(order, "paid")
    assert w.db.get(order) == "cancelled"


@case(key_bytes=[1, 4000])
def an_unlock_that_fails_partway_lets_no_part_of_its_writes_commit(w: World, key_bytes: int) -> None:
    seats = [f"{w.key}{n}".ljust(key_bytes) for n in range(300)]
    w.db.put(stock := w.key + "stock", "1")

    def buy() -> None:
        with w.db.transaction() as basket:
            basket.lock(seats)
            basket.put_all([(seat, "ann") for seat in seats])
            basket.take(stock, 1)
            with fails("invalid"):
                basket.unlock([*seats, stock])

    tries(buy, "invalid")
    rows = [w.db.get(key) for key in (seats[0], seats[-1], stock)]
    assert rows == ["ann", "ann", "0"] or (key_bytes > 1 and rows == [None, None, "1"])
