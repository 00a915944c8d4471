# Ann and Bob have paid, and their verdicts are gone. Whoever heard that they had not committed would pay again.
wipe order3
ann: get order/7
ann: put order/7 paid
bob: begin lease:9s
bob: lock order/8
bob: put order/8 paid
hold replies to ann
hold replies to bob
ann: commit
bob: commit
wipe order1
wipe order2
lose
restart order1
restart order2
restart order3
advance 2200ms
accept risk at order1
accept risk at order2
accept risk at order3
advance 100ms
abandon order
advance 12s
---
ann: reads order/7=free
bob: holds order/8=free
ann: fails (unknown)
bob: fails (unknown)

kill order.leader
advance 2s
cat: outcome ann
cat: settle ann
cat: outcome bob
cat: settle bob
---
cat: fails (too old) [4 times]
