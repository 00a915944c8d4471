"""Twenty buyers want two of eleven standing tickets each. They pay side by side, into one balance."""

import asyncio
import uuid

import leasehold

SHOW = f"show-{uuid.uuid4()}"
LEFT, TAKINGS = f"tickets/{SHOW}/left", f"merchant/{SHOW}/balance"


async def buy_two(db: leasehold.aio.Client, buyer: int) -> bool:
    try:
        async with db.transaction() as txn:
            await txn.take(LEFT, 2)
            await asyncio.sleep(0.2)  # the payment; if this process dies, the tickets go back
            txn.add(TAKINGS, 80)
            txn.put(f"order/{SHOW}/{buyer}", "2")
    except leasehold.Insufficient:
        return False
    return True


async def main() -> None:
    async with leasehold.aio.Client() as db:
        await db.put(LEFT, "11")
        bought = await asyncio.gather(*(buy_two(db, buyer) for buyer in range(20)))
        print(
            sum(bought), "orders,", int(await db.get(LEFT) or 0), "left,", int(await db.get(TAKINGS) or 0), "taken in"
        )


asyncio.run(main())
