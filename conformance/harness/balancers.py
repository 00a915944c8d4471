"""Debian's HAProxy and nginx on loopback, configured as in the manual."""

import os
import re
import shutil
import socket
from pathlib import Path

from harness.servers import MeteredGateway, eventually, reserved_address
from harness.world import World

MANUAL = Path(__file__).parents[2] / "docs/proxies.md"
_HAPROXY = """defaults
    mode http
    timeout connect 5000
    timeout client 50000
    timeout server 50000
"""
"""As in Debian's own file."""
_NGINX = """daemon off; master_process off; pid nginx.pid; error_log stderr;
events {{ worker_connections 768; }}
http {{ access_log off; {temporary} {site} }}
"""
KINDS = ["haproxy-tcp", "haproxy-http", "nginx", "nginx-with-its-size-limit"]
WITH_TLS = ["haproxy-https", "nginx-https"]
"""The proxy's folder is `certs/proxy` in the case's."""


def two_gateways(w: World) -> list[MeteredGateway]:
    return [MeteredGateway(w.spawn, w.cluster.endpoints, "--threads", "2") for _ in range(2)]


def start_balancer(w: World, kind: str, gateways: list[MeteredGateway] | None = None, more: str = "") -> str:
    """In front of two gateways, by default new ones. `more` follows HAProxy's section. Gives its address."""
    gateways = gateways or two_gateways(w)
    blocks = re.findall(r"```(?:haproxy|nginx)\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    blocks.insert(3, blocks[2].replace("client_max_body_size 0;", ""))
    text = dict(zip(KINDS + WITH_TLS, blocks, strict=True))[kind].replace("/etc/leasehold", f"{w.folder}/certs")
    for number, gateway in enumerate(gateways, 1):
        text = text.replace(f"10.0.0.{number + 1}:7500", gateway.address)
        text = text.replace(f"port 950{number}", f"port {gateway.metrics_address.split(':')[1]}")
    name, path = kind.split("-")[0], w.folder / "balancer.conf"
    program = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    assert program, f"install {name}"
    with reserved_address() as address:
        text = text.replace("10.0.0.1:7500", address)
        assert "10.0.0." not in text
        if name == "haproxy":
            path.write_text(_HAPROXY + text + more)
            process = w.spawn(program, "-db", "-f", str(path))
        else:
            users = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
            path.write_text(_NGINX.format(temporary="".join(f"{one}_temp_path {one};" for one in users), site=text))
            process = w.spawn(program, "-e", "stderr", "-p", str(w.folder), "-c", str(path))
        eventually(lambda: process.poll() is not None or _listens(address))
    assert process.poll() is None
    return address


def _listens(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0
