"""Keeps a seat map current: one scan, and then every commit after it. A swap never shows half done."""

import threading
import uuid

import leasehold

SEATS = f"seat/{{show-{uuid.uuid4()}}}/"


def box_office(db: leasehold.Client) -> None:
    db.put(SEATS + "2", "bob")
    with db.transaction() as txn:
        txn.delete(SEATS + "1")
        txn.put(SEATS + "4", "ann")


def draw(sold: dict[bytes, bytes]) -> None:
    print(*(sold.get(f"{SEATS}{seat}".encode(), b"-").decode() for seat in range(1, 5)))


with leasehold.Client() as db:
    db.put(SEATS + "1", "ann")
    with db.snapshot() as now:
        sold, scanned_at, cluster = dict(now.scan(prefix=SEATS)), now.timestamp, now.cluster
    draw(sold)

    threading.Thread(target=box_office, args=[db]).start()
    with db.watch(prefix=SEATS, since=scanned_at, cluster=cluster) as commits:
        for _ in range(2):  # a real map goes on for ever, and scans again after TooOld
            for seat, buyer in next(commits).writes:
                if buyer is None:
                    sold.pop(seat, None)
                else:
                    sold[seat] = buyer
            draw(sold)
