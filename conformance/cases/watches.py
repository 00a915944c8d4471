"""The feed of commits: "Watching"."""

import os
import signal
import time

from harness.balancers import start_balancer
from harness.proxy import Proxy
from harness.remote import Client, fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


def put_each(w: World, values: str) -> None:
    for value in values:
        w.db.put(w.key, value)


@case(heavy=True)
def commits_come_whole_and_a_cursor_goes_on_after_its_own(w: World) -> None:
    large = [(f"{w.key}{row}", os.urandom(2**19).hex()) for row in range(9)]
    with w.db.watch(prefix=w.key) as watch:
        start = watch.call("cursor")
        with w.db.transaction() as txn:
            txn.put_all([*large, (w.key + "3b", "")])
            txn.delete(w.key + "3a")
        w.db.put("elsewhere" + w.key, "x")
        w.db.put(w.key, "")
        w.db.delete(w.key)
        first, second, third = watch.next(), watch.next(), watch.next()
    assert first["writes"] == [*large[:4], (w.key + "3a", None), (w.key + "3b", ""), *large[4:]]
    assert (second["writes"], third["writes"]) == ([(w.key, "")], [(w.key, None)])
    for since, expected in (start, first), (first["cursor"], second), (second["commit_ts"], third):
        with w.db.watch(prefix=w.key, since=since) as again:
            assert again.next() == expected
    w.db.put(w.key, "later")
    assert w.db.watch(prefix=w.key, since=watch.call("cursor")).values(1) == ["later"]
    for wrong in {"since": start[:-1]}, {"part": 2, "parts": 2}:
        with fails("invalid"):
            w.db.watch(**wrong)


@case(fault=["kill", "pause"])
def a_watch_moves_to_another_gateway_and_misses_and_repeats_nothing(w: World, fault: str) -> None:
    doomed = w.gateway()
    watch = w.client(doomed, w.proxy(), timeout_ms=2000).watch(prefix=w.key)
    put_each(w, "123")
    assert watch.values(2) == ["1", "2"]
    getattr(doomed, fault)()
    put_each(w, "456")
    assert watch.values(4) == ["3", "4", "5", "6"]


@case(slow=True)
def a_watch_that_has_failed_can_be_used_again(w: World) -> None:
    watch = w.client(way := w.proxy(), timeout_ms=4000).watch(prefix=w.key)
    way.cut()
    w.db.put(w.key, "1")
    with fails("unavailable", transient=True):
        watch.next()
    way.stick()
    assert watch.values(1) == ["1"]


@case(has_spare=[True, False])
def a_watch_leaves_a_gateway_that_is_cut_off_or_says_why(w: World, has_spare: bool) -> None:
    gateway, links = w.gateway_with_links()
    watch = w.client(gateway, *[w.proxy()] * has_spare, timeout_ms=2000).watch(prefix=w.key)
    for link in links:
        link.cut("replies")
    w.db.put(w.key, "sold")
    if not has_spare:
        with fails("unavailable", saying="no answer from shard", transient=True):
            watch.next()
        for link in links:
            link.heal()
    assert watch.values(1) == ["sold"]


@case(closes=["watch", "client"])
def a_name_goes_on_with_the_commit_that_it_had_not_asked_past(w: World, closes: str) -> None:
    w.db.watch(prefix=w.key, name=w.key).close()
    put_each(w, "abc")
    watch = (job := w.client()).watch(prefix=w.key, name=w.key)
    assert watch.values(3) == ["a", "b", "c"]
    (watch if closes == "watch" else job).call("close")
    for _ in range(2):
        assert w.db.watch(prefix=w.key, name=w.key).values(1) == ["c"]
    with fails("invalid", saying="another range"):
        w.db.watch(prefix="other/", name=w.key)


@case()
def a_name_that_acknowledges_by_hand_goes_on_after_that_and_not_after_what_was_sent(w: World) -> None:
    with w.db.watch(prefix=w.key, name=w.key, manual_ack=True) as watch:
        put_each(w, "abc")
        first = watch.next()
        assert watch.values(2) == ["b", "c"]
        watch.call("acknowledge", cursor=first["cursor"])
        waiting = later(watch.values, 1)
        time.sleep(2.5)
        w.db.put(w.key, "d")
        assert waiting.result() == ["d"]
    assert w.db.watch(prefix=w.key, name=w.key).values(3) == ["b", "c", "d"]


@case()
def a_reconnect_does_not_start_a_name_anew_past_an_unacknowledged_commit(w: World) -> None:
    with w.client(way := w.proxy()).watch(prefix=w.key, name=w.key, manual_ack=True) as watch:
        w.db.put(w.key, "a")
        watch.next()
        w.operator("drop-consumer", w.key)
        way.reset()
        w.db.put(w.key, "b")
        assert watch.values(1) == ["b"]
    assert w.db.watch(prefix=w.key, name=w.key).values(1) == ["a"]


