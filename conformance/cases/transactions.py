"""What transactions read, write and report: "A transaction is a stream"."""

import contextlib
import functools
import time
from collections.abc import Callable

from harness.remote import ABSENT, ANY, declined, fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


@case()
def reads_see_a_snapshot_and_their_own_writes(w: World) -> None:
    a, b, c = (w.key + name for name in "abc")
    w.db.put(a, "\0old\xff")
    w.db.put(b, "doomed")
    with w.db.transaction() as txn:
        start = txn.start_ts()
        w.db.put(a, "new")
        txn.delete(b)
        txn.put(c, "")
        assert txn.batch_get([c, b, a]) == ["", None, "\0old\xff"]
        assert txn.scan(prefix=w.key) == [(a, "\0old\xff"), (c, "")]
        assert txn.start_ts() == start
        assert txn.commit() > start
    assert [w.db.get(key) for key in (a, b, c)] == ["new", None, ""]


@case(heavy=True, slow=True)
def keys_may_fill_several_messages(w: World) -> None:
    keys = [f"{w.key}/{number:04000}" for number in range(4500)]
    w.db.put(keys[-1], "last")
    expected = [None] * 4499 + ["last"]
    with w.db.transaction(lease_ms=60_000) as txn:
        assert txn.batch_get(keys) == expected
        assert txn.lock(keys) == expected
        with w.db.transaction(lease_ms=60_000) as rival:
            assert rival.skip_locked([*keys, w.key], 2) == {w.key: None}


@case(heavy=True, slow=True)
def writes_answers_and_expectations_may_fill_several_messages(w: World) -> None:
    rows = [(f"{w.key}big/{index:02}", chr(65 + index) * 2**20) for index in range(20)]
    rows += [(f"{w.key}small/{index:04}", "\xff") for index in range(3000)]
    with w.db.transaction(lease_ms=60_000) as txn:
        txn.put_all(rows)
    with w.db.transaction(lease_ms=60_000) as txn:
        assert txn.scan(prefix=w.key) == rows
        assert txn.scan(start=w.key + "small/", limit=1500) == rows[20:1520]
        txn.put(longest := w.key.ljust(4096, "~"), "sent ahead of the keys")
        assert txn.lock_if(dict(rows)) == [value for _, value in rows]
    assert w.db.get(longest)


@case()
def an_error_of_the_work_rolls_back(w: World) -> None:
    with fails("application"), w.db.transaction(name="ann") as txn:
        txn.lock([w.key])
        assert [lock["name"] for lock in w.cluster.locks(w.key)] == ["ann"]
        txn.put(w.key, "ann")
        raise declined()
    assert w.db.transaction().lock([w.key], wait_ms=0) == [None]


@case()
def a_refused_lock_names_its_row_and_the_transaction_goes_on(w: World) -> None:
    def holder_at_a_timeout() -> object:
        began = time.monotonic()
        with fails("lock_timeout", keys=[held]) as timeout:
            txn.lock([held], wait_ms=300)
        # The shard has another 0.2 s to name the holder, which it may miss on a busy machine.
        assert timeout.get("holder_name") == "ann" or (not timeout.get("holder") and time.monotonic() - began >= 0.5)
        return timeout.get("holder_name")

    held, sold, free = w.key + "held", w.key + "sold", w.key + "free"
    w.db.put(sold, "")
    with w.db.transaction(name="ann") as other, w.db.transaction() as txn:
        other.lock([held])
        with fails("locked", keys=[held], transient=False, holder_name="ann"):
            txn.lock([free, held], wait_ms=0)
        assert "ann" in [holder_at_a_timeout() for _ in range(20)]
        for wrong in ABSENT, "ann":
            with fails("unexpected", keys=[sold]):
                txn.lock_if({sold: wrong})
        assert txn.skip_locked({held: ANY, sold: ABSENT, free: ABSENT}, 2) == {free: None}
        assert txn.lock_if({sold: ""}) == [""]
        txn.put(sold, "bob")
    assert w.db.get(sold) == "bob"


