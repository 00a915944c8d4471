"""The examples run as they stand, and say what they should."""

import os
import re
import runpy
import subprocess
import sys
from pathlib import Path

import pytest
from harness.proxy import Proxy
from harness.servers import Cluster

import leasehold


def run(cluster: Cluster, name: str) -> list[str]:
    example = Path(__file__).parents[1] / "examples" / name
    environment = {**os.environ, "LEASEHOLD_GATEWAY": cluster.gateway}
    return subprocess.check_output([sys.executable, example], env=environment, text=True).splitlines()


def test_the_readmes_basket_and_webhook_print_what_its_comments_say(cluster: Cluster) -> None:
    [code] = re.findall(r"```python\n(.*?)```", (Path(__file__).parents[2] / "README.md").read_text(), re.DOTALL)
    environment = {**os.environ, "LEASEHOLD_GATEWAY": cluster.gateway}
    printed = subprocess.check_output([sys.executable, "-c", code], env=environment, text=True).splitlines()
    assert printed == re.findall(r"print\(.*\)  # (.*)", code) == ["b'held'", "b'sold to ann'"]


def test_checkout(cluster: Cluster) -> None:
    assert run(cluster, "checkout.py") == ["Ann: bought", "Ann, clicking twice: already done", "Bob: sold out"]


def test_checkout_refunds_a_buyer_who_loses_the_seat_while_she_pays(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def charge_card(idempotency_key: str) -> None:
        charged.add(idempotency_key)
        way.reset()
        db.put(key, "bob")

    monkeypatch.setenv("LEASEHOLD_GATEWAY", cluster.gateway)
    checkout = runpy.run_path(str(Path(__file__).parents[1] / "examples/checkout.py"))["checkout"]
    charged, refunded = set[str](), set[str]()
    checkout.__globals__.update(
        charge_card=charge_card, refund_card=lambda idempotency_key: refunded.add(idempotency_key)
    )
    with Proxy(cluster.gateway) as way, leasehold.Client(way.address) as shop:
        assert checkout(shop, key, "ann", key) == "sold out"
        assert charged == refunded == {key}
        db.delete(key)
        assert checkout(shop, key, "ann", key) == "sold out"


def test_best_available(cluster: Cluster) -> None:
    seats = sorted(seat for line in run(cluster, "best_available.py") for seat in line.split()[1:])
    assert seats == [*(f"A-{number}" for number in range(1, 9)), "B-1", "B-2"]


def test_unknown_commit(cluster: Cluster) -> None:
    assert run(cluster, "unknown_commit.py") == [
        "ann: send the tickets",
        "bob: refund the card",
        "cat: send the tickets",
    ]


def test_webhook_checkout(cluster: Cluster) -> None:
    assert run(cluster, "webhook_checkout.py") == [
        "Held, with the first process gone: A-17",
        "Webhook: bought",
        "Webhook again: handled by another request",
        "A-17: ann",
    ]


def test_a_webhook_that_comes_after_the_history_window_refunds_only_what_was_not_bought(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def too_old(_: str) -> None:
        raise leasehold.TooOld("the hold is older than the history that is kept")

    monkeypatch.setenv("LEASEHOLD_GATEWAY", cluster.gateway)
    monkeypatch.setattr(sys, "argv", ["webhook_checkout.py"])
    shop = runpy.run_path(str(Path(__file__).parents[1] / "examples" / "webhook_checkout.py"))
    bought, lapsed = (shop["start_checkout"](db, key + seat, "ann") for seat in "ab")
    assert shop["payment_confirmed"](db, bought) == "bought"
    monkeypatch.setattr(db, "resume", too_old)
    assert shop["payment_confirmed"](db, bought) == "handled by another request"
    assert shop["payment_confirmed"](db, lapsed) == "too late, so refund the card"


def test_general_admission(cluster: Cluster) -> None:
    assert run(cluster, "general_admission.py") == ["5 orders, 1 left, 400 taken in"]


def test_live_seat_map(cluster: Cluster) -> None:
    assert run(cluster, "live_seat_map.py") == ["ann - - -", "ann bob - -", "- bob - ann"]
