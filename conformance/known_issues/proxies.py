"""Behind the proxies of docs/proxies.md."""

import time

from harness.balancers import start_balancer, two_gateways
from harness.proxy import Proxy
from harness.remote import tries
from harness.world import LONG_MS, World
from known_issues import open_bug, should


@open_bug("python", heavy=True, slow=True)
def the_watches_of_a_dead_machine_behind_nginx_make_room_for_others(w: World) -> None:
    gateway, _ = two_gateways(w)
    dead = w.client(way := Proxy(start_balancer(w, "nginx", [gateway, gateway])), timeout_ms=LONG_MS)
    for _ in range(256):
        dead.watch(prefix=w.key)
    way.cut()
    # Without nginx, they would be gone by the end of the call.
    time.sleep(25)
    app = w.client(gateway)
    should(tries(lambda: app.watch(prefix=w.key), "overloaded", "unavailable"), "they keep their places")
