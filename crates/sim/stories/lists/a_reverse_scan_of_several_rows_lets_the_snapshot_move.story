# Ann lists the latest orders, one of which she adds to. A seat is refunded, and no order changes.
bob: put order/1 1
bob: put order/2 2
bob: put order/3 3
bob: put seat/A1 bob
bob: commit
ann: reverse order
ann: add 5 to order/3
ann: reverse order limit:2
bob: delete seat/A1
bob: commit
ann: first of seat/A1=free
---
bob: committed
ann: reads order/3=3 order/2=2 order/1=1
ann: reads order/3=8 order/2=2
bob: committed
ann: holds group 0: seat/A1=free
