bob: lock seat/count
ann: begin attempt:1
ann: prelock seat/count
cat: lock seat/count
bob: put seat/count 1
bob: commit
ann: get seat/count
ann: put seat/count 2
ann: put order/2 ann
ann: commit
---
bob: holds seat/count=free
ann: prelocked
bob: committed
ann: reads seat/count=1
ann: committed
cat: holds seat/count=2

# A serializable attempt keeps a row that it only reads until its check has passed.
ann: begin attempt:2 serializable
ann: prelock account/price
bob: put account/price 5
bob: commit
ann: get account/price
ann: put order/3 ann
ann: commit
---
ann: prelocked
ann: reads account/price=free
ann: committed
bob: committed

