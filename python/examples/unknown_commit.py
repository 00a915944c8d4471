"""Settles commits whose answers never came, as a recovery job would.

`commit` asks the other gateways by itself, and raises `CommitUnknown` only if none can say. But the
application may die first, so it saves the token somewhere durable before it commits.
"""

import uuid

import leasehold

saved: dict[str, str] = {}  # stands in for the application's own durable record


def prepare(db: leasehold.Client, buyer: str) -> leasehold.Transaction:
    order = f"order/{uuid.uuid4()}"
    txn = db.transaction()
    txn.lock([order])
    txn.put(order, buyer)
    saved[buyer] = txn.token()
    return txn


with leasehold.Client() as app, leasehold.Client() as recovery:
    try:
        prepare(app, "ann").commit()
    except leasehold.CommitUnknown:
        print("Ann's order is left to the recovery job: running it again could buy twice.")
    stuck = prepare(app, "bob")  # as if the application had hung just before its commit

    for buyer, token in saved.items():
        # After `settle` the answer is final: an order that has not committed never will.
        committed = recovery.settle(token) is leasehold.Outcome.COMMITTED
        print(f"{buyer}:", "send the tickets" if committed else "refund the card")
