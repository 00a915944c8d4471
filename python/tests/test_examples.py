"""The examples run as they stand, and say what they should."""

import os
import subprocess
import sys
from pathlib import Path

from harness.servers import Cluster


def run(cluster: Cluster, name: str) -> list[str]:
    example = Path(__file__).parents[1] / "examples" / name
    environment = {**os.environ, "LEASEHOLD_GATEWAY": cluster.gateway}
    return subprocess.check_output([sys.executable, example], env=environment, text=True).splitlines()


def test_checkout(cluster: Cluster) -> None:
    assert run(cluster, "checkout.py") == ["Ann: bought", "Ann, clicking twice: already done", "Bob: sold out"]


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


def test_general_admission(cluster: Cluster) -> None:
    assert run(cluster, "general_admission.py") == ["5 orders, 1 left, 400 taken in"]


def test_live_seat_map(cluster: Cluster) -> None:
    assert run(cluster, "live_seat_map.py") == ["ann - - -", "ann bob - -", "- bob - ann"]
