"""The box office of one show, with numbered seats and standing tickets."""

import contextlib
import json
import secrets
import time
from collections.abc import Iterator

import leasehold

SEATS = "seat/{show42}/"  # + A1: "held" or "sold". A free seat has no row.
STANDING = "standing/{show42}"  # How many standing tickets are unsold.
BASKETS = "basket/"  # + an id: what is in that basket, while it is open.
ORDERS = "order/"  # + the same id: what was bought.


def open_sale(db: leasehold.Client, standing: int) -> None:
    """Only the first call has an effect."""
    with contextlib.suppress(leasehold.Locked, leasehold.Unexpected), db.transaction() as txn:
        txn.lock_if({STANDING: leasehold.ABSENT}, wait=0)
        txn.put(STANDING, str(standing))


def fill_basket(db: leasehold.Client, seats: list[str], standing: int, ttl: float) -> str | None:
    """Gives the basket's id, or `None` if some of that is gone."""
    basket, contents = secrets.token_hex(16), {"seats": seats, "standing": standing}
    try:
        with db.transaction() as txn:
            txn.lock_if({SEATS + seat: leasehold.ABSENT for seat in seats}, wait=0)
            if standing:
                txn.take(STANDING, standing)
            for seat in seats:
                txn.put(SEATS + seat, "sold")
            txn.put(ORDERS + basket, json.dumps(contents | {"status": "paid"}))
            held = {SEATS + seat: "held" for seat in seats}
            txn.detach(ttl, publish=held | {BASKETS + basket: json.dumps(contents)})
    except (leasehold.Locked, leasehold.Unexpected, leasehold.Insufficient):
        return None
    except leasehold.CommitUnknown:
        if db.find_hold(BASKETS + basket) is None:
            raise
    return basket


def seat_maps(db: leasehold.Client) -> Iterator[dict[str, str]]:
    """Yields the seats that are held or sold, at once and after each change."""
    while True:
        try:
            with db.snapshot() as now:
                rows = dict(now.scan(prefix=SEATS))
                watch = db.watch(prefix=SEATS, since=now.timestamp)
            with watch:
                while True:
                    yield {key.decode().removeprefix(SEATS): state.decode() for key, state in rows.items()}
                    for key, state in next(watch).writes:
                        if state is None:
                            rows.pop(key, None)
                        else:
                            rows[key] = state
        except (leasehold.TooOld, leasehold.Unavailable, leasehold.Overloaded):
            time.sleep(1)


def payment_confirmed(db: leasehold.Client, basket: str) -> str:
    """Gives the order's status. After an error the webhook must fail, so that it is sent again."""
    if hold := db.find_hold(BASKETS + basket):
        with contextlib.suppress(leasehold.AlreadyCommitted, leasehold.RolledBack), db.resume(hold.handle):
            pass  # Leaving the block commits.
    if order := db.get(ORDERS + basket):
        return str(json.loads(order)["status"])
    refund_card(basket)
    return "too late"


def refund_card(basket: str) -> None:
    """Call your payment provider here, with the basket's id as the idempotency key."""
    print("Refunding", basket, flush=True)


def standing_left(db: leasehold.Client) -> int:
    return db.available(STANDING)


def refund(db: leasehold.Client, basket: str) -> bool:
    """Says whether there is such an order. It is safe to repeat."""

    def cancel(txn: leasehold.Transaction) -> None:
        [row] = txn.lock([ORDERS + basket])
        if row and (order := json.loads(row))["status"] == "paid":
            for seat in order["seats"]:
                txn.delete(SEATS + seat)
            txn.add(STANDING, order["standing"])
            txn.put(ORDERS + basket, json.dumps(order | {"status": "refunded"}))

    if db.get(ORDERS + basket) is None:
        return False
    db.run(cancel)
    refund_card(basket)
    return True
