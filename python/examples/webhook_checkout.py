"""A checkout whose payment is confirmed by a later request, which may reach any process.

The first process holds the seat, detaches, and is killed. The webhook arrives twice, as webhooks do.
"""

import hashlib
import subprocess
import sys
import time
import uuid

import leasehold


def start_checkout(db: leasehold.Client, seat: str, buyer: str) -> str:
    """Gives the handle, which goes to the payment provider as the payment's reference."""
    with db.transaction() as txn:
        txn.lock_if({seat: leasehold.ABSENT})
        txn.put(seat, buyer)
        return txn.detach(ttl=300)


def payment_confirmed(db: leasehold.Client, handle: str) -> str:
    """After an error the hold may still be there. Answer with a failure, so that the provider sends this again."""
    receipt = "receipt/" + hashlib.sha256(handle.strip().encode()).hexdigest()
    try:
        with db.resume(handle) as txn:
            txn.put(receipt, "")
            return "bought"  # Leaving the block commits.
    except leasehold.AlreadyCommitted:
        return "handled by another request"
    except leasehold.RolledBack:
        return "too late, so refund the card"
    except leasehold.TooOld:
        # The hold ended longer ago than the store remembers, so only a row can say how.
        return "too late, so refund the card" if db.get(receipt) is None else "handled by another request"


with leasehold.Client(name="webhook example") as db:
    if len(sys.argv) > 1:
        print(start_checkout(db, sys.argv[1], "ann"), flush=True)
        time.sleep(60)
        sys.exit()

    show = f"seat/{{show-{uuid.uuid4()}}}/"
    with subprocess.Popen([sys.executable, __file__, show + "A-17"], stdout=subprocess.PIPE, text=True) as server:
        assert server.stdout is not None
        handle = server.stdout.readline()
        server.kill()
    print("Held, with the first process gone:", *(key.decode().removeprefix(show) for key in db.held(prefix=show)))
    print("Webhook:", payment_confirmed(db, handle))
    print("Webhook again:", payment_confirmed(db, handle))
    print("A-17:", (db.get(show + "A-17") or b"free").decode())
