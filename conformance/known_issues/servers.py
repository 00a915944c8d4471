"""Nodes, gateways and what they tell an operator."""

import contextlib
import json
import os
import re
import subprocess
import time
from pathlib import Path

from cases.tls import HOSTS, Secured, certs
from harness.servers import BINARY, Gateway, Process, address_of, eventually, reserved_address
from harness.world import LONG_MS, World
from known_issues import open_bug, should


def node(w: World, address: str, *flags: str) -> Process:
    return w.spawn(BINARY, "node", "--dir", f"{w.folder}/node", "--cores", "1", "--listen", address, *flags)


def found(w: World, address: str, *flags: str, tls: Path | str = "") -> Process:
    """A cluster of one node."""
    address_of(process := node(w, address, *flags))
    subprocess.check_call([BINARY, "init", "--nodes", address, "--replicas", "1", "--shards", "1", "--tls", tls])
    return process


def stop(process: Process) -> None:
    process.terminate()
    process.wait()


@open_bug("python")
def status_shows_the_zone_that_a_node_has_moved_to(w: World) -> None:
    def status() -> str:
        return subprocess.run([BINARY, "status", "--endpoints", address], stdout=subprocess.PIPE, text=True).stdout

    with reserved_address() as address:
        stop(found(w, address, "--zone", "cellar"))
        address_of(node(w, address, "--zone", "annex"))
    eventually(lambda: re.search("cellar|annex", status()), 60)
    should("annex" in status(), "it is still in its old zone")


@open_bug("python")
def the_systemd_unit_learns_of_a_reboot_without_d_bus(_: World) -> None:
    """Only root can ask systemd without it, and `+` runs a command as root."""
    unit = (Path(__file__).parents[2] / "deploy/leasehold-node.service").read_text()
    [prefixes] = re.findall(r"^ExecStop=([-+]*).*kill -USR1", unit, re.MULTILINE)
    should("+" in prefixes, "it asks as a user")


@open_bug("python", slow=True)
def a_backup_that_is_cut_off_says_so(w: World) -> None:
    with reserved_address() as address:
        process = found(w, address)
    backup = w.spawn(BINARY, "backup", "--follow", f"{w.folder}/backup", "--endpoints", address)
    assert backup.stdout and backup.stdout.readline()
    process.kill()
    time.sleep(13)
    assert backup.poll() is None
    should(re.search("behind|cannot reach", w.log()), "it says nothing")


@open_bug("python")
def status_warns_of_an_applications_certificate_that_ends(w: World) -> None:
    cluster = Secured(w, ours := certs(w.folder / "ours", *HOSTS))
    certs(ours, "--role", "client", "--name", "checkout", "--days", "1")
    w.client(cluster.gateway, tls=f"{ours}/checkout").put("seat", "ann")
    subprocess.run([BINARY, "put", "seat", "bob", "--endpoints", cluster.node, "--tls", ours / "checkout"], check=True)
    status = [BINARY, "status", "--endpoints", cluster.node, "--tls", f"{ours}/operator"]
    should(b"checkout" in subprocess.run(status, capture_output=True).stdout, "nobody is warned")


def audit_an_act(w: World, trail: Path) -> None:
    """The node is then stopped."""
    ours = certs(w.folder / "ours", *HOSTS)
    with reserved_address() as address:
        process = found(w, address, "--tls", f"{ours}/node", "--audit-log", str(trail), tls=ours / "operator")
    subprocess.check_call([BINARY, "delete", "seat", "--endpoints", address, "--tls", ours / "operator"])
    stop(process)


@open_bug("python")
def a_node_whose_audit_trail_is_blocked_says_so(w: World) -> None:
    os.mkfifo(trail := w.folder / "trail")
    pipe = os.open(trail, os.O_RDWR | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b"\n" * 4096)
    audit_an_act(w, trail)
    should("audit trail" in w.log(), "its acts are lost in silence")


@open_bug("python")
def an_act_is_not_glued_to_the_half_line_that_a_full_disk_has_left(w: World) -> None:
    (trail := w.folder / "trail").write_text(half := '{"number":7,"ti')
    audit_an_act(w, trail)
    eventually(lambda: trail.read_text() != half)
    first, *rest = trail.read_text().splitlines()
    should(first == half, "the line is torn")
    assert [json.loads(line) for line in rest]
