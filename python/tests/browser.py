"""Headless Chromium, from PATH or $CHROMIUM, driven over its debugging pipe."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

_FLAGS = (
    "--headless --remote-debugging-pipe --disable-gpu --disable-quic --no-first-run --no-proxy-server"
    " --disable-background-networking --disable-component-update --disable-sync"
)


class Page:
    def __init__(self, requests: IO[bytes], answers: IO[bytes], url: str) -> None:
        self._requests, self._numbers = requests, itertools.count(1)
        self._bytes = iter(lambda: answers.read(1), b"")
        self._session: dict[str, str] = {}
        target = self._call("Target.createTarget", url="about:blank")
        self._session = self._call("Target.attachToTarget", flatten=True, **target)
        self._call("Page.navigate", url=url)

    def evaluate(self, expression: str) -> Any:
        answer = self._call("Runtime.evaluate", expression=expression, returnByValue=True)
        assert "exceptionDetails" not in answer, answer
        return answer["result"].get("value")

    def _call(self, method: str, **params: object) -> Any:
        request = {"id": next(self._numbers), "method": method, "params": params, **self._session}
        self._requests.write(json.dumps(request).encode() + b"\0")
        self._requests.flush()
        while (answer := json.loads(b"".join(itertools.takewhile(b"\0".__ne__, self._bytes)))).get("id") != request[
            "id"
        ]:
            pass
        assert "error" not in answer, answer
        return answer["result"]


@contextlib.contextmanager
def open_page(url: str, folder: Path) -> Iterator[Page]:
    flags = [*_FLAGS.split(), f"--user-data-dir={folder / 'profile'}", *["--no-sandbox"] * (os.geteuid() == 0)]
    # It reads from descriptor 3, and writes to 4.
    command = ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >&2', "sh", os.environ.get("CHROMIUM", "chromium"), *flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0) as browser:
        try:
            assert browser.stdin and browser.stdout
            yield Page(browser.stdin, browser.stdout, url)
        finally:
            os.killpg(browser.pid, signal.SIGKILL)