@case()
def bad_arguments_are_named_and_leave_the_transaction_as_it_was(w: World) -> None:
    with w.db.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        # With `error_values` a rejected write fails the commit, as another case checks.
        writer = w.db.transaction() if "error_values" in w.driver.features else txn
        mistakes: list[tuple[Callable[[], object], str]] = [
            (lambda: writer.put("", "x"), "empty"),
            (lambda: writer.delete("k" * 4097), "limit is 4096"),
            (lambda: writer.put(w.key, "x" * (2**20 + 1)), "limit is 1048576"),
            (lambda: writer.add(w.key, 2**63), "64.bit"),
            (lambda: writer.take(w.key, -1), "negative"),
            (lambda: txn.lock([w.key], wait_ms=-1), ""),
            (lambda: txn.lock_first([[w.key], []]), "group 1 has 0 keys"),
            (lambda: txn.lock_first([[w.key, w.key]]), "twice"),
            (lambda: txn.detach(-1), ""),
            (lambda: txn.detach(2 * 86_400_000), "ttl"),
            (lambda: w.db.transaction(lease_ms=0).get(w.key), "lease"),
            (lambda: w.db.outcome("nonsense"), "token"),
            (lambda: w.db.resume("nonsense"), ""),
        ]
        for mistake, words in mistakes:
            with fails("invalid", saying=words):
                mistake()
    assert w.db.get(w.key) == "ann"
    with fails("invalid", saying="has ended"):
        txn.put(w.key, "late")


@case()
def answers_are_in_the_order_asked(w: World) -> None:
    w.use_own_cluster("--shards", "4")
    # Some languages' maps put keys like these in an order of their own.
    keys = ["seat", "1002", "__proto__", "1001", "7"]
    w.db.run(lambda txn: txn.put_all([(key, key) for key in keys]))
    assert w.db.run(lambda txn: txn.batch_get([*keys, "1002"])) == [*keys, "1002"]
    assert w.db.run(lambda txn: txn.lock([*keys, "1002"])) == [*keys, "1002"]
    assert w.db.run(lambda txn: txn.lock_if({key: key for key in keys})) == keys
    eventually(lambda: w.cluster.locks("") == [])
    assert list(w.db.run(lambda txn: txn.skip_locked({key: key for key in keys}, 2))) == keys[:2]


@case(call=["put", "delete", "add"])
def a_write_that_is_repeated_sends_what_it_was_given(w: World, call: str) -> None:
    w.needs("reuse")
    w.db.put(w.key, "1")
    app = w.client(way := w.proxy(), timeout_ms=LONG_MS)
    way.cut()
    arguments, outcome = {"put": ({"value": "2"}, "2"), "delete": ({}, None), "add": ({"amount": "2"}, "3")}[call]
    writing = later(lambda: app.call(call, key=w.key, **arguments))
    eventually(lambda: way.bytes_read["requests"])
    w.driver.call(None, "reuse")
    way.reset()
    writing.result()
    assert w.db.get(w.key) == outcome


@case(resumed=[False, True])
def a_block_that_ends_during_a_call_commits_nothing_and_keeps_nothing(w: World, resumed: bool) -> None:
    mine, taken, app = w.key + "mine", w.key + "taken", w.client(lease_ms=LONG_MS, lock_wait_ms=LONG_MS)
    w.db.hold(taken)
    handle = app.hold(w.key + "basket")
    txn = app.resume(handle) if resumed else app.transaction()
    txn.lock([mine])
    txn.put(mine, "bob")
    waiting = later(txn.lock, [taken])
    eventually(lambda: w.cluster.has_waiter(taken))
    with fails("invalid", saying="one call at a time"):
        txn.leave()
    eventually(lambda: w.cluster.locks(mine) == [])
    with fails("invalid", "rolled_back", "unavailable"):
        waiting.result()
    eventually(lambda: tries(lambda: w.db.resume(handle).commit(), "already_resumed"))
    assert w.db.get(mine) is None


@case()
def a_block_that_ends_during_its_commit_waits_for_it(w: World) -> None:
    txn = w.client(way := w.proxy(), timeout_ms=LONG_MS).transaction()
    txn.put(w.key, "paid")
    way.cut()
    commit = later(txn.commit)
    eventually(lambda: way.bytes_read["requests"])
    leaving = later(txn.leave)
    w.wait(0.5)
    assert not leaving.done()
    way.heal()
    leaving.result()
    assert w.db.get(w.key) == "paid" and commit.result()


@case()
def a_harmless_read_is_refreshed_unless_pinned(w: World) -> None:
    with w.db.transaction() as txn, w.db.transaction(pinned=True) as pinned:
        assert txn.get(w.key + "price") is None and pinned.get(w.key + "price") is None
        w.db.put(w.key + "sold", "1")
        with fails("conflict"):
            pinned.lock([w.key + "sold"])
        assert txn.lock([w.key + "sold"]) == ["1"]


@case()
def a_second_commit_gives_the_result_of_the_first(w: World) -> None:
    empty, winner, loser = (w.db.transaction() for _ in range(3))
    for txn in winner, loser:
        txn.put(w.key, txn.get(w.key) or "mine")
    assert winner.commit() == winner.commit() != 0
    assert empty.commit() == empty.commit() == 0
    for _ in range(2):
        with fails("conflict", keys=[w.key]):
            loser.commit()


