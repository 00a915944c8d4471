# First the last store answers, and then it is away.
ann: put order/7 paid
ann: commit
wipe order1
wipe order2
restart order1
restart order2
advance 3s
hold snapshots to order1
hold snapshots to order2
accept risk at order1
accept risk at order2
advance 2s
abandon order
advance 100ms
kill order3
lose
abandon order
advance 8s
restart order3
advance 8s
bob: get order/7
---
ann: committed
bob: reads order/7=paid
