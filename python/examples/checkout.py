"""A checkout that can be repeated safely: the order's number makes it idempotent."""

import uuid

import leasehold


def charge_card(idempotency_key: str) -> None:
    """Stands in for a payment provider, which charges once for each key however often it is called."""


def checkout(db: leasehold.Client, order: str, buyer: str, seat: str) -> str:
    def work(txn: leasehold.Transaction) -> str:
        if txn.lock([f"order/{order}"]) != [None]:
            return "already done"
        txn.lock_if({seat: leasehold.ABSENT})
        if txn.lease_lost:
            raise leasehold.Expired("the seat may be gone, so the card was not charged")
        charge_card(idempotency_key=order)
        txn.put(seat, buyer)
        txn.put(f"order/{order}", seat)
        return "bought"

    try:
        return db.run(work)
    except leasehold.Unexpected:
        return "sold out"


with leasehold.Client(name="checkout example") as db:
    seat, order = f"seat/{{show-{uuid.uuid4()}}}/A-17", str(uuid.uuid4())
    print("Ann:", checkout(db, order, "ann", seat))
    print("Ann, clicking twice:", checkout(db, order, "ann", seat))
    print("Bob:", checkout(db, str(uuid.uuid4()), "bob", seat))
