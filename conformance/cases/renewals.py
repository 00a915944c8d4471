"""Certificate files that change under a running client: docs/tls.md."""

import shutil
import signal
import time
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


@case(slow=True)
def a_watch_goes_on_once_its_revoked_certificate_is_replaced(w: World) -> None:
    w.needs("renewal")
    cluster = Secured(w, ours := certs(w.folder / "ours", *HOSTS))
    gateway = cluster.gateway_with(ours / "gateway")
    folder = Path(shutil.copytree(ours / "client", w.folder / "app"))
    watch = w.client(gateway, tls=str(folder), timeout_ms=2000).watch(name="outbox")
    certs(ours, "--role", "client", "--name", "next", "--renews", "client")
    shutil.copy(certs(ours, "--revoke", "client") / "revoked.pem", ours / "gateway")
    gateway.process.send_signal(signal.SIGHUP)
    for _ in range(2):
        with fails("unavailable"):
            watch.next()

    for file in "cert.pem", "key.pem":
        shutil.copy(ours / "next" / file, folder)
    w.client(gateway, tls=f"{ours}/next").put("order", "ann")
    eventually(lambda: tries(lambda: watch.values(1), "unavailable") == ["ann"], 60)


@case()
def a_gateways_old_certificate_can_be_revoked_once_the_transactions_from_before_its_renewal_have_ended(
    w: World,
) -> None:
    w.needs("renewal")
    ours = certs(w.folder / "ours", *HOSTS)
    # A revocation reaches the folders in `ours` by itself, and the node must hear of it only after the clients.
    cluster = Secured(w, Path(shutil.copytree(ours, w.folder / "in-use")))
    own, folder = (Path(shutil.copytree(ours / name, w.folder / name)) for name in ("gateway", "client"))
    gateway = cluster.gateway_with(own)
    app = w.client(way := Proxy(gateway.address), tls=str(folder), lease_ms=LONG_MS)
    before = app.transaction()
    before.lock(["before"])

    dials = way.accepted
    certs(ours, "--role", "gateway", "--name", "next", "--renews", "gateway", *HOSTS)
    for name in "cert.pem", "key.pem":
        shutil.copy(ours / "next" / name, own)
    gateway.process.send_signal(signal.SIGHUP)
    eventually(lambda: app.get("seat") is None and way.accepted > dials)
    assert before.commit()
    eventually(lambda: app.get("seat") is None and way.accepted - way.ended <= dials <= way.ended)

    with app.transaction() as after:
        after.lock(["after"])
        # It is refused only once it has read the list, and `app` reads it as often.
        witness = w.client(cluster.gateway, tls=str(folder))
        witness.get("seat")
        shutil.copy(certs(ours, "--revoke", "gateway") / "revoked.pem", folder)
        eventually(lambda: not tries(lambda: [witness.get("seat")], "unavailable"))
        cluster.tell_node(ours / "revoked.pem")
        time.sleep(1.5)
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


@case(has_list=[False, True])
def a_change_of_authority_costs_no_lease_and_then_the_old_one_is_refused(w: World, has_list: bool) -> None:
    def follow(way: Proxy, **files: str) -> None:
        dials = way.accepted
        for name, text in files.items():
            (folder / f"{name}.pem").write_text(text)
        eventually(lambda: app.get("seat") is None and way.accepted > dials)

    w.needs("renewal")
    old, new = (certs(w.folder / name, *HOSTS) for name in ("old", "new"))
    if has_list:
        certs(old, "--revoke", "monitor")
    cluster, folder = Secured(w, old), Path(shutil.copytree(old / "client", w.folder / "app"))
    both = "".join((one / "client/ca.pem").read_text() for one in (old, new))
    (old / "gateway/ca.pem").write_text(both)
    app = w.client(way := Proxy(cluster.gateway_with(old / "gateway").address), tls=str(folder), lease_ms=LONG_MS)
    basket = app.transaction()
    basket.lock(["basket"])

    follow(way, ca=both)
    follow(way, **{name: (new / f"client/{name}.pem").read_text() for name in ("cert", "key")})
    shutil.copy(new / "client/ca.pem", folder)
    eventually(lambda: not tries(lambda: [app.get("seat")], "unavailable"))
    with fails("unavailable", saying="not accepted"):
        app.get("seat")
    basket.put("basket", "ann")
    assert basket.commit()


@case()
def files_that_the_gateway_refuses_cost_no_call_and_can_be_corrected(w: World) -> None:
    def renew(source: Path) -> None:
        for name in "cert.pem", "key.pem":
            shutil.copy(source / name, folder)

    w.needs("renewal")
    ours, theirs = (certs(w.folder / name, *HOSTS) for name in ("ours", "theirs"))
    folder = Path(shutil.copytree(ours / "client", w.folder / "app"))
    app = w.client(Secured(w, ours).gateway, tls=str(folder), timeout_ms=LONG_MS)
    app.put("seat", "ann")
    renew(theirs / "client")
    eventually(lambda: app.get("seat") == "ann" and '"act":"connect","result":"forbidden"' in w.log())
    assert app.run(lambda txn: txn.lock(["seat"])) == ["ann"]
    # The gateway's audit trail names only an operator's calls.
    renew(ours / "operator")
    eventually(lambda: app.get("seat") == "ann" and '"act":"get","keys":["seat"]' in w.log())
