# Ann and Bob ask for the same rows of three shards at the same instant, in opposite orders.
ann: lock seat/A1 account/shop order/7 &
bob: lock order/7 account/shop seat/A1
advance 1s
---
ann: holds seat/A1=free account/shop=free order/7=free

ann: rollback
advance 1s
---
ann: rolled back
bob: holds order/7=free account/shop=free seat/A1=free
