"""Holds whose rows everybody sees, and that are found by a key: "Publishing rows"."""

import time

from harness.proxy import Proxy
from harness.remote import ABSENT, Transaction, declined, fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


def fill(txn: Transaction, w: World, ttl_ms: int = LONG_MS, **options: object) -> str:
    txn.put(w.key + "seat", "sold")
    return txn.detach(ttl_ms, {w.key + "seat": "held", w.key + "basket": "ann"}, **options)


def rows(w: World) -> dict[str, str]:
    with w.db.snapshot() as now:
        return {key.removeprefix(w.key): value for key, value in now.scan(prefix=w.key)}


def buy(w: World) -> None:
    """As a webhook does, which knows only the basket's key."""
    w.db.resume(w.db.find_hold(w.key + "basket")["handle"]).leave()
    assert rows(w) == {"seat": "sold"}


@case()
def a_basket_is_seen_found_and_goes_straight_from_held_to_sold(w: World) -> None:
    assert w.db.find_hold(w.key + "basket") is None
    with w.db.watch(prefix=w.key + "seat") as seat:
        with w.db.transaction() as txn:
            handle = fill(txn, w)
        assert rows(w) == {"basket": "ann", "seat": "held"}
        found = w.db.find_hold(w.key + "basket")
        assert found["value"] == "ann" and 500_000 < found["left_ms"] <= LONG_MS
        assert w.db.extend(found["handle"], 2 * LONG_MS) > LONG_MS
        buy(w)
        assert seat.values(2) == ["held", "sold"]
    assert w.db.find_hold(w.key + "basket") is None
    with fails("committed"):
        w.db.resume(handle)


@case()
def a_lapse_is_an_event(w: World) -> None:
    with w.db.watch(prefix=w.key + "seat") as seat:
        with w.db.transaction() as txn:
            fill(txn, w, 2000)
        assert seat.values(2) == ["held", None]
    assert w.db.find_hold(w.key + "basket") is None
    eventually(lambda: not rows(w))


@case()
def a_resumer_changes_and_withdraws_rows_unless_it_is_given_back(w: World) -> None:
    with w.db.transaction() as txn:
        handle = fill(txn, w)
    with fails("application"), w.db.resume(handle) as txn:
        txn.unlock([w.key + "seat"])
        raise declined()
    assert w.db.find_hold(w.key + "seat")["value"] == "held"
    with w.db.resume(handle) as txn:
        txn.unlock([w.key + "seat"])
        txn.detach(publish={w.key + "basket": "", w.key + "\xff": "\x00\xfe"})
    assert w.db.find_hold(w.key + "seat") is None
    assert w.db.find_hold(w.key + "basket")["value"] == ""
    eventually(lambda: rows(w) == {"basket": "", "\xff": "\x00\xfe"})


@case()
def what_cannot_be_published_leaves_the_transaction_as_it_was(w: World) -> None:
    w.db.put(w.key + "taken", "bob")
    with w.client(lock_wait_ms=100).transaction() as txn, w.db.transaction() as rival:
        txn.lock_if({w.key + "seat": ABSENT})
        txn.add(w.key + "left", 1)
        rival.lock([w.key + "locked"])
        too_many = {f"{w.key}{number}": "" for number in range(1025)}
        for bad in {"": "x"}, {w.key: "x" * (256 << 10)}, {w.key: "x" * (17 << 20)}, too_many, {w.key + "left": "1"}:
            with fails("invalid"):
                txn.detach(publish=bad)
        for key, kind in ("taken", "unexpected"), ("locked", "lock_timeout"):
            with fails(kind, keys=[w.key + key]):
                txn.detach(publish={w.key + key: "x"})
        fill(txn, w)
    assert rows(w) == {"basket": "ann", "seat": "held", "taken": "bob"}
    with fails("invalid"):
        w.db.find_hold("")


