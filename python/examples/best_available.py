"""Five buyers each get the best two seats that are left, and nobody waits for anybody."""

import asyncio
import uuid

import leasehold

SHOW = f"seat/{{show-{uuid.uuid4()}}}/"
BEST_FIRST = [f"{SHOW}{row}-{number}" for row in "AB" for number in range(1, 9)]


async def buy_two(db: leasehold.aio.Client, buyer: str) -> None:
    async with db.transaction(name=buyer) as txn:
        seats = await txn.skip_locked(dict.fromkeys(BEST_FIRST, leasehold.ABSENT), limit=2)
        await asyncio.sleep(0.2)  # the payment
        for seat, _ in seats:
            txn.put(seat, buyer)
    print(buyer, *(seat.decode().removeprefix(SHOW) for seat, _ in seats))


async def main() -> None:
    async with leasehold.aio.Client() as db:
        await asyncio.gather(*(buy_two(db, buyer) for buyer in ["ann", "bob", "cy", "dee", "eve"]))


asyncio.run(main())
