"""Keeps the process's commits in order, whichever gateways they go through."""

import threading

_last_commits: dict[int, int] = {}
"""By thread, so that it needs no lock: a signal could find that held."""


def last_commit() -> int:
    return max(_last_commits.copy().values(), default=0)


def note_commit(timestamp: int) -> None:
    thread = threading.get_ident()
    _last_commits[thread] = max(timestamp, _last_commits.get(thread, 0))
