"""Certificate files that change under a running client: docs/tls.md."""

import shutil
import signal
from pathlib import Path

from cases.tls import HOSTS, Secured, certs
from harness.proxy import Proxy
from harness.remote import fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case


@case()
def a_renewed_certificate_is_taken_up_in_time_for_the_old_ones_revocation(w: World) -> None:
    w.needs("renewal")
    cluster = Secured(w, ours := certs(w.folder / "ours", *HOSTS))
    gateway = cluster.gateway_with(ours / "gateway")
    folder = Path(shutil.copytree(ours / "client", w.folder / "app"))
    app = w.client(way := Proxy(gateway.address), tls=str(folder), lease_ms=LONG_MS)
    before = app.transaction()
    before.lock(["before"])
    certs(ours, "--role", "client", "--name", "next", "--renews", "client")

    shutil.copy(ours / "next/cert.pem", folder)
    eventually(lambda: "keeping the earlier TLS files" in w.log())
    app.watch().close()

    dials = way.accepted
    shutil.copy(ours / "next/key.pem", folder)
    eventually(lambda: app.get("seat") is None and way.accepted > dials)
    assert before.commit()
    # On a busy machine the old connection may stand in until the new one works.
    eventually(lambda: app.get("seat") is None and way.ended > 0)
    with app.transaction() as after:
        after.lock(["after"])
        old = w.client(gateway, tls=f"{ours}/client")
        shutil.copy(certs(ours, "--revoke", "client") / "revoked.pem", ours / "gateway")
        gateway.process.send_signal(signal.SIGHUP)
        eventually(lambda: not tries(lambda: [old.get("seat")], "unavailable", "forbidden"))
        after.put("after", "ann")
    assert app.get("after") == "ann"


@case()
def a_new_authority_is_taken_up(w: World) -> None:
    w.needs("renewal")
    ours, theirs = (certs(w.folder / name, *HOSTS) for name in ("ours", "theirs"))
    app = w.client(Secured(w, ours).gateway, tls=f"{theirs}/client")
    with fails("unavailable", saying="not accepted"):
        app.get("seat")
    shutil.copytree(ours / "client", theirs / "client", dirs_exist_ok=True)
    eventually(lambda: tries(lambda: [app.get("seat")], "unavailable"))
