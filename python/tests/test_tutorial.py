"""The tutorial's box office, put together from its page and used through a real browser."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from browser import Page, open_page
from harness.servers import Cluster, eventually, read_line, reserved_address

EXAMPLE = Path(__file__).parents[1] / "examples/box_office"
TUTORIAL = Path(__file__).parents[2] / "docs/tutorial.md"
LONG = 600


def typed_in() -> str:
    return "\n\n".join(re.findall(r"```python\n(.*?)```", TUTORIAL.read_text(), re.DOTALL))


@contextlib.contextmanager
def serving(folder: Path, cluster: Cluster, address: str, ttl: float) -> Iterator[subprocess.Popen[str]]:
    command = [sys.executable, "web.py", "--port", address.split(":")[1], "--ttl", str(ttl)]
    environment = os.environ | {"LEASEHOLD_GATEWAY": cluster.gateway}
    with subprocess.Popen(command, cwd=folder, env=environment, stdout=subprocess.PIPE, text=True) as web:
        try:
            assert address in read_line(web)
            yield web
        finally:
            web.kill()


def post(url: str) -> tuple[int, Any]:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, b"") as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def shows(page: Page, left: int, **seats: str) -> None:
    seen = "[left.textContent, Object.fromEntries([...seats.querySelectorAll('label')].map(l => [l.id, l.className]))]"
    expected = [str(left), {f"{row}{number}": "free" for row in "ABCD" for number in range(1, 9)} | seats]
    eventually(lambda: page.evaluate(f"window.left && {seen}") == expected, 60)


def fill(page: Page, standing: int, *seats: str) -> None:
    count = page.evaluate("baskets.children.length")
    for seat in seats:
        page.evaluate(f"{seat}.click()")
    page.evaluate(f"document.forms[0].standing.value = {standing}; fill.click()")
    eventually(lambda: page.evaluate("baskets.children.length") > count, 60)


def press(page: Page, basket: int, button: str) -> Any:
    item = f"baskets.children[{basket}]"
    page.evaluate(f"{item}.querySelector('[name={button}]').click()")
    eventually(lambda: page.evaluate(f"{item}.lastChild.value") != "…", 60)
    return page.evaluate(f"{item}.lastChild.value")


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    (tmp_path / "shop.py").write_text(typed_in())
    for name in "web.py", "page.html":
        shutil.copy(EXAMPLE / name, tmp_path)
    return tmp_path


def test_the_tutorials_code_is_the_examples() -> None:
    assert typed_in() == (EXAMPLE / "shop.py").read_text()


def test_seats_turn_held_sold_and_free(cluster: Cluster, folder: Path) -> None:
    with reserved_address() as address, contextlib.ExitStack() as stack:
        with serving(folder, cluster, address, LONG):
            page = stack.enter_context(open_page(f"http://{address}/", folder))
            shows(page, 50)
            page.evaluate(
                "window.states = []; new MutationObserver(() => states.at(-1) === A1.className"
                " || states.push(A1.className)).observe(A1, {attributes: true})"
            )
            fill(page, 3, "A1", "A2")
            shows(page, 47, A1="held", A2="held")
            assert post(f"http://{address}/baskets?seat=A2&seat=A3") == (409, "somebody else has those")
            for form in "", "seat=Z9", "standing=-1", "standing=x":
                assert post(f"http://{address}/baskets?{form}")[0] == 400
            assert press(page, 0, "refund") == "not bought"

        # The process that filled the basket has been killed.
        with serving(folder, cluster, address, 4) as web:
            assert [press(page, 0, "webhook") for _ in range(2)] == ["paid", "paid"]
            shows(page, 47, A1="sold", A2="sold")
            assert post(f"http://{address}/baskets?seat=A1")[0] == 409

            page.evaluate(
                "new MutationObserver(() => window.wasHeld ||= B1.className == 'held').observe(B1, {attributes: true})"
            )
            fill(page, 2, "B1")
            eventually(lambda: page.evaluate("window.wasHeld"), 60)
            shows(page, 47, A1="sold", A2="sold")
            assert press(page, 1, "webhook") == "too late"
            assert read_line(web).startswith("Refunding")

            assert [press(page, 0, button) for button in ("refund", "refund", "webhook")] == ["refunded"] * 3
            shows(page, 50)
            assert page.evaluate("states") == ["held", "sold", "free"]
