"""Why a transaction was slow: "Traces"."""

import functools
import time
from collections.abc import Callable

from harness.collector import Collector, Span
from harness.proxy import Proxy
from harness.remote import Transaction, fails, outage
from harness.servers import Gateway, eventually
from harness.world import LONG_MS, World, case, later

TRACE, PARENT = "5a" * 16, "7c" * 8
SAMPLED = f"00-{TRACE}-{PARENT}-01"


def exported(gateway: Gateway, collector: Collector) -> list[Span]:
    gateway.process.terminate()
    assert gateway.process.wait() == 0
    return collector.spans()


@case()
def each_attempt_and_each_call_has_a_span_under_the_traceparent(w: World) -> None:
    def work(txn: Transaction) -> str:
        attempts.append(txn.lock([w.key]))
        if len(attempts) == 1:
            with fails("unexpected"):
                txn.lock_if({w.key + "voucher": "unused"})
            raise outage()
        txn.put(w.key, "secret")
        return txn.detach()

    collector, attempts = Collector(), list[object]()
    app = w.client(gateway := w.gateway("--traces", f"http://{collector.address}"), name="ann")
    app.resume(app.run(work, traceparent=SAMPLED), traceparent=SAMPLED).leave()
    for untraced in "", "nonsense", SAMPLED[:-1] + "0", SAMPLED.replace(TRACE, "0" * 32):
        with app.transaction(traceparent=untraced) as txn:
            txn.put(w.key, "bob")

    spans = exported(gateway, collector)
    wholes = [span for span in spans if span.parent == PARENT]
    calls = [[span.name for span in spans if span.parent == whole.id] for whole in wholes]
    assert calls == [["lock", "lock", "give_back"], ["rerun", "lock", "detach"], ["resume", "commit"]]
    assert [span.trace for span in spans] == [TRACE] * 11
    told = [[span.attributes[f"leasehold.{name}"] for name in ("name", "attempt", "outcome")] for span in wholes]
    assert told == [["ann", 0, "given_up"], ["ann", 1, "detached"], ["ann", 0, "committed"]]
    assert [span.attributes["error.type"] for span in spans if "error.type" in span.attributes] == ["unexpected"]
    assert not any(w.key.encode() in body or b"secret" in body for body in collector.bodies)


@case()
def a_collector_that_hangs_holds_up_no_transaction(w: World) -> None:
    (way := Proxy(Collector().address)).cut()
    spawn = functools.partial(w.spawn, OTEL_BSP_MAX_QUEUE_SIZE="4", OTEL_BSP_MAX_EXPORT_BATCH_SIZE="1")
    app = w.client(Gateway(spawn, w.cluster.endpoints, "--traces", f"http://{way.address}"))
    for _ in range(20):
        app.run(lambda txn: txn.add(w.key, 1), traceparent=SAMPLED, attempts=1)
    eventually(lambda: way.accepted)
    assert app.get(w.key) == "20"


@case(call=["lock", "take", "commit"])
def a_call_that_stood_in_line_says_how_long_and_for_whom(w: World, call: str) -> None:
    # With one shard and one thread, the gateway takes in its answers in the order in which they were given.
    w.use_own_cluster("--shards", "1")
    flags = "--threads", "1", "--traces", f"http://{(collector := Collector()).address}", "--log-slow", "500ms"
    app = w.client(gateway := Gateway(w.spawn, w.cluster.endpoints, *flags), name="bob", lease_ms=LONG_MS)
    txn = app.transaction(traceparent=SAMPLED)
    w.db.put("seat", "1")
    txn.lock(["free"])
    assert txn.call("waited") is None
    with w.db.transaction(name="ann", lease_ms=LONG_MS) as holder:
        holder.lock(["seat"])
        [lock] = w.cluster.locks("seat")
        if call == "commit":
            txn.put("seat", "bob")
        calls: dict[str, Callable[[], object]] = {
            "lock": lambda: txn.lock(["seat"]),
            "take": lambda: txn.take("seat", 1),
        }
        began, waiting = time.monotonic(), later(calls.get(call, txn.commit))
        eventually(lambda: w.cluster.has_waiter("seat"))
        # By this answer the gateway has heard of the call's place in line.
        app.put("other", "1")
        time.sleep(1)
        holder.rollback()
    waiting.result()
    took, waited = time.monotonic() - began, txn.call("waited")
    txn.leave()
    assert (waited["key"], waited["holder"], waited["holder_name"]) == ("seat", lock["holder"], "ann")
    assert 1000 <= waited["ms"] <= 1000 * took

    span = [span for span in exported(gateway, collector) if span.name == call][-1]
    told = [span.attributes[f"leasehold.{name}"] for name in ("waited_ms", "holder", "holder_name")]
    assert told == [waited["ms"], lock["holder"], "ann"]
    assert any("WARN" in line and "bob" in line and "ann" in line for line in w.log().splitlines())


@case(slow=True)
def a_wait_that_timed_out_says_for_whom(w: World) -> None:
    w.use_own_cluster("--shards", "1")
    holder, txn = (w.db.transaction(name=name, lease_ms=LONG_MS) for name in ("ann", "bob"))
    holder.lock(["seat"])
    [lock] = w.cluster.locks("seat")
    with fails("lock_timeout", keys=["seat"]):
        txn.lock(["seat"], wait_ms=10_000)
    waited = txn.call("waited")
    assert (waited["key"], waited["holder"], waited["holder_name"]) == ("seat", lock["holder"], "ann")
    assert (txn.get("seat"), txn.call("waited")) == (None, None)
