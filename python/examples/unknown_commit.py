"""Settles commits whose answers never came, as a recovery job would.

`commit` asks the other gateways by itself, and raises `CommitUnknown` only if none can say. But the
application may die first, so it saves the token somewhere durable before it commits.

A resumer's token names only its own commit. Its hold outlives it, so it saves the handle too.
"""

import uuid

import leasehold

saved: dict[str, tuple[str, str | None]] = {}  # stands in for the application's own durable record


def prepare(db: leasehold.Client, buyer: str) -> leasehold.Transaction:
    order = f"order/{uuid.uuid4()}"
    txn = db.transaction()
    txn.lock([order])
    txn.put(order, buyer)
    saved[buyer] = txn.token(), None
    return txn


def prepare_hold(db: leasehold.Client, buyer: str) -> leasehold.Transaction:
    txn = db.resume(handle := prepare(db, buyer).detach(ttl=300))
    saved[buyer] = txn.token(), handle
    return txn


def has_bought(db: leasehold.Client, token: str, handle: str | None) -> bool:
    """The answer is final. After an error, ask again later."""
    if db.settle(token) is leasehold.Outcome.COMMITTED:
        return True
    if handle is None:
        return False
    # The hold has only been given back, and a repeated webhook could still buy it.
    try:
        db.resume(handle).commit()
    except leasehold.AlreadyCommitted:
        pass
    except leasehold.RolledBack:
        return False
    return True


with leasehold.Client() as app, leasehold.Client() as recovery:
    try:
        prepare(app, "ann").commit()
    except leasehold.CommitUnknown:
        print("Ann's order is left to the recovery job: running it again could buy twice.")
    stuck = prepare(app, "bob")  # as if the application had hung just before its commit
    webhook = prepare_hold(app, "cat")  # likewise

    for buyer, (token, handle) in saved.items():
        print(f"{buyer}:", "send the tickets" if has_bought(recovery, token, handle) else "refund the card")