@case(then=["leave", "rollback", "commit", "close"])
def a_first_detach_whose_answer_is_lost_is_unknown_and_can_be_bought(w: World, then: str) -> None:
    db = w.client(way := w.proxy(), w.proxy())
    with fails("unknown", transient=False), db.transaction() as txn:
        token = txn.token()
        way.cut("replies")
        detaching = later(fill, txn, w)
        eventually(lambda: w.db.find_hold(w.key + "basket"))
        way.close()
        with fails("unknown", transient=False, token=token):
            detaching.result()
        if then == "commit":
            txn.commit()
        elif then != "leave":
            txn.rollback() if then == "rollback" else db.close()
    time.sleep(0.5)
    buy(w)


@case()
def run_does_not_repeat_a_detach_that_may_be_found(w: World) -> None:
    db, attempts = w.client(way := w.proxy(), w.proxy()), list[str]()

    def work(txn: Transaction) -> None:
        attempts.append(txn.token())
        way.cut("replies")
        later(eventually, lambda: w.db.find_hold(w.key + "basket")).add_done_callback(lambda _: way.close())
        fill(txn, w)

    with fails("unknown"):
        db.run(work)
    assert len(attempts) == 1
    buy(w)


@case()
def a_first_detach_that_is_cancelled_late_is_not_rolled_back(w: World) -> None:
    w.needs("cancel")
    with fails("unknown"), w.client(way := w.proxy(), w.proxy()).transaction() as txn:
        txn.token()
        way.cut("replies")
        detaching = later(fill, txn, w, cancel_after_ms=3000)
        eventually(lambda: w.db.find_hold(w.key + "basket"))
        assert detaching.exception()
        way.heal()
    time.sleep(0.5)
    buy(w)


@case()
def a_gateway_that_loses_its_application_during_the_detach_does_not_call_it_expired(w: World) -> None:
    gateway, links = w.gateway_with_links()
    for link in links:
        # Only a detach's last message has the values that the hold will write.
        link.deafens_at = b"sold"
    with fails("unknown"), w.client(way := Proxy(gateway.address), timeout_ms=30_000).transaction() as txn:
        detaching = later(fill, txn, w)
        eventually(lambda: w.db.find_hold(w.key + "basket"))
        way.cut("requests")
        detaching.result()
    buy(w)


@case()
def a_resumer_whose_answer_is_lost_gets_its_handle_and_has_published(w: World) -> None:
    with w.client(way := w.proxy(), w.proxy()).resume(w.db.hold(w.key + "seat")) as txn:
        way.cut("replies")
        detaching = later(fill, txn, w)
        eventually(lambda: w.db.find_hold(w.key + "basket"))
        way.close()
        assert detaching.result() == txn.next_handle()
    buy(w)


@case(resumed=[False, True])
def a_gateway_that_would_drop_the_rows_does_not_detach(w: World, resumed: bool) -> None:
    """One of 0.4 knows neither `Detach.publish` nor `Write.scan`, so here they get numbers that nobody knows."""
    ttl, mark = b"\x08\xf1\xf7\x27", b"\x06\x08\xff\xff\xff\xff\x0f"
    (way := w.proxy()).rewrites = {ttl + b"\x12": ttl + b"\x7a", b"\x2a" + mark: b"\x7a" + mark}
    app, handle = w.client(way), w.db.hold("hold/" + w.key)
    with fails("incompatible", saying="too old"), app.resume(handle) if resumed else app.transaction() as txn:
        txn.detach(654_321, {w.key: "held"})
    assert w.db.transaction().lock([w.key]) == [None]
    eventually(lambda: tries(lambda: w.db.resume(handle), "already_resumed"))


@case()
def rows_are_in_order_with_commits_through_another_gateway(w: World) -> None:
    other, watch = w.client(w.gateway()), w.db.watch(prefix=w.key)
    for number in range(30):
        keys = [f"{w.key}{name}/{number}" for name in ("customer", "seat", "order")]
        before, basket, after = w.db.transaction(), other.transaction(), w.db.transaction()
        for txn, key in zip((before, basket, after), keys, strict=True):
            txn.lock([key])
            txn.put(key, "1")
        before.commit()
        basket.detach(LONG_MS, {keys[1]: "held"})
        after.commit()
        assert [watch.next()["writes"][0][0] for _ in keys] == keys
