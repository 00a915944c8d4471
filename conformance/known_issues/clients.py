"""The thin clients."""

import time

from harness.remote import tries
from harness.world import LONG_MS, World
from known_issues import open_bug, should


@open_bug("go", "java", heavy=True, slow=True)
def a_commit_of_many_small_rows_keeps_its_lease_on_a_narrow_link(w: World) -> None:
    (way := w.proxy()).bytes_per_second["requests"] = 100_000
    txn = w.client(way, timeout_ms=LONG_MS).transaction()
    txn.lock([w.key])
    txn.put_all([(f"{w.key}{number}", "." * 1000) for number in range(1000)])
    should(tries(txn.commit, "expired", "unavailable", "unknown"), "its echoes wait behind its rows")


@open_bug("go", "java", slow=True)
def a_gateway_that_has_been_restarted_is_used_when_the_next_one_is(w: World) -> None:
    db = w.client(first := w.proxy(), second := w.proxy())
    first.refuses = True
    assert db.get(w.key) is None
    first.refuses = False
    # Over half of the timeout.
    time.sleep(5.5)
    second.close()
    should(tries(lambda: [db.get(w.key)], "unavailable"), "the healthy one is passed over")
