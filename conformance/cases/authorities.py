"""Certificates that `openssl` has made, with the commands of docs/tls.md."""

import re
import shutil
import signal
import subprocess
from pathlib import Path

from cases.tls import Secured, is_refused
from harness.proxy import Proxy
from harness.remote import fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case

_SECTION = (Path(__file__).parents[2] / "docs/tls.md").read_text().partition("## Your own authority")[2]
CREATE, ISSUE, REVOKE = re.findall(r"```sh\n(.*?)```", _SECTION, re.DOTALL)

RSA = 'key="-newkey rsa:2048 -nodes"\n'
UNDER_A_ROOT = """
    mv ca.pem root.pem; mv ca-key.pem root-key.pem
    openssl req -x509 $key -subj /CN=Intermediate -CA root.pem -CAkey root-key.pem \
        -addext keyUsage=critical,keyCertSign,cRLSign -keyout ca-key.pem -out ca.pem
"""
TRUST_THE_ROOT = 'for one in */; do cat ca.pem >>"$one/cert.pem"; cp root.pem "$one/ca.pem"; done'


def run(folder: Path, script: str) -> Path:
    folder.mkdir(exist_ok=True)
    done = subprocess.run(["sh", "-ec", script], cwd=folder, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return folder


def has_roles_and_limits(w: World, gateway: str, ours: Path) -> None:
    w.client(gateway, tls=f"{ours}/checkout").put("seat/A1", "ann")
    seat_map = w.client(gateway, tls=f"{ours}/seat-map")
    assert seat_map.get("seat/A1") == "ann"
    for call in lambda: seat_map.get("account"), lambda: seat_map.put("seat/A1", "bob"):
        with fails("forbidden"):
            call()


@case(kind=["plain", "rsa", "intermediate"])
def the_manuals_certificates_work_and_can_be_revoked(w: World, kind: str) -> None:
    ours = run(w.folder / "ours", CREATE + {"plain": "", "rsa": RSA, "intermediate": UNDER_A_ROOT}[kind] + ISSUE)
    gateway = Secured(w, ours).gateway_with(ours / "gateway")
    has_roles_and_limits(w, gateway.address, ours)

    seat_map, listed = w.client(gateway, tls=f"{ours}/seat-map"), run(ours, REVOKE) / "revoked.pem"
    for name in "gateway", "checkout":
        shutil.copy(listed, ours / name)
    gateway.process.send_signal(signal.SIGHUP)
    eventually(lambda: not tries(lambda: [seat_map.get("seat/A1")], "unavailable"))
    assert w.client(gateway, tls=f"{ours}/checkout").get("seat/A1") == "ann"

    shutil.copy(run(ours, REVOKE.replace("seat-map", "gateway")) / "revoked.pem", ours / "checkout")
    is_refused(w, gateway.address, "revoked", ours / "checkout")


@case()
def a_certificate_may_bring_its_intermediate_authority(w: World) -> None:
    ours = run(w.folder / "ours", CREATE + UNDER_A_ROOT + ISSUE + TRUST_THE_ROOT)
    has_roles_and_limits(w, Secured(w, ours).gateway, ours)


@case(listed=["intermediate", "gateway", "seat-map"])
def a_roots_list_counts_for_a_gateways_whole_chain(w: World, listed: str) -> None:
    ours = run(w.folder / "ours", CREATE + UNDER_A_ROOT + ISSUE + TRUST_THE_ROOT)
    gateway, folder = Secured(w, ours).gateway, ours / "checkout"
    app = w.client(way := Proxy(gateway), tls=str(folder), lease_ms=LONG_MS)
    txn = app.transaction()
    txn.lock(["seat"])
    way.greeting_seconds = 0.8
    as_root = REVOKE.replace(
        "certificate=ca.pem private_key=ca-key.pem", "certificate=root.pem private_key=root-key.pem"
    )
    run(ours, as_root.replace("seat-map/cert.pem", "ca.pem" if listed == "intermediate" else f"{listed}/cert.pem"))
    shutil.copy(ours / "revoked.pem", folder)
    if listed == "seat-map":
        w.wait(3)
        assert txn.commit()
        assert app.get("seat") is None
    else:
        eventually(txn.lease_lost)
        with fails("unavailable"):
            app.get("seat")
        is_refused(w, gateway, "revoked", folder)


@case(key=["ec", "rsa"])
def a_list_spares_the_same_number_from_another_authority_of_its_name(w: World, key: str) -> None:
    create = CREATE if key == "ec" else CREATE.replace("$key", "-newkey rsa:2048 -nodes")
    counted = ISSUE.replace("-days 90", "-days 90 -set_serial $((n += 1))")
    old, new = (run(w.folder / it, create + counted + REVOKE.replace("seat-map", "gateway")) for it in ("old", "new"))
    gateway, folder = Secured(w, new).gateway, new / "checkout"
    run(folder, f"cat {old}/ca.pem >>ca.pem; cp {old}/revoked.pem .")
    app = w.client(gateway, tls=str(folder))
    assert app.get("seat") is None

    run(folder, "cat ../revoked.pem >>revoked.pem")
    eventually(lambda: not tries(lambda: [app.get("seat")], "unavailable"))
    is_refused(w, gateway, "revoked", folder)


@case()
def an_intermediate_authority_does_not_let_in_its_roots_other_certificates(w: World) -> None:
    ours = run(w.folder / "ours", CREATE + UNDER_A_ROOT + ISSUE)
    theirs = run(w.folder / "theirs", f"{RSA}cp ../ours/root.pem ca.pem; cp ../ours/root-key.pem ca-key.pem\n{ISSUE}")
    shutil.copy(ours / "ca.pem", theirs / "checkout")
    is_refused(w, Secured(w, ours).gateway, "it refuses the certificate", theirs / "checkout")


@case()
def keys_may_be_ed25519(w: World) -> None:
    w.needs("ed25519")
    ours = run(w.folder / "ours", f'key="-newkey ed25519 -nodes"\n{CREATE.replace("key=", "unused=")}{ISSUE}')
    has_roles_and_limits(w, Secured(w, ours).gateway, ours)
