"""Revocation lists in the gateway's clients."""

import shutil
import signal

from cases.tls import HOSTS, Secured, certs
from harness.remote import tries
from harness.servers import eventually
from harness.world import LONG_MS, World
from known_issues import open_bug, should


@open_bug("python", slow=True)
def a_first_list_ends_no_transaction_at_a_gateway_that_has_renewed(w: World) -> None:
    gateway = Secured(w, ours := certs(w.folder / "ours", *HOSTS)).gateway_with(ours / "gateway")
    txn = w.client(gateway, tls=f"{ours}/client", lease_ms=LONG_MS).transaction()
    txn.lock(["seat"])
    certs(ours, "--role", "gateway", "--name", "renewed", "--renews", "gateway")
    for name in "cert.pem", "key.pem":
        shutil.copy(ours / "renewed" / name, ours / "gateway")
    gateway.process.send_signal(signal.SIGHUP)
    eventually(lambda: w.log().count('took up new TLS files certificate="renewed"') >= 2, 60)
    w.wait(5)
    shutil.copy(certs(ours, "--revoke", "monitor") / "revoked.pem", ours / "client")
    w.wait(5)
    should(tries(txn.commit, "rolled_back", "unavailable", "unknown"), "its gateway cannot be traced")
