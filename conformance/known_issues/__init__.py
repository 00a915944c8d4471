"""The open bugs of docs/known-issues.md that need real processes. Each case says what should happen, and fails."""

from collections.abc import Callable

from harness.world import CASES, Case, StillOpen, World


def open_bug(*clients: str, heavy: bool = False, slow: bool = False) -> Callable[[Callable[[World], None]], None]:
    """A bug of the servers names only the client that shows it."""
    return lambda check: CASES.append(Case(f"known_issues.{check.__name__}", check, heavy, slow, clients))


def should(holds: object, otherwise: str) -> None:
    """The bug's own check. It becomes an `assert` once the bug is fixed."""
    if not holds:
        print(otherwise)
        raise StillOpen
