"""Runs cases side by side, since they mostly wait."""

import collections
import contextlib
import faulthandler
import importlib
import os
import pkgutil
import re
import shlex
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NoReturn

import cases
import known_issues
from harness.servers import Cluster, start_cluster
from harness.world import CASES, Case, StillOpen, Unsupported, World

_CASE_SECONDS = 240
_RESULTS = {0: "passed", 77: "skipped", 78: "failed as expected"}
_SHOWN_LINES = 80


def main(drivers: list[str], pattern: str, jobs: int | None, verbose: bool, client: str | None) -> int:
    for package in cases, known_issues:
        for module in pkgutil.iter_modules(package.__path__):
            importlib.import_module(f"{package.__name__}.{module.name}")
    wanted = (case for case in CASES if re.search(pattern, case.name) and (not case.open_in or client in case.open_in))
    chosen = sorted(wanted, key=lambda case: not case.slow)
    waiting = collections.deque((case, driver) for case in chosen for driver in drivers)
    if not waiting:
        sys.exit(f"no case matches {pattern!r}")
    jobs = jobs or min(3 * len(os.sched_getaffinity(0)), 24)
    running: dict[int, tuple[str, Path, float]] = {}
    results, began = collections.Counter[str](), time.monotonic()

    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        kinds = {case.heavy for case in chosen}
        clusters = {heavy: stack.enter_context(start_cluster(root / str(heavy), "--shards", "4")) for heavy in kinds}
        stack.callback(lambda: [*map(_end_group, running)])
        while waiting or running:
            if waiting and len(running) < jobs:
                case, driver = waiting.popleft()
                (folder := root / str(len(waiting))).mkdir()
                sys.stdout.flush()
                if (child := os.fork()) == 0:
                    _check(case, clusters[case.heavy], shlex.split(driver), folder)
                running[child] = f"{case.name} ({driver})", folder / "log", time.monotonic()
                continue
            # Until it is reaped, no other process can get its group's number.
            ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
            assert ended and ended.si_pid in running, "a cluster has ended"
            _end_group(ended.si_pid)
            name, log, since = running.pop(ended.si_pid)
            results[result := _RESULTS.get(os.waitstatus_to_exitcode(os.waitpid(ended.si_pid, 0)[1]), "FAILED")] += 1
            if result == "FAILED":
                print("", *log.read_text(errors="replace").splitlines()[-_SHOWN_LINES:], sep="\n    ")
            if verbose or result == "FAILED":
                print(f"{result} {name} in {time.monotonic() - since:.1f} s")
    print(*(f"{count} {result}," for result, count in results.items()), f"in {time.monotonic() - began:.0f} s")
    return int("FAILED" in results)


def _end_group(leader: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, signal.SIGKILL)


def _check(case: Case, cluster: Cluster, command: list[str], folder: Path) -> NoReturn:
    status = 1
    try:
        os.setpgid(0, 0)
        log = (folder / "log").open("a", buffering=1)
        for output in 1, 2:
            os.dup2(log.fileno(), output)
        sys.stdout = sys.stderr = log
        faulthandler.dump_traceback_later(_CASE_SECONDS, exit=True)
        case.check(World(cluster, command, folder))
        assert not case.open_in, "the bug no longer shows: make this a case, and delete its known issue"
        status = 0
    except StillOpen:
        status = 78
    except Unsupported:
        status = 77
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)
