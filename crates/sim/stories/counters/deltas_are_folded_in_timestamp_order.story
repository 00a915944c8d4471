# Ann commits first, but the counter's shard hears of Bob's later commit before hers.
ann: lock order/1
ann: add 1 to account/shop
ann: stop at BeforeResolve
ann: commit
cat: get order/1
bob: lock seat/A1
bob: add 10 to account/shop
bob: commit
ann: go on
---
ann: holds order/1=free
ann: stops
cat: reads order/1=free
bob: holds seat/A1=free
bob: committed
ann: committed

# Cat's snapshot lies between the two.
cat: get account/shop
dan: get account/shop
---
cat: reads account/shop=1
dan: reads account/shop=11