@case(slow=True)
def a_saved_cursor_stays_good_on_a_quiet_range_and_acknowledges_nothing(w: World) -> None:
    w.use_own_cluster("--shards", "1", "--history", "1s")
    options = {"prefix": w.key, "name": w.key, "manual_ack": True}
    with w.db.watch(**options) as watch:
        w.db.put(w.key, "a")
        saved = watch.next()["cursor"]
    with w.client(way := w.proxy()).watch(**options, since=saved, keep_ms=8000) as watch:
        waiting = later(watch.values, 1)
        eventually(lambda: w.cluster.consumers()[0]["lost"])
        way.reset()
        time.sleep(9)
        w.db.put(w.key, "b")
        assert waiting.result() == ["b"]
    assert w.db.watch(**options, since=saved, keep_ms=8000).values(1) == ["b"]
    with fails("too_old"):
        w.db.watch(**options, keep_ms=8000)


@case()
def a_consumer_whose_acknowledgements_are_refused_is_told(w: World) -> None:
    with w.db.watch(prefix=w.key, name=w.key) as watch:
        # Or an acknowledgement could bring the name back first.
        w.driver.process.send_signal(signal.SIGSTOP)
        rival = w.another_driver().connect([w.cluster.gateway])
        w.operator("drop-consumer", w.key)
        rival.watch(prefix="other/", name=w.key).close()
        w.driver.process.send_signal(signal.SIGCONT)
        # Asking again must not look like a clean end.
        for _ in range(2):
            with fails("invalid", saying="another range"):
                later(watch.next).result(20)


@case(slow=True)
def a_slow_watch_without_a_name_keeps_the_history_after_its_cursor(w: World) -> None:
    w.use_own_cluster("--shards", "1", "--history", "1s")
    db = w.client(doomed := w.gateway(), w.gateway())
    with db.watch(prefix="order/") as slow:
        db.put("order/1", "paid")
        db.put("order/2", "paid")
        cursor = slow.next()["cursor"]
        doomed.kill()
        for _ in range(300):
            db.put("other", "row")
            time.sleep(0.1)
        with db.watch(prefix="order/", since=cursor) as moved:
            assert moved.next()["writes"] == slow.next()["writes"] == [("order/2", "paid")]
    eventually(lambda: w.cluster.consumers() == [])


@case(slow=True, heavy=True)
def a_value_that_takes_longer_than_the_timeout_arrives(w: World) -> None:
    sizes = [0, 2**14, 9, 2**19, 2**14 + 1]
    rows = [(f"{w.key}{row}", os.urandom(size).hex()[:size]) for row, size in enumerate(sizes)]
    watch = w.client(way := w.proxy(), timeout_ms=4000).watch(prefix=w.key)
    # One connection is the stream's, and one is for its acknowledgements.
    eventually(lambda: way.accepted == 2)
    way.bytes_per_second["replies"] = 80_000
    with w.db.transaction() as txn:
        txn.put_all(rows)
    assert (watch.next()["writes"], way.accepted) == (rows, 2)


@case(slow=True, gateways=[1, 2])
def an_answer_that_takes_a_gateway_longer_than_the_timeout_arrives(w: World, gateways: int) -> None:
    w.use_own_cluster("--shards", "1")
    with w.db.transaction() as txn:
        since = txn.start_ts()
        w.db.put("order", value := os.urandom(2**20).decode("latin-1"))
    started = [w.gateway_with_links() for _ in range(gateways)]
    for _, [link] in started:
        link.bytes_per_second["replies"] = 150_000
    watch = w.client(*(gateway for gateway, _ in started), timeout_ms=3000).watch(since=str(since))
    eventually(lambda: tries(lambda: watch.values(1), "unavailable") == [value], 150)


@case(heavy=True)
def watches_that_open_together_share_their_calls_and_cost_no_lease(w: World) -> None:
    watches, shards, least_call_bytes = 200, 128, 20
    w.use_own_cluster("--shards", str(shards))
    gateway, [link] = w.gateway_with_links()
    seat_maps = w.client(way := Proxy(gateway.address), timeout_ms=60_000)
    # A busy machine can stop the process that opens them for a lease. So that is judged by its processor time.
    with w.another_driver().connect([gateway.address], lease_ms=5000).transaction() as txn:
        txn.lock(["order"])
        txn.put("order", "paid")
        before = link.bytes_read["requests"]
        way.cut("requests")
        opening = [seat_maps.begin_watch(prefix=f"seat/{{{show}}}/") for show in range(watches)]
        w.wait(0.5)
        way.heal()
        opened = [watch() for watch in opening]
        assert link.bytes_read["requests"] - before < watches * shards * least_call_bytes
        assert w.driver.busiest_thread_seconds() < 5
    w.db.run(lambda txn: txn.put_all([(f"seat/{{{show}}}/1", str(show)) for show in range(watches)]))
    assert [watch.values(1) for watch in opened] == [[str(show)] for show in range(watches)]


