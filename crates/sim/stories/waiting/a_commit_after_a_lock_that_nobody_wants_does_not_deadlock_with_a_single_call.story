# Bob has the seat and has yet to ask for the account. Ann's commit must not keep that while it waits for the seat.
ann: lock order/7
ann: put seat/A1 ann
ann: put account/shop 1
hold bob's lock to account
bob: lock seat/A1 account/shop
ann: commit
deliver
advance 3s
---
ann: holds order/7=free
bob: holds seat/A1=free account/shop=free

bob: rollback
---
ann: committed
bob: rolled back

# The same with counters.
ann: lock order/8
ann: add 1 to seat/sold
ann: add 1 to account/takings
hold bob's lock to account
bob: lock seat/sold account/takings
ann: commit
deliver
advance 3s
---
ann: holds order/8=free
bob: holds seat/sold=free account/takings=free

bob: rollback
---
ann: committed
bob: rolled back
