"""A gateway that works is found, and kept: "When a stream fails"."""

import time

from harness.proxy import Proxy
from harness.remote import fails, tries
from harness.servers import eventually
from harness.world import World, case


@case(slow=True)
def a_gateway_that_has_been_restarted_is_used_when_the_next_one_is(w: World) -> None:
    db = w.client(first := w.proxy(), second := w.proxy())
    first.refuses = True
    assert db.get(w.key) is None
    first.refuses = False
    # Over half of the timeout.
    time.sleep(5.5)
    second.close()
    assert db.get(w.key) is None


@case(slow=True, during=["dial", "call"])
def a_call_that_was_cancelled_does_not_make_its_connection_pass_for_silent(w: World, during: str) -> None:
    w.needs("cancel")
    app = w.client(way := w.proxy())
    if during == "call":
        app.get(w.key)
    way.cut("requests", "replies")
    with fails("cancelled"):
        app.get(w.key, cancel_after_ms=300)
    way.heal()
    # Over half of the timeout.
    time.sleep(5.5)
    # A process's first dial can take seconds.
    eventually(lambda: way.bytes_read["replies"])
    way.refuses = True
    assert app.get(w.key) is None


@case(slow=True, after_ms=[300, 2000])
def it_leaves_a_gateway_that_is_cut_off_though_each_call_is_cancelled(w: World, after_ms: int) -> None:
    """The longer ones get pings."""
    w.needs("cancel")
    gateway, links = w.gateway_with_links()
    app = w.client(Proxy(gateway.address), w.proxy(), timeout_ms=4000)
    app.put(w.key, "ann")
    for link in links:
        link.cut("requests")
    eventually(lambda: tries(lambda: app.get(w.key, cancel_after_ms=after_ms), "cancelled") == "ann", 60)
