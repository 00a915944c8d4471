# Cat starts before Ann, and commits a new price only after Bob has refreshed the old one.
cat: get account/price
bob: get account/price
ann: put order/sold 1
ann: commit
bob: lock order/sold
cat: put account/price 20
cat: commit
bob: get account/price
---
cat: reads account/price=free
bob: reads account/price=free
ann: committed
bob: holds order/sold=1
cat: committed
bob: reads account/price=free
