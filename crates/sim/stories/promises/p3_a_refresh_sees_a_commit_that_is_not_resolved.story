# Ann changes the price and the counter. The price's shard has not heard that she committed.
bob: get account/price
ann: lock order/sold
ann: put order/sold 1
ann: put account/price 20
hold ann's resolve to account
ann: commit
bob: lock order/sold
advance 200ms
---
bob: reads account/price=free
ann: holds order/sold=free
ann: committed
bob: fails (conflict)
