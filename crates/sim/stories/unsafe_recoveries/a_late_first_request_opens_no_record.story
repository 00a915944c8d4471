# Ann's first call has been granted the order, which is then lost. Its other half reaches her primary after the fence.
back up order2
kill order3
hold ann's lock to seat
ann: lock seat/A1 order.7
power off order1
reimage order2
restart order2
restart order3
accept risk at order2
advance 800ms
bob: lock order.7
deliver
advance 1s
---
bob: holds order.7=free
verdict: ann rolled back (it had no record)

bob: rollback
---
ann: holds seat/A1=free order.7=free
bob: rolled back
