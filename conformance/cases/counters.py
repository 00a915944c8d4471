"""What is left of a counter, and holds whose reservations change: "Counters"."""

from harness.remote import fails
from harness.world import World, case


@case()
def available_is_what_a_take_could_get(w: World) -> None:
    assert w.db.available(w.key) == 0
    w.db.add(w.key, 2**62 + 10)
    with w.db.transaction() as txn:
        txn.take(w.key, 3)
        assert w.db.available(w.key) == 2**62 + 7
        txn.rollback()
    w.db.put(w.key, "-5")
    assert w.db.available(w.key) == 0
    w.db.put(w.key, "many")
    for key in w.key, "", "k" * 5000:
        with fails("invalid", transient=False):
            w.db.available(key)


@case()
def each_detach_reserves_only_the_net_debit(w: World) -> None:
    w.db.add(w.key, 10)
    with w.db.transaction() as txn:
        txn.take(w.key, 9)
        txn.add(w.key, 1)
        handle = txn.detach()
    assert w.db.available(w.key) == 2
    with w.db.resume(handle) as txn:
        txn.add(w.key, 6)
        assert w.db.available(w.key) == 2
        handle = txn.detach()
    assert w.db.available(w.key) == 8
    w.db.run(lambda txn: txn.take(w.key, 7))
    with w.db.resume(handle) as txn:
        with fails("insufficient"):
            txn.take(w.key, 2)
        txn.take(w.key, 1)
    assert (w.db.get(w.key), w.db.available(w.key)) == ("0", 0)


@case()
def available_goes_on_to_another_gateway(w: World) -> None:
    w.db.add(w.key, 4)
    db = w.client(way := w.proxy(), w.proxy())
    assert db.available(w.key) == 4
    way.close()
    assert db.available(w.key) == 4
