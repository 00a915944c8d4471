# Bob's one call has the seat and the order, and waits for the account. He would give the order back, but not the seat.
ann: lock account/shop
bob: lock seat/A1 account/shop order/7
ann: lock seat/A1
---
ann: holds account/shop=free
ann: fails (deadlock)

# Nobody fails for the order.
ann: lock order/7
ann: rollback
---
ann: holds order/7=free
ann: rolled back
bob: holds seat/A1=free account/shop=free order/7=free
