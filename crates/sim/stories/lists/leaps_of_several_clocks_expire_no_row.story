# Each leap is short enough to pass for an election.
ann: put order/key paid ttl:2s
ann: commit
jump order1 2400ms
advance 300ms
jump order2 2400ms
advance 300ms
jump order3 2400ms
advance 900ms
cat: scan
---
ann: committed
cat: reads order/key=paid

advance 5s
dan: scan
---
dan: reads nothing
