"""Rows with a ttl."""

import time

from harness.remote import fails
from harness.servers import eventually
from harness.world import World, case


@case(slow=True)
def a_row_is_deleted_after_its_ttl_unless_it_is_written_again(w: World) -> None:
    again, alone, brief, long = (f"{{{w.key}}}{name}" for name in ("again", "alone", "brief", "long"))
    watch, began = w.db.watch(prefix=brief), time.monotonic()
    w.db.put(again, "first", ttl_ms=1)
    w.db.put(again, "kept")
    with w.db.transaction() as txn:
        txn.put(brief, "paid", ttl_ms=3000)
        txn.put(long, "paid", ttl_ms=2**32 + 1)
        handle = txn.detach()
    w.db.resume(handle).leave()
    w.db.put(alone, "paid", ttl_ms=3000)
    eventually(lambda: w.db.get(brief) is None or w.db.get(alone) is None, 120)
    assert time.monotonic() >= began + 3
    assert watch.values(2) == ["paid", None]
    eventually(lambda: w.db.get(alone) is None, 120)
    assert (w.db.get(again), w.db.get(long)) == ("kept", "paid")


@case()
def a_bad_ttl_leaves_the_transaction_as_it_was(w: World) -> None:
    with w.db.transaction() as txn:
        txn.put(w.key, "ann", ttl_ms=3650 * 86_400_000)
        # With `error_values` a rejected write fails the commit, as another case checks.
        writer = w.db.transaction() if "error_values" in w.driver.features else txn
        for ttl_ms in 0, -1, 3650 * 86_400_000 + 1:
            with fails("invalid", saying="ttl"):
                writer.put(w.key, "bob", ttl_ms=ttl_ms)
    assert w.db.get(w.key) == "ann"
