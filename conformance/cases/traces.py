"""Why a transaction was slow: "Traces"."""

import functools

from harness.collector import Collector, Span
from harness.proxy import Proxy
from harness.remote import Transaction, fails, outage
from harness.servers import Gateway, eventually
from harness.world import World, case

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