@case(name=[None, "outbox"])
def a_watch_behind_one_address_leaves_a_gateway_that_is_cut_off(w: World, name: str | None) -> None:
    gateway, links = w.gateway_with_links()
    balancer = Proxy(gateway.address)
    watch = w.client(balancer, timeout_ms=2000).watch(prefix=w.key, **({"name": w.key + name} if name else {}))
    balancer.targets = [w.cluster.gateway]
    for link in links:
        link.cut()
    w.db.put(w.key, "sold")
    eventually(lambda: tries(lambda: watch.values(1), "unavailable") == ["sold"])


@case(manual_ack=[False, True])
def a_busy_consumer_does_not_notice_that_a_proxy_has_ended_its_stream(w: World, manual_ack: bool) -> None:
    with w.client(way := w.proxy()).watch(prefix=w.key, name=w.key, manual_ack=manual_ack) as watch:
        put_each(w, "abcd")
        for value in "abc":
            commit = watch.next()
            assert commit["writes"] == [(w.key, value)]
            way.reset()
            if manual_ack:
                watch.call("acknowledge", cursor=commit["cursor"])
        assert watch.values(1) == ["d"]
    assert w.db.watch(prefix=w.key, name=w.key).values(1) == ["d"]


@case()
def a_name_acknowledges_while_the_application_is_busy(w: World) -> None:
    watch = w.another_driver().connect([w.cluster.gateway]).watch(prefix=w.key, name=w.key)
    put_each(w, "ab")
    assert watch.values(2) == ["a", "b"]
    eventually(lambda: w.db.watch(prefix=w.key, name=w.key, manual_ack=True).values(1) == ["b"])


def behind(w: World, kind: str) -> Client:
    return w.client(start_balancer(w, kind))


@case(heavy=True, kind=["haproxy-http", "nginx-with-its-size-limit"])
def watches_pass_a_proxys_limits_on_streams_and_sizes(w: World, kind: str) -> None:
    app, rows = behind(w, kind), [(f"{w.key}{number}/", str(number)) for number in range(150)]
    watches = [watch() for watch in [app.begin_watch(prefix=key, name=key) for key, _ in rows]]
    app.run(lambda txn: txn.put_all(rows))
    assert [watch.next()["writes"] for watch in watches] == [[row] for row in rows]
    large = [(f"{w.key}0/{number}", str(number) * 700_000) for number in range(5)]
    w.db.run(lambda txn: txn.put_all(large))
    assert watches[0].next()["writes"] == large


@case(heavy=True)
def an_unread_watch_holds_up_no_transaction_or_acknowledgement_behind_a_proxy(w: World) -> None:
    """HAProxy stops reading its connection to a gateway while it cannot pass one stream on."""
    app = behind(w, "haproxy-http")
    # Its streams take turns between the gateways.
    watches = [app.watch(prefix=w.key, name=f"{w.key}{number}", manual_ack=True) for number in range(3)]
    with app.transaction() as one, app.transaction() as other:
        for txn, seat in (one, "1"), (other, "2"):
            txn.lock([seat + w.key])
            txn.put(seat + w.key, "ann")
            w.wait(0.5)
        w.db.put(w.key, "first")
        first = watches[0].next()
        for _ in range(24):
            w.db.put(w.key, "x" * 500_000)
        w.wait(6)
        watches[0].call("acknowledge", cursor=first["cursor"])
    assert [w.db.get(seat + w.key) for seat in "12"] == ["ann", "ann"]
    assert watches[0].values(24) == ["x" * 500_000] * 24


@case(heavy=True, slow=True)
def the_watches_of_a_dead_machine_make_room_for_others(w: World) -> None:
    app = w.client(gateway := w.gateway())
    dead = w.client(way := Proxy(gateway.address), timeout_ms=LONG_MS)
    holder = w.client(cut := Proxy(gateway.address), lease_ms=LONG_MS, timeout_ms=LONG_MS).transaction()
    holder.lock([w.key])
    for watch in [dead.begin_watch(prefix=w.key) for _ in range(256)]:
        watch()
    cut.cut()
    way.cut()
    eventually(lambda: tries(lambda: app.watch(prefix=w.key), "overloaded", "unavailable"), 120)
    cut.heal()
    assert holder.commit(), "a connection with a lease may be silent for longer"
