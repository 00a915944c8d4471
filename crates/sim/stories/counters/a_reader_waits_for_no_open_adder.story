# Ann has prewritten and stands still. Bob's delta cannot be folded while she may commit below it.
ann: lock order/1
ann: add 1 to account/shop
ann: stop at BeforeCommit
ann: commit
bob: add 10 to account/shop
bob: commit
---
ann: holds order/1=free
ann: stops
bob: committed

# A reader pushes her above its timestamp, and so sees Bob's.
cat: get account/shop
dan: scan account
---
cat: reads account/shop=10
dan: reads account/shop=10

ann: go on
cat: get account/shop
eve: get account/shop
---
ann: committed
cat: reads account/shop=10
eve: reads account/shop=11
