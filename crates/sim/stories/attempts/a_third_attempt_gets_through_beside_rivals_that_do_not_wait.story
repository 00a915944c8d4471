# Her work only reads the row, so her prelock is never firm. Sales from a counter still pass it.
shop: put seat/left 10
shop: commit
ann: begin attempt:2 serializable
ann: prelock seat/A1 seat/left
ann: get seat/A1
bob: take 1 of seat/A1
bob: first of seat/A1
bob: lock seat/A1 wait:0s
cat: take 1 from seat/left
ann: put order/7 paid
ann: commit
advance 100ms
bob: lock seat/A1 wait:0s
---
shop: committed
ann: prelocked
ann: reads seat/A1=free
bob: holds nothing
bob: finds no group free
bob: seat/A1 is locked
cat: has 1 from seat/left
ann: committed
bob: holds seat/A1=free