@case(gives_up=[False, True])
def a_block_does_not_end_well_after_its_commit_failed(w: World, gives_up: bool) -> None:
    with contextlib.nullcontext() if gives_up else fails("conflict"), w.db.transaction() as txn:
        txn.put(w.key, txn.get(w.key) or "mine")
        w.db.put(w.key, "rival")
        with fails("conflict"):
            txn.commit()
        if gives_up:
            txn.rollback()
    assert w.db.get(w.key) == "rival"


@case()
def outcomes_follow_the_transaction(w: World) -> None:
    with fails("rolled_back"), w.db.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        assert (w.db.outcome(txn.token()), w.db.settle(txn.token())) == ("undecided", "rolled_back")
        tries(txn.commit, "rolled_back")
    with w.db.transaction() as txn:
        txn.put(w.key, "bob")
        token = txn.token()
    assert w.db.outcome(token) == "committed"


@case()
def counters_are_shared_and_survive_a_detach(w: World) -> None:
    w.db.add(w.key, 5)
    ann, bob = w.db.transaction(), w.db.transaction()
    ann.take(w.key, 3)
    ann.add(w.key + "sold", 3)
    with fails("insufficient", keys=[w.key], transient=False):
        bob.take(w.key, 3)
    bob.take(w.key, 2)
    assert bob.get(w.key) == "3"
    bob.rollback()
    w.db.resume(ann.detach()).commit()
    assert [w.db.get(w.key), w.db.get(w.key + "sold")] == ["2", "3"]


@case()
def counters_and_timestamps_keep_all_64_bits(w: World) -> None:
    w.db.add(w.key, 2**62 + 3)
    with w.db.transaction() as txn:
        txn.take(w.key, 2)
        with fails("insufficient"):
            txn.take(w.key, 2**62 + 2)
        start, at = txn.start_ts(), txn.commit()
    assert start < at
    assert w.db.get(w.key) == str(2**62 + 1)
    since, after = (w.db.watch(prefix=w.key, since=str(one)) for one in (at - 1, at))
    w.db.delete(w.key)
    assert (since.next()["commit_ts"], after.next()["writes"]) == (str(at), [(w.key, None)])


@case()
def commits_through_two_gateways_are_in_order(w: World) -> None:
    other = w.client(w.gateway())
    for number in range(50):
        receipt, payment = other.transaction(), w.db.transaction()
        for txn, row in (receipt, f"{w.key}receipt/{number}"), (payment, f"{w.key}payment/{number}"):
            txn.lock([row])
            txn.put(row, "1")
        assert 0 < payment.commit() < receipt.commit()


@case()
def a_cancelled_call_frees_the_earlier_locks_and_nothing_commits(w: World) -> None:
    w.needs("cancel")
    with w.db.transaction() as holder:
        holder.lock([w.key])
        txn = w.db.transaction(lease_ms=LONG_MS)
        txn.lock([w.key + "mine"])
        txn.put(w.key + "mine", "bob")
        with fails("cancelled"):
            txn.lock([w.key], cancel_after_ms=200)
        assert holder.lock([w.key + "mine"], wait_ms=5000) == [None]
        with fails("cancelled", "rolled_back"):
            txn.leave()
    assert w.db.get(w.key + "mine") is None


@case()
def a_closed_client_has_freed_its_locks_and_refuses_more(w: World) -> None:
    db = w.client(lease_ms=LONG_MS)
    txn, resumer = db.transaction(), db.resume(w.db.hold("hold/" + w.key))
    txn.lock([w.key])
    txn.put(w.key, "ann")
    db.close()
    eventually(lambda: w.cluster.locks(w.key) == [])
    assert txn.lease_lost()
    for call in functools.partial(db.get, w.key), txn.leave, resumer.rollback:
        with fails("invalid", saying="closed"):
            call()
    assert w.db.get(w.key) is None


@case(write=["put", "take"], ending=["leave", "commit", "detach"])
def a_rejected_write_that_may_have_gone_unnoticed_fails_the_commit(w: World, write: str, ending: str) -> None:
    w.needs("error_values")
    txn = w.db.transaction()
    with fails("invalid"):
        txn.put(w.key + "order", "x" * (2**20 + 1)) if write == "put" else txn.take("k" * 4097, 1)
    txn.put(w.key + "seat", "sold")
    with fails("invalid", saying="rejected"):
        getattr(txn, ending)()
    assert w.db.get(w.key + "seat") is None
