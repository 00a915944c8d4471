"""A checkout that can be repeated safely: the order's number makes it idempotent."""

import uuid

import leasehold


def charge_card(idempotency_key: str) -> None:
    """Stands in for a payment provider, which charges once for each key however often it is called."""


def refund_card(idempotency_key: str) -> None:
    """Likewise gives back what was charged under that key, if anything was, and takes no more under it."""


def checkout(db: leasehold.Client, order: str, buyer: str, seat: str) -> str:
    """After an error the card may have been charged, so submit the same order again."""

    def work(txn: leasehold.Transaction) -> str:
        [result] = txn.lock([f"order/{order}"])
        if result is not None:
            return "sold out" if result == b"sold out" else "already done"
        try:
            txn.lock_if({seat: leasehold.ABSENT})
        except leasehold.Unexpected:
            # An order that is refunded must never get a seat, even if this one comes free.
            txn.put(f"order/{order}", "sold out")
            return "sold out"
        if txn.lease_lost:
            raise leasehold.Expired("the seat may be gone, so this attempt charges nothing")
        charge_card(idempotency_key=order)
        txn.put(seat, buyer)
        txn.put(f"order/{order}", seat)
        return "bought"

    if (result := db.run(work)) == "sold out":
        # An earlier attempt may have charged the card, and then lost its lease.
        refund_card(idempotency_key=order)
    return result


with leasehold.Client(name="checkout example") as db:
    seat, order = f"seat/{{show-{uuid.uuid4()}}}/A-17", str(uuid.uuid4())
    print("Ann:", checkout(db, order, "ann", seat))
    print("Ann, clicking twice:", checkout(db, order, "ann", seat))
    print("Bob:", checkout(db, str(uuid.uuid4()), "bob", seat))
