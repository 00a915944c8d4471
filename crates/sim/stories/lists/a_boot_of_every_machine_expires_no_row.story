# The lease clock leaps by weeks, so that every lease ends.
ann: put order/key paid ttl:1m
ann: commit
advance 10s
power off order
restart order
advance 40s
cat: scan
---
ann: committed
cat: reads order/key=paid

advance 25s
dan: scan
---
dan: reads nothing
